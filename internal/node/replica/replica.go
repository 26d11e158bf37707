package replica

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/kv"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/approval"
	"github.com/pinecrest-freight/salvor/internal/node/deletion"
	"github.com/pinecrest-freight/salvor/internal/node/install"
	"github.com/pinecrest-freight/salvor/internal/node/lostblocks"
	"github.com/pinecrest-freight/salvor/internal/node/receipts"
	"github.com/pinecrest-freight/salvor/internal/node/snapshots"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Replica is one node's copy of one partition.
type Replica struct {
	// QueueFlags belongs to the Host, to queue the replica at most once for each purpose.
	QueueFlags uint8

	env       *Environment
	partition model.PartitionID
	log       entryLog
	// record is the newest known record, or nil. Until the first ApplyRecord it is an earlier run's.
	record *model.Record
	// promised is the highest accepted ballot. The replica holds no role under a lower one (I3).
	promised model.Ballot
	// committed is between the log's base and its last decree.
	committed model.Decree
	// loggedCommitted is the committed point in the newest log record that has one.
	loggedCommitted model.Decree
	// prepared is the end of the log's intact, durable prefix.
	prepared  model.Decree
	tailEpoch uint64
	// refusedBallot is the highest ballot of a Prepare that has arrived without a matching role.
	refusedBallot model.Ballot
	// primaryBallot is the last ballot under which this run was the primary.
	primaryBallot model.Ballot

	// lastLSN, stateLSN and recordLSN locate the newest log record of any kind, of the state and of the
	// record. manifestLSN locates the state that changed the manifest, until that is durable.
	lastLSN, stateLSN, recordLSN, manifestLSN, releasedLSN wal.LSN

	// grant is the role that the replica holds now, under grantBallot. At most one of primary, follower and
	// assembly is set, as the role requires.
	grant       model.Copy
	grantBallot model.Ballot
	primary     *primaryState
	follower    *followerState
	assembly    *assemblyState

	// Each component owns its state, and sees the replica as an owner.
	machine   kv.Machine
	installer install.Installer
	deletions deletion.Set
	approvals approval.Tracker
	damage    lostblocks.Tracker
	receipts  receipts.Index

	receiptProgress kv.IndexProgress

	// replaced is nil unless the checkpoint has yet to be read back.
	replaced   *replacedData
	displaced  []displacedItem
	comparison comparisonState
	// verification is nil unless the record asks this member for one.
	verification *Verification
	// isDeleted is set once the replica has deleted its data under the retired role that it holds.
	isDeleted bool
	// isContradicted is set while the node stores a contradiction that the log shows. The replica holds no role meanwhile.
	isContradicted bool
	// lostWrites awaits quarantineLostWrites.
	lostWrites []lostWrite
	outcomes   outcomeState
	lossMark   lossMark
	snapshots  snapshots.Set
}

// New returns an empty replica.
func New(env *Environment, partition model.PartitionID) *Replica {
	r := &Replica{env: env, partition: partition, log: entryLog{manifest: &model.Manifest{}}}
	r.machine = kv.NewMachine(&env.Environment, partition, owner{r})
	r.installer = install.NewInstaller(&env.Shared, owner{r})
	r.deletions = deletion.NewSet(&env.Shared, owner{r}, &r.installer)
	r.approvals = approval.NewTracker(&env.Shared, owner{r}, &r.installer, &r.deletions)
	r.damage = lostblocks.NewTracker(&env.Shared, owner{r})
	return r
}

// resetIndexes follows each change of the log other than an append or a commit.
func (r *Replica) resetIndexes() {
	r.machine.ResetIndex()
	r.receipts, r.receiptProgress = receipts.Index{}, kv.IndexProgress{}
}

// GetPartition returns the replica's partition.
func (r *Replica) GetPartition() model.PartitionID { return r.partition }

// GetRecord returns the newest record that the replica knows, or nil.
func (r *Replica) GetRecord() *model.Record { return r.record }

// GetRole returns the role that the replica holds now.
func (r *Replica) GetRole() model.Role { return r.grant.Role }

