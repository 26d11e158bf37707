package fault

import (
	"path"
	"slices"
	"time"
)

// scanUndoLog calls visit, newest first, for each change in segments that is not durable at cutoff.
func (d device) scanUndoLog(segments []segment, cutoff time.Duration, visit func(record) error) error {
	scan := newDurabilityScan(cutoff)
	for _, s := range slices.Backward(segments) {
		records, err := d.readSegment(s)
		if err != nil {
			return err
		}
		for _, r := range slices.Backward(records) {
			if scan.needsUndo(r) {
				if err := visit(r); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// durabilityScan classifies records, which it must be given newest first.
type durabilityScan struct {
	cutoff time.Duration // later syncs do not count
	// The highest durable sequence number of each inode and directory.
	files       map[uint64]uint64
	directories map[string]uint64
}

func newDurabilityScan(cutoff time.Duration) *durabilityScan {
	return &durabilityScan{cutoff: cutoff, files: map[uint64]uint64{}, directories: map[string]uint64{}}
}

// needsUndo reports whether r is a change that is not durable at the cutoff.
func (s *durabilityScan) needsUndo(r record) bool {
	switch r.kind {
	case kindContent:
		return r.sequence > s.files[r.inode]
	case kindName, kindUnlink:
		if r.sequence > s.directories[path.Dir(string(r.payload))] {
			return true
		}
		if r.kind == kindUnlink {
			s.markFileDurable(r.inode, r.sequence)
		}
	case kindNewInode:
		s.markFileDurable(r.inode, r.sequence)
	case kindFileSync:
		if r.time <= s.cutoff {
			s.markFileDurable(r.inode, r.syncedThrough)
		}
	case kindDirectorySync:
		if directory := string(r.payload); r.time <= s.cutoff {
			s.directories[directory] = max(s.directories[directory], r.syncedThrough)
		}
	}
	return false
}

func (s *durabilityScan) markFileDurable(inode, sequence uint64) {
	s.files[inode] = max(s.files[inode], sequence)
}
