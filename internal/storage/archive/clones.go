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
// used the archive first keeps it. A copy that has been refused stays so until a forced rebuild, whose reports alone cover other branches.

// ErrCloned refuses a writer whose cluster has continued from an earlier state than the archived one, without noticing.
var ErrCloned = errors.New("another copy of this cluster has continued the archive, or this cluster's disks were restored from images; " +
	"`salvor restore` gives the archived history, and `salvor settings set archive=URL` gives this cluster a new archive")

// refusalKey marks the leadership with BallotBase as one of a refused copy. Nothing deletes the marker.
type refusalKey struct {
	BallotBase model.Ballot
	// Scope is refusedSeals or refusedBranch.
	Scope uint64
}

const (
	// refusedSeals concerns only the records that displace archived entries. The original may have the same leadership.
	refusedSeals uint64 = iota
	// refusedBranch concerns every record.
	refusedBranch
)

func (refusalKey) getKind() string { return ".refusal" }

// rememberRefusal stores a marker if err is ErrCloned and objects, which are those beside the lineages, have none for lineage.
func (a *Archive) rememberRefusal(objects []Object, lineage *model.Lineage, scope uint64, err error) error {
	if !errors.Is(err, ErrCloned) || lineage.GetEpoch().IsZero() || hasRefusal(objects, lineage, scope) {
		return err
	}
	name := formatName(a.getLineageDirectory(), refusalKey{lineage.Last.BallotBase, scope})
	_ = a.putObject(name, encodeEnvelope(&model.Record{})) // The next refusal repeats it.
	return err
}

// hasRefusal reports whether objects have a marker of scope for a leadership of lineage that no forced rebuild has followed.
func hasRefusal(objects []Object, lineage *model.Lineage, scope uint64) bool {
	return slices.ContainsFunc(selectObjects[refusalKey](objects), func(marker keyedObject[refusalKey]) bool {
		return marker.key.Scope == scope && lineage.MayHaveIssued(marker.key.BallotBase) && !hasForcedRebuildAfter(lineage, marker.key.BallotBase)
	})
}

func hasForcedRebuildAfter(lineage *model.Lineage, ballot model.Ballot) bool {
	return slices.ContainsFunc(lineage.ListForcedRebuilds(), func(rebuild model.Leadership) bool { return rebuild.BallotBase > ballot })
}

var errRefusedBefore = fmt.Errorf("the archive has refused this cluster before: %w", ErrCloned)

// CheckBranch returns ErrCloned if the archive shows a metadata entry of the service epoch of lineage that lineage has passed over.
// It reads the lineages, and the last batch of each run of node. If lineage isCurrent, a refusal outlasts a proven rebuild.
func (a *Archive) CheckBranch(node model.NodeID, lineage *model.Lineage, isCurrent bool) error {
	if lineage.GetEpoch().IsZero() {
		return nil
	}
	objects, err := listObjects(a.store, a.getLineageDirectory())
	if err != nil {
		return err
	}
	if err = a.checkPassedEntries(objects, node, lineage); err == nil && hasRefusal(objects, lineage, refusedBranch) {
		return errRefusedBefore
	} else if !isCurrent {
		return err
	}
	return a.rememberRefusal(objects, lineage, refusedBranch, err)
}

func (a *Archive) checkPassedEntries(objects []Object, node model.NodeID, lineage *model.Lineage) error {
	stored, err := a.readLineages(selectObjects[lineageKey](objects))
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

// CheckSeals returns ErrCloned if record would displace archived entries, which are committed, and no approval has given them up.
// An approval after a proof that excludes them has not: its report was made from an archive that this proof had clipped.
func (a *Archive) CheckSeals(record *model.Record, lineage *model.Lineage) error {
	index, err := a.ReadIndex(record.Partition, nil)
	if err != nil || index.GetRecord() == nil || index.GetRecord().Ballot >= record.Ballot {
		return ignoreDamage(err)
	}
	if index.GetRecord().Revision.Epoch.IsAfter(record.Revision.Epoch) {
		return nil // PutLineage refuses the members that a rebuild has replaced.
	}
	end := index.GetEnd().Position
	isOmitted := isOmittedByProvenRebuild(*lineage, index.GetRecord().Revision.Epoch, end.Ballot)
	if !isOmitted && (record.IsValid(end, 0) || len(record.Contradictions) > len(index.GetRecord().Contradictions)) {
		return nil
	}
	objects, err := listObjects(a.store, a.getLineageDirectory())
	if err != nil {
		return err
	}
	// A seal that has been pruned may have made end void too, but only an earlier refusal shows that.
	if !isOmitted && !isVoidByProof(record, lineage, end) && !hasRefusal(objects, lineage, refusedSeals) {
		return nil
	}
	err = fmt.Errorf("the archive has decree %d of partition %d, which this cluster lacks: %w", end.Decree, record.Partition, ErrCloned)
	return a.rememberRefusal(objects, lineage, refusedSeals, err)
}

// isVoidByProof reports whether a seal of record has made the entry at position void before any approval could give it up.
func isVoidByProof(record *model.Record, lineage *model.Lineage, position model.Position) bool {
	isApproved := slices.ContainsFunc(record.Seals, func(seal model.Seal) bool { return seal.Approved && seal.Fence > position.Ballot })
	return !isApproved && record.IsVoid(position) || slices.ContainsFunc(record.ProvenEnds, func(end model.ProvenEnd) bool {
		return end.Excludes(position) && !hasForcedRebuildAfter(lineage, end.Fence)
	})
}

// isOmittedByProvenRebuild reports whether lineage lacks ballot, at which a server of archivedEpoch has written, although no rebuild since
// that epoch was forced. A write needs a confirmed ballot, and a proof has all those of its own cluster.
func isOmittedByProvenRebuild(lineage model.Lineage, archivedEpoch model.ServiceEpoch, ballot model.Ballot) bool {
	if archivedEpoch.IsZero() || !lineage.GetEpoch().IsAfter(archivedEpoch) {
		return false
	}
	for index := range lineage.GetLength() {
		held := lineage.GetLeadership(index)
		// The history may have ballots of another branch or cluster below such a leadership.
		adoptsBallots := index == 0 || held.Kind == model.LeadershipForcedRebuild || held.Kind == model.LeadershipRestore
		if adoptsBallots && held.BallotBase > ballot || held.Kind == model.LeadershipForcedRebuild && held.Epoch.IsAfter(archivedEpoch) {
			return false
		}
	}
	lineage.OpenLastLeadership()
	return !lineage.ContainsBallot(ballot)
}