// GetManifest returns the current checkpoint.
func (r *Replica) GetManifest() *model.Manifest { return r.log.manifest }

// GetMemorySize returns the size of the entries that no checkpoint covers.
func (r *Replica) GetMemorySize() int64 { return r.log.getPrefixSize(len(r.log.entries)) - r.log.start }

// GetLastDecree returns the decree of the last entry, committed or not.
func (r *Replica) GetLastDecree() model.Decree { return r.log.getLast().Decree }

// GetPromised returns the highest ballot that the replica has accepted.
func (r *Replica) GetPromised() model.Ballot { return r.promised }

// GetPrepared returns the end of the log's intact, durable prefix.
func (r *Replica) GetPrepared() model.Decree { return r.prepared }

// GetCommitted returns the position of the last entry that the replica knows to be committed.
func (r *Replica) GetCommitted() model.Position {
	return r.log.getPrefixPosition(r.log.countThrough(r.committed))
}

// CountDamagedEntries returns the number of entries whose values no copy has supplied yet.
func (r *Replica) CountDamagedEntries() int { return len(r.log.damaged) }

// GetProgress returns the ballot of the replica's role and its committed point.
func (r *Replica) GetProgress() wire.Progress {
	return wire.Progress{Partition: r.partition, Ballot: r.grantBallot, Committed: r.committed}
}

// ApplyRecord clips the log by record's seals, and takes the role that record grants to this run.
func (r *Replica) ApplyRecord(record *model.Record) {
	if r.record == nil || r.record.Revision != record.Revision {
		r.recordLSN = r.appendRecord(&model.LogHeader{Record: record}, nil)
	}
	r.noteReplicatedEntries()
	previous := r.record
	r.record = record
	grant := r.getRecordedGrant()
	if grant.Role != model.RoleNone && record.Ballot < r.promised {
		grant = model.Copy{}
		r.env.ScheduleChanges(r)
	}
	wasAssembled := r.assembly != nil
	// A learner that joins the write set, and an assembler that becomes the reader, keep their state.
	sameGrant := grant.Role != model.RoleNone && r.grant.Role != model.RoleNone &&
		grant.Since == r.grant.Since && record.Ballot == r.grantBallot
	if !sameGrant {
		r.dropRole()
	}
	r.clipLog(previous)
	if r.isContradicted {
		return
	}
	r.replaceLostEntries()
	if !sameGrant && grant.Role.IsMember() && !r.holdsSeal() {
		grant = model.Copy{} // The copy has changed since its evidence.
		r.env.ScheduleChanges(r)
	}
	r.grant = grant
	if !sameGrant && grant.Role != model.RoleNone {
		r.takeRole(wasAssembled)
	}
	r.maybeFinishCopy()
	r.updateVerification()
	if r.primary != nil {
		r.primary.checkpoints.UpdatePins()
		r.updateFollowers()
		r.assignBlockedWrites()
	} else if sameGrant && r.assembly != nil && !r.assembly.complete {
		r.restartAssembly() // A new donor may have joined.
	}
}

// getRecordedGrant returns the role that the record grants to this run, or the zero Copy.
func (r *Replica) getRecordedGrant() model.Copy {
	if r.record != nil {
		if grant := r.record.FindCopy(r.env.Node); grant != nil && grant.Run == r.env.Identity.Run {
			return *grant
		}
	}
	return model.Copy{}
}

func (r *Replica) takeRole(wasAssembled bool) {
	assertInvariant(r.primary == nil && r.follower == nil && r.assembly == nil, "a replica holds at most one role")
	assertInvariant(r.record.Ballot >= r.promised, "a replica holds no role below its promised ballot")
	r.grantBallot, r.promised = r.record.Ballot, r.record.Ballot
	r.outcomes.grantLSN, r.outcomes.isSyncRequested = r.recordLSN, false
	if !r.grant.Role.IsMember() || !wasAssembled {
		// The tables that the copy fetched under an earlier role may have gone bad since.
		r.env.Tables.MarkUnverified(r.partition, r.log.manifest)
	}
	if r.grant.Role.IsMember() {
		r.commitSeal()
	}
	switch r.grant.Role {
	case model.RolePrimary:
		r.becomePrimary()
	case model.RoleBackup, model.RoleLearner:
		r.becomeFollower()
	case model.RoleAssembler, model.RoleReader:
		r.becomeAssembler()
	case model.RoleRetired:
		r.maybeDeleteRetiredCopy()
	}
}

