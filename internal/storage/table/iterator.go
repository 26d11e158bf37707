package table

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// source yields the records of one interval of one layer, or of sorted log entries.
type source struct {
	layer   layer
	entries []*record
	// keys bounds the records of a layer.
	keys interval
	// isReversed selects descending order.
	isReversed bool
	// rank is lower for a newer source.
	rank int
	// filtered holds the newer gaps that hide only some keys of their range.
	filtered []*model.Gap

	// key is the bound at which the source starts until the source is positioned.
	positioned bool
	record
	// uncountedSize is the size of record until the iterator reaches its key.
	uncountedSize int

	cursor *cursor
}

// mergingIterator yields the newest record of each key in ascending order, tombstones included. It opens
// a file only when it reaches the file's keys, so it meets only the damage that the result depends on.
type mergingIterator struct {
	store     *Store
	partition model.PartitionID
	mode      readMode
	// isReversed selects descending order. It permits no addEntries.
	isReversed bool
	sources    sourceHeap
	hasLastKey bool
	lastKey    []byte
	// readCount and readSize cover the records of all sources so far, also those that newer ones replace. readSize omits those that the
	// sources have read ahead: each page would count them again, and a large one would end every page before it at the first key.
	readCount, readSize int
}

// addLayers adds those of keys that no newer gap hides. An empty keys.upper means no bound. If failAtGaps is
// set, reaching a gap that is not accepted is an error.
func (it *mergingIterator) addLayers(layers []layer, keys interval, failAtGaps bool) {
	var gaps []iteratedGap
	for rank, layer := range layers {
		if layer.file != nil && layer.file.LargestKey < keys.lower {
			continue
		}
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
				start := part.lower
				if it.isReversed {
					start = strings.TrimSuffix(part.upper, "\x00")
				}
				heap.Push(&it.sources, &source{
					layer: layer, record: record{key: []byte(start)}, keys: part, isReversed: it.isReversed, rank: rank, filtered: filtered,
				})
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
func (it *mergingIterator) addEntries(entries []*record, start string) {
	first, _ := slices.BinarySearchFunc(entries, []byte(start), func(entry *record, key []byte) int {
		return bytes.Compare(entry.key, key)
	})
	heap.Push(&it.sources, &source{entries: entries[first:], record: record{key: []byte(start)}, rank: -1})
}

// findNext returns the source that holds the next key, or nil at the end. Its record is valid until the
// next call.
func (it *mergingIterator) findNext() (*source, error) {
	for len(it.sources) > 0 {
		top := it.sources[0]
		it.readSize, top.uncountedSize = it.readSize+top.uncountedSize, 0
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
			top.positioned, it.readCount, top.uncountedSize = true, it.readCount+1, len(top.key)+len(top.value)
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
		s.entries, s.record = s.entries[1:], *s.entries[0]
		return true, nil
	case s.isReversed:
		valid, err = it.retreatSource(s)
	case !s.positioned:
		s.cursor = it.store.newCursor(it.partition, s.layer.file, it.mode)
		valid, err = s.cursor.seekRecord(encodeKey(nil, s.key), &s.record)
	case len(s.keys.upper) == len(s.key)+1 && s.keys.upper[len(s.key)] == 0 && s.keys.upper[:len(s.key)] == string(s.key):
		// No other key is below upper, and the next block may be the lost one.
		return false, nil
	default:
		valid, err = s.cursor.readNextRecord(&s.record)
	}
	s.boundDecree(s.layer.file)
	return valid && string(s.key) < s.keys.upper, err
}

func (s *source) close() {
	if s.cursor != nil {
		s.cursor.close()
		s.cursor = nil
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
	if h[i].isReversed {
		order = -order
	}
	return order < 0 || order == 0 && h[i].rank < h[j].rank
}

func (h *sourceHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
