package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// Before a deletion, a primary asks the archive for the approved blocks, and for older data with their keys. If the archive
// fails to answer, and the approved report did not warn of that, the approval ends without a deletion.

const (
	// archiveProbeInterval is the pause between the listings that test the store during a salvage's read.
	archiveProbeInterval = time.Second
	// maxArchiveReadDuration bounds one read from a store that answers those listings.
	maxArchiveReadDuration = 30 * time.Minute
)

// archiveCheck is a primary's last attempt to get approved blocks from the archive.
type archiveCheck struct {
	// blocks lists the blocks that were approved at its start.
	blocks []model.LostBlock
	// repairDeadline ends the wait for the archived tables. It is 0 until they are requested.
	repairDeadline time.Duration
	isRepairDone   bool
	// isRoundDone is set once the last round of salvage attempts has ended. A later round delays the deletion only if it has data.
	isRoundDone bool
	// hasFailed is set once a request has failed or timed out.
	hasFailed bool
	// mustRepeat is set once a donor has supplied keys. If the blocks are then still lost, the primary has failed to install them.
	mustRepeat bool
}

// isSalvagingFromSource reports whether the running attempt reads the source of a restore.
func (r *Replica) isSalvagingFromSource() bool {
	attempts := r.primary.checkpoints.salvage.attempts
	return len(attempts) > 0 && attempts[0].usesSource
}

// noteArchiveFailure records that attempt has had no answer.
func (r *Replica) noteArchiveFailure(attempt salvageAttempt) {
	state := &r.primary.checkpoints.approval
	if attempt.donor == model.ArchiveNode && state.phase == approvalRepaired && !state.check.isRoundDone {
		state.check.hasFailed = true
	}
}

// noteSuppliedKeys records that a donor has keys of lost blocks, which the running archiveCheck must not give up.
func (r *Replica) noteSuppliedKeys() {
	if state := &r.primary.checkpoints.approval; state.phase == approvalRepaired {
		state.check.mustRepeat = true
	}
}

// probeArchive extends the salvage's deadline with each listing that the store answers, while isReading holds. A read
// consists of many requests, so its duration alone does not tell a slow store from a hung one.
func (r *Replica) probeArchive(donor *archive.Donor, isReading func() bool) {
	state := &r.primary.checkpoints.salvage
	limit := r.env.Now() + maxArchiveReadDuration
	state.probeAt = r.env.Now() + archiveProbeInterval
	state.probe = func() {
		if !isReading() {
			return
		}
		var err error
		state.probeAt = limit
		r.env.Go(func() { err = donor.ProbeStore() }, func() {
			if now := r.env.Now(); isReading() {
				if state.probeAt = now + archiveProbeInterval; err == nil {
					state.deadline = min(now+archiveTimeout, limit)
				}
			}
		})
	}
}

// advanceArchiveCheck takes the next step in approvalRepaired.
func (r *Replica) advanceArchiveCheck(approved []model.LostBlock) {
	state, salvage := &r.primary.checkpoints.approval, &r.primary.checkpoints.salvage
	check := state.check
	check.isRoundDone = check.isRoundDone || salvage.phase == salvageIdle
	switch {
	case check.repairDeadline == 0:
		if !r.isSalvagingFromSource() { // Such an attempt hides the cluster's own archive from the repair.
			r.startArchiveRepair(check)
		}
	case !check.isRepairDone && r.env.Now() < check.repairDeadline:
	case !check.isRoundDone || salvage.end.Decree > 0:
	case slices.ContainsFunc(approved, func(block model.LostBlock) bool { return !block.IsIn(check.blocks) }):
		state.phase = approvalIdle // A later approval has its own last attempt.
	case check.mustRepeat:
		state.phase, r.primary.checkpoints.retryAt = approvalIdle, r.env.Now()+jobRetryInterval
	case (check.hasFailed || !check.isRepairDone) && r.record.AwaitsArchive && r.env.Identity.Definition.HasArchive(r.record):
		state.phase = approvalIdle
		r.env.ReportError(r.partition, fmt.Errorf("the approval of %d lost blocks ends without a deletion, because the archive did not answer", len(approved)))
		r.endApprovals(approved)
	case r.hasUncheckedDirectory(approved):
		state.phase = approvalIdle
		state.inherited = slices.DeleteFunc(state.inherited, func(block model.LostBlock) bool { return block.IsIn(approved) })
		r.env.ReportError(r.partition, fmt.Errorf("the approval of %d lost blocks ends without a deletion, because it precedes this primary, "+
			"which may lack the mount of the archive", len(approved)))
		r.endApprovals(approved)
	default:
		r.requestDeletion(approved)
	}
}

// hasUncheckedDirectory reports whether the primary may have read its own disk instead of the store. The leader compares a
// server's directory with those of other nodes only before it stores an approval.
func (r *Replica) hasUncheckedDirectory(approved []model.LostBlock) bool {
	definition := r.env.Identity.Definition
	return r.record.AwaitsArchive && definition.HasArchive(r.record) && definition.HasDirectoryStore() &&
		slices.ContainsFunc(r.primary.checkpoints.approval.inherited, func(block model.LostBlock) bool { return block.IsIn(approved) })
}

// admitJobsDuringLastAttempt reports whether any job may start in approvalRepairing or approvalRepaired, which last as long as a slow
// store needs. A merge could remove a file that is being repaired, so until the repairs end it starts only a requested flush.
func (r *Replica) admitJobsDuringLastAttempt() bool {
	state := &r.primary.checkpoints
	if state.approval.phase == approvalRepaired && state.approval.check.isRepairDone {
		return true
	}
	if state.requested && state.flush == nil {
		if state.requested = false; r.HasUnflushedWrites(r.committed) {
			r.startFlush(r.log.manifest)
		}
	}
	return false
}

func (r *Replica) startArchiveRepair(check *archiveCheck) {
	primary := r.primary
	extendDeadline := func() { check.repairDeadline = r.env.Now() + archiveTimeout }
	extendDeadline()
	r.env.Tables.RepairFromArchive(r.partition, r.log.manifest, extendDeadline, func(err error) {
		if check.isRepairDone = true; err != nil {
			check.hasFailed = true
			// The cause is not wrapped, as in readArchive.
			r.env.ReportError(r.partition, fmt.Errorf("repair approved blocks from the archive: %s", err.Error()))
		}
		if r.primary == primary {
			r.advanceCheckpoints()
		}
	})
}

// endApprovals requests that the record no longer accept blocks, although they are still lost.
func (r *Replica) endApprovals(blocks []model.LostBlock) {
	state := &r.tables.approvalEnd
	state.ended = slices.DeleteFunc(slices.Clone(r.listUnusedApprovals()), func(block model.LostBlock) bool {
		return !block.IsIn(blocks) && !block.IsIn(state.ended)
	})
	r.env.ScheduleChanges(r)
}