func (r *Replica) dropRole() {
	if r.primary != nil {
		r.endRequests()
		r.outcomes.primaryEnd = r.log.getLast()
	}
	r.installer.CancelFetches()
	if r.primary != nil {
		r.primary.salvager.CancelFetch()
		r.primary.search.Stop()
		r.primary.checkpoints.Stop()
	}
	r.grant, r.grantBallot, r.isDeleted = model.Copy{}, 0, false
	r.primary, r.follower, r.assembly, r.verification = nil, nil, nil, nil
}

// Fence makes the replica refuse every ballot below ballot. The promise need not be durable: a later run
// has no role until a new epoch grants one, which voids the evidence.
func (r *Replica) Fence(ballot model.Ballot) {
	if ballot > r.promised {
		r.promised = ballot
		r.dropRole()
	}
}

// discardLog empties the replica, checkpoint included.
func (r *Replica) discardLog(truncation model.Truncation) {
	r.dropReplacedData(truncation.Retired)
	r.truncateWithCheckpoint(&r.log, truncation)
	r.switchManifest(&model.Manifest{})
}

// truncateWithCheckpoint is truncateLog for a truncation that also covers the checkpoint of source. The caller replaces that.
func (r *Replica) truncateWithCheckpoint(source *entryLog, truncation model.Truncation) {
	// A salvage verifies replaced entries from the position of their checkpoint, even if that has no table.
	if !source.manifest.IsEmpty() || truncation.Replaced && source.getBase() > 0 {
		truncation.Manifest = source.manifest
	}
	r.truncateLog(truncation)
}

func (r *Replica) truncateLog(truncation model.Truncation) {
	truncation.Partition, truncation.Committed, truncation.Time = r.partition, r.getSettledDecree(), r.env.GetWallTime()
	r.applyTruncation(r.appendRecord(&model.LogHeader{Truncation: &truncation}, nil), &truncation)
}

func (r *Replica) applyTruncation(lsn wal.LSN, truncation *model.Truncation) {
	item := &model.Quarantined{Truncation: *truncation, Damaged: slices.Clone(r.log.damaged)}
	if truncation.Replaced {
		source := &r.log
		if r.replaced != nil && truncation.Keep < r.log.getBase() {
			source = &r.replaced.entryLog
		}
		item.Entries = slices.Clone(source.entries[:source.countThrough(truncation.Keep)])
		r.displaced = append(r.displaced, displacedItem{lsn, new(*truncation)})
		r.env.Quarantine(lsn, item)
		return
	}
	if truncation.Keep == 0 {
		r.displaced = nil // A later checkpoint may have another history.
	}
	item.Entries = r.log.truncate(truncation.Keep)
	r.committed, r.prepared = min(r.committed, truncation.Keep), min(r.prepared, truncation.Keep)
	r.resetIndexes()
	r.installer.DropInstallsAfter(truncation.Keep)
	if !truncation.Retired && (len(item.Entries) > 0 || truncation.Manifest != nil) {
		r.env.Quarantine(lsn, item)
	}
}

// advanceCommitted raises the committed point to decree, which the log must contain.
func (r *Replica) advanceCommitted(decree model.Decree) {
	if decree > r.committed {
		assertInvariant(decree <= r.log.getLast().Decree, "the log contains the committed decree")
		r.committed = decree
		r.installer.ApplyInstalls()
	}
}

