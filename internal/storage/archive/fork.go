package archive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// The record with the highest ballot clips every object, so a directory can hold only one history of a partition. A rebuild of
// the metadata can continue below the ballots of a history that it did not hear. Its server stores a fork marker once it has a write
// that the archived history lacks.

var (
	// ErrHigherBallot means that the writer is deposed, or that the archive holds another history.
	ErrHigherBallot = errors.New("the archive has a record with a higher ballot")
	// ErrForked means that the partition has a fork marker.
	ErrForked = errors.New("the archive holds another history than the cluster served after a metadata rebuild, and lacks the writes since; " +
		"give the cluster a new one with `salvor settings set archive=URL`")
)

// forkKey has the ballot of a server that held a lease after it had listed a record with a higher one.
type forkKey struct{ Ballot model.Ballot }

func (forkKey) getKind() string { return ".fork" }

func hasForkMarker(objects []Object) bool { return len(selectObjects[forkKey](objects)) > 0 }

// IsForked reports whether the partition has served another history than that of the index.
func (x *Index) IsForked() bool { return hasForkMarker(x.current.Load().objects) }

// PutForkMarker tells readers that the archive lacks the history of the server at ballot. Nothing deletes the marker.
func (a *Archive) PutForkMarker(partition model.PartitionID, ballot model.Ballot) error {
	return a.putObject(formatName(a.getPartitionDirectory(partition), forkKey{ballot}), encodeEnvelope(&model.Record{}))
}

// HasDivergentWrite reports whether committed, the last committed entry of the server of record, is a write outside the archived
// history. An entry that precedes the archived seal that excludes it is none: it was unacknowledged, or its loss was approved.
func (a *Archive) HasDivergentWrite(record *model.Record, committed Point) (bool, error) {
	listed, err := a.readListing(record.Partition, nil)
	if err != nil || listed.record == nil {
		return false, err
	}
	archived, position := listed.record, committed.Position
	_, seal := archived.GetDecreeBound(position.Ballot)
	if seal == nil || archived.IsValid(position, 0) && !archived.ConflictsWithSeal(position) {
		return false, nil
	}
	followsOtherApproval := slices.ContainsFunc(record.Seals, func(own model.Seal) bool {
		followsRebuild := own.Fence/model.BallotsPerTerm >= model.UnknownTermLead
		return own.Approved && followsRebuild && position.Decree > record.LostThrough && !hasApproval(archived, own)
	})
	sealTime := seal.Time
	if seal.Approved && !hasApproval(record, *seal) {
		sealTime = getApprovalTime(*seal)
	}
	return followsOtherApproval || committed.Time > sealTime, nil
}

func getApprovalTime(seal model.Seal) int64 { return cmp.Or(seal.ApprovalTime, seal.Time) }

// hasApproval reports whether a seal of record has the approval of approved.
func hasApproval(record *model.Record, approved model.Seal) bool {
	return slices.ContainsFunc(record.Seals, func(seal model.Seal) bool {
		return seal.Approved && getApprovalTime(seal) == getApprovalTime(approved)
	})
}

// CheckBallot returns ErrForked or ErrHigherBallot if a reader would not follow the server of partition at ballot.
func (a *Archive) CheckBallot(partition model.PartitionID, ballot model.Ballot) error {
	objects, err := listObjects(a.store, a.getPartitionDirectory(partition))
	if err != nil {
		return err
	}
	return checkListedBallots(objects, partition, ballot)
}

func checkListedBallots(objects []Object, partition model.PartitionID, ballot model.Ballot) error {
	switch {
	case hasForkMarker(objects):
		return fmt.Errorf("partition %d: %w", partition, ErrForked)
	case slices.ContainsFunc(selectObjects[recordKey](objects), func(record keyedObject[recordKey]) bool { return record.key.Ballot > ballot }):
		return fmt.Errorf("partition %d at ballot %d: %w", partition, ballot, ErrHigherBallot)
	default:
		return nil
	}
}
