package archive

import (
	"fmt"
	"math"
	"slices"
)

// Latest is the time that selects the newest restorable position.
const Latest = math.MaxInt64

// ReadHead returns the newest restorable position. It verifies every entry between that and its checkpoint, and no table.
func (x *Index) ReadHead() (head Point, found bool, err error) { return x.FindPoint(Latest) }

// FindPoint returns the newest restorable position that has no entry after maxTime. It verifies as ReadHead does.
func (x *Index) FindPoint(maxTime int64) (point Point, found bool, err error) {
	for {
		h := x.current.Load()
		point, found, err = x.scanToTime(h, maxTime)
		if err != nil || x.current.Load() == h {
			return point, found, err
		}
	}
}

func (x *Index) scanToTime(h *history, maxTime int64) (point Point, found bool, err error) {
	for _, candidate := range slices.Backward(h.ranges) {
		through := candidate.Last.Position.Decree
		manifest, err := h.readCheckpoint(through, maxTime)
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
				if entry.Time > maxTime {
					return point, true, nil
				}
				point = Point{entry.Position(), entry.Time}
			}
		}
	}
	return Point{}, false, nil
}
