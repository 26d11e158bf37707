package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A primary salvages a lost block: it assembles a donor's older copy of the history through the block's last write,
// copies the block's keys from it into a new table, and installs that with a flush.

const (
	// donorTimeout is how long a salvage waits for a node that does not answer, and archiveTimeout for the archive.
	donorTimeout, archiveTimeout = 2 * time.Second, 30 * time.Second
	// The pause after a round of all donors doubles from minSalvageInterval to maxSalvageInterval.
	minSalvageInterval, maxSalvageInterval = time.Second, 5 * time.Minute
)

// salvagePhase is the progress of the first attempt. The phases follow in order, and endSalvageAttempt ends each.
type salvagePhase uint8

const (
	salvageIdle salvagePhase = iota
	// salvageAsking awaits the donor's checkpoint or entries.
	salvageAsking
	// salvageFetching copies the donor's tables that have keys of lost blocks.
	salvageFetching
	// salvageRepairing asks the holders once more for the lost blocks. Flushes continue meanwhile.
	salvageRepairing
	// salvageReady awaits the end of the running flush.
	salvageReady
	salvageWriting
)

type salvageAttempt struct {
	donor   model.NodeID
	through model.Decree
	// usesSource selects the source of a restore, instead of the cluster's own archive.
	usesSource bool
}

// getTimeout returns how long the attempt waits for an answer of its donor.
func (a salvageAttempt) getTimeout() time.Duration {
	if a.donor == model.ArchiveNode {
		return archiveTimeout
	}
	return donorTimeout
}

// salvageState is a primary's round of attempts.
type salvageState struct {
	phase    salvagePhase
	attempts []salvageAttempt
	// source is the donor's copy up to end, and fetch copies its tables.
	source  engine.SalvageRequest
	end     model.Position
	archive *archive.Donor
	fetch   *tableFetch
	// deadline ends the wait for the donor or, in salvageIdle, the pause of length interval.
	deadline, interval time.Duration
	// probe, which may be nil, tests the store of the running attempt. It is due at probeAt.
	probe   func()
	probeAt time.Duration
	// epoch and blockCount are those at the start of the round. A change ends the pause.
	epoch      model.Epoch
	blockCount int
}

// maySalvage reports whether no deletion is under way. A salvage would restore its keys.
func (r *Replica) maySalvage() bool {
	return len(r.listDeletions()) == 0 && r.primary.checkpoints.approval.phase < approvalReadingFilters
}

// awaitsOwnSalvage reports whether the replica is a primary that has quarantined data for a lost block, and has not begun
// a second round of attempts. Until then nothing shows that the block's keys are lost.
func (r *Replica) awaitsOwnSalvage() bool {
	return r.primary != nil && len(r.tables.displaced) > 0 && r.primary.checkpoints.salvage.interval <= minSalvageInterval
}

func (r *Replica) tickSalvage(now time.Duration) {
	switch state := &r.primary.checkpoints.salvage; {
	case state.phase == salvageIdle:
		if count := r.countLostBlocks(); count > 0 && (now >= state.deadline || count != state.blockCount || r.record.Epoch != state.epoch) {
			r.startSalvageRound()
		} else if count == 0 {
			state.deadline, state.interval = 0, 0
		}
	case state.phase == salvageFetching && r.env.Tables.HasSource(r.partition, state.fetch.manifest):
		state.deadline = now + state.attempts[0].getTimeout()
	case state.phase <= salvageFetching && now >= state.deadline:
		silent := state.attempts[0]
		for _, attempt := range state.attempts {
			if attempt.donor == silent.donor {
				r.noteArchiveFailure(attempt)
			}
		}
		state.attempts = slices.DeleteFunc(state.attempts, func(other salvageAttempt) bool { return other.donor == silent.donor && other != silent })
		r.endSalvageAttempt()
	case state.probe != nil && now >= state.probeAt:
		state.probe()
	}
}

// startSalvageRound queues an attempt with each donor for each last write of a lost block.
func (r *Replica) startSalvageRound() {
	state := &r.primary.checkpoints.salvage
	state.epoch, state.blockCount = r.record.Epoch, r.countLostBlocks()
	state.interval = min(max(2*state.interval, minSalvageInterval), maxSalvageInterval)
	gaps := r.env.Tables.ListLostRanges(r.partition, r.log.manifest)
	addAttempts := func(donor model.NodeID, usesSource bool) {
		for _, gap := range gaps {
			if attempt := (salvageAttempt{donor, gap.Through.Decree, usesSource}); attempt.through != 0 && !slices.Contains(state.attempts, attempt) {
				state.attempts = append(state.attempts, attempt)
			}
		}
	}
	for _, donor := range slices.Concat([]model.NodeID{r.env.Node}, r.listDonors(), []model.NodeID{model.ArchiveNode}) {
		addAttempts(donor, false)
	}
	if source := r.env.Identity.Definition.GetRestoreSource(); source != nil {
		gaps = slices.DeleteFunc(gaps, func(gap model.Gap) bool { return gap.Through.Ballot >= source.Fence })
		addAttempts(model.ArchiveNode, true)
	}
	if state.phase == salvageIdle {
		r.startSalvageAttempt()
	}
}

func (r *Replica) startSalvageAttempt() {
	state := &r.primary.checkpoints.salvage
	state.source = engine.SalvageRequest{Base: &model.Manifest{}, Ranges: r.env.Tables.ListLostRanges(r.partition, r.log.manifest)}
	state.end, state.archive = model.Position{}, r.newArchiveDonor()
	if len(state.attempts) > 0 && len(state.source.Ranges) > 0 && r.maySalvage() {
		r.askSalvageDonor()
	} else {
		state.phase, state.attempts, state.deadline = salvageIdle, nil, r.env.Now()+state.interval
	}
}