// HandleReleased reports that the records through lsn are durable and may be acknowledged. It returns whether the replica has later
// records.
func (r *Replica) HandleReleased(lsn wal.LSN) bool {
	r.releasedLSN = lsn
	if r.manifestLSN != 0 && r.manifestLSN <= lsn {
		r.manifestLSN = 0
		r.prepared = max(r.prepared, r.log.getBase())
		r.MaybeReleaseTables()
	}
	// A fetched checkpoint counts as prepared only once its state is durable.
	if r.prepared >= r.log.getBase() {
		intactEnd := r.log.getIntactEnd()
		for index := r.log.countThrough(r.prepared); index < len(r.log.entries); index++ {
			if r.log.slots[index].lsn > lsn || r.log.entries[index].Decree > intactEnd {
				break
			}
			r.prepared = r.log.entries[index].Decree
		}
	}
	switch {
	case r.primary != nil:
		r.maybeCommit()
		r.releaseReads()
	case r.follower != nil:
		r.scheduleAck()
	case r.assembly != nil:
		r.maybeFinishAssembly()
	}
	return r.lastLSN > lsn
}

// Flush sends the messages that the last batch of events made necessary.
func (r *Replica) Flush() {
	switch {
	case r.primary != nil:
		r.sendPrepares()
	case r.follower != nil:
		r.sendAck()
	}
}

// Tick repeats unanswered messages and detects stalled followers.
func (r *Replica) Tick(now time.Duration) {
	isUrgent := r.env.Tables.HasLostBlocks() || r.damage.HasUnreadFiles() || r.replaced != nil || len(r.displaced) > 0
	if isUrgent || (r.env.TickCount+uint64(r.partition))%damageTickPeriod == 0 {
		r.tickDamage()
	}
	r.maybeReplaceDivergedTables()
	r.maybeDeleteRetiredCopy()
	r.approvals.Tick()
	r.saveCommitted()
	switch {
	case r.primary != nil:
		r.primary.applier.Tick(now)
		r.primary.salvager.Tick(now)
		r.primary.search.Tick(now)
		r.primary.checkpoints.Tick(now)
		r.tickPrimary(now)
	case r.assembly != nil:
		r.tickAssembly(now)
	}
}

// AppendChanges appends the requests that the record does not reflect yet.
func (r *Replica) AppendChanges(changes []wire.ChangeRequest) []wire.ChangeRequest {
	add := func(change wire.ChangeRequest) {
		change.Partition, change.Ballot = r.partition, r.record.Ballot
		changes = append(changes, change)
	}
	switch {
	case r.primary != nil:
		r.listPrimaryChanges(add)
		if applier := &r.primary.applier; applier.GetRequestedDeletion() != nil {
			add(wire.ChangeRequest{Kind: wire.ChangeDeletion, Deletion: applier.GetRequestedDeletion(), Page: applier.FindUnstagedPage()})
		}
	case r.assembly != nil && r.assembly.complete && r.grant.Role == model.RoleAssembler:
		add(wire.ChangeRequest{Kind: wire.ChangeAssembled, Since: r.grant.Since})
	case r.isContradicted:
	case r.isDeleted:
		add(wire.ChangeRequest{Kind: wire.ChangeDeleted, Since: r.grant.Since})
	case r.grant.Role == model.RoleNone && r.getRecordedGrant().Role != model.RoleNone:
		add(wire.ChangeRequest{Kind: wire.ChangeNoRole})
	}
	if r.grant.Role != model.RoleNone && r.damage.HasLostBlocks() {
		add(wire.ChangeRequest{Kind: wire.ChangeLostBlocks})
	}
	if ended := r.approvals.ListEndedApprovals(); len(ended) > 0 && r.grant.Role.IsServer() {
		add(wire.ChangeRequest{Kind: wire.ChangeApprovalEnded, Since: r.record.Epoch, Deletion: &model.Deletion{Blocks: ended}})
	}
	if r.isVerified() {
		add(wire.ChangeRequest{Kind: wire.ChangeVerified, Since: r.verification.epoch})
	}
	return changes
}

// Resign gives up the replica's role and answers its pending writes, because the node is stopping.
func (r *Replica) Resign() {
	r.saveDamagedFiles()
	r.saveCommitted()
	r.dropRole()
}

// assertInvariant panics unless holds is set. The other copies continue without the process.
func assertInvariant(holds bool, invariant string) {
	if !holds {
		panic("violated invariant: " + invariant)
	}
}
