package table

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// HashKey returns the hash of key in filters, and in a model.DeletedKeySet.
func HashKey(key []byte) uint64 { return xxh3.Hash(key) }

// PassesFilter reports whether filter, which is that of a model.DeletedKeySet, may contain the key with keyHash.
func PassesFilter(filter []byte, keyHash uint64) bool {
	segmentCount := int64(len(filter) / filterSegmentSize)
	return segmentCount == 0 || testSegment(filter[getSegmentIndex(keyHash, segmentCount)*filterSegmentSize:], keyHash)
}

// IsKeyDeleted reports whether set has key, which is in one of its ranges.
func IsKeyDeleted(set *model.DeletedKeySet, key []byte) bool {
	keyHash := HashKey(key)
	_, isSpared := slices.BinarySearch(set.SparedHashes, keyHash)
	return !isSpared && PassesFilter(set.Filter, keyHash)
}

// NewSingleKeyRange returns the smallest range that contains key.
func NewSingleKeyRange(key []byte) model.KeyRange { return newKeyRange(string(key), string(key)) }

// ReadGapFilter returns a filter that passes each key that a gap of the file id hides in manifest, which is a result of
// HideLostBlocks. It is empty if there is none.
func (s *Store) ReadGapFilter(partition model.PartitionID, manifest *model.Manifest, id model.FileID) (filter []byte, err error) {
	gapIndex := slices.IndexFunc(manifest.Gaps, func(gap model.Gap) bool { return gap.Lost.File == id })
	if gapIndex < 0 || hidesWholeRange(&manifest.Gaps[gapIndex]) {
		return nil, nil
	}
	source := manifest.Gaps[gapIndex].Filter
	_, segmentCount := getFilterExtent(&source.File)
	if source.File.Format < formatWithHeaders {
		return nil, nil
	}
	for index := range segmentCount {
		segment := source.Segments[index]
		if !isSegmentLost(source, index) {
			if segment, err = s.getFilterSegment(partition, &source.File, index); err != nil {
				return nil, err
			}
		} else if segment == nil {
			segment = bytes.Repeat([]byte{0xff}, filterSegmentSize)
		}
		filter = append(filter, segment...)
	}
	return filter, nil
}

// VisitKeys calls visit for one page of those of keys that have a record in manifest, and returns the start of the next page or
// nil. Its arguments are the key, which is valid only during the call, and the record's decree or 0. It fails like Scan.
func (s *Store) VisitKeys(
	partition model.PartitionID, manifest *model.Manifest, keys model.KeyRange, visit func([]byte, model.Decree),
) (next []byte, err error) {
	relevant := &model.Manifest{Files: manifest.Files}
	for index := range manifest.Gaps {
		if gap := &manifest.Gaps[index]; gap.Lost.Keys.Overlaps(keys) {
			relevant.Gaps = append(relevant.Gaps, *gap)
		}
	}
	bounds := interval{string(keys.Start), getSuccessor(string(keys.AddUpperBound().End))}
	err = s.visitRecords(partition, relevant, nil, bounds, func(newest *record, it *mergingIterator) bool {
		if visit(newest.key, newest.decree); it.readSize >= mergeStepSize {
			next = []byte(getSuccessor(string(newest.key)))
		}
		return next == nil
	})
	return next, err
}

// RecordAction tells what NewDeletion writes for a record.
type RecordAction uint8

// Record actions.
const (
	RecordCopied RecordAction = iota
	RecordOmitted
	// RecordDeleted writes a delete with the record's decree.
	RecordDeleted
)

// NewDeletion is like NewExtraction, but calls selectAction for each record, deletes included. Its result applies to any
// manifest, above every layer.
func (s *Store) NewDeletion(
	partition model.PartitionID, manifest *model.Manifest, keys model.KeyRangeSet, through model.Position, id model.FileID,
	selectAction func(key []byte, decree model.Decree) RecordAction,
) *Merge {
	merge := s.NewExtraction(partition, manifest, nil, keys, through, id)
	merge.isOldest, merge.result.isFlush, merge.selectAction = false, true, selectAction
	return merge
}

// applyAction changes r as selectAction demands, and reports whether the output has it.
func (m *Merge) applyAction(r *record) bool {
	action := m.selectAction(r.key, r.decree)
	if action == RecordDeleted {
		r.deleted, r.value, r.expiresAt, r.annotations = true, nil, 0, model.Annotations{}
	}
	return action != RecordOmitted
}
