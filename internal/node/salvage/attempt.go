package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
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
	// candidate is wire.EntryRequest.Candidate.
	candidate int
}

// getTimeout returns how long the running attempt waits for an answer of its donor.
func (s *Salvager) getTimeout() time.Duration {
	if donor := s.attempts[0].donor; donor == model.ArchiveNode || slices.Contains(s.slowDonors, donor) && s.env.IsRunning(s.replica.GetRecord(), donor) {
		return ArchiveTimeout
	}
	return donorTimeout
}

func (s *Salvager) startAttempt() {
	s.source = engine.SalvageRequest{Base: &model.Manifest{}, Ranges: s.env.Tables.ListLostRanges(s.partition, s.replica.GetManifest())}
	s.end, s.archive = model.Position{}, s.replica.NewArchiveDonor()
	if len(s.attempts) > 0 && len(s.source.Ranges) > 0 && s.maySalvage() {
		s.askDonor()
		return
	}
	s.phase, s.attempts, s.roundEnd, s.deadline = phaseIdle, nil, s.env.Now(), s.env.Now()+s.interval
}

// isDonorSkipped reports whether the running attempt would delay a deletion for a node that is down.
func (s *Salvager) isDonorSkipped() bool {
	donor := s.attempts[0].donor
	return s.approvals.AwaitsLastRound() && donor != model.ArchiveNode && !s.env.IsRunning(s.replica.GetRecord(), donor)
}

func (s *Salvager) askDonor() {
	attempt, donor := s.attempts[0], s.archive
	s.phase, s.deadline = phaseAsking, s.env.Now()+s.getTimeout()
	switch {
	case s.isDonorSkipped():
		s.endAttempt()
	case attempt.donor != model.ArchiveNode:
		s.requestID = cmp.Or(s.requestID, uint64(s.env.GetWallTime())) + 1 // An earlier role has used lower ones.
		s.replica.RequestSalvageEntries(attempt.donor, wire.EntryRequest{
			After: s.end.Decree, Through: attempt.through, ID: s.requestID, Candidate: attempt.candidate,
		})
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
			if isAnswered = true; err != nil && !archive.IsDamage(err) {
				s.noteFailure(attempt)
			}
			s.AcceptDonation(model.ArchiveNode, reply)
		})
	}
}

func (s *Salvager) endAttempt() {
	s.CancelFetch()
	s.attempts, s.probe = s.attempts[1:], nil
	s.startAttempt()
}

// AcceptDonation extends the source. It proves itself by a position that the primary's checkpoint names too.
func (s *Salvager) AcceptDonation(donor model.NodeID, reply *wire.EntryReply) {
	if s.phase != phaseAsking || s.attempts[0].donor != donor || donor != model.ArchiveNode && s.isForEarlierRequest(reply) {
		s.noteLateReply(donor)
		return
	}
	if next := s.attempts[0]; reply.HasLaterCandidate {
		next.candidate++
		s.insertAttempt(next)
	}
	source, previous, record := &s.source, s.end.Decree, s.replica.GetRecord()
	if checkpoint := reply.Checkpoint; checkpoint != nil && checkpoint.Position.Decree > previous && !record.IsVoid(checkpoint.Position) &&
		!record.HasLostWrite(checkpoint) && !s.hasForeignApproval(checkpoint) {
		*source, s.end = engine.SalvageRequest{Base: checkpoint, Ranges: source.Ranges}, checkpoint.Position
	}
	for _, entry := range reply.Entries {
		_, isDamaged := slices.BinarySearch(reply.Damaged, entry.Decree)
		// The donor verified the digest of a damaged entry when it stored it.
		isChained := isDamaged && entry.PreviousDecree() == s.end.Decree || component.IsChained(s.partition, s.end, &entry)
		if !isChained || entry.Kind == model.EntryLost && s.isForeignLoss(model.DecreeRange{First: entry.Decree, Last: entry.Decree}) {
			continue
		}
		if model.ContainsDecree(record.LostEntries, entry.Decree) {
			entry, isDamaged = entry.ToLost(s.partition, s.end.Digest), false
		}
		if s.end = entry.Position(); isDamaged {
			source.AddDamagedEntry(entry)
		} else {
			source.AddEntry(entry)
		}
	}
	if last := s.end.Decree; last > previous && last < s.attempts[0].through {
		s.askDonor()
	} else {
		s.fetchInputs()
	}
}

