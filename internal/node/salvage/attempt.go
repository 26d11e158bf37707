package salvage

import (
	"errors"
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/wire"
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
		return ArchiveTimeout
	}
	return donorTimeout
}

func (s *Salvager) startAttempt() {
	s.source = engine.SalvageRequest{Base: &model.Manifest{}, Ranges: s.env.Tables.ListLostRanges(s.partition, s.replica.GetManifest())}
	s.end, s.archive = model.Position{}, s.replica.NewArchiveDonor()
	if len(s.attempts) > 0 && len(s.source.Ranges) > 0 && s.maySalvage() {
		s.askDonor()
	} else {
		s.phase, s.attempts, s.deadline = phaseIdle, nil, s.env.Now()+s.interval
	}
}

func (s *Salvager) askDonor() {
	attempt, donor := s.attempts[0], s.archive
	s.phase, s.deadline = phaseAsking, s.env.Now()+attempt.getTimeout()
	switch {
	case attempt.donor != model.ArchiveNode:
		s.replica.RequestSalvageEntries(attempt.donor, s.end.Decree, attempt.through)
	case donor == nil:
		s.endAttempt()
	default:
		isAnswered := false
		isReading := func() bool { return !isAnswered && !s.checkpoints.IsStopped() && s.archive == donor }
		s.probeArchive(donor, isReading)
		request := archive.DonationRequest{After: s.end.Decree, Through: attempt.through, Lost: s.env.Tables.GetLostBlocks(s.partition, s.replica.GetManifest())}
		s.env.ReadArchive(s.partition, donor, request, func(reply *wire.EntryReply, err error) {
			if !isReading() {
				return
			}
			if isAnswered = true; err == nil {
				s.checkArchiveMount(donor)
			} else if !archive.IsDamage(err) {
				s.noteFailure(attempt)
			}
			s.AcceptDonation(model.ArchiveNode, reply.Checkpoint, reply.Entries)
		})
	}
}

func (s *Salvager) endAttempt() {
	s.CancelFetch()
	s.attempts, s.probe = s.attempts[1:], nil
	s.startAttempt()
}

// AcceptDonation extends the source. Its entries prove themselves by reaching the position of a lost block.
func (s *Salvager) AcceptDonation(donor model.NodeID, checkpoint *model.Manifest, entries []model.Entry) {
	if s.phase != phaseAsking || s.attempts[0].donor != donor {
		return
	}
	source, previous := &s.source, s.end.Decree
	if checkpoint != nil && checkpoint.Position.Decree > previous && s.replica.GetRecord().IsValid(checkpoint.Position, checkpoint.Position.Decree) &&
		!s.replica.GetRecord().HasLostWrite(checkpoint) {
		source.Base, source.Entries, s.end = checkpoint, nil, checkpoint.Position
	}
	for _, entry := range entries {
		if !component.IsChained(s.partition, s.end, &entry) {
			continue
		}
		if model.ContainsDecree(s.replica.GetRecord().LostEntries, entry.Decree) {
			entry = entry.ToLost(s.partition, s.end.Digest)
		}
		s.end = entry.Position()
		source.AddEntry(entry)
	}
	if last := s.end.Decree; last > previous && last < s.attempts[0].through {
		s.askDonor()
		return
	}
	inputs := s.env.Tables.ListSalvageInputs(s.partition, s.newRequest())
	if inputs == nil {
		s.endAttempt()
		return
	}
	s.phase, s.deadline = phaseFetching, s.env.Now()+s.attempts[0].getTimeout()
	s.inputs = inputs
	s.cancelFetch = s.env.FetchTables(s.partition, inputs, donor, transfer.CatchUp, func(succeeded bool) {
		if succeeded {
			s.repairBeforeSalvage()
		}
	})
}

func (s *Salvager) repairBeforeSalvage() {
	s.phase = phaseRepairing
	s.env.Tables.RepairBeforeSalvage(s.partition, s.newRequest(), func(unrepairable []model.LostBlock) {
		if !s.checkpoints.IsStopped() {
			s.phase, s.source.Unrepairable = phaseReady, unrepairable
			s.checkpoints.AdvanceJobs()
		}
	})
}

func (s *Salvager) newRequest() engine.SalvageRequest {
	request := s.source
	request.Target, request.Base = s.replica.GetManifest(), s.deletions.ExcludeDeletedKeys(request.Base)
	return request
}

// WriteTables runs the salvage as a flush job, which an ordinary flush of its result then replaces.
func (s *Salvager) WriteTables() {
	request := s.newRequest()
	request.ID = s.checkpoints.ReserveFlush()
	s.phase = phaseWriting
	s.env.Tables.Salvage(s.partition, request, func(salvaged *model.Manifest, err error) {
		if s.checkpoints.IsStopped() {
			return
		}
		if (err != nil || salvaged != request.Target) && !errors.Is(err, table.ErrDamaged) {
			s.approvals.NoteSuppliedKeys()
		}
		if s.checkpoints.ReleaseFlush(); err != nil {
			s.env.ReportError(s.partition, fmt.Errorf("salvage a lost block: %w", err))
		} else if salvaged != request.Target && s.replica.GetManifest() == request.Target && s.maySalvage() {
			s.recordSalvagedBlocks(salvaged)
			s.checkpoints.StartFlush(salvaged)
		}
		s.endAttempt()
	})
}

// recordSalvagedBlocks names the donor of each lost block that salvaged replaces.
func (s *Salvager) recordSalvagedBlocks(salvaged *model.Manifest) {
	donor, remaining := s.attempts[0].donor, s.env.Tables.GetLostBlocks(s.partition, salvaged)
	for _, block := range s.env.Tables.GetLostBlocks(s.partition, s.replica.GetManifest()) {
		if !block.IsIn(remaining) {
			s.env.Tables.RecordDonation(model.Donation{Partition: s.partition, Donor: donor, File: block.File, FirstBlock: block.Block, BlockCount: 1})
		}
	}
}
