package archive

import (
	"fmt"
	"math"
	"slices"
)

// Latest is the time that selects the newest restorable position.
const Latest = math.MaxInt64

// ReadHead returns the newest restorable position. It verifies every entry between that and its checkpoint, and no table.
func (x *Index) ReadHead() (head Point, found bool, err error) { return x.readPoint(Latest, true) }

// FindPoint returns the newest restorable position that has no entry after maxTime. It reads only the objects around that position.
func (x *Index) FindPoint(maxTime int64) (point Point, found bool, err error) {
	return x.readPoint(maxTime, false)
}

func (x *Index) readPoint(maxTime int64, verifiesAll bool) (point Point, found bool, err error) {
	for {
		h := x.current.Load()
		point, found, err = x.scanToTime(h, maxTime, verifiesAll)
		if err != nil || x.current.Load() == h {
			return point, found, err
		}
	}
}

func (x *Index) scanToTime(h *history, maxTime int64, verifiesAll bool) (point Point, found bool, err error) {
	readSize := int64(1)
	if verifiesAll {
		readSize = scanReadSize
	}
	for _, candidate := range slices.Backward(h.ranges) {
		through := candidate.Last.Position.Decree
		manifest, err := h.readCheckpoint(through, maxTime)
		if err != nil {
			return Point{}, false, err
		} else if manifest == nil {
			continue
		}
		point = Point{manifest.Position, manifest.Time}
		for _, skipped := range h.selectExtents(point.Position.Decree, through, math.MaxInt64) {
			if verifiesAll || skipped.time > maxTime || skipped.last.Decree == through {
				break
			}
			point = Point{skipped.last, skipped.time}
		}
		for {
			entries, err := x.ReadEntries(point.Position.Decree, through, readSize)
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
