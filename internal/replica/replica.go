package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/wal"
)

// retryInterval is how long a replica waits for an answer before it repeats a message.
const retryInterval = 300 * time.Millisecond

// Replica is one node's copy of one partition.
type Replica struct {
	// Marks belongs to the Host, to queue the replica at most once for each purpose.
	Marks uint8

	env       *Environment
	partition proto.PartitionID
	log       entryLog
	// record is the newest known record, or nil. Until the first ApplyRecord it is an earlier run's.
	record *proto.Record
	// promised is the highest accepted ballot. The replica holds no role under a lower one (I3).
	promised proto.Ballot
	// committed is between the log's base and its last decree.
	committed proto.Decree
	// prepared is the end of the log's intact, durable prefix.
	prepared  proto.Decree
	tailEpoch uint64
	// primaryBallot is the last ballot under which this run was the primary.
	primaryBallot proto.Ballot

	// lastLSN, stateLSN and recordLSN locate the newest log record of any kind, of the state and of the
	// record. manifestLSN locates the state that changed the manifest, until that is durable.
	lastLSN, stateLSN, recordLSN, manifestLSN, durableLSN wal.LSN

	// grant is the role that the replica holds now, under grantBallot. At most one of primary, follower and
	// assembly is set, as the role requires.
	grant       proto.Copy
	grantBallot proto.Ballot
	primary     *primaryState
	follower    *followerState
	assembly    *assemblyState

	tables tableState
	index  memoryIndex
	// verification is nil unless the record asks this member for one.
	verification *Verification
	// isDeleted is set once the replica has deleted its data under the retired role that it holds.
	isDeleted bool
}

// New returns an empty replica.
func New(env *Environment, partition proto.PartitionID) *Replica {
	return &Replica{env: env, partition: partition, log: entryLog{manifest: &proto.Manifest{}}}
}

// GetPartition returns the replica's partition.
func (r *Replica) GetPartition() proto.PartitionID { return r.partition }

// GetRecord returns the newest record that the replica knows, or nil.
func (r *Replica) GetRecord() *proto.Record { return r.record }

// GetRole returns the role that the replica holds now.
func (r *Replica) GetRole() proto.Role { return r.grant.Role }

// GetManifest returns the current checkpoint.
func (r *Replica) GetManifest() *proto.Manifest { return r.log.manifest }

// GetMemorySize returns the size of the entries that no checkpoint covers.
func (r *Replica) GetMemorySize() int64 { return r.log.getPrefixSize(len(r.log.entries)) - r.log.start }

// GetLastDecree returns the decree of the last entry, committed or not.
func (r *Replica) GetLastDecree() proto.Decree { return r.log.getLast().Decree }

// GetPromised returns the highest ballot that the replica has accepted.
func (r *Replica) GetPromised() proto.Ballot { return r.promised }

// GetPrepared returns the end of the log's intact, durable prefix.
func (r *Replica) GetPrepared() proto.Decree { return r.prepared }

// GetCommitted returns the position of the last entry that the replica knows to be committed.
func (r *Replica) GetCommitted() proto.Position {
	return r.log.getPrefixPosition(r.log.countThrough(r.committed))
}

// CountDamagedEntries returns the number of entries whose values no copy has supplied yet.
func (r *Replica) CountDamagedEntries() int { return len(r.log.damaged) }

// GetProgress returns the ballot of the replica's role and its committed point.
func (r *Replica) GetProgress() proto.Progress {
	return proto.Progress{Partition: r.partition, Ballot: r.grantBallot, Committed: r.committed}
}

// ApplyRecord clips the log by record's seals, and takes the role that record grants to this run.
func (r *Replica) ApplyRecord(record *proto.Record) {
	if r.record == nil || r.record.Revision != record.Revision {
		r.recordLSN = r.appendRecord(&proto.LogHeader{Record: record}, nil)
	}
	r.record = record
	grant := r.getRecordedGrant()
	if grant.Role != proto.RoleNone && record.Ballot < r.promised {
		grant = proto.Copy{}
		r.env.ScheduleChanges(r)
	}
	// A learner that joins the write set, and an assembler that becomes the reader, keep their state.
	sameGrant := grant.Role != proto.RoleNone && r.grant.Role != proto.RoleNone &&
		grant.Since == r.grant.Since && record.Ballot == r.grantBallot
	if !sameGrant {
		r.dropRole()
	}
	r.clipLog()
	r.grant = grant
	if !sameGrant && grant.Role != proto.RoleNone {
		r.takeRole()
	}
	r.updateVerification()
	if r.primary != nil {
		r.updateFollowers()
		r.assignBlockedWrites()
	} else if sameGrant && r.assembly != nil && !r.assembly.complete {
		r.restartAssembly() // A new donor may have joined.
	}
}

// getRecordedGrant returns the role that the record grants to this run, or the zero Copy.
func (r *Replica) getRecordedGrant() proto.Copy {
	if r.record != nil {
		if grant := r.record.FindCopy(r.env.Node); grant != nil && grant.Run == r.env.Identity.Run {
			return *grant
		}
	}
	return proto.Copy{}
}

func (r *Replica) takeRole() {
	r.grantBallot, r.promised = r.record.Ballot, r.record.Ballot
	if !r.grant.Role.IsMember() {
		// The tables that the copy fetched under an earlier role may have gone bad since.
		r.env.Tables.MarkUnverified(r.partition, r.log.manifest)
	}
	switch r.grant.Role {
	case proto.RolePrimary:
		r.becomePrimary()
	case proto.RoleBackup, proto.RoleLearner:
		r.becomeFollower()
	case proto.RoleAssembler, proto.RoleReader:
		r.becomeAssembler()
	case proto.RoleRetired:
		r.maybeDeleteRetiredCopy()
	}
}

