package archive

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// scanReadSize is the size of the objects that a scan of entries reads at once.
const scanReadSize = 4 << 20

// Index locates the checkpoints and entries of one partition. It returns nothing that a seal has made void. When a
// read meets a damaged object the index is read again without it, which may move its head in either direction.
type Index struct {
	known   *model.Record
	current atomic.Pointer[history]
	// listedEnd is the end before any object was found damaged.
	listedEnd Point
	// mutex serializes the reloads, and guards damaged.
	mutex   sync.Mutex
	damaged map[location]bool
}

// ReadIndex clips the partition's objects by record, which may be nil, or by the archived record if that is newer.
func (a *Archive) ReadIndex(partition model.PartitionID, record *model.Record) (*Index, error) {
	found, err := a.readHistory(partition, record, nil)
	if err != nil {
		return nil, err
	}
	index := &Index{known: record, listedEnd: found.getEnd(), damaged: map[location]bool{}}
	index.current.Store(found)
	return index, nil
}

// GetRecord returns the record that clips the index, or nil if there is none.
func (x *Index) GetRecord() *model.Record { return x.current.Load().record }

// ListRanges returns the restorable positions, oldest first. A gap separates each range from the next.
func (x *Index) ListRanges() []Range { return x.current.Load().ranges }

// GetHead returns the newest position that the names and headers show to be restorable. ReadHead verifies it.
func (x *Index) GetHead() (head Point, found bool) {
	ranges := x.ListRanges()
	if len(ranges) == 0 {
		return Point{}, false
	}
	return ranges[len(ranges)-1].Last, true
}

// GetEnd returns the last archived entry or checkpoint. It is beyond the head if it is damaged, or if no complete checkpoint follows a gap.
func (x *Index) GetEnd() Point {
	if end := x.current.Load().getEnd(); end.Position.Decree >= x.listedEnd.Position.Decree {
		return end
	}
	return x.listedEnd
}

// HasMissingEnd reports whether a server's Cursor is beyond GetEnd.
func (x *Index) HasMissingEnd() bool {
	return x.current.Load().cursorDecree > x.GetEnd().Position.Decree
}

// GetCompleteTime returns the time of the last statement of a server that it had uploaded every acknowledged write, or that of the
// head if no such statement follows it. The highest time may be that of a wrong clock.
func (x *Index) GetCompleteTime() int64 {
	var last statedEnd
	for _, stated := range x.current.Load().statedEnds {
		if stated.timeOrder.isAfter(last.timeOrder) && (!last.timeOrder.isAfter(stated.timeOrder) || stated.time > last.time) {
			last = stated
		}
	}
	complete := last.time
	for _, stated := range x.current.Load().statedEnds {
		if stated.time <= last.time+clockTolerance {
			complete = max(complete, stated.time)
		}
	}
	if head, _ := x.GetHead(); last.validDecree < head.Position.Decree || head.Time <= complete+clockTolerance {
		return max(complete, head.Time)
	}
	return complete
}

// HasCorruptBatchAtEnd reports whether an unreadable batch may hold entries beyond GetEnd.
func (x *Index) HasCorruptBatchAtEnd() bool { return x.current.Load().hasCorruptBatchAtEnd }

func (h *history) getEnd() (end Point) {
	if count := len(h.checkpoints); count > 0 {
		end = Point{h.checkpoints[count-1].key.Position, h.checkpoints[count-1].key.Time}
	}
	if count := len(h.extents); count > 0 && h.extents[count-1].last.Decree > end.Position.Decree {
		end = Point{h.extents[count-1].last, h.extents[count-1].time}
	}
	return end
}

// ReadCheckpoint returns the newest complete checkpoint from which the archived entries lead to the decree through. That
// may be the empty manifest. It prefers one without lost keys, and without a write whose loss is approved.
// It returns nil if no range contains through.
func (x *Index) ReadCheckpoint(through model.Decree) (*model.Manifest, error) {
	h := x.current.Load()
	newest, err := h.readCheckpoint(through, maxDecree)
	for older := newest; err == nil && older != nil && h.record.HasLostWrite(newest); {
		if older, err = h.readCheckpoint(through, older.Position.Decree); older != nil && !h.record.HasLostWrite(older) {
			newest = older
		}
	}
	for older := newest; err == nil && older != nil && older.DeletionSequence == newest.DeletionSequence; {
		if !HasLostKeys(older) && (!h.record.HasLostWrite(older) || h.record.HasLostWrite(newest)) {
			return older, nil
		}
		older, err = h.readCheckpoint(through, older.Position.Decree)
	}
	return newest, err
}

