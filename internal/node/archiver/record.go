package archiver

import (
	"cmp"
	"errors"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// startRecord stores the record of the stream, unless the archive holds another history. The record would make the stream's
// batches count as uploads of that history.
func (a *Archiver) startRecord(s *stream, finish func(error)) {
	record, writer, isForkProven := s.replica.GetRecord(), s.writer, a.isForkProven(s)
	lineage, followsForcedRebuild := a.getArchivedLineage(), len(record.OmittedBallots) > 0
	isLineageStored := lineage.Last.BallotBase == a.storedLeadership && (s.startCount == 1 || lineage.IsEmpty()) // A restart follows lost objects.
	// A server without a lease may be deposed, and its batches may fill a gap of its successor. An audit checks it instead.
	mustCheckBallot := s.conflictAt != 0 || followsForcedRebuild && a.env.HasLease()
	if followsForcedRebuild && !mustCheckBallot {
		s.base = baseUnknown
	}
	committed, definition := s.replica.GetCommitted(), a.env.Identity.Definition
	hasWriteAfterConflict := committed.Ballot == writer.Ballot && committed.Decree > s.conflictDecree
	checkBranch, mustCheckSeals := a.newBranchCheck(), !s.hasCheckedSeals
	a.runRequests(func() (err error) {
		if err = checkBranch(); err == nil && mustCheckSeals {
			err = a.archive.CheckSeals(record, &lineage)
			mustCheckSeals = err != nil
		}
		if err == nil && mustCheckBallot {
			err = a.archive.CheckBallot(record.Partition, writer.Ballot)
		}
		if err == nil && !isLineageStored && definition.RestoreSource != nil {
			err = a.archive.PutDescriptor(definition) // No restored data may be restorable under the key hash of the bootstrap.
		}
		if err == nil && !isLineageStored {
			err = a.archive.PutLineage(lineage)
		}
		switch {
		case err == nil:
			return a.archive.PutRecord(writer, record)
		case isForkProven && errors.Is(err, archive.ErrHigherBallot):
			return cmp.Or(a.maybePutForkMarker(record, &lineage, committed, hasWriteAfterConflict), err)
		default:
			return err
		}
	}, func() {
		s.record, s.conflictAt, a.storedLeadership, a.storedLineage = record, 0, lineage.Last.BallotBase, &lineage
	}, func(err error) {
		s.hasCheckedSeals = !mustCheckSeals
		finish(err)
	})
}

// maybePutForkMarker runs on a worker. A server that is only outdated stores no marker, which would discard a complete archive.
func (a *Archiver) maybePutForkMarker(record *model.Record, lineage *model.Lineage, committed model.Position, hasWriteAfterConflict bool) error {
	if lacksWrite, err := a.archive.LacksUnreportedWrite(lineage, committed, hasWriteAfterConflict); !lacksWrite {
		return err
	}
	return a.archive.PutForkMarker(record.Partition, record.Ballot)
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

// getArchivedLineage returns the node's lineage in the form that the archive stores.
func (a *Archiver) getArchivedLineage() model.Lineage {
	lineage := *a.lineage
	if source := a.env.Identity.Definition.GetRestoreSource(); source != nil {
		lineage.SourceBallots = source.Ballots
	}
	return lineage
}

// repairLineage runs on a worker. It stores lineage again, unless that is nil, or the archive has it intact or follows another branch.
func (a *Archiver) repairLineage(lineage *model.Lineage) error {
	if lineage == nil || lineage.IsEmpty() {
		return nil
	} else if err := a.archive.PutLineage(*lineage); !errors.Is(err, archive.ErrHigherBallot) {
		return err
	}
	return nil
}

// newBranchCheck returns the requests that precede the run's first record, segment and deletion.
func (a *Archiver) newBranchCheck() func() error {
	if a.isBranchChecked.Load() {
		return func() error { return nil }
	}
	node, lineage, isKnown := a.env.Node, *a.lineage, a.isBranchKnown()
	return func() error {
		err := a.archive.CheckBranch(node, &lineage, isKnown)
		if err == nil && isKnown {
			a.isBranchChecked.Store(true)
		}
		return err
	}
}

// isBranchKnown reports whether the lineage is that of a running metadata service, and not only that of the node's disk.
func (a *Archiver) isBranchKnown() bool { return a.batches.revision != model.Revision{} }
