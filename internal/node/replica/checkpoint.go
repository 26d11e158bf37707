package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// jobRetryInterval is the pause after a failed flush or compaction.
	jobRetryInterval = time.Second
	// maxManifestSize leaves room in a log record for the rest of a state or an entry.
	maxManifestSize = wal.MaxRecordLength * 3 / 4
)

// tableJob is a flush or a compaction. Its output is offered to the followers, and then installed.
type tableJob struct {
	// offer has no Manifest while the tables are being written.
	offer     wire.Offer
	offeredAt time.Duration
	// base is the manifest whose tables a flush's output may keep.
	base *model.Manifest
	// compaction is the result of a compaction.
	compaction table.Compaction
}

// isOffered reports whether the job has written its tables. The job may be nil.
func (j *tableJob) isOffered() bool { return j != nil && j.offer.Manifest != nil }

// checkpointState runs at most one flush and one compaction of a primary.
type checkpointState struct {
	flush, compaction *tableJob
	// requested is set when a flush should start.
	requested bool
	merges    mergeState
	// installDecree is the decree of the last install entry. No job starts before it is committed.
	installDecree model.Decree
	lastSequence  uint64
	retryAt       time.Duration
	approval      approvalState
	salvage       salvageState
	// reportedArchive is the highest position that the primary has read from a directory for the leader.
	reportedArchive archivePosition
}

func (s *checkpointState) listOffers() (offers []wire.Offer) {
	for _, job := range []*tableJob{s.flush, s.compaction} {
		if job.isOffered() {
			offers = append(offers, job.offer)
		}
	}
	return offers
}

// isOverdue reports whether follower has lacked an offer for long enough to repeat it.
func (s *checkpointState) isOverdue(follower *progress, now time.Duration) bool {
	for _, job := range []*tableJob{s.flush, s.compaction} {
		if job.isOffered() && now-job.offeredAt > retryInterval && !follower.hasFetched(job) {
			return true
		}
	}
	return false
}

// isBlocking reports whether follower has lacked the output of the flush for timeout.
func (s *checkpointState) isBlocking(follower *progress, now, timeout time.Duration) bool {
	flush := s.flush
	return flush.isOffered() && now-max(flush.offeredAt, follower.awaitedAt) > timeout && !follower.hasFetched(flush)
}

// RequestCheckpoint asks for the committed entries to be flushed to tables. A backup passes the request to
// its primary.
func (r *Replica) RequestCheckpoint() {
	switch {
	case r.primary != nil && r.primary.checkpoints.flush == nil:
		r.primary.checkpoints.requested = true
		r.advanceCheckpoints()
	case r.follower != nil && len(r.tables.installs) == 0:
		r.follower.next.Flush = true
		r.forceAck()
	}
}

// maybeReplaceDivergedTables has the primary flush if a follower has lost a block of a checkpoint from before an approved
// loss. That loss may include the install entry, so the primary may hold the keys in its log, and know of no such table.
func (r *Replica) maybeReplaceDivergedTables() {
	if (r.env.TickCount+uint64(r.partition))%damageTickPeriod == 0 && r.mayHaveDivergedTables() && r.hasLostBlocks() {
		r.RequestCheckpoint()
	}
}

func (r *Replica) mayHaveDivergedTables() bool {
	return r.follower != nil && r.log.manifest.Position.Decree < r.record.LostThrough
}

// HasUnflushedWrites reports whether a write up to the decree through is in no table.
func (r *Replica) HasUnflushedWrites(through model.Decree) bool {
	return r.log.hasWriteThrough(through)
}

// advanceCheckpoints installs the output that every awaited follower holds, or else starts a job.
func (r *Replica) advanceCheckpoints() {
	state := &r.primary.checkpoints
	if state.installDecree > r.committed {
		return
	}
	switch {
	case r.isFetchedByAll(state.flush):
		if manifest := state.flush.offer.Manifest; r.installManifest(manifest) {
			state.flush = nil
			r.noteFlushedDeletes(manifest.Position.Decree)
		}
	case state.flush == nil && state.salvage.phase == salvageReady:
		r.writeSalvagedTables()
	case state.flush != nil || r.advanceApproval():
	case r.isFetchedByAll(state.compaction):
		r.installCompaction()
	case r.isApplyingOwnInstall():
	case (state.requested || state.merges.mayBeDue) && r.env.Now() >= state.retryAt:
		if state.merges.mayBeDue && state.compaction == nil {
			r.maybeStartCompaction()
		}
		if state.requested && r.HasUnflushedWrites(r.committed) {
			r.startFlush(r.log.manifest)
		}
		state.requested, state.merges.mayBeDue = false, false
	}
}

