package archive

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A cluster that starts from disk images has the name of the original's archive, and its elections can give it the higher ballots.
//
// Invariant: only an approval or a rebuild of the metadata lets a record displace archived history. Without one, the copy that has
// used the archive first keeps it.

// ErrCloned refuses a writer whose cluster has continued from an earlier state than the archived one, without noticing.
var ErrCloned = errors.New("another copy of this cluster has continued the archive, or this cluster's disks were restored from images; " +
	"`salvor restore` gives the archived history, and `salvor settings set archive=URL` gives this cluster a new archive")

// CheckBranch returns ErrCloned if the archive shows a metadata entry of the service epoch of lineage that lineage has passed over.
// It reads the lineages, and the last batch of each run of node.
func (a *Archive) CheckBranch(node model.NodeID, lineage *model.Lineage) error {
	if lineage.GetEpoch().IsZero() {
		return nil
	}
	stored, err := a.ReadLineages()
	if err != nil {
		return err
	}
	start := lineageKey{lineage.GetEpoch(), lineage.Last.Term, lineage.Last.FirstIndex, lineage.Last.Stamp}.getRevision()
	for _, other := range stored {
		if other.GetEpoch() == lineage.GetEpoch() && !lineage.Contains(other.GetEnd()) && !other.Contains(start) {
			return fmt.Errorf("the archive has another metadata leader of term %d: %w", other.Last.Term, ErrCloned)
		}
	}
	batches, err := a.listBatches(node)
	if err != nil {
		return err
	}
	ends, err := a.readRunEnds(batches)
	for _, end := range ends {
		// A leadership that lineage lacks proves nothing: the batch may be of a refused copy.
		// A restore starts a leadership with the stamp of the preceding one.
		isOwn := lineage.Contains(end.revision) || end.revision.HasSameLeadership(lineage.GetEnd())
		if !isOwn && slices.ContainsFunc(lineage.Earlier, func(ended model.Leadership) bool {
			return ended.Epoch == lineage.GetEpoch() && end.revision.HasSameLeadership(ended.GetLastRevision()) && end.revision.Index > ended.LastIndex
		}) {
			return fmt.Errorf("the archive has a later metadata entry of an earlier leader: %w", ErrCloned)
		}
	}
	return err
}

// CheckSeals returns ErrCloned if record would make archived entries void, which are committed, and no approval has given them up.
func (a *Archive) CheckSeals(record *model.Record) error {
	index, err := a.ReadIndex(record.Partition, nil)
	if err != nil || index.GetRecord() == nil || index.GetRecord().Ballot >= record.Ballot {
		return ignoreDamage(err)
	}
	if index.GetRecord().Revision.Epoch.IsAfter(record.Revision.Epoch) {
		return nil // PutLineage refuses the members that a rebuild has replaced.
	}
	end := index.GetEnd().Position
	isApproved := slices.ContainsFunc(record.Seals, func(seal model.Seal) bool { return seal.Approved && seal.Fence > end.Ballot })
	if record.IsVoid(end) && !isApproved && len(record.Contradictions) <= len(index.GetRecord().Contradictions) {
		return fmt.Errorf("the archive has decree %d of partition %d, which this cluster lacks: %w", end.Decree, record.Partition, ErrCloned)
	}
	return nil
}
