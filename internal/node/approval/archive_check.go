package approval

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/salvage"
)

// Before a deletion, a primary asks the archive for the approved blocks, and for older data with their keys. If the archive
// fails to answer, and the approved report did not warn of that, the approval ends without a deletion.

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

// AwaitsLastRound implements salvage.Approvals.
func (a *Applier) AwaitsLastRound() bool { return a.phase == phaseRepaired && !a.check.isRoundDone }

// NoteArchiveFailure implements salvage.Approvals.
func (a *Applier) NoteArchiveFailure() {
	if a.AwaitsLastRound() {
		a.check.hasFailed = true
	}
}

// NoteSuppliedKeys implements salvage.Approvals. The running archiveCheck must not give up those keys.
func (a *Applier) NoteSuppliedKeys() {
	if a.phase == phaseRepaired {
		a.check.mustRepeat = true
	}
}

// advanceArchiveCheck takes the next step in phaseRepaired.
func (a *Applier) advanceArchiveCheck(approved []model.LostBlock) {
	check := a.check
	check.isRoundDone = check.isRoundDone || a.salvager.IsIdle()
	switch {
	case check.repairDeadline == 0:
		if !a.salvager.IsReadingRestoreSource() { // Such an attempt hides the cluster's own archive from the repair.
			a.startArchiveRepair(check)
		}
	case !check.isRepairDone && a.env.Now() < check.repairDeadline:
	case !check.isRoundDone || a.salvager.HasDonation():
	case slices.ContainsFunc(approved, func(block model.LostBlock) bool { return !block.IsIn(check.blocks) }):
		a.phase = phaseIdle // A later approval has its own last attempt.
	case check.mustRepeat:
		a.phase = phaseIdle
		a.checkpoints.StartBackoff()
	case a.replica.IsAssignmentUnconfirmed():
		a.phase = phaseIdle // The quorum was lost during this attempt, and the node that restores it may have the blocks.
	case (check.hasFailed || !check.isRepairDone) && a.replica.GetRecord().AwaitsArchive && a.env.Identity.Definition.HasArchive(a.replica.GetRecord()):
		a.phase = phaseIdle
		a.env.ReportError(a.partition, fmt.Errorf("the approval of %d lost blocks ends without a deletion, because the archive did not answer", len(approved)))
		a.approvals.endApprovals(approved)
	default:
		a.requestDeletion(approved)
	}
}

// admitJobsDuringLastAttempt reports whether any job may start in phaseRepairing or phaseRepaired, which last as long as a slow
// store needs. A merge could remove a file that is being repaired, so until the repairs end it starts only a requested flush.
func (a *Applier) admitJobsDuringLastAttempt() bool {
	if a.phase == phaseRepaired && a.check.isRepairDone {
		return true
	}
	a.checkpoints.StartRequestedFlush()
	return false
}

func (a *Applier) startArchiveRepair(check *archiveCheck) {
	extendDeadline := func() { check.repairDeadline = a.env.Now() + salvage.ArchiveTimeout }
	extendDeadline()
	a.env.Tables.RepairFromArchive(a.partition, a.replica.GetManifest(), extendDeadline, func(err error) {
		if check.isRepairDone = true; err != nil {
			check.hasFailed = true
			// The cause is not wrapped, as in component.Shared.ReadArchive.
			a.env.ReportError(a.partition, fmt.Errorf("repair approved blocks from the archive: %s", err.Error()))
		}
		if !a.checkpoints.IsStopped() {
			a.checkpoints.AdvanceJobs()
		}
	})
}