func (r *Replica) dropRole() {
	if r.primary != nil {
		r.endRequests()
	}
	r.cancelFetches()
	r.grant, r.grantBallot, r.isDeleted = proto.Copy{}, 0, false
	r.primary, r.follower, r.assembly, r.verification = nil, nil, nil, nil
}

// Fence makes the replica refuse every ballot below ballot. The node sends the evidence only after the
// log is durable.
func (r *Replica) Fence(ballot proto.Ballot) {
	if ballot > r.promised {
		r.promised = ballot
		r.dropRole()
		r.saveState()
	}
}

// discardLog empties the replica, checkpoint included.
func (r *Replica) discardLog(truncation proto.Truncation) {
	r.truncateWithCheckpoint(truncation)
	r.switchManifest(&proto.Manifest{})
}

// truncateWithCheckpoint is truncateLog for a truncation that also covers the checkpoint. The caller replaces that.
func (r *Replica) truncateWithCheckpoint(truncation proto.Truncation) {
	if !r.log.manifest.IsEmpty() {
		truncation.Manifest = r.log.manifest
	}
	r.truncateLog(truncation)
}

// resetDivergedLog handles an entry that the seals allow and the digest chain contradicts.
func (r *Replica) resetDivergedLog(decree proto.Decree) {
	r.env.RaiseAlarm(fmt.Sprintf("partition %d: this copy's digest differs from the partition's at decree %d; the copy is in quarantine",
		r.partition, decree))
	r.discardLog(proto.Truncation{})
}

func (r *Replica) truncateLog(truncation proto.Truncation) {
	truncation.Partition, truncation.Committed, truncation.Time = r.partition, r.committed, r.env.GetWallTime()
	r.applyTruncation(r.appendRecord(&proto.LogHeader{Truncation: &truncation}, nil), &truncation)
}

func (r *Replica) applyTruncation(lsn wal.LSN, truncation *proto.Truncation) {
	item := &proto.Quarantined{Truncation: *truncation, Damaged: slices.Clone(r.log.damaged)}
	if truncation.Replaced {
		item.Entries = slices.Clone(r.log.entries[:r.log.countThrough(truncation.Keep)])
		r.env.Quarantine(lsn, item)
		return
	}
	item.Entries = r.log.truncate(truncation.Keep)
	r.committed, r.prepared = min(r.committed, truncation.Keep), min(r.prepared, truncation.Keep)
	r.index = memoryIndex{}
	r.dropInstallsAfter(truncation.Keep)
	if !truncation.Retired && (len(item.Entries) > 0 || truncation.Manifest != nil) {
		r.env.Quarantine(lsn, item)
	}
}

// advanceCommitted raises the committed point to decree, which the log must contain.
func (r *Replica) advanceCommitted(decree proto.Decree) {
	if decree > r.committed {
		r.committed = decree
		r.applyInstalls()
	}
}

// HandleDurable reports that the log is prepared through lsn. It returns whether the replica has later
// records.
func (r *Replica) HandleDurable(lsn wal.LSN) bool {
	r.durableLSN = lsn
	if r.manifestLSN != 0 && r.manifestLSN <= lsn {
		r.manifestLSN = 0
		r.prepared = max(r.prepared, r.log.getBase())
		r.releaseTables()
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
	if r.env.Tables.HasLostBlocks() || (r.env.TickCount+uint64(r.partition))%damageTickPeriod == 0 {
		r.tickDamage()
	}
	r.maybeDeleteRetiredCopy()
	switch {
	case r.primary != nil:
		r.tickApproval(now)
		r.tickPrimary(now)
	case r.assembly != nil:
		r.tickAssembly(now)
	}
}

// AppendChanges appends the requests that the record does not reflect yet.
func (r *Replica) AppendChanges(changes []proto.ChangeRequest) []proto.ChangeRequest {
	add := func(change proto.ChangeRequest) {
		change.Partition, change.Ballot = r.partition, r.record.Ballot
		changes = append(changes, change)
	}
	switch {
	case r.primary != nil:
		r.listPrimaryChanges(add)
		if deletion := r.primary.checkpoints.approval.request; deletion != nil {
			add(proto.ChangeRequest{Kind: proto.ChangeDeletion, Deletion: deletion})
		}
	case r.assembly != nil && r.assembly.complete && r.assembly.reportLSN == 0 && r.grant.Role == proto.RoleAssembler:
		add(proto.ChangeRequest{Kind: proto.ChangeAssembled, Since: r.grant.Since})
	case r.follower != nil && r.tables.isHoldingBack:
		add(proto.ChangeRequest{Kind: proto.ChangeWholeCopy, Since: r.grant.Since})
	case r.isDeleted:
		add(proto.ChangeRequest{Kind: proto.ChangeDeleted, Since: r.grant.Since})
	case r.grant.Role == proto.RoleNone && r.getRecordedGrant().Role != proto.RoleNone:
		add(proto.ChangeRequest{Kind: proto.ChangeNoRole})
	}
	if r.grant.Role != proto.RoleNone && r.hasLostBlocks() {
		add(proto.ChangeRequest{Kind: proto.ChangeLostBlocks})
	}
	if r.isVerified() {
		add(proto.ChangeRequest{Kind: proto.ChangeVerified, Since: r.verification.epoch})
	}
	return changes
}

// Resign gives up the replica's role and answers its pending writes, because the node is stopping.
func (r *Replica) Resign() {
	r.saveDamagedFiles()
	r.dropRole()
}
