package table

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// mergeStepSize is the number of bytes of keys and values after which Advance returns.
const mergeStepSize = 32 << 20

// Merge writes the newest record of each key in log entries and consecutive files to new files. It runs in
// steps, so that it can wait for a repair without losing its progress. It is not safe for concurrent use.
type Merge struct {
	store     *Store
	partition proto.PartitionID
	// unsorted holds the log entries until the first step moves them to entries.
	unsorted []proto.Entry
	entries  []*proto.Entry
	layers   []layer
	// isOldest is set when no layer is older than the inputs.
	isOldest bool
	// failsAtGaps is set when a gap that is not accepted is an error, and is not carried forward.
	failsAtGaps bool
	// through becomes the Through of the output.
	through proto.Position

	// keys holds the keys that are not yet merged.
	keys   interval
	nextID proto.FileID
	writer *writer
	result Compaction
	// mergedBytes counts the keys and values written since the last TakeByteCounts.
	mergedBytes int64
}

// NewMerge prepares a merge of inputs, which are consecutive files of manifest. The output files take id
// with increasing Part. It performs no I/O.
func (s *Store) NewMerge(partition proto.PartitionID, manifest *proto.Manifest, inputs []proto.TableFile, id proto.FileID) *Merge {
	merge := s.newMerge(partition, manifest, Compaction{inputs: inputs}, id)
	merge.through = inputs[0].Through
	return merge
}

// NewFlush is like NewMerge for log entries in decree order and inputs, the newest files of manifest. The
// Position of manifest is that of the last entry.
func (s *Store) NewFlush(
	partition proto.PartitionID, manifest *proto.Manifest, entries []proto.Entry, inputs []proto.TableFile, id proto.FileID,
) *Merge {
	merge := s.newMerge(partition, manifest, Compaction{inputs: inputs, isFlush: true}, id)
	merge.unsorted, merge.through = entries, manifest.Position
	return merge
}

// NewExtraction prepares a copy of the keys of gap, with their values in manifest and entries, for the checkpoint at
// through. Only the Output of its result is meaningful.
// It fails with ErrDamaged if those keys are in a gap of manifest too.
func (s *Store) NewExtraction(
	partition proto.PartitionID, manifest *proto.Manifest, entries []proto.Entry, gap *proto.Gap, through proto.Position, id proto.FileID,
) *Merge {
	keys := layer{gap: gap}
	merge := &Merge{
		store: s, partition: partition, layers: slices.Collect(iterateLayers(manifest)), isOldest: true, failsAtGaps: true,
		through: through, keys: keys.getInterval(), nextID: id,
	}
	for _, entry := range entries {
		if keys.covers(entry.Key) {
			merge.unsorted = append(merge.unsorted, entry)
		}
	}
	return merge
}

func (s *Store) newMerge(partition proto.PartitionID, manifest *proto.Manifest, result Compaction, id proto.FileID) *Merge {
	layers := slices.Collect(iterateLayers(manifest))
	start, end, ok := result.findInputs(layers)
	if !ok {
		panic("merge inputs are not consecutive files of the manifest")
	}
	return &Merge{store: s, partition: partition, layers: layers[start:end], isOldest: end == len(layers), nextID: id, result: result}
}

// GetResult returns the result of a finished merge.
func (m *Merge) GetResult() Compaction { return m.result }

// TakeByteCounts estimates the bytes of tables that the merge has read and written since the last call. It leaves out
// the records that newer ones replace.
func (m *Merge) TakeByteCounts() (readBytes, writtenBytes int64) {
	writtenBytes, m.mergedBytes = m.mergedBytes, 0
	if !m.result.isFlush {
		readBytes = writtenBytes
	}
	return readBytes, writtenBytes
}

