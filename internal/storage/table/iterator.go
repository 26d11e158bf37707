package table

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// source yields the records of one interval of one layer, or of sorted log entries.
type source struct {
	layer   layer
	entries []*model.Entry
	upper   string
	// rank is lower for a newer source.
	rank int
	// filtered holds the newer gaps that hide only some keys of their range.
	filtered []*model.Gap

	// key is the lower bound until the source is positioned.
	positioned bool
	record

	handle *handle
	cursor sstable.Iterator
}

// mergingIterator yields the newest record of each key in ascending order, tombstones included. It opens
// a file only when it reaches the file's keys, so it meets only the damage that the result depends on.
type mergingIterator struct {
	store     *Store
	partition model.PartitionID
	// bufferPool, if set, selects read-ahead and keeps the blocks out of the cache.
	bufferPool *block.BufferPool
	sources    sourceHeap
	hasLastKey bool
	lastKey    []byte
	// readCount and readSize cover the records of all sources so far, also those that newer ones replace.
	readCount, readSize int
}

// addLayers adds those of keys that no newer gap hides. An empty keys.upper means no bound. If failAtGaps is
// set, reaching a gap that is not accepted is an error.
func (it *mergingIterator) addLayers(layers []layer, keys interval, failAtGaps bool) {
	var gaps []iteratedGap
	for rank, layer := range layers {
		whole := layer.getInterval()
		if layer.file != nil || failAtGaps && !layer.gap.Accepted {
			bounded := interval{whole.lower, min(whole.upper, cmp.Or(keys.upper, whole.upper))}
			parts := subtractInterval([]interval{bounded}, interval{upper: keys.lower})
			var filtered []*model.Gap
			for _, gap := range gaps {
				switch {
				case gap.keys.intersect(whole).isEmpty():
				case gap.hidesWholeRange || layer.file != nil && layer.file.ID == gap.Lost.File:
					parts = subtractInterval(parts, gap.keys)
				default:
					filtered = append(filtered, gap.Gap)
				}
			}
			for _, part := range parts {
				heap.Push(&it.sources, &source{layer: layer, record: record{key: []byte(part.lower)}, upper: part.upper, rank: rank, filtered: filtered})
			}
		}
		if layer.gap != nil {
			gaps = append(gaps, iteratedGap{layer.gap, whole, hidesWholeRange(layer.gap)})
		}
	}
}

type iteratedGap struct {
	*model.Gap
	keys            interval
	hidesWholeRange bool
}

// isHidden reports whether a newer gap hides the record of s.
func (it *mergingIterator) isHidden(s *source) (bool, error) {
	for _, gap := range s.filtered {
		if isHidden, err := it.store.hidesKey(it.partition, gap, s.key); isHidden || err != nil {
			return isHidden, err
		}
	}
	return false, nil
}

// addEntries adds the entries from start on, as newer than every layer. Their keys are sorted and unique.
func (it *mergingIterator) addEntries(entries []*model.Entry, start string) {
	first, _ := slices.BinarySearchFunc(entries, []byte(start), func(entry *model.Entry, key []byte) int {
		return bytes.Compare(entry.Key, key)
	})
	heap.Push(&it.sources, &source{entries: entries[first:], record: record{key: []byte(start)}, rank: -1})
}

// findNext returns the source that holds the next key, or nil at the end. Its record is valid until the
// next call.
func (it *mergingIterator) findNext() (*source, error) {
	for len(it.sources) > 0 {
		top := it.sources[0]
		if top.positioned && (!it.hasLastKey || !bytes.Equal(top.key, it.lastKey)) {
			isHidden, err := it.isHidden(top)
			if err != nil {
				return nil, err
			}
			if it.hasLastKey, it.lastKey = true, append(it.lastKey[:0], top.key...); !isHidden {
				return top, nil
			}
		}
		valid, err := it.advanceSource(top)
		if err != nil {
			return nil, err
		}
		if valid {
			top.positioned, it.readCount, it.readSize = true, it.readCount+1, it.readSize+len(top.key)+len(top.value)
			heap.Fix(&it.sources, 0)
		} else {
			top.close()
			heap.Pop(&it.sources)
		}
	}
	return nil, nil
}

func (it *mergingIterator) advanceSource(s *source) (valid bool, err error) {
	switch {
	case s.layer.gap != nil:
		return false, newGapError(s.layer.gap)
	case s.layer.file == nil:
		if len(s.entries) == 0 {
			return false, nil
		}
		s.entries, s.record = s.entries[1:], convertEntry(s.entries[0])
		return true, nil
	case !s.positioned:
		if err := it.openSource(s); err != nil {
			return false, err
		}
		if record := s.cursor.SeekGE(encodeKey(nil, s.key), 0); record != nil {
			return s.setRecord(&record.K, record.InPlaceValue())
		}
	case len(s.upper) == len(s.key)+1 && s.upper[len(s.key)] == 0 && s.upper[:len(s.key)] == string(s.key):
		// No other key is below upper, and the next block may be the lost one.
		return false, nil
	default:
		if record := s.cursor.Next(); record != nil {
			return s.setRecord(&record.K, record.InPlaceValue())
		}
	}
	return false, s.cursor.Error()
}

func (it *mergingIterator) openSource(s *source) (err error) {
	if s.handle, err = it.store.acquireHandle(it.partition, s.layer.file, false); err != nil {
		return err
	}
	s.cursor, err = s.handle.newCursor(it.bufferPool)
	return err
}

func (h *handle) newCursor(bufferPool *block.BufferPool) (sstable.Iterator, error) {
	reader, err := h.getReader()
	if err != nil {
		return nil, err
	}
	if bufferPool == nil {
		return reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	}
	environment := sstable.ReadEnv{Block: block.ReadEnv{BufferPool: bufferPool}}
	return reader.NewCompactionIter(sstable.NoTransforms, environment,
		sstable.MakeTrivialReaderProvider(reader), sstable.AssertNoBlobHandles)
}

func (s *source) setRecord(key *sstable.InternalKey, value []byte) (valid bool, err error) {
	err = s.decode(key, value)
	s.boundDecree(s.layer.file)
	return string(s.key) < s.upper, err
}

func (s *source) close() {
	if s.cursor != nil {
		_ = s.cursor.Close() // Close repeats the error of the last read.
	}
	if s.handle != nil {
		s.handle.release()
	}
}

func (it *mergingIterator) close() {
	for _, s := range it.sources {
		s.close()
	}
}

type sourceHeap []*source

func (h sourceHeap) Len() int      { return len(h) }
func (h sourceHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *sourceHeap) Push(s any)   { *h = append(*h, s.(*source)) }

func (h sourceHeap) Less(i, j int) bool {
	order := bytes.Compare(h[i].key, h[j].key)
	return order < 0 || order == 0 && h[i].rank < h[j].rank
}

func (h *sourceHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
