package replica

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Verification is a member's progress in reading its copy from the device, which the retirement of a former copy
// awaits. The node does the reading.
type Verification struct {
	// IsLogVerified is set once a pass over the node's log has found no bad sector.
	IsLogVerified bool
	// Files holds the tables in which a pass has found no bad block. An earlier scrub never counts: a sector can go bad after it.
	Files map[model.FileID]bool

	// epoch is the Record.Verification that this one answers.
	epoch model.Epoch
}

// updateVerification starts or ends the verification as the record asks. A new role starts over.
func (r *Replica) updateVerification() {
	if epoch := r.record.Verification; epoch == 0 || !r.grant.Role.IsMember() {
		r.verification = nil
	} else if r.verification == nil || r.verification.epoch != epoch {
		r.verification = &Verification{Files: map[model.FileID]bool{}, epoch: epoch, IsLogVerified: len(r.record.VerificationFiles) > 0}
	}
}

// GetPendingVerification returns the verification that has something left to read, or nil. None can pass while a
// block is lost.
func (r *Replica) GetPendingVerification() *Verification {
	if r.verification == nil || r.isVerified() || r.damage.HasLostBlocks() {
		return nil
	}
	return r.verification
}

// ListUnverifiedFiles returns the tables of the current checkpoint that the verification has not passed. The
// oldest comes first, because a merge replaces it last.
func (r *Replica) ListUnverifiedFiles() (files []model.TableFile) {
	for _, file := range slices.Backward(r.log.manifest.Files) {
		if r.awaitsVerification(file) {
			files = append(files, file)
		}
	}
	return files
}

func (r *Replica) awaitsVerification(file model.TableFile) bool {
	scope := r.record.VerificationFiles
	return !r.verification.Files[file.ID] && (len(scope) == 0 || slices.Contains(scope, file.ID))
}

// isVerified reports whether the verification covers everything that the replica now consists of.
func (r *Replica) isVerified() bool {
	return r.verification != nil && r.verification.IsLogVerified && !slices.ContainsFunc(r.log.manifest.Files, r.awaitsVerification) &&
		!r.damage.HasLostBlocks() && len(r.log.damaged) == 0
}

// maybeDeleteRetiredCopy deletes the data of a retired copy. Without a lease the grant may be old, as after a pause,
// and the metadata service may have revoked it.
func (r *Replica) maybeDeleteRetiredCopy() {
	if r.grant.Role == model.RoleRetired && !r.isDeleted && r.env.HasLease() && !r.awaitComparison() {
		r.isDeleted = true
		mayHoldDeletedKeys := r.hasMissedApproval(&r.log) || r.replaced != nil && r.hasMissedApproval(&r.replaced.entryLog)
		if mayHoldDeletedKeys {
			r.env.RaiseLastingAlarm(r.partition, displacedDataText)
		}
		r.discardLog(model.Truncation{Retired: !mayHoldDeletedKeys})
		r.env.ScheduleChanges(r)
	}
}

// hasMissedApproval reports whether source may have the last values of an approved block. The members' verification says
// nothing about those, so they go to quarantine.
func (r *Replica) hasMissedApproval(source *entryLog) bool {
	return r.needsSalvage(source, &model.Manifest{Position: source.getLast(), AcceptedBlocks: r.record.AcceptedBlocks})
}
