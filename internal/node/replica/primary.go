package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/approval"
	"github.com/pinecrest-freight/salvor/internal/node/checkpoint"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/node/salvage"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// backupWindow bounds the bytes of entries in flight to one follower.
	backupWindow = 4 << 20
	// maxPrepareSize bounds the entries of one Prepare. A follower advances only by whole messages, so on a slow link a window
	// in one message would look like a stall.
	maxPrepareSize = 32 << 10
	// probesPerStallTimeout spaces the probes of a follower that commits wait for.
	probesPerStallTimeout = 3
	// overdueDelay is the wait for a follower after which the node probes it.
	overdueDelay = 150 * time.Millisecond
)

// primaryState is the state of the primary role.
type primaryState struct {
	followers []*progress
	writes    writeQueue
	reads     readQueue
	limit     limitTracker
	syncs     syncTimer

	checkpoints checkpoint.Scheduler
	salvager    salvage.Salvager
	applier     approval.Applier
	search      approval.ArchiveSearch
}

func (r *Replica) becomePrimary() {
	r.primary, r.primaryBallot = &primaryState{}, r.grantBallot
	r.startPrimaryComponents()
	r.primary.limit.start(r.env.Now(), r.getNextDecree()-1)
	r.installer.ApplyInstalls()
}

// updateFollowers makes the followers match the record.
func (r *Replica) updateFollowers() {
	primary, now := r.primary, r.env.Now()
	var followers []*progress
	for _, grant := range r.record.Copies {
		if grant.Role != model.RoleBackup && grant.Role != model.RoleLearner {
			continue
		}
		index := slices.IndexFunc(primary.followers, func(known *progress) bool {
			return known.grant.Node == grant.Node && known.grant.Since == grant.Since
		})
		follower := &progress{advancedAt: now, resentAt: -component.RetryInterval}
		switch {
		case index >= 0:
			follower = primary.followers[index]
		case grant.Role == model.RoleBackup:
			// The record opened with this backup, so it holds exactly the sealed position.
			sealed := r.record.LastSeal().Position.Decree
			follower.phase, follower.stream = followerAwaited, streamReplicating
			follower.sent, follower.received, follower.prepared, follower.sentCommitted = sealed, sealed, sealed, sealed
		}
		follower.grant = grant
		if index < 0 && !follower.isReplicating() {
			r.sendProbe(follower)
		}
		followers = append(followers, follower)
	}
	primary.followers = followers
	r.maybeCommit()
	r.releaseReads()
	r.primary.checkpoints.AdvanceJobs()
	r.env.ScheduleFlush(r)
}

// sendPrepare completes prepare with the primary's state and queues it.
func (r *Replica) sendPrepare(follower *progress, prepare wire.Prepare, size int64) {
	prepare.Partition, prepare.Ballot, prepare.Committed, prepare.Check = r.partition, r.grantBallot, r.committed, r.primary.reads.check
	if follower.isAwaited() && (follower.offersChanged || prepare.Probe) {
		prepare.Offers = r.primary.checkpoints.ListOffers()
		prepare.LiveSize = cmp.Or(prepare.LiveSize, r.EstimateLiveSize())
	}
	follower.sentCommitted, follower.sentCheck, follower.offersChanged = r.committed, prepare.Check, false
	for _, offer := range prepare.Offers {
		size += getEncodedSize(offer.Manifest)
	}
	outbox := r.env.GetOutbox(follower.grant.Node, size+getEncodedSize(prepare.Checkpoint))
	outbox.Prepares = append(outbox.Prepares, prepare)
}

// getEncodedSize bounds the bytes of manifest, which may be nil, in a message.
func getEncodedSize(manifest *model.Manifest) int64 {
	if manifest == nil {
		return 0
	}
	return int64(manifest.Msgsize())
}

func (r *Replica) sendProbe(follower *progress) {
	follower.probedAt, follower.probedThrough, follower.isProbed = r.env.Now(), follower.sent, true
	r.sendPrepare(follower, wire.Prepare{Probe: true}, 0)
}

// sendEntries sends up to maxSize bytes of the entries after follower.sent, up to the decree through.
func (r *Replica) sendEntries(follower *progress, through model.Decree, maxSize int64) {
	source := r.findEntrySource(follower)
	if source == nil {
		checkpoint := r.primary.checkpoints.PinCheckpoint(follower.grant.Node, follower.sent)
		follower.stream = streamProbing
		follower.catchUp.noteCheckpoint(follower.sent, checkpoint)
		r.sendPrepare(follower, wire.Prepare{Checkpoint: checkpoint, LiveSize: r.log.manifest.GetSize() - r.primary.checkpoints.GetGarbageSize()}, 0)
		return
	}
	if entries := source.getIntactSlice(follower.sent, through, maxSize); len(entries) > 0 {
		after := follower.sent
		follower.sent = entries[len(entries)-1].Decree
		size := source.getSize(after, follower.sent)
		r.sendPrepare(follower, wire.Prepare{Entries: entries}, size)
		if !follower.isAwaited() {
			follower.catchUp.window.startSample(follower.sent, r.env.Now())
		}
		if follower.isNewCopy && !follower.isAwaited() {
			r.delayFlush(&follower.isSendDelayed, r.env.Tables.ChargeSentEntries(size))
		}
	}
}

