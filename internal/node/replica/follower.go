package replica

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// followerState is the state of a backup or a learner.
type followerState struct {
	primary model.Copy
	// grantLSN locates the record of the grant, or the state that a learner stored after it. The follower sends nothing before
	// that is durable, so each Ack shows the seal to be on its disk, and a primary never starts to wait for a stuck disk.
	grantLSN wal.LSN
	// next holds the flags and the check number of the next Ack, which is due if pending is set.
	next    wire.Ack
	pending bool
	// acknowledged is the Prepared of the last Ack.
	acknowledged model.Decree
	// liveSize is the last wire.Prepare.LiveSize, or 0.
	liveSize int64
	// isNewCopy is set for a learner that began with an empty log. While it lacks committed entries, a fixed rate of the
	// rebuild sets isAckDelayed. A primary that awaits it sends those entries without an Ack, so no commit is delayed.
	isNewCopy, isAckDelayed bool
}

func (r *Replica) becomeFollower() {
	r.follower = &followerState{primary: *r.record.FindServer(), grantLSN: r.outcomes.grantLSN}
	if r.grant.Role == model.RoleLearner {
		// A learner is no witness until it holds every committed entry, whatever its log lost before.
		r.tailEpoch = r.env.Identity.TailEpoch
		r.saveState()
		r.follower.grantLSN = r.stateLSN
		r.follower.isNewCopy = r.GetLastDecree() == 0
	}
	r.installer.ApplyInstalls() // The end of the previous role cancelled the fetch of a committed install.
	if r.grant.Role == model.RoleBackup && r.refusedBallot < r.grantBallot {
		r.forceAck() // The primary starts at the seal. A resend would repeat all that is in flight.
	} else {
		r.requestResend()
	}
}

// requestResend tells the primary to continue from the end of the intact prefix.
func (r *Replica) requestResend() {
	r.follower.next.Resend = true
	r.forceAck()
}

func (r *Replica) forceAck() {
	r.follower.pending = true
	r.env.ScheduleFlush(r)
}

// scheduleAck sends an Ack if one is due or the prepared point has advanced.
func (r *Replica) scheduleAck() {
	if r.follower.pending || r.prepared > r.follower.acknowledged {
		r.forceAck()
	}
}

func (r *Replica) sendAck() {
	follower := r.follower
	if !follower.pending || r.releasedLSN < follower.grantLSN {
		return
	}
	if follower.isAckDelayed {
		return
	}
	ack := follower.next
	ack.Partition, ack.Ballot, ack.Prepared, ack.Received = r.partition, r.grantBallot, r.prepared, r.log.getIntactEnd()
	ack.Since, ack.DamagedThrough = r.grant.Since, r.log.getDamagedThrough()
	if r.env.IsUnconfirmed {
		ack.Prepared = min(ack.Prepared, follower.acknowledged)
	}
	follower.acknowledged = ack.Prepared
	if r.installer.LacksSpaceForMerge() {
		ack.Prepared = 0
	}
	ack.FreeBytes, ack.Declined = r.env.FreeBytes, r.installer.GetDeclinedOffer()
	r.installer.ReportOffers(&ack)
	outbox := r.env.GetOutbox(follower.primary.Node, 0)
	outbox.Acks = append(outbox.Acks, ack)
	follower.next, follower.pending = wire.Ack{Check: ack.Check}, false
}

// HandlePrepare accepts a message from the run that holds the primary role under this replica's ballot (I3).
func (r *Replica) HandlePrepare(from model.NodeID, run model.RunID, prepare *wire.Prepare) {
	follower := r.follower
	if follower == nil || prepare.Ballot != r.grantBallot || from != follower.primary.Node || run != follower.primary.Run {
		r.refusedBallot = max(r.refusedBallot, prepare.Ballot)
		return
	}
	if prepare.Check > follower.next.Check && !r.env.HasLostHolders() {
		follower.next.Check = prepare.Check
		r.forceAck()
	}
	if prepare.LiveSize > 0 {
		follower.liveSize = prepare.LiveSize
	}
	if !r.env.HasSpace() {
		return
	}
	if len(prepare.Entries) == 0 {
		r.syncGrant()
	}
	if prepare.Checkpoint != nil {
		if prepare.Checkpoint.Position.Decree > r.log.getIntactEnd() {
			if r.installer.MustAwaitMerge(prepare.Checkpoint, prepare.LiveSize) {
				follower.next.LowSpace = true
				r.deleteAbandonedTables()
			} else {
				r.installer.FetchCheckpoint(prepare.Checkpoint, from, r.requestResend)
			}
			return
		}
		r.requestResend()
	}
	if r.grant.Role == model.RoleBackup {
		r.learnCommitted(prepare.Committed) // The entries store the committed point. A learner's log may still prove to diverge.
	}
	entries := prepare.Entries
	if r.installer.LacksSpaceForMerge() {
		entries = nil
	} else if prepare.Probe && r.grant.Role == model.RoleLearner {
		r.installer.ApplyInstalls()
	}
	result := r.acceptEntries(entries)
	if r.grant.Role == model.RoleLearner {
		r.countAccepted(r.record.FindServer().Node, result)
	}
	if follower.isNewCopy && r.log.getIntactEnd() < prepare.Committed {
		r.delayFlush(&follower.isAckDelayed, r.env.Tables.ChargeReceivedEntries(result.size))
	} else if follower.isAckDelayed {
		follower.isAckDelayed = false
		r.scheduleAck()
	}
	if result.diverged != 0 {
		if r.grant.Role == model.RoleBackup {
			return // A witness keeps its log. The primary drops it, and it resets as a learner.
		}
		if r.resetDivergedLog(result.diverged); r.isContradicted {
			return
		}
	}
	if prepare.Probe || result.gap || result.repaired || result.diverged != 0 {
		r.requestResend()
	}
	r.learnCommitted(prepare.Committed)
	if len(prepare.Entries) == 0 {
		r.saveCommitted()
	}
	if len(prepare.Offers) > 0 {
		r.installer.FetchOffers(prepare.Offers, from)
	}
}

// learnCommitted applies the primary's committed point to the intact prefix of the log.
func (r *Replica) learnCommitted(committed model.Decree) {
	if committed > r.committed {
		r.advanceCommitted(r.log.getPrefixPosition(r.log.countThrough(min(committed, r.log.getIntactEnd()))).Decree)
	}
}
