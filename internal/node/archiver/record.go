package archiver

import (
	"cmp"
	"errors"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// startRecord stores the record of the stream, unless the archive holds another history. The record would make the stream's
// batches count as uploads of that history.
func (a *Archiver) startRecord(s *stream, finish func(error)) {
	record, writer, isForkProven := s.replica.GetRecord(), s.writer, a.isForkProven(s)
	followsSkippedTerms := writer.Ballot/model.BallotsPerTerm >= model.UnknownTermLead
	// A server without a lease may be deposed, and its batches may fill a gap of its successor. An audit checks it instead.
	mustCheckBallot := s.conflictAt != 0 || followsSkippedTerms && a.env.HasLease()
	if followsSkippedTerms && !mustCheckBallot {
		s.base = baseUnknown
	}
	committed := getCommittedPoint(s.replica)
	hasWriteAfterConflict := committed.Position.Ballot == writer.Ballot && committed.Position.Decree > s.conflictDecree
	a.runRequests(func() (err error) {
		if mustCheckBallot {
			err = a.archive.CheckBallot(record.Partition, writer.Ballot)
		}
		switch {
		case err == nil:
			return a.archive.PutRecord(writer, record)
		case isForkProven && errors.Is(err, archive.ErrHigherBallot):
			return cmp.Or(a.maybePutForkMarker(record, committed, hasWriteAfterConflict), err)
		default:
			return err
		}
	}, func() { s.record, s.conflictAt = record, 0 }, finish)
}

// maybePutForkMarker runs on a worker. A server that is only outdated stores no marker, which would discard a complete archive.
func (a *Archiver) maybePutForkMarker(record *model.Record, committed archive.Point, hasWriteAfterConflict bool) error {
	if !hasWriteAfterConflict {
		if isDivergent, err := a.archive.HasDivergentWrite(record, committed); !isDivergent {
			return err
		}
	}
	return a.archive.PutForkMarker(record.Partition, record.Ballot)
}

func getCommittedPoint(r *replica.Replica) archive.Point {
	point := archive.Point{Position: r.GetCommitted(), Time: r.GetManifest().Time}
	if entries := r.GetCommittedEntries(); len(entries) > 0 {
		point.Time = entries[len(entries)-1].Time
	}
	return point
}

// noteConflict takes the result of a job. After a conflict, only startRecord runs.
func (a *Archiver) noteConflict(s *stream, err error) {
	if errors.Is(err, archive.ErrHigherBallot) || errors.Is(err, archive.ErrForked) {
		if s.conflictAt == 0 {
			s.conflictDecree = s.replica.GetCommitted().Decree
		}
		s.record, s.conflictAt = nil, cmp.Or(s.conflictAt, a.env.Now())
		s.failures[jobAudit] = failure{} // The record's job reports the conflict.
	}
}

// isForkProven reports whether the current stream s has a lease from a heartbeat after its conflict. That renewal would have ended
// the role if the cluster's own metadata service had issued the higher ballot.
func (a *Archiver) isForkProven(s *stream) bool {
	maxLease := max(a.getSettings().Lease, a.env.Identity.Definition.FormerLease)
	return s.conflictAt != 0 && a.env.Now() > s.conflictAt+maxLease && a.env.HasLease()
}
