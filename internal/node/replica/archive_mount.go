package replica

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// A directory that has lost its mount answers without an error. It shows only in the absence of a position that it had.

// archivePosition is a decree that source has had. source is nil if there is none.
type archivePosition struct {
	source *archive.Archive
	decree model.Decree
}

// NoteArchivePosition tells a primary that the node has read decree from source for the leader.
func (r *Replica) NoteArchivePosition(source *archive.Archive, decree model.Decree) {
	if r.primary == nil || !r.env.Identity.Definition.HasDirectoryStore() {
		return
	}
	if reported := &r.primary.checkpoints.reportedArchive; source != reported.source || decree > reported.decree {
		*reported = archivePosition{source, decree}
	}
}

// checkArchiveMount counts the last salvage before a deletion as failed if the listing of its donor lacks the reported position.
// The position is then forgotten, so that the next approval holds if the store itself has lost it.
func (r *Replica) checkArchiveMount(donor *archive.Donor) {
	if r.primary == nil {
		return
	}
	state := &r.primary.checkpoints
	isLastRound := state.approval.phase == approvalRepaired && !state.approval.check.isRoundDone
	isCurrent := state.salvage.archive == donor && len(state.salvage.attempts) > 0
	if isLastRound && isCurrent && donor.LacksDecree(state.reportedArchive.source, state.reportedArchive.decree) {
		state.reportedArchive = archivePosition{}
		r.noteArchiveFailure(state.salvage.attempts[0])
	}
}
