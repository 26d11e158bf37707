package node

import (
	"errors"
	"io/fs"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// The entries in flight when a disk fills can use up the log's spares, and even an overwrite needs space if a copy shares the
// file's blocks. A start must still store its identity and its replicas' states. So a file holds space that no run uses,
// a start on a full disk empties it, and the node accepts no entry until it has allocated the file again. So does a
// quarantine item without space, because the log frees none until that is stored.

const (
	startReserveFile = "reserve"
	// The reserve has the size of the largest segment, which is this fraction of LogSize, plus startReserveBaseSize.
	startReserveLogDivisor = 32
	startReserveBaseSize   = 96 << 10
)

// startReserve is the state of the reserve file. After the start, only checkFiles uses it.
type startReserve struct {
	size int64
	// isAllocated is set once this run has allocated the file. One that it finds may be a sparse copy.
	isAllocated bool
}

// releaseStartReserve empties the reserve file if the disk has less free space than that file provides.
func (n *Node) releaseStartReserve() {
	state, fileSystem := &n.files, n.options.FS
	state.reserve.size = int64(n.options.Settings.LogSize)/startReserveLogDivisor + startReserveBaseSize
	if freeBytes, err := fileSystem.GetFreeBytes(); err != nil || freeBytes >= state.reserve.size {
		return
	}
	state.lacksReserve = true
	n.emptyStartReserve()
}

func (n *Node) emptyStartReserve() {
	// XFS frees the blocks of a removed file in the background, and those of a truncated one at once. After a failure, the
	// caller may still find the space that it needs.
	if file, err := n.options.FS.Open(startReserveFile); err == nil {
		_ = errors.Join(file.Truncate(0), file.Sync(), file.Close())
	}
}

// allocateStartReserve reports whether the disk lacks the space for the reserve file, after the log has taken its own. The next
// call repeats an attempt that fails for another reason. It runs off the event loop.
func (n *Node) allocateStartReserve() (lacksSpace bool, err error) {
	reserve, fileSystem := &n.files.reserve, n.options.FS
	info, _ := fileSystem.Stat(startReserveFile)
	if info.Size < reserve.size {
		requiredBytes := reserve.size + startReserveBaseSize
		if n.log.NeedsPreallocation() {
			requiredBytes += 2 * reserve.size
		}
		if freeBytes, err := fileSystem.GetFreeBytes(); err != nil || freeBytes < requiredBytes {
			return err == nil, err
		}
	} else if reserve.isAllocated {
		return false, nil
	}
	file, err := fileSystem.Open(startReserveFile)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = fileSystem.Create(startReserveFile)
	}
	if err == nil {
		err = errors.Join(vfs.Allocate(file, reserve.size), file.Sync(), file.Close(), fileSystem.SyncDirectory("."))
	}
	reserve.isAllocated = err == nil
	return vfs.IsFull(err), err
}
