package registration

import (
	"fmt"
	"slices"
	"strings"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// A disk may have entries of a higher epoch without knowing any to be confirmed, as after a forced rebuild that was abandoned for lack
// of holders. Invariant: the leader passes that epoch like a promise only if all of this holds.
//
//   - The log has what the disk had before that epoch, and it has only one such epoch. A second hides whether the first was confirmed.
//   - The other nodes show that no entry of it is confirmed: all are heard, or as many as a proof needs. No write then depends on it.
//   - The disk is intact (foreign_disks.go), or no partition needs it.

// omitUnconfirmedEpoch returns disk as it was before its epochs above logEpoch. It returns disk unchanged if it has none, or if its
// lineage, diskLineage, shows that one of them has started without a forced rebuild.
func omitUnconfirmedEpoch(disk model.DiskRevisions, diskLineage *model.Lineage, logEpoch model.ServiceEpoch) model.DiskRevisions {
	if !disk.Epoch.IsAfter(logEpoch) {
		return disk
	}
	earlier := disk
	for index := diskLineage.GetLength() - 1; index >= 0 && diskLineage.GetLeadership(index).Epoch.IsAfter(logEpoch); index-- {
		first, kept := diskLineage.GetLeadership(index), diskLineage.GetLeadership(max(index-1, 0))
		switch {
		case index > 0 && kept.Epoch == first.Epoch:
		case first.Kind != model.LeadershipForcedRebuild:
			return disk
		case first.ReportsFrom == nil:
			earlier.Newest, earlier.LineageEnd = model.Revision{}, model.Revision{}
		default: // The rebuild has opened the end of kept.
			earlier.Newest, earlier.LineageEnd = *first.ReportsFrom, model.Revision{Term: kept.Term, Index: kept.FirstIndex, Stamp: kept.Stamp, Epoch: kept.Epoch}
		}
	}
	if disk.Held.Epoch.IsAfter(logEpoch) {
		earlier.Held = model.Revision{}
	}
	earlier.Epoch = earlier.GetEntryEpoch()
	return earlier
}

// noteUnconfirmedEpoch takes the highest epoch of which the disk of the named node, which has passed its check, has an entry. The
// loss of that disk does not show that the entry was never confirmed.
func (r *Registrar) noteUnconfirmedEpoch(name string, entryEpoch model.ServiceEpoch) {
	logEpoch, check := r.State.Lineage.GetEpoch(), r.diskChecks[name]
	if !entryEpoch.IsAfter(logEpoch) {
		if r.disputeKinds[name] == metastate.DisputeChangedDisk {
			r.disputeKinds[name] = metastate.DisputeIntactDisk
		}
		return
	}
	holdsSecondEpoch := check.disk.LineageEnd.Epoch.IsAfter(logEpoch) && entryEpoch != check.disk.LineageEnd.Epoch
	switch {
	case check.foreign.hasOtherSource || check.foreign.higherEpochCount > 1 || holdsSecondEpoch:
		r.disputeKinds[name] = metastate.DisputeOtherSource
	case r.isDiskIntact(name):
		r.disputeKinds[name] = metastate.DisputeIntactDisk
	default:
		r.disputeKinds[name] = metastate.DisputeChangedDisk
	}
}

// checkUnconfirmedEpochs is findObstacle for holders, the sorted keys of disputeKinds.
func (r *Registrar) checkUnconfirmedEpochs(holders []string) (obstacle string) {
	// changedNodes would start new generations, and their foreign copies would go to quarantine.
	var changedNodes []model.NodeID
	for _, name := range holders {
		if r.disputeKinds[name] == metastate.DisputeOtherSource {
			return name + " does not show which log that rebuild has continued"
		}
		if node, isKnown := r.FindNodeID(name); isKnown && r.disputeKinds[name] == metastate.DisputeChangedDisk {
			changedNodes = append(changedNodes, node)
		}
	}
	unheard := slices.DeleteFunc(r.State.Roster.ListNames(), func(name string) bool {
		return !r.promises[name].IsZero() || r.nodes.FindSession(name).IsLive()
	})
	if index := r.findPartition(changedNodes, hasUnconfirmedMember); index >= 0 {
		return fmt.Sprintf("partition %d may need its copy on that disk", index)
	} else if len(unheard) > 0 && !r.State.Roster.PermitsProof(slices.Concat(unheard, holders)) {
		return fmt.Sprintf("%s may have confirmed it, and did not answer", strings.Join(unheard, ", "))
	} else if index := r.findPartition(changedNodes, r.dependsOnUnconfirmedDisks); index >= 0 {
		return fmt.Sprintf("partition %d lacks a proof, and may need its copy on that disk", index)
	}
	return ""
}

// findPartition returns the first partition that needs one of nodes, or -1.
func (r *Registrar) findPartition(nodes []model.NodeID, needsNode func(*model.Record, []model.NodeID) bool) int {
	if len(nodes) == 0 {
		return -1
	}
	return slices.IndexFunc(r.State.Partitions, func(partition metastate.Partition) bool { return needsNode(partition.Record, nodes) })
}

// hasUnconfirmedMember reports whether one of nodes is in the write set of record. It may then be needed for a proof, or have the one
// intact copy of an entry.
func hasUnconfirmedMember(record *model.Record, nodes []model.NodeID) bool {
	return slices.ContainsFunc(record.WriteSet, func(member model.Member) bool { return slices.Contains(nodes, member.Node) })
}

// dependsOnUnconfirmedDisks reports whether one of nodes has a copy of the partition of record on which an approval may come to rest.
func (r *Registrar) dependsOnUnconfirmedDisks(record *model.Record, nodes []model.NodeID) bool {
	witnessCount := 0
	for _, member := range record.WriteSet {
		if member.Generation == r.State.GetNode(member.Node).Generation && r.nodes.GetSession(member.Node).IsLive() {
			witnessCount++
		}
	}
	hasProof := witnessCount >= 2 && !record.IsStopped() && (!record.Sealed || !record.LastSeal().Approved)
	return !hasProof && slices.ContainsFunc(record.Copies, func(holder model.Copy) bool { return slices.Contains(nodes, holder.Node) })
}
