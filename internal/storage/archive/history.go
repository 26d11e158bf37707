package archive

import (
	"slices"
	"sort"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// lateBatchCount is the number of batches after a segment in which a reader still looks for the entries before it.
const lateBatchCount = 60

// Point is a position, and the time of its entry in Unix nanoseconds.
type Point struct {
	Position model.Position
	Time     int64
}

// Range is consecutive positions that can all be restored. First is a checkpoint, or the empty history.
type Range struct{ First, Last Point }

// history is an immutable description of what the archive holds of a partition.
type history struct {
	*listing
	// extents is in decree order. Neighbors may overlap, or have a gap between them.
	extents []extent
	ranges  []Range
	// hasCorruptBatchAtEnd is set if a batch with a damaged envelope may continue the extents.
	hasCorruptBatchAtEnd bool
	// lastServed is that of the newest batch that lists the partition as served, or zero.
	lastServed batchTime
	// cursorDecree is the highest valid decree of a Cursor.
	cursorDecree model.Decree
	statedEnds   []statedEnd
}

// historyBuilder selects the extents of a history. It reads batches only where no segment continues.
type historyBuilder struct {
	history
	damaged map[location]bool
	// unusedSegments and unusedChunks are in the order of after.
	unusedSegments, unusedChunks []extent
	batchListings                map[uint64][]keyedObject[batchKey]
	isBatchRead                  map[string]bool
	corruptBatches               []uploadOrder
	lastServedOrder              uploadOrder
}

func (a *Archive) readHistory(partition model.PartitionID, known *model.Record, damaged map[location]bool) (*history, error) {
	l, err := a.readListing(partition, known)
	if err != nil {
		return nil, err
	}
	b := &historyBuilder{
		history: history{listing: l}, damaged: damaged, unusedSegments: l.segments,
		batchListings: map[uint64][]keyedObject[batchKey]{}, isBatchRead: map[string]bool{},
	}
	for start, hasMore := model.Decree(0), true; hasMore; {
		end, err := b.appendConsecutiveExtents(start)
		if err == nil {
			err = b.appendRange(start, end)
		}
		if err != nil {
			return nil, err
		}
		start, hasMore = b.findNextStart(end.Position.Decree)
	}
	b.hasCorruptBatchAtEnd = slices.ContainsFunc(b.corruptBatches, b.mayHideEntries)
	return &b.history, nil
}

// appendConsecutiveExtents returns the end of the entries that follow the decree start. Without any, that has only a decree.
func (b *historyBuilder) appendConsecutiveExtents(start model.Decree) (Point, error) {
	previous := &extent{last: model.Position{Decree: start}}
	for {
		next := b.takeLongest(&b.unusedSegments, previous.last.Decree)
		if next == nil {
			next = b.takeLongest(&b.unusedChunks, previous.last.Decree)
		}
		if next == nil {
			if err := b.readFollowingBatches(previous.last.Decree); err != nil {
				return Point{}, err
			}
			if next = b.takeLongest(&b.unusedChunks, previous.last.Decree); next == nil {
				return Point{previous.last, previous.time}, nil
			}
		}
		b.extents, previous = append(b.extents, *next), next
	}
}

// takeLongest removes the extents that start at or before the decree after, and returns the one that leads furthest beyond it.
func (b *historyBuilder) takeLongest(unused *[]extent, after model.Decree) (longest *extent) {
	for end := after; len(*unused) > 0 && (*unused)[0].after <= after; *unused = (*unused)[1:] {
		if candidate := &(*unused)[0]; candidate.last.Decree > end && !b.damaged[candidate.getLocation()] {
			longest, end = candidate, candidate.last.Decree
		}
	}
	return longest
}

// findNextStart returns the first decree beyond end at which an extent or a checkpoint starts.
func (b *historyBuilder) findNextStart(end model.Decree) (model.Decree, bool) {
	var starts []model.Decree
	for _, unused := range [][]extent{b.unusedSegments, b.unusedChunks} {
		if len(unused) > 0 {
			starts = append(starts, unused[0].after)
		}
	}
	if later := b.checkpoints[b.countCheckpointsThrough(end):]; len(later) > 0 {
		starts = append(starts, later[0].key.Position.Decree)
	}
	if len(starts) == 0 {
		return 0, false
	}
	return slices.Min(starts), true
}

func (l *listing) countCheckpointsThrough(decree model.Decree) int {
	return sort.Search(len(l.checkpoints), func(index int) bool { return l.checkpoints[index].key.Position.Decree > decree })
}

// appendRange adds the positions from the first complete checkpoint at or after the decree start, up to end.
func (b *historyBuilder) appendRange(start model.Decree, end Point) error {
	isKnownEmpty := len(b.records) > 0 && b.records[len(b.records)-1].key.Start == 0 && len(b.segments)+len(b.checkpoints) == 0
	if start == 0 && (end.Position.Decree > 0 || isKnownEmpty) {
		b.ranges = append(b.ranges, Range{Last: end})
		return nil
	}
	for _, checkpoint := range b.checkpoints[:b.countCheckpointsThrough(end.Position.Decree)] {
		if checkpoint.key.Position.Decree < start {
			continue
		}
		if manifest, err := b.readCompleteManifest(checkpoint); err != nil {
			return err
		} else if manifest != nil {
			first := Point{manifest.Position, manifest.Time}
			if first.Position.Decree == end.Position.Decree {
				end = first
			}
			b.ranges = append(b.ranges, Range{first, end})
			break
		}
	}
	return nil
}

func ignoreDamage(err error) error {
	if IsDamage(err) {
		return nil
	}
	return err
}
