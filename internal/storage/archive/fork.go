package archive

import (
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
	ErrHigherBallot = errors.New("the archive has a later history")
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

// LacksUnreportedWrite reports whether the archive, which refuses a server with lineage, lacks a write of that server that no
// loss report covers. committed is the server's last committed entry, and isRefused tells that it has followed the refusal.
func (a *Archive) LacksUnreportedWrite(lineage *model.Lineage, committed model.Position, isRefused bool) (bool, error) {
	stored, err := a.ReadLineages()
	lacksWrite := isRefused
	for _, other := range stored {
		if lineage.Contains(other.GetEnd()) {
			continue
		}
		if fork := other.FindFork(lineage); fork.Epoch == lineage.GetEpoch() && other.HasReportedFrom(fork) {
			return false, nil // A forced rebuild has replaced the server's metadata service.
		}
		other.OpenLastLeadership()
		lacksWrite = lacksWrite || committed.Decree > 0 && !other.ContainsBallot(committed.Ballot)
	}
	return lacksWrite && err == nil, err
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