// isApplyingOwnInstall reports whether a primary's last install awaits a fetch that has a source, as when a table file is
// missing. A flush would write the same entries again, and its output would stay until the switch.
func (r *Replica) isApplyingOwnInstall() bool {
	fetch, installs := r.tables.installing, r.tables.installs
	return fetch != nil && len(installs) > 0 && installs[0].decree == r.primary.checkpoints.installDecree &&
		(r.isSwitching() || r.env.Tables.HasSource(r.partition, fetch.manifest))
}

// withdrawOffers abandons the jobs whose output was damaged before a follower had fetched it. They start again.
func (r *Replica) withdrawOffers(ids []uint64) {
	state := &r.primary.checkpoints
	for _, slot := range []**tableJob{&state.flush, &state.compaction} {
		if *slot != nil && slices.Contains(ids, (*slot).offer.ID) {
			*slot, state.retryAt = nil, r.env.Now()+jobRetryInterval
		}
	}
}

func (r *Replica) isFetchedByAll(job *tableJob) bool {
	return job.isOffered() && !slices.ContainsFunc(r.primary.followers, func(follower *progress) bool {
		return follower.awaited && !follower.hasFetched(job)
	})
}

// installManifest appends the install entry of manifest, or refuses one that no log record can hold. It
// returns false if the caller must try again, because the decree limit is reached.
func (r *Replica) installManifest(manifest *model.Manifest) bool {
	defer r.maybeRequestLimit()
	if !r.canAssignDecree() {
		return false
	}
	state := &r.primary.checkpoints
	encoded := model.Append(nil, manifest)
	if len(encoded) > maxManifestSize {
		r.env.ReportError(r.partition, fmt.Errorf("a manifest of %d bytes exceeds the limit of %d", len(encoded), maxManifestSize))
		state.retryAt = r.env.Now() + jobRetryInterval
		return true
	}
	state.installDecree = r.assignDecree(model.Entry{Kind: model.EntryInstall, Key: encoded})
	state.merges.mayBeDue = true
	return true
}

// newJob returns a job and the identifier of its first file.
func (r *Replica) newJob() (*tableJob, model.FileID) {
	state := &r.primary.checkpoints
	state.lastSequence += transfer.ReservedSequenceCount
	return &tableJob{offer: wire.Offer{ID: state.lastSequence}}, model.FileID{Ballot: r.grantBallot, Sequence: state.lastSequence}
}

// getJobOutput returns the tables of offer that its job wrote, which have the identifiers that newJob reserved. A
// repeated job replaces only these: the other tables are those of the primary's checkpoint.
func (r *Replica) getJobOutput(offer *tableFetch) *model.Manifest {
	return &model.Manifest{Files: slices.DeleteFunc(slices.Clone(offer.manifest.Files), func(file model.TableFile) bool {
		return file.ID.Ballot != r.grantBallot || file.ID.Sequence < offer.id || file.ID.Sequence >= offer.id+transfer.ReservedSequenceCount
	})}
}

// newBuildRequest describes the checkpoint at the decree through. base has the content of the present one.
func (r *Replica) newBuildRequest(base *model.Manifest, through model.Decree, fileID model.FileID) engine.BuildRequest {
	count := r.log.countThrough(through)
	request := engine.BuildRequest{
		Base: r.addLostEntries(base), Entries: r.log.entries[:count], ID: fileID,
		Position: r.log.getPrefixPosition(count), Time: r.log.manifest.Time, Receipts: r.buildReceiptTable(count),
		ClusterTime: r.env.CommittedTime, KeepsDeletes: r.hasRecentApproval(),
	}
	if count > 0 {
		request.Time = r.log.entries[count-1].Time
	}
	return request
}

// startFlush writes the committed entries on top of base.
func (r *Replica) startFlush(base *model.Manifest) {
	primary := r.primary
	job, fileID := r.newJob()
	request := r.newBuildRequest(base, r.committed, fileID)
	request.Protected = r.listProtectedFiles()
	r.setDeleteRetention(&request)
	r.applyDeletions(&request)
	job.base, primary.checkpoints.flush = request.Base, job
	r.env.Tables.Build(r.partition, request, func(manifest *model.Manifest, err error) {
		r.finishJob(primary, &primary.checkpoints.flush, manifest, err)
	})
}

// finishJob offers the tables that the job in slot wrote, if primary is still the replica's role.
func (r *Replica) finishJob(primary *primaryState, slot **tableJob, output *model.Manifest, err error) {
	if r.primary != primary {
		return
	}
	if err != nil {
		r.env.ReportError(r.partition, fmt.Errorf("write tables: %w", err))
		*slot, primary.checkpoints.retryAt = nil, r.env.Now()+jobRetryInterval
		return
	}
	(*slot).offer.Manifest, (*slot).offeredAt = output, r.env.Now()
	for _, follower := range primary.followers {
		follower.offersChanged = true
	}
	r.env.ScheduleFlush(r)
}
