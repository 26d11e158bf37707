package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

const (
	// backupWindow and learnerWindow bound the bytes of entries in flight to one follower.
	backupWindow  = 4 << 20
	learnerWindow = 256 << 10
	// nearlyCurrentSize is the lag in bytes below which a primary starts to wait for a learner.
	nearlyCurrentSize = 256 << 10
	// probesPerStallTimeout spaces the probes of a follower that commits wait for.
	probesPerStallTimeout = 3
	// silenceTimeout is the pause in a node's replication after which its primaries check their backups.
	silenceTimeout = 200 * time.Millisecond
)

// progress is a primary's view of one backup or learner.
type progress struct {
	grant proto.Copy
	// awaited is set while every commit waits for the follower. It is set for each backup, and stays set
	// for a learner until the record excludes it (I2).
	awaited bool
	// streaming is set while sent is believed to continue the follower's log.
	streaming                bool
	sent, received, prepared proto.Decree
	// resentAfter and resentAt tell where and when the stream last restarted.
	resentAfter      proto.Decree
	resentAt         time.Duration
	sentCommitted    proto.Decree
	sentCheck, check uint64
	// offersChanged is set when the next Prepare must list the offers.
	offersChanged bool
	fetched       []uint64
	// suspected is set once the primary asks to drop the follower.
	suspected bool
	// advancedAt is when the follower last advanced or had nothing to do. probedAt is the last probe.
	advancedAt, probedAt time.Duration
	// answeredAt is the time of the last Ack, or 0.
	answeredAt time.Duration
	// awaitedAt is when a learner became awaited.
	awaitedAt time.Duration
}

func (p *progress) hasFetched(job *tableJob) bool { return slices.Contains(p.fetched, job.offer.ID) }

// primaryState is the state of the primary role.
type primaryState struct {
	followers []*progress
	writes    writeQueue
	reads     readQueue
	limit     limitTracker
	// checkedAt is when the role began, or when checkAfterSilence last started a check.
	checkedAt time.Duration

	checkpoints checkpointState
}

func (r *Replica) becomePrimary() {
	r.primary, r.primaryBallot = &primaryState{checkedAt: r.env.Now()}, r.grantBallot
	r.primary.limit.start(r.env.Now(), r.getNextDecree()-1)
	r.applyInstalls()
}

// updateFollowers makes the followers match the record.
func (r *Replica) updateFollowers() {
	primary, now := r.primary, r.env.Now()
	var followers []*progress
	for _, grant := range r.record.Copies {
		if grant.Role != proto.RoleBackup && grant.Role != proto.RoleLearner {
			continue
		}
		index := slices.IndexFunc(primary.followers, func(known *progress) bool {
			return known.grant.Node == grant.Node && known.grant.Since == grant.Since
		})
		follower := &progress{advancedAt: now, resentAt: -retryInterval}
		switch {
		case index >= 0:
			follower = primary.followers[index]
		case grant.Role == proto.RoleBackup:
			// The record opened with this backup, so it holds exactly the sealed position.
			sealed := r.record.LastSeal().Position.Decree
			follower.awaited, follower.streaming = true, true
			follower.sent, follower.received, follower.prepared, follower.sentCommitted = sealed, sealed, sealed, sealed
		}
		follower.grant = grant
		if index < 0 && !follower.streaming {
			r.sendProbe(follower)
		}
		followers = append(followers, follower)
	}
	primary.followers = followers
	r.maybeCommit()
	r.releaseReads()
	r.advanceCheckpoints()
	r.env.ScheduleFlush(r)
}

// sendPrepare completes prepare with the primary's state and queues it.
func (r *Replica) sendPrepare(follower *progress, prepare proto.Prepare, size int64) {
	prepare.Partition, prepare.Ballot, prepare.Committed, prepare.Check = r.partition, r.grantBallot, r.committed, r.primary.reads.check
	if follower.awaited && (follower.offersChanged || prepare.Probe) {
		prepare.Offers = r.primary.checkpoints.listOffers()
	}
	follower.sentCommitted, follower.sentCheck, follower.offersChanged = r.committed, prepare.Check, false
	outbox := r.env.GetOutbox(follower.grant.Node, size)
	outbox.Prepares = append(outbox.Prepares, prepare)
}

func (r *Replica) sendProbe(follower *progress) {
	follower.probedAt = r.env.Now()
	r.sendPrepare(follower, proto.Prepare{Probe: true}, 0)
}

