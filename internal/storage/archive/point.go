package archive

import (
	"fmt"
	"math"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Latest is the time that selects the newest restorable position.
const Latest = math.MaxInt64

// maxDecree is above every decree.
const maxDecree = ^model.Decree(0)

// ReadHead returns the newest restorable position. It verifies every entry between that and its checkpoint, and no table.
func (x *Index) ReadHead() (head Point, found bool, err error) { return x.FindPoint(maxDecree) }

// FindPoint returns the newest restorable position at or before the decree limit. It verifies as ReadHead does.
func (x *Index) FindPoint(limit model.Decree) (point Point, found bool, err error) {
	for {
		h := x.current.Load()
		point, found, err = x.scanToDecree(h, limit)
		if err != nil || x.current.Load() == h {
			return point, found, err
		}
	}
}

func (x *Index) scanToDecree(h *history, limit model.Decree) (point Point, found bool, err error) {
	for _, candidate := range slices.Backward(h.ranges) {
		through := min(candidate.Last.Position.Decree, limit)
		manifest, err := h.readCheckpoint(through, maxDecree)
		if err != nil {
			return Point{}, false, err
		} else if manifest == nil {
			continue
		}
		point = Point{manifest.Position, manifest.Time}
		for {
			entries, err := x.ReadEntries(point.Position.Decree, through, scanReadSize)
			if err != nil || len(entries) == 0 {
				return point, err == nil, err
			}
			for index := range entries {
				entry := &entries[index]
				if entry.Digest != entry.ComputeDigest(h.partition, point.Position.Digest) {
					return Point{}, false, fmt.Errorf("%w: decree %d of partition %d belongs to another history", ErrCorrupt, entry.Decree, h.partition)
				}
				point = Point{entry.Position(), entry.Time}
			}
		}
	}
	return Point{}, false, nil
}