func (r *Replica) limitWindow(size int64) int64 { return min(size, cmp.Or(r.env.CatchUpWindow, size)) }

func (r *Replica) sendPrepares() {
	r.primary.reads.startCheck()
	last := r.log.getLast().Decree
	for hasMore := true; hasMore; {
		hasMore = false
		for _, follower := range r.primary.followers {
			if sent := follower.sent; follower.isReplicating() && sent < last {
				size := r.getSendableSize(follower)
				r.sendEntries(follower, last, min(size, maxPrepareSize))
				hasMore = hasMore || size > maxPrepareSize && sent < follower.sent && follower.sent < last
			}
		}
	}
	for _, follower := range r.primary.followers {
		if follower.isAwaited() && (follower.offersChanged || follower.sentCheck < r.primary.reads.check) {
			r.sendPrepare(follower, wire.Prepare{}, 0)
		}
	}
}

// HandleAck accepts the state of a run that holds a follower role under this primary's ballot.
func (r *Replica) HandleAck(from model.NodeID, run model.RunID, ack *wire.Ack) {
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
	follower.isNewCopy = follower.isNewCopy || !follower.hasAcknowledged && ack.Received == 0
	follower.hasAcknowledged = true
	// A follower echoes checks even while it discards entries, so steady reads must not postpone its probe or its suspicion.
	if ack.Prepared > follower.prepared || ack.Check > follower.check && follower.prepared >= r.prepared {
		follower.advancedAt = r.env.Now()
	}
	wasCurrent := follower.isAwaited() && follower.prepared >= r.committed
	if follower.isAwaited() {
		follower.prepared = max(follower.prepared, ack.Prepared)
	} else {
		follower.prepared = ack.Prepared // A learner may have reset its log.
	}
	follower.received, follower.sent = ack.Received, max(follower.sent, ack.Received)
	follower.check, follower.fetched = max(follower.check, ack.Check), ack.Fetched
	follower.freeBytes, follower.declined = ack.FreeBytes, ack.Declined
	isRestarted := ack.Resend && !r.isResendRedundant(follower, ack)
	follower.isProbed = follower.isProbed && !ack.Resend
	if isRestarted {
		follower.resentAfter, follower.resentAt = ack.Received, r.env.Now()
		follower.sent, follower.stream = ack.Received, streamReplicating
		if ack.DamagedThrough != 0 {
			follower.stream = streamProbing
			r.sendEntries(follower, ack.DamagedThrough, maxLearnerWindow)
		}
	}
	if !follower.isAwaited() {
		r.advanceCatchUpRound(follower, isRestarted)
	}
	if !follower.isAwaited() && r.isNearlyCurrent(follower) {
		follower.enterPhase(followerAwaited)
		follower.offersChanged = true
		follower.advancedAt, follower.awaitedAt = r.env.Now(), r.env.Now()
	}
	if !wasCurrent && r.isPromotable(follower) {
		r.env.ScheduleChanges(r)
	}
	if len(ack.Damaged) > 0 {
		r.primary.checkpoints.WithdrawOffers(ack.Damaged)
	}
	if ack.LowSpace {
		r.primary.checkpoints.NoteLowSpace()
	}
	if ack.SpaceLevel != 0 {
		r.primary.checkpoints.NoteSpaceLevel(ack.SpaceLevel)
	}
	if ack.Flush {
		r.RequestCheckpoint()
	}
	r.maybeCommit()
	r.releaseReads()
	r.primary.checkpoints.AdvanceJobs()
	if follower.sent < r.log.getLast().Decree || follower.offersChanged || follower.sentCheck < r.primary.reads.check {
		r.env.ScheduleFlush(r)
	}
}

// isResendRedundant reports whether the entries that ack asks for are in flight. If they are not after all, the next probe shows that.
func (r *Replica) isResendRedundant(follower *progress, ack *wire.Ack) bool {
	switch {
	case !follower.isReplicating():
		return false
	case follower.isAwaited() && follower.isProbed && ack.Received >= follower.probedThrough && ack.DamagedThrough == 0:
		return true // The follower has all that preceded the probe.
	default:
		// A new learner asks twice: for its grant, and for the primary's first probe. Any follower asks again for each Prepare
		// that has preceded the resend on a slow link.
		return ack.Received == follower.resentAfter &&
			(r.env.Now()-follower.resentAt < component.RetryInterval || r.env.IsLinkBehind(follower.grant.Node, follower.resentAt))
	}
}

// isNearlyCurrent reports whether follower lags so little that commits can wait for it. It must have seen each merge, since
// only then does it know whether it has the space for the tables.
func (r *Replica) isNearlyCurrent(follower *progress) bool {
	return follower.isReplicating() && follower.prepared >= r.log.getBase() && follower.prepared >= r.installer.GetMergeDecree() &&
		(follower.catchUp.hasConverged || r.log.getSize(follower.prepared, r.committed) < r.limitWindow(follower.catchUp.window.getSize()))
}

