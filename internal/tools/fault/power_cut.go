package fault

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// MaxLoseSynced is the highest PowerCut.LoseSynced.
const MaxLoseSynced = 10 * time.Second

// PowerCut describes what a power cut loses besides every unsynced write, truncate, create, rename and
// remove, and the page cache.
type PowerCut struct {
	// Torn keeps a random subset of the unsynced sectors, and sometimes a file's unsynced size.
	Torn bool
	// LoseSynced models a lying disk: the result is that of a power cut this long ago. It does not
	// reach back beyond an earlier power cut.
	LoseSynced time.Duration
	// Seed selects the sectors that Torn keeps.
	Seed uint64
	// KilledAt is when a real process was killed, so that the wait for its exit does not shorten
	// LoseSynced. Zero means now. A Disk ignores it.
	KilledAt time.Time
}

// Validate returns an error if the power cut is not supported.
func (c PowerCut) Validate() error {
	if c.LoseSynced < 0 || c.LoseSynced > MaxLoseSynced {
		return fmt.Errorf("cannot lose %v of synced writes: the supported range is 0s to %v", c.LoseSynced, MaxLoseSynced)
	}
	return nil
}

// cutPower reverts the data directory and empties the undo log. No process may be using the device.
func (d device) cutPower(cut PowerCut, now time.Duration) error {
	segments, err := d.listSegments()
	if err != nil {
		return err
	}
	paths := map[uint64]string{}
	for _, root := range []string{d.dataRoot, d.getStatePath(parkedDirectory, "")} {
		if err := d.statFiles(root, func(filePath string, info vfs.FileInfo) { paths[info.Inode] = filePath }); err != nil {
			return err
		}
	}
	cutoff := now - cut.LoseSynced
	content := contentRollback{device: d, paths: paths, files: map[uint64]*fileRollback{}}
	durableInodes := map[string]uint64{}
	err = d.scanUndoLog(segments, cutoff, func(r record) error {
		if r.kind != kindContent {
			durableInodes[string(r.payload)] = r.inode
			return nil
		}
		// Writes after the cutoff are reverted whole; those before it can tear.
		if cut.Torn && r.time <= cutoff && content.random == nil {
			if err := content.closeFiles(); err != nil {
				return err
			}
			content.random = rand.New(rand.NewPCG(cut.Seed, 0))
		}
		return content.revertRecord(r)
	})
	if err := errors.Join(err, content.closeFiles()); err != nil {
		return err
	}
	if err := d.restoreNames(durableInodes, paths); err != nil {
		return err
	}
	return errors.Join(d.clearState(undoDirectory, parkedDirectory), d.clearPageCache())
}

// restoreNames makes each name in durableInodes refer to its inode, which it finds through paths.
func (d device) restoreNames(durableInodes map[string]uint64, paths map[uint64]string) error {
	names := slices.Sorted(maps.Keys(durableInodes))
	// Every file gets a parked link first, because its current name may be replaced.
	getLinkPath := func(inode uint64) string { return d.getStatePath(parkedDirectory, fmt.Sprint("inode-", inode)) }
	for _, name := range names {
		inode := durableInodes[name]
		if source, exists := paths[inode]; exists && source != getLinkPath(inode) {
			if err := d.Link(source, getLinkPath(inode)); err != nil {
				return err
			}
		}
	}
	for _, name := range names {
		if err := ignoreNotExist(d.Remove(d.getDataPath(name))); err != nil {
			return err
		}
		if inode := durableInodes[name]; paths[inode] != "" {
			if err := d.Link(getLinkPath(inode), d.getDataPath(name)); err != nil {
				return err
			}
		}
	}
	return nil
}
