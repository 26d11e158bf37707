package table

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// maxCachedReadCount bounds the records that VisitCachedElements reads, since it runs on the event loop.
const maxCachedReadCount = 512

// ElementRange selects the elements whose table keys are from Lower up to, and not including, Upper.
type ElementRange struct {
	Lower, Upper string
	IsReversed   bool
}

// VisitElements calls visit with the key and the value of each element of selected in order, until that returns false. They are valid
// only during the call. It returns the number of deletes that it has skipped, and fails like Scan.
func (s *Store) VisitElements(
	partition model.PartitionID, manifest *model.Manifest, selected ElementRange, visit func(key, value []byte) bool,
) (skippedCount int, err error) {
	return (&mergingIterator{store: s, partition: partition}).visitElements(manifest, selected, visit)
}

// VisitCachedElements is VisitElements without I/O. It returns false, perhaps after some calls of visit, if the cache lacks a
// block or the range has many records.
func (s *Store) VisitCachedElements(
	partition model.PartitionID, manifest *model.Manifest, selected ElementRange, visit func(key, value []byte) bool,
) (skippedCount int, isCached bool) {
	if slices.ContainsFunc(manifest.Gaps, func(gap model.Gap) bool { return gap.Filter != nil }) {
		return 0, false
	}
	iterator := mergingIterator{store: s, partition: partition, mode: readCached}
	skippedCount, err := iterator.visitElements(manifest, selected, visit)
	return skippedCount, err == nil && iterator.readCount <= maxCachedReadCount
}

func (it *mergingIterator) visitElements(manifest *model.Manifest, selected ElementRange, visit func(key, value []byte) bool) (skippedCount int, err error) {
	it.isReversed = selected.IsReversed
	err = it.visitLayers(manifest, interval{selected.Lower, selected.Upper}, func(newest *record, _ *mergingIterator) bool {
		switch {
		case it.mode == readCached && it.readCount > maxCachedReadCount:
			return false
		case newest.deleted || newest.valueType != model.TypeElement:
			skippedCount++
			return true
		default:
			return visit(newest.key, newest.value)
		}
	})
	return skippedCount, err
}
