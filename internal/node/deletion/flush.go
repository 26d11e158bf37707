package deletion

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// ApplyDeletions makes the flush of request include the deletions. The range of a block whose keys the replica cannot tell
// becomes a gap above every write that it may cover, unless the replica has no such write.
func (s *Set) ApplyDeletions(request *engine.BuildRequest) {
	request.Base = new(*request.Base)
	request.Base.DeletionSequence = max(request.Base.DeletionSequence, s.replica.GetRecord().GetNextDeletionSequence()-1)
	for _, pending := range s.listDeletions() {
		if pending.isApplicable || !s.replica.HasDataThrough(pending.through) {
			request.Accepted = append(request.Accepted, pending.blocks...)
			request.FilterSegments = append(request.FilterSegments, pending.segments...)
			if pending.kind == table.GapRangeDeleted {
				request.WholeRanges = append(request.WholeRanges, pending.blocks...)
			}
			continue
		}
		s.addMissedDeletion(request, pending)
	}
}

func (s *Set) addMissedDeletion(request *engine.BuildRequest, pending deletion) {
	undescribed := model.Deletion{Blocks: pending.blocks, KeySets: pending.keySets}.ListUndescribedBlocks()
	for _, set := range pending.keySets {
		blocks := slices.DeleteFunc(slices.Clone(pending.blocks), func(block model.LostBlock) bool { return block.File != set.File })
		if request.Readable == nil {
			request.Readable = s.GetReadManifest()
		}
		request.Readable = table.AcceptGaps(request.Readable, blocks)
		request.Missed = append(request.Missed, engine.MissedDeletion{Blocks: blocks, Keys: &set, Through: pending.through})
	}
	if len(undescribed) > 0 {
		request.LoseRanges(engine.MissedDeletion{Blocks: undescribed, Through: pending.through})
	}
}