// AddGap makes the merge skip a lost block of an input, and hide the block's keys in older layers. It
// reports false if that was already so.
func (m *Merge) AddGap(lost proto.LostBlock, accepted bool) bool {
	if slices.ContainsFunc(m.result.gaps, func(gap proto.Gap) bool { return gap.Lost.Compare(lost) == 0 }) {
		return false
	}
	// Where two gaps of one file overlap, the one that is not accepted must come first.
	index := 0
	if accepted {
		index = len(m.result.gaps)
	}
	gap := proto.Gap{Lost: lost, Accepted: accepted, Through: m.through}
	// The merge may have dropped the newer tombstones of the keys that it has passed.
	if m.keys.lower <= string(lost.Keys.Start) {
		inputs := m.result.inputs
		gap.Through = inputs[slices.IndexFunc(inputs, func(file proto.TableFile) bool { return file.ID == lost.File })].Through
	}
	m.result.gaps = slices.Insert(m.result.gaps, index, gap)
	return true
}

// Advance runs one step, and reports whether all output is durable. After a CorruptionError the caller
// repairs the block or calls AddGap, and calls Advance again. After another error it calls Abort.
func (m *Merge) Advance() (finished bool, err error) {
	err = m.store.runOpen(func() error {
		if m.unsorted != nil {
			m.entries, m.unsorted = sortEntries(m.unsorted), nil
		}
		if finished, err = m.copyRecords(); err != nil || !finished {
			return err
		}
		return m.finishFile()
	})
	return finished && err == nil, err
}

func (m *Merge) copyRecords() (finished bool, err error) {
	var bufferPool block.BufferPool
	bufferPool.Init(len(m.layers))
	defer bufferPool.Release()
	iterator := mergingIterator{store: m.store, partition: m.partition, bufferPool: &bufferPool}
	defer func() {
		iterator.close()
		if iterator.hasLastKey {
			m.keys.lower = getSuccessor(string(iterator.lastKey))
		}
	}()
	layers := m.result.insertGaps(m.layers)
	iterator.addLayers(layers, m.keys, m.failsAtGaps)
	iterator.addEntries(m.entries, m.keys.lower)
	gaps := slices.DeleteFunc(layers, func(l layer) bool { return l.gap == nil })
	for size := 0; size < mergeStepSize; {
		record, err := iterator.findNext()
		if record == nil {
			return err == nil, err
		}
		size += len(record.key) + len(record.value) + 1
		// A tombstone above a gap stays: it makes the key absent instead of damaged.
		if record.deleted && m.isOldest && !slices.ContainsFunc(gaps, func(l layer) bool { return l.covers(record.key) }) {
			continue
		}
		if err := m.writeRecord(record); err != nil {
			return false, err
		}
	}
	return false, nil
}

func (m *Merge) writeRecord(record *source) (err error) {
	if m.writer == nil {
		// The oldest run holds most keys, so its filter would be the largest and would rarely save a read.
		if m.writer, err = m.store.newWriter(m.partition, m.nextID, !m.isOldest); err != nil {
			return err
		}
		m.nextID.Part++
	}
	m.mergedBytes += int64(len(record.key) + len(record.value))
	if err := m.writer.addRecord(record.key, record.value, record.deleted); err != nil || !m.writer.isFull() {
		return err
	}
	return m.finishFile()
}

func (m *Merge) finishFile() error {
	if m.writer == nil {
		return nil
	}
	file, err := m.writer.finish()
	if err == nil {
		file.Through = m.through
		m.result.Output, m.writer = append(m.result.Output, file), nil
	}
	return err
}

// Abort deletes the output of a merge that will not finish.
func (m *Merge) Abort() error {
	var err error
	for index := range m.result.Output {
		key := GetKey(m.partition, &m.result.Output[index])
		m.store.Detach(key)
		err = errors.Join(err, m.store.Purge(key))
	}
	if m.writer == nil {
		return err
	}
	return errors.Join(err, m.store.runOpen(func() error {
		m.writer.close()
		if err := m.store.disk.fs.Remove(m.writer.path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}))
}

// sortEntries returns the last write of each key, in key order.
func sortEntries(entries []proto.Entry) []*proto.Entry {
	indexes := make([]int, 0, len(entries))
	for index := range entries {
		if isWrite(&entries[index]) {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Or(bytes.Compare(entries[a].Key, entries[b].Key), b-a) })
	sorted := make([]*proto.Entry, 0, len(indexes))
	for _, index := range indexes {
		if len(sorted) == 0 || !bytes.Equal(sorted[len(sorted)-1].Key, entries[index].Key) {
			sorted = append(sorted, &entries[index])
		}
	}
	return sorted
}