// readCheckpoint considers only the checkpoints below the decree before. Their times need not be in order.
func (h *history) readCheckpoint(through, before model.Decree) (*model.Manifest, error) {
	index := slices.IndexFunc(h.ranges, func(r Range) bool { return r.First.Position.Decree <= through && through <= r.Last.Position.Decree })
	if index < 0 {
		return nil, nil
	}
	first := h.ranges[index].First.Position.Decree
	for _, checkpoint := range slices.Backward(h.checkpoints[:h.countCheckpointsThrough(through)]) {
		if checkpoint.key.Position.Decree >= first && checkpoint.key.Position.Decree < before {
			if manifest, err := h.readCompleteManifest(checkpoint); manifest != nil || err != nil {
				return manifest, err
			}
		}
	}
	if first == 0 {
		return &model.Manifest{}, nil
	}
	return nil, nil
}

// ReadEntries returns consecutive entries after the decree after, up to the decree through. It reads whole objects, until
// they have maxSize bytes. It returns no entry if no intact object has the first one. The entries need not be in a range.
func (x *Index) ReadEntries(after, through model.Decree, maxSize int64) ([]model.Entry, error) {
	for {
		h := x.current.Load()
		entries, damaged, err := h.readEntries(after, through, maxSize)
		if err != nil || len(entries) > 0 || len(damaged) == 0 {
			return entries, err
		}
		if err := x.reloadWithout(h, damaged); err != nil {
			return nil, err
		}
	}
}

func (x *Index) reloadWithout(h *history, damaged map[location]bool) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	maps.Copy(x.damaged, damaged)
	next, err := h.archive.readHistory(h.partition, x.known, x.damaged)
	if err == nil {
		x.current.Store(next)
	}
	return err
}

// selectExtents returns the consecutive extents that ReadEntries reads.
func (h *history) selectExtents(after, through model.Decree, maxSize int64) []extent {
	extents := h.extents[sort.Search(len(h.extents), func(index int) bool { return h.extents[index].last.Decree > after }):]
	count := 0
	for size := int64(0); count < len(extents) && extents[count].after <= after && after < through && size < max(maxSize, 1); count++ {
		if after = extents[count].last.Decree; extents[count].segment != nil {
			size += extents[count].object.Size
		} else {
			size += extents[count].chunk.EntrySize
		}
	}
	return extents[:count]
}

// readEntries is ReadEntries up to the first damaged extent.
func (h *history) readEntries(after, through model.Decree, maxSize int64) (entries []model.Entry, damaged map[location]bool, err error) {
	extents := h.selectExtents(after, through, maxSize)
	contents := make([][]model.Entry, len(extents))
	if err := h.archive.RunEach(len(extents), func(index int) (err error) {
		_, contents[index], err = h.readExtent(&extents[index])
		return ignoreDamage(err)
	}); err != nil {
		return nil, nil, err
	}
	damaged = map[location]bool{}
	for index, content := range contents {
		content = content[countEntriesThrough(content, after):]
		if len(content) == 0 {
			damaged[extents[index].getLocation()] = true
		} else if len(damaged) == 0 && content[0].PreviousDecree() == after {
			entries, after = append(entries, content...), extents[index].last.Decree
		}
	}
	return entries[:countEntriesThrough(entries, through)], damaged, nil
}

func countEntriesThrough(entries []model.Entry, decree model.Decree) int {
	return sort.Search(len(entries), func(index int) bool { return entries[index].Decree > decree })
}

// readExtent returns the verified chunks of source, and their entries up to its end.
func (l *listing) readExtent(source *extent) (chunks []Chunk, entries []model.Entry, err error) {
	name := source.object.Name
	if source.segment != nil {
		chunks, err = readLog(l.archive.store, source.object, source.segment.HeaderSize)
	} else {
		chunks = []Chunk{{ChunkHeader: *source.chunk}}
		chunks[0].Data, err = readRange(l.archive.store, name, source.offset, source.chunk.Size)
	}
	for index := 0; err == nil && index < len(chunks); index++ {
		var decoded []model.Entry
		if decoded, err = chunks[index].decodeEntries(); chunks[index].Partition != l.partition || index > 0 && chunks[index].After != chunks[index-1].Last {
			err = fmt.Errorf("%w: chunk %d does not continue the history of partition %d", ErrCorrupt, index, l.partition)
		}
		entries = append(entries, decoded...)
	}
	entries = entries[:countEntriesThrough(entries, source.last.Decree)]
	if err == nil && (len(entries) == 0 || entries[0].PreviousDecree() != source.after || entries[len(entries)-1].Position() != source.last) {
		err = fmt.Errorf("%w: its entries do not lead from decree %d to the digest of decree %d", ErrCorrupt, source.after, source.last.Decree)
	}
	if err != nil {
		return nil, nil, wrapError("read", name, err)
	}
	return chunks, entries, nil
}

func readLog(store Store, object Object, headerSize uint64) ([]Chunk, error) {
	data, err := readRange(store, object.Name, 0, object.Size)
	if err != nil {
		return nil, err
	}
	return decodeLog(data, headerSize)
}
