package replica

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// Invariant: a server tells the outcome of a write only if two disks determine it. The outcome then survives the loss of
// the metadata together with one lying disk. A receipt needs the entry on two disks. The absence of an attempt that
// may have got a decree needs the seal that voids it on two disks.

// outcomeState is what a run knows about the disks of the other copies.
type outcomeState struct {
	// replicated is the committed point under the last open record. An assembly commits further entries, which may be on one disk.
	replicated model.Decree
	// durableBallot is the last ballot of this run as the primary whose record, and so its seal, two members have synced.
	durableBallot model.Ballot
	// primaryEnd is the end of the log when this run last left the primary role.
	primaryEnd model.Position
	// grantLSN locates the record that granted the current role. isSyncRequested is set once syncGrant has acted on it.
	grantLSN        wal.LSN
	isSyncRequested bool
}

// noteReplicatedEntries precedes the replacement of the replica's record.
func (r *Replica) noteReplicatedEntries() {
	if r.record != nil && !r.record.Sealed && !r.record.Rebuilt && r.env.isConfirmed(r.record) {
		r.outcomes.replicated = r.getSettledDecree()
	}
}

// getReplicatedPosition returns the last position that a server knows to be durable on two copies.
func (r *Replica) getReplicatedPosition() model.Position {
	if r.primary != nil {
		return r.GetCommitted()
	}
	return r.log.getPrefixPosition(r.log.countThrough(r.outcomes.replicated))
}

// getFinalFinding returns finding, which resolveRetry has returned for retry, or model.FindingNone if one disk's loss could overturn it.
func (r *Replica) getFinalFinding(retry *model.Retry, finding model.Finding) model.Finding {
	if finding != model.FindingAbsent || r.isAbsenceFinal(retry) {
		return finding
	}
	if r.primary != nil {
		r.syncGrant()
		for _, follower := range r.primary.followers {
			if follower.isAwaited() && !follower.hasAcknowledged && r.env.Now()-follower.probedAt > component.RetryInterval {
				r.sendProbe(follower)
			}
		}
	}
	return model.FindingNone
}

// isAbsenceFinal reports whether each attempt of retry, which the log lacks, got no decree or is void on two disks.
func (r *Replica) isAbsenceFinal(retry *model.Retry) bool {
	sealedBelow := max(r.outcomes.durableBallot, r.getReplicatedPosition().Ballot)
	if retry.LastBallot < sealedBelow {
		return true
	}
	holdsAssignedEntries := retry.LastBallot == r.primaryBallot && (r.primary != nil || r.log.getLast() == r.outcomes.primaryEnd)
	return holdsAssignedEntries && (retry.First.Ballot == retry.LastBallot || retry.LastBallot == sealedBelow)
}

// updateDurableBallot counts the members that have synced the primary's record. A follower sends no Ack before that.
func (r *Replica) updateDurableBallot() {
	if r.outcomes.durableBallot != r.grantBallot && r.releasedLSN >= r.outcomes.grantLSN &&
		slices.ContainsFunc(r.primary.followers, func(follower *progress) bool { return follower.hasAcknowledged }) {
		r.outcomes.durableBallot = r.grantBallot
	}
}

// syncGrant starts the group commit of the role's record, which a mass recovery defers.
func (r *Replica) syncGrant() {
	if !r.outcomes.isSyncRequested && r.releasedLSN < r.outcomes.grantLSN {
		r.outcomes.isSyncRequested = true
		r.saveState()
	}
}
