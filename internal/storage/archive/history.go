package archive

import (
	"errors"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// lateBatchTimeout is how long after the upload of its successor a reader still looks for a batch.
const lateBatchTimeout = int64(time.Minute)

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
	// corruptBatchAt is the StoredAt of the newest batch with a corrupt envelope that may continue the extents, or 0.
	corruptBatchAt int64
	// lastUploadAt is the StoredAt of the newest object that a node has stored as the partition's server.
	lastUploadAt int64
	// cursorDecree is the highest valid decree of a Cursor, and completeAt the highest LogHeader.CompleteAt of a server.
	cursorDecree model.Decree
	completeAt   int64
}

// historyBuilder selects the extents of a history. It reads batches only where no segment continues.
type historyBuilder struct {
	history
	damaged map[location]bool
	// unusedSegments and unusedChunks are in the order of after.
	unusedSegments, unusedChunks []extent
	batchListings                map[uint64][]keyedObject[batchKey]
	isBatchRead                  map[string]bool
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
	for _, object := range l.objects {
		// An operator's command stores a tombstone, so it shows no upload of the server.
		if key, isRecord := parseName[recordKey](object.Name); !isRecord || !key.isTombstone() {
			b.lastUploadAt = max(b.lastUploadAt, object.StoredAt)
		}
	}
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
			if err := b.readFollowingBatches(); err != nil {
				return Point{}, err
			}
			if next = b.takeLongest(&b.unusedChunks, previous.last.Decree); next == nil {
				return Point{previous.last, previous.time}, nil
			}
		}
		if next.object.StoredAt > b.corruptBatchAt {
			b.corruptBatchAt = 0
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

// readFollowingBatches adds to unusedChunks the batches between the last segment that is used and the next one. A new
// server starts its segments at its checkpoint, so an earlier server's batches may lead further than they do.
func (b *historyBuilder) readFollowingBatches() error {
	var previous segmentKey
	for _, used := range slices.Backward(b.extents) {
		if used.segment != nil {
			previous = *used.segment
			break
		}
	}
	nextStoredAt := math.MaxInt64 - lateBatchTimeout
	if len(b.unusedSegments) > 0 {
		nextStoredAt = b.unusedSegments[0].object.StoredAt
	}
	for index, record := range b.records {
		writer, endedAt := record.key.Writer, nextStoredAt
		if writer.Ballot < previous.Last.Ballot || len(b.unusedSegments) > 0 && writer.Start >= b.unusedSegments[0].after {
			continue
		}
		if writer.Ballot == previous.WriterBallot && writer.Run == previous.WriterRun {
			writer.FirstSequence = max(writer.FirstSequence, previous.NextSequence)
		}
		for _, later := range b.records[index:] {
			if later.key.Ballot > writer.Ballot {
				endedAt = min(endedAt, later.StoredAt)
			}
		}
		if err := b.readBatches(writer, endedAt+lateBatchTimeout); err != nil {
			return err
		}
	}
	sortExtents(b.unusedChunks)
	return nil
}

// readBatches adds to unusedChunks the batches of writer that were stored by the time storedBy.
func (b *historyBuilder) readBatches(writer Writer, storedBy int64) error {
	if _, isListed := b.batchListings[writer.Node]; !isListed {
		listed, err := b.archive.listBatches(model.NodeID(writer.Node))
		if err != nil {
			return err
		}
		b.batchListings[writer.Node] = listed
	}
	if err := b.readPrecedingCursor(writer); err != nil {
		return err
	}
	var batches []keyedObject[batchKey]
	for _, batch := range b.batchListings[writer.Node] {
		if batch.key.Run == writer.Run && batch.key.Sequence >= writer.FirstSequence && batch.StoredAt <= storedBy && !b.isBatchRead[batch.Name] {
			batches, b.isBatchRead[batch.Name] = append(batches, batch), true
		}
	}
	extents, isCorrupt := make([][]extent, len(batches)), make([]bool, len(batches))
	serverHeaders := make([]*LogHeader, len(batches))
	err := b.archive.RunEach(len(batches), func(index int) error {
		header, err := b.archive.readBatchHeader(batches[index])
		if err != nil {
			isCorrupt[index] = errors.Is(err, ErrCorrupt)
			return ignoreDamage(err)
		}
		if slices.Contains(header.Served, b.partition) {
			serverHeaders[index] = header
		}
		offset := int64(batches[index].key.HeaderSize)
		for chunkIndex := range header.Chunks {
			chunk := &header.Chunks[chunkIndex]
			if chunk.Partition == b.partition {
				extents[index] = b.appendClipped(extents[index], extent{
					after: chunk.After.Decree, last: chunk.Last, time: chunk.Time,
					object: batches[index].Object, chunk: chunk, offset: offset, run: writer.Run,
				})
			}
			offset += chunk.Size
		}
		return nil
	})
	for index, batch := range batches {
		if isCorrupt[index] {
			b.corruptBatchAt = max(b.corruptBatchAt, batch.StoredAt)
		} else if serverHeaders[index] != nil {
			b.applyCursor(serverHeaders[index], batch.StoredAt)
			b.lastUploadAt = max(b.lastUploadAt, batch.StoredAt)
		}
	}
	b.unusedChunks = slices.Concat(b.unusedChunks, slices.Concat(extents...))
	return err
}

// readPrecedingCursor applies the last batch before writer.FirstSequence, since none may have followed the last segment.
func (b *historyBuilder) readPrecedingCursor(writer Writer) error {
	var last keyedObject[batchKey]
	for _, batch := range b.batchListings[writer.Node] {
		if batch.key.Run == writer.Run && batch.key.Sequence < writer.FirstSequence && batch.key.Sequence >= last.key.Sequence {
			last = batch
		}
	}
	if last.Name == "" {
		return nil
	}
	header, err := b.archive.readBatchHeader(last)
	if err == nil {
		b.applyCursor(header, last.StoredAt)
	}
	return ignoreDamage(err)
}

// applyCursor takes what a batch that was stored at storedAt states about the partition.
func (b *historyBuilder) applyCursor(header *LogHeader, storedAt int64) {
	switch index := slices.Index(header.Served, b.partition); {
	case index >= len(header.Cursors):
		b.completeAt = max(b.completeAt, storedAt)
	case index >= 0:
		bound, _ := b.record.GetDecreeBound(header.Cursors[index].Ballot)
		b.cursorDecree, b.completeAt = max(b.cursorDecree, min(header.Cursors[index].Decree, bound)), max(b.completeAt, header.CompleteAt)
	}
}

func ignoreDamage(err error) error {
	if IsDamage(err) {
		return nil
	}
	return err
}