// sendEntries sends up to maxSize bytes of the entries after follower.sent, up to the decree through.
func (r *Replica) sendEntries(follower *progress, through proto.Decree, maxSize int64) {
	if follower.sent < r.log.getBase() {
		follower.streaming = false
		r.sendPrepare(follower, proto.Prepare{Checkpoint: r.log.manifest}, 0)
		return
	}
	if entries := r.log.getIntactSlice(follower.sent, through, maxSize); len(entries) > 0 {
		after := follower.sent
		follower.sent = entries[len(entries)-1].Decree
		size := r.log.getSize(after, follower.sent)
		r.sendPrepare(follower, proto.Prepare{Entries: entries}, size)
		if !follower.awaited {
			r.env.Tables.ChargeOutbound(size)
		}
	}
}

func (r *Replica) limitWindow(size int64) int64 { return min(size, cmp.Or(r.env.CatchUpWindow, size)) }

func (r *Replica) sendPrepares() {
	r.primary.reads.startCheck()
	last := r.log.getLast().Decree
	for _, follower := range r.primary.followers {
		if follower.streaming && follower.sent < last {
			window := r.limitWindow(learnerWindow)
			if follower.awaited {
				window = backupWindow
			}
			r.sendEntries(follower, last, window-r.log.getSize(follower.received, follower.sent))
		}
		if follower.awaited && (follower.offersChanged || follower.sentCheck < r.primary.reads.check) {
			r.sendPrepare(follower, proto.Prepare{}, 0)
		}
	}
}

// HandleAck accepts the state of a run that holds a follower role under this primary's ballot.
func (r *Replica) HandleAck(from proto.NodeID, run proto.RunID, ack *proto.Ack) {
	if r.primary == nil || ack.Ballot != r.grantBallot || ack.Received > r.log.getLast().Decree {
		return
	}
	index := slices.IndexFunc(r.primary.followers, func(known *progress) bool {
		return known.grant.Node == from && known.grant.Run == run && known.grant.Since == ack.Since
	})
	if index < 0 {
		return
	}
	follower := r.primary.followers[index]
	follower.answeredAt = r.env.Now()
	if ack.Prepared > follower.prepared {
		follower.advancedAt, r.env.replicatedAt = follower.answeredAt, follower.answeredAt
	} else if ack.Check > follower.check {
		follower.advancedAt = follower.answeredAt
	}
	wasCurrent := follower.awaited && follower.prepared >= r.committed
	if follower.awaited {
		follower.prepared = max(follower.prepared, ack.Prepared)
	} else {
		follower.prepared = ack.Prepared // A learner may have reset its log.
	}
	follower.received, follower.sent = ack.Received, max(follower.sent, ack.Received)
	follower.check, follower.fetched = max(follower.check, ack.Check), ack.Fetched
	// A new learner asks twice: for its grant, and for the primary's first probe.
	isRepeated := follower.streaming && ack.Received == follower.resentAfter && r.env.Now()-follower.resentAt < retryInterval
	if ack.Resend && !isRepeated {
		follower.resentAfter, follower.resentAt = ack.Received, r.env.Now()
		follower.sent, follower.streaming = ack.Received, ack.DamagedThrough == 0
		if !follower.streaming {
			r.sendEntries(follower, ack.DamagedThrough, learnerWindow)
		}
	}
	if !follower.awaited && r.isNearlyCurrent(follower) {
		follower.awaited, follower.offersChanged = true, true
		follower.advancedAt, follower.awaitedAt = r.env.Now(), r.env.Now()
	}
	if !wasCurrent && r.isPromotable(follower) {
		r.env.ScheduleChanges(r)
	}
	r.withdrawOffers(ack.Damaged)
	if ack.Flush {
		r.RequestCheckpoint()
	}
	r.maybeCommit()
	r.releaseReads()
	r.advanceCheckpoints()
	if follower.sent < r.log.getLast().Decree || follower.offersChanged || follower.sentCheck < r.primary.reads.check {
		r.env.ScheduleFlush(r)
	}
}

// isNearlyCurrent reports whether follower lags so little that commits can wait for it.
func (r *Replica) isNearlyCurrent(follower *progress) bool {
	return follower.streaming && follower.prepared >= r.log.getBase() &&
		r.log.getSize(follower.prepared, r.committed) < r.limitWindow(nearlyCurrentSize)
}