// isForEarlierRequest reports whether a node's reply answers a request that has timed out. Without an ID, only its content shows that.
func (s *Salvager) isForEarlierRequest(reply *wire.EntryReply) bool {
	return reply.ID != s.requestID || reply.Checkpoint != nil && reply.Checkpoint.Position.Decree <= s.end.Decree ||
		len(reply.Entries) > 0 && reply.Entries[0].PreviousDecree() != s.end.Decree
}

// An approval changes data and no digest. So another branch's copy can have the partition's positions, and lack its keys.

// hasForeignApproval reports whether checkpoint omits a block or an entry whose loss the partition has not approved.
func (s *Salvager) hasForeignApproval(checkpoint *model.Manifest) bool {
	isOmitted := func(lost model.DecreeRange) bool {
		lost.Last = min(lost.Last, checkpoint.Position.Decree)
		return lost.First <= lost.Last && s.isForeignLoss(lost)
	}
	return slices.ContainsFunc(checkpoint.LostEntries, isOmitted) ||
		slices.ContainsFunc(s.replica.GetManifest().ListMissedApprovals(checkpoint), func(block model.LostBlock) bool {
			return !s.replica.GetRecord().IsAccepted(block)
		})
}

// isForeignLoss reports whether the partition has the writes of some of decrees, which a donor omits as lost.
func (s *Salvager) isForeignLoss(decrees model.DecreeRange) bool {
	containsDecrees := func(lost model.DecreeRange) bool { return lost.First <= decrees.First && decrees.Last <= lost.Last }
	return !slices.ContainsFunc(s.replica.GetRecord().LostEntries, containsDecrees) &&
		!slices.ContainsFunc(s.replica.GetManifest().LostEntries, containsDecrees)
}

// fetchInputs copies the donor's tables that have keys of lost blocks, or ends the attempt if it can supply none.
func (s *Salvager) fetchInputs() {
	request, attempt := s.newRequest(), s.attempts[0]
	if proving := request.FindProvingDecree(attempt.through); proving != 0 {
		s.insertAttempt(salvageAttempt{donor: attempt.donor, through: proving, usesSource: attempt.usesSource})
	}
	inputs := s.env.Tables.ListSalvageInputs(s.partition, request)
	if inputs == nil {
		s.endAttempt()
		return
	}
	if !s.env.Tables.HasSpaceForSalvage(s.partition, request, inputs) {
		s.env.ReportError(s.partition, fmt.Errorf("the disk lacks the space to salvage the lost keys from %s", s.env.Identity.Definition.GetCopyName(attempt.donor)))
		s.failAttempt()
		return
	}
	s.phase, s.deadline, s.fetchedAt = phaseFetching, s.env.Now()+s.getTimeout(), s.env.Now()
	s.inputs = inputs
	s.cancelFetch = s.env.FetchTables(s.partition, inputs, attempt.donor, transfer.CatchUp, func(succeeded bool) {
		if succeeded {
			s.repairBeforeSalvage()
		} else {
			s.failAttempt()
		}
	})
}

// insertAttempt makes next follow the running attempt, unless it is queued.
func (s *Salvager) insertAttempt(next salvageAttempt) {
	if !slices.Contains(s.attempts, next) {
		s.attempts = slices.Insert(s.attempts, 1, next)
	}
}

// failAttempt ends the attempt after a failure of the primary.
func (s *Salvager) failAttempt() {
	s.hasFailed = true
	s.endAttempt()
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
			s.hasFailed = s.hasFailed || !errors.Is(err, table.ErrDamaged)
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
