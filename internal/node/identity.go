package node

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/vfs"
	"github.com/pinecrest-freight/salvor/internal/wal"
)

const (
	identityFile = "identity"
	// formatVersion covers the identity file and the headers of log records.
	formatVersion = 2
	// oldestFormatVersion is the oldest version that this program reads.
	oldestFormatVersion = 1
)

// Mark is the high-water mark of a node's log, in memory that survives a process crash and not a reboot.
type Mark interface {
	// Load returns the stored mark, or run 0 when this boot has none.
	Load() (proto.RunID, wal.LSN)
	Store(proto.RunID, wal.LSN)
}

// readIdentity returns the stored identity, or the zero Identity when there is none.
func readIdentity(fileSystem vfs.FS, logger *slog.Logger) (identity proto.Identity, err error) {
	data, _, err := vfs.ReadMirrored(fileSystem, identityFile)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return identity, nil
	case errors.Is(err, vfs.ErrCorrupt):
		logger.Error("both copies of the identity are corrupt, so the node starts a new generation")
		return identity, nil
	case err != nil:
		return identity, err
	}
	if err := proto.Decode(data, &identity); err != nil {
		return identity, fmt.Errorf("identity file: %w", err)
	}
	if identity.Version < oldestFormatVersion || identity.Version > formatVersion {
		return identity, fmt.Errorf("the data directory has format version %d, and this program reads versions %d to %d",
			identity.Version, oldestFormatVersion, formatVersion)
	}
	return identity, nil
}

// deriveIdentity returns a new run's identity. Unless something other than the log shows where the log
// ended, it starts a new tail epoch, which leaves every replica unverified across all later restarts.
func deriveIdentity(stored proto.Identity, options *Options, replay wal.Replay, highestTailEpoch uint64) proto.Identity {
	identity := proto.Identity{
		Version: formatVersion, ClusterID: options.ClusterID, Name: options.Address.Name,
		LastRun: stored.Run, Run: options.NewRun, Generation: stored.Generation, TrustFsync: options.TrustFsync,
		TailEpoch: stored.TailEpoch, UnboundedEpoch: stored.UnboundedEpoch, Definition: stored.Definition,
	}
	markRun, markLSN := options.Mark.Load()
	var verified bool
	switch {
	case stored.Version == 0 || replay.UnidentifiedLoss:
	case stored.Stopped:
		verified = wal.LSN(stored.LastLSN) <= replay.LastLSN
	case markRun != 0 && (markRun == stored.Run || markRun == stored.LastRun):
		verified = markLSN <= replay.LastLSN
	default:
		verified = stored.TrustFsync
	}
	if !verified {
		identity.TailEpoch = max(stored.TailEpoch, highestTailEpoch) + 1
	}
	if replay.UnidentifiedLoss {
		identity.UnboundedEpoch = identity.TailEpoch
	}
	return identity
}

// logRun stores the identity of a run that has just registered.
func (n *Node) logRun() { n.writeIdentity(func() {}) }

// writeIdentity stores the current identity, and calls done if that succeeds. The calls that arrive during a write
// share the next one.
func (n *Node) writeIdentity(done func()) {
	n.log.identityWaiters = append(n.log.identityWaiters, done)
	n.startIdentityWrite()
}

func (n *Node) startIdentityWrite() {
	waiters := n.log.identityWaiters
	if n.identity.writing || len(waiters) == 0 {
		return
	}
	n.log.identityWaiters, n.identity.writing = nil, true
	data := proto.Append(nil, &n.identity.current)
	n.runDiskWork("store the identity", func() error { return vfs.WriteMirrored(n.options.FS, identityFile, data) }, func() {
		n.identity.writing = false
		for _, done := range waiters {
			done()
		}
		n.startIdentityWrite()
	})
}

// runDiskWork runs work in the background, and then done. A failure takes the node out of service.
func (n *Node) runDiskWork(description string, work func() error, done func()) {
	var err error
	n.driver.Go(func() { err = work() }, func() {
		if err != nil {
			n.exitRun(fmt.Errorf("%s: %w", description, err))
		} else if !n.exited {
			done()
		}
	})
}