func (r *Replica) askSalvageDonor() {
	state := &r.primary.checkpoints.salvage
	attempt, donor := state.attempts[0], state.archive
	state.phase, state.deadline = salvageAsking, r.env.Now()+attempt.getTimeout()
	switch {
	case attempt.donor != model.ArchiveNode:
		r.requestEntries(attempt.donor, salvageEpoch, state.end.Decree, attempt.through)
	case donor == nil:
		r.endSalvageAttempt()
	default:
		isAnswered := false
		isReading := func() bool { return !isAnswered && r.primary != nil && r.primary.checkpoints.salvage.archive == donor }
		r.probeArchive(donor, isReading)
		request := archive.DonationRequest{After: state.end.Decree, Through: attempt.through, Lost: r.getLostBlocks()}
		r.readArchive(donor, request, func(reply *wire.EntryReply, err error) {
			if !isReading() {
				return
			}
			if isAnswered = true; err != nil && !archive.IsDamage(err) {
				r.noteArchiveFailure(attempt)
			}
			r.acceptSalvageDonation(model.ArchiveNode, reply.Checkpoint, reply.Entries)
		})
	}
}

func (r *Replica) endSalvageAttempt() {
	state := &r.primary.checkpoints.salvage
	if state.fetch != nil {
		state.fetch.cancel()
	}
	state.attempts, state.fetch, state.probe = state.attempts[1:], nil, nil
	r.startSalvageAttempt()
}

// acceptSalvageDonation extends the source. Its entries prove themselves by reaching the position of a lost block.
func (r *Replica) acceptSalvageDonation(donor model.NodeID, checkpoint *model.Manifest, entries []model.Entry) {
	state := &r.primary.checkpoints.salvage
	if state.phase != salvageAsking || state.attempts[0].donor != donor {
		return
	}
	source, previous := &state.source, state.end.Decree
	if checkpoint != nil && checkpoint.Position.Decree > previous && r.record.IsValid(checkpoint.Position, checkpoint.Position.Decree) &&
		!r.record.HasLostWrite(checkpoint) {
		source.Base, source.Entries, state.end = checkpoint, nil, checkpoint.Position
	}
	for _, entry := range entries {
		if !isChained(r.partition, state.end, &entry) {
			continue
		}
		if model.ContainsDecree(r.record.LostEntries, entry.Decree) {
			entry = entry.ToLost(r.partition, state.end.Digest)
		}
		state.end = entry.Position()
		source.AddEntry(entry)
	}
	if last := state.end.Decree; last > previous && last < state.attempts[0].through {
		r.askSalvageDonor()
		return
	}
	inputs := r.env.Tables.ListSalvageInputs(r.partition, r.newSalvageRequest())
	if inputs == nil {
		r.endSalvageAttempt()
		return
	}
	state.phase, state.deadline = salvageFetching, r.env.Now()+state.attempts[0].getTimeout()
	state.fetch = r.startFetch(inputs, donor, transfer.CatchUp, func(fetch *tableFetch) {
		if fetch.done {
			r.repairBeforeSalvage()
		}
	})
}

func (r *Replica) repairBeforeSalvage() {
	primary, state := r.primary, &r.primary.checkpoints.salvage
	state.phase = salvageRepairing
	r.env.Tables.RepairBeforeSalvage(r.partition, r.newSalvageRequest(), func(unrepairable []model.LostBlock) {
		if r.primary == primary {
			state.phase, state.source.Unrepairable = salvageReady, unrepairable
			r.advanceCheckpoints()
		}
	})
}

func (r *Replica) newSalvageRequest() engine.SalvageRequest {
	request := r.primary.checkpoints.salvage.source
	request.Target, request.Base = r.log.manifest, r.excludeDeletedKeys(request.Base)
	return request
}

// writeSalvagedTables runs the salvage as a flush job, which an ordinary flush of its result then replaces.
func (r *Replica) writeSalvagedTables() {
	primary, state, request := r.primary, &r.primary.checkpoints, r.newSalvageRequest()
	state.flush, request.ID = r.newJob()
	state.salvage.phase = salvageWriting
	r.env.Tables.Salvage(r.partition, request, func(salvaged *model.Manifest, err error) {
		if r.primary != primary {
			return
		}
		if (err != nil || salvaged != request.Target) && !errors.Is(err, table.ErrDamaged) {
			r.noteSuppliedKeys()
		}
		if state.flush = nil; err != nil {
			r.env.ReportError(r.partition, fmt.Errorf("salvage a lost block: %w", err))
		} else if salvaged != request.Target && r.log.manifest == request.Target && r.maySalvage() {
			r.recordSalvagedBlocks(salvaged)
			r.startFlush(salvaged)
		}
		r.endSalvageAttempt()
	})
}

// recordSalvagedBlocks names the donor of each lost block that salvaged replaces.
func (r *Replica) recordSalvagedBlocks(salvaged *model.Manifest) {
	donor, remaining := r.primary.checkpoints.salvage.attempts[0].donor, r.env.Tables.GetLostBlocks(r.partition, salvaged)
	for _, block := range r.getLostBlocks() {
		if !block.IsIn(remaining) {
			r.env.Tables.RecordDonation(model.Donation{Partition: r.partition, Donor: donor, File: block.File, FirstBlock: block.Block, BlockCount: 1})
		}
	}
}