// isPromotable reports whether follower is a learner that holds every committed entry, and will hold
// every later one (I2).
func (r *Replica) isPromotable(follower *progress) bool {
	return follower.grant.Role == model.RoleLearner && follower.isAwaited() && follower.prepared >= r.committed
}

// maybeCommit commits the entries that the primary and every awaited follower hold durably (I1).
func (r *Replica) maybeCommit() {
	if r.env.IsUnconfirmed {
		return
	}
	r.updateDurableBallot()
	decree := r.prepared
	for _, follower := range r.primary.followers {
		if follower.isAwaited() {
			decree = min(decree, follower.prepared)
		}
	}
	if decree > r.committed {
		r.acknowledgeWrites(decree)
		r.advanceCommitted(decree)
		r.env.ScheduleCommitReport(r)
		r.primary.checkpoints.AdvanceJobs()
	}
}

// PublishCommitted has the members log the primary's committed point, if no write is in flight. Tick does so too.
func (r *Replica) PublishCommitted() {
	if r.committed < r.log.getLast().Decree {
		return
	}
	r.saveCommitted()
	for _, follower := range r.primary.followers {
		if follower.grant.Role == model.RoleBackup && follower.sentCommitted < r.committed {
			r.sendPrepare(follower, wire.Prepare{}, 0)
		}
	}
}

// HandlePeerFailure reports that the connection to node broke.
func (r *Replica) HandlePeerFailure(node model.NodeID) {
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

// AwaitsFollower reports whether the replica is a primary whose commits wait for a follower that matches. advancedAt is
// when that follower last advanced or had nothing to do.
func (r *Replica) AwaitsFollower(matches func(follower model.NodeID, advancedAt time.Duration) bool) bool {
	return r.primary != nil && slices.ContainsFunc(r.primary.followers, func(follower *progress) bool {
		return follower.isAwaited() && matches(follower.grant.Node, follower.advancedAt)
	})
}

func (r *Replica) suspectFollower(follower *progress) {
	if follower.phase == followerAwaited {
		follower.enterPhase(followerSuspected)
		r.env.ScheduleChanges(r)
	}
}

func (r *Replica) tickPrimary(now time.Duration) {
	primary := r.primary
	syncWait := r.updateSyncWait(now)
	stallTimeout, fetchTimeout := max(r.env.StallTimeout, stallSyncCount*syncWait), max(r.env.IsolationTimeout, fetchSyncCount*syncWait)
	for _, follower := range primary.followers {
		r.releaseRetainedEntries(follower)
		behind := follower.prepared < r.log.getLast().Decree || follower.isAwaited() && follower.check < primary.reads.check
		if (!behind || r.env.IsUnconfirmed) && follower.isAwaited() {
			follower.advancedAt = now
		}
		if follower.isAwaited() && now-follower.advancedAt > overdueDelay {
			r.env.WatchPeer(follower.grant.Node)
		}
		if follower.prepared >= r.prepared && follower.check >= primary.reads.check {
			follower.keptUpAt = now
		}
		if now-max(follower.advancedAt, follower.keptUpAt) > stallTimeout || primary.checkpoints.IsBlocking(follower.fetched, follower.awaitedAt, now, fetchTimeout) {
			r.suspectFollower(follower)
		}
		probeInterval := component.RetryInterval
		if follower.isAwaited() && follower.isReplicating() {
			// The follower is far more often slow than missing a message, and probes add to an overload.
			probeInterval = max(component.RetryInterval, r.env.StallTimeout/probesPerStallTimeout)
		}
		needsProbe := now-follower.advancedAt > probeInterval || follower.isAwaited() && primary.checkpoints.IsOverdue(follower.fetched, now)
		needsProbe = needsProbe || follower.isAwaited() && primary.checkpoints.AwaitsSpace(now)
		if needsProbe && now-follower.probedAt > probeInterval {
			r.sendProbe(follower)
		} else if follower.isReplicating() && follower.sentCommitted < r.committed {
			r.sendPrepare(follower, wire.Prepare{}, 0)
		}
	}
	if r.machine.HasLongLog() && !primary.checkpoints.IsFlushing() && !r.installer.HasPending() {
		r.RequestCheckpoint()
	}
	r.tickLimit(now)
	r.expireWrites(now)
	r.expireReads(now)
	r.primary.checkpoints.AdvanceJobs()
}

func (r *Replica) listPrimaryChanges(add func(wire.ChangeRequest)) {
	for _, follower := range r.primary.followers {
		switch {
		case follower.phase == followerSuspected:
			add(wire.ChangeRequest{Kind: wire.ChangeDrop, Node: follower.grant.Node, Since: follower.grant.Since})
		case r.isPromotable(follower):
			add(wire.ChangeRequest{Kind: wire.ChangePromote, Node: follower.grant.Node, Since: follower.grant.Since})
		}
	}
	if request, isNeeded := r.getLimitRequest(); isNeeded {
		add(request)
	}
}