// isPromotable reports whether follower is a learner that holds every committed entry, and will hold
// every later one (I2).
func (r *Replica) isPromotable(follower *progress) bool {
	return follower.grant.Role == proto.RoleLearner && follower.awaited && follower.prepared >= r.committed
}

// maybeCommit commits the entries that the primary and every awaited follower hold durably (I1).
func (r *Replica) maybeCommit() {
	decree := r.prepared
	for _, follower := range r.primary.followers {
		if follower.awaited {
			decree = min(decree, follower.prepared)
		}
	}
	if decree > r.committed {
		r.acknowledgeWrites(decree)
		r.advanceCommitted(decree)
		r.advanceCheckpoints()
	}
}

// HandlePeerFailure reports that the connection to node broke.
func (r *Replica) HandlePeerFailure(node proto.NodeID) {
	if r.assembly != nil && r.assembly.isAsking(node) {
		r.skipDonor()
	}
	if r.primary == nil {
		return
	}
	for _, follower := range r.primary.followers {
		if follower.grant.Node == node {
			r.suspectFollower(follower)
		}
	}
}

func (r *Replica) suspectFollower(follower *progress) {
	if follower.awaited && !follower.suspected {
		follower.suspected = true
		r.env.ScheduleChanges(r)
	}
}

// hasStalled reports whether follower has not advanced for the stall timeout. It waits one probe less if the follower
// has not even answered and the node has replicated nothing, which points to a network cut instead of an overload.
func (r *Replica) hasStalled(follower *progress, now time.Duration) bool {
	timeout := r.env.StallTimeout
	silence := now - max(follower.advancedAt, follower.answeredAt, r.env.replicatedAt)
	return now-follower.advancedAt > timeout || follower.answeredAt != 0 && silence > timeout-timeout/probesPerStallTimeout
}

// checkAfterSilence makes the followers answer once when all replication to and from the node has stopped. A primary
// that only the metadata service can reach receives no forwarded write, and so would never see a follower stall.
func (r *Replica) checkAfterSilence(now time.Duration) {
	primary := r.primary
	if r.env.replicatedAt > primary.checkedAt && now-r.env.replicatedAt > silenceTimeout && len(primary.reads.unconfirmed) == 0 {
		primary.checkedAt = now
		primary.reads.check++
		r.env.ScheduleFlush(r)
	}
}

func (r *Replica) tickPrimary(now time.Duration) {
	primary := r.primary
	for _, follower := range primary.followers {
		behind := follower.prepared < r.log.getLast().Decree || follower.awaited && follower.check < primary.reads.check
		if !behind && follower.awaited {
			follower.advancedAt = now
		}
		if r.hasStalled(follower, now) || primary.checkpoints.isBlocking(follower, now, r.env.IsolationTimeout) {
			r.suspectFollower(follower)
		}
		probeInterval := retryInterval
		if follower.awaited && follower.streaming {
			// The follower is far more often slow than missing a message, and probes add to an overload.
			probeInterval = max(retryInterval, r.env.StallTimeout/probesPerStallTimeout)
		}
		needsProbe := now-follower.advancedAt > probeInterval || follower.awaited && primary.checkpoints.isOverdue(follower, now)
		if needsProbe && now-follower.probedAt > probeInterval {
			r.sendProbe(follower)
		} else if follower.streaming && follower.sentCommitted < r.committed {
			r.sendPrepare(follower, proto.Prepare{}, 0)
		}
	}
	r.checkAfterSilence(now)
	primary.limit.sample(now, r.getNextDecree()-1, 2*r.env.IsolationTimeout)
	r.expireWrites(now)
	r.expireReads(now)
	r.advanceCheckpoints()
}

func (r *Replica) listPrimaryChanges(add func(proto.ChangeRequest)) {
	for _, follower := range r.primary.followers {
		switch {
		case follower.suspected:
			add(proto.ChangeRequest{Kind: proto.ChangeDrop, Node: follower.grant.Node, Since: follower.grant.Since})
		case r.isPromotable(follower):
			add(proto.ChangeRequest{Kind: proto.ChangePromote, Node: follower.grant.Node, Since: follower.grant.Since})
		}
	}
	if limit, needed := r.getNeededLimit(); needed {
		add(proto.ChangeRequest{Kind: proto.ChangeLimit, Decree: limit})
	}
}
