package registration

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// A disk may have entries of a higher epoch without knowing any to be confirmed, as after a forced rebuild that was abandoned for lack
// of holders. Invariant: the leader passes that epoch like a promise only if all of this holds, and otherwise halts.
//
//   - The log has what the disk had before that epoch.
//   - The other nodes show that no entry of it is confirmed: all are heard, or as many as a proof needs. No write then depends on it.
//   - No partition needs the disk, because its copies go to quarantine.

// omitUnconfirmedEpoch returns disk as it was before its one epoch above logEpoch. It returns disk unchanged if it has none or several, or
// if its lineage, diskLineage, shows that no forced rebuild has started that epoch from a known revision.
func omitUnconfirmedEpoch(disk model.DiskRevisions, diskLineage *model.Lineage, logEpoch model.ServiceEpoch) model.DiskRevisions {
	if !disk.Epoch.IsAfter(logEpoch) {
		return disk
	}
	earlier := disk
	if disk.LineageEnd.Epoch.IsAfter(logEpoch) {
		index := diskLineage.GetLength() - 1
		for index > 0 && diskLineage.GetLeadership(index-1).Epoch.IsAfter(logEpoch) {
			index--
		}
		first := diskLineage.GetLeadership(index)
		if index == 0 || first.Epoch != disk.Epoch || first.Kind != model.LeadershipForcedRebuild || first.ReportsFrom == nil {
			return disk
		}
		kept := diskLineage.GetLeadership(index - 1) // The rebuild has opened its end.
		earlier.Newest, earlier.LineageEnd = *first.ReportsFrom, model.Revision{Term: kept.Term, Index: kept.FirstIndex, Stamp: kept.Stamp, Epoch: kept.Epoch}
	}
	if disk.Held.Epoch.IsAfter(logEpoch) {
		earlier.Held = model.Revision{}
	}
	earlier.Epoch = earlier.GetEntryEpoch()
	return earlier
}

// noteUnconfirmedEpoch takes the highest epoch of which the disk of the named node, which has passed its check, has an entry.
func (r *Registrar) noteUnconfirmedEpoch(name string, entryEpoch model.ServiceEpoch) {
	if _, isKnown := r.unconfirmedSince[name]; !entryEpoch.IsAfter(r.State.Lineage.GetEpoch()) {
		delete(r.unconfirmedSince, name)
	} else if !isKnown {
		r.unconfirmedSince[name] = r.Now()
	}
}

// checkUnconfirmedEpochs reports whether the leader may pass the epochs of the nodes in unconfirmedSince. It halts the service if
// that is still undecided after the isolation timeout, by which the partitions have stopped serving anyway.
func (r *Registrar) checkUnconfirmedEpochs() (mayPass bool) {
	if len(r.unconfirmedSince) == 0 {
		return true
	}
	holders := slices.Sorted(maps.Keys(r.unconfirmedSince))
	unheard := slices.DeleteFunc(r.State.Roster.ListNames(), func(name string) bool {
		return !r.promises[name].IsZero() || r.nodes.FindSession(name).IsLive()
	})
	obstacle, timeout := "", r.GetDefinition().Settings.IsolationTimeout
	if index := slices.IndexFunc(r.State.Partitions, r.hasUnconfirmedMember); index >= 0 {
		obstacle, timeout = fmt.Sprintf("partition %d may need its copy on that disk", index), 0 // Without assignments, it cannot reopen.
	} else if len(unheard) > 0 && !r.State.Roster.PermitsProof(slices.Concat(unheard, holders)) {
		obstacle = fmt.Sprintf("%s may have confirmed it, and did not answer", strings.Join(unheard, ", "))
	} else if index := slices.IndexFunc(r.State.Partitions, r.dependsOnUnconfirmedDisks); index >= 0 {
		obstacle = fmt.Sprintf("partition %d lacks a proof, and may need its copy on that disk", index)
	}
	if obstacle == "" {
		return true
	}
	name := holders[0]
	alarm := fmt.Sprintf("the node has entries of service epoch %v, from a `salvor meta rebuild --force` that may have replaced these members; %s. "+
		"No node gets a lease meanwhile, and the service halts after the isolation timeout", r.promises[name], obstacle)
	if r.Now()-r.unconfirmedSince[name] >= timeout {
		r.haltService(name, &model.LogContradiction{HigherEpoch: r.promises[name]})
		r.proposals.Next.Rollback += "; " + obstacle
	} else if node, isKnown := r.FindNodeID(name); isKnown && r.GetRefusalAlarm(node) != alarm {
		r.raiseRefusalAlarm(name, alarm)
	}
	return false
}

func (r *Registrar) hasUnconfirmedEpoch(node model.NodeID) bool {
	_, found := r.unconfirmedSince[r.GetNodeName(node)]
	return found
}

// hasUnconfirmedMember reports whether a node in unconfirmedSince is in the write set of partition. It may then be needed for a proof,
// or have the one intact copy of an entry.
func (r *Registrar) hasUnconfirmedMember(partition metastate.Partition) bool {
	return slices.ContainsFunc(partition.Record.WriteSet, func(member model.Member) bool { return r.hasUnconfirmedEpoch(member.Node) })
}

// dependsOnUnconfirmedDisks reports whether a node in unconfirmedSince has a copy of partition on which an approval may come to rest.
func (r *Registrar) dependsOnUnconfirmedDisks(partition metastate.Partition) bool {
	record, witnessCount := partition.Record, 0
	for _, member := range record.WriteSet {
		if member.Generation == r.State.GetNode(member.Node).Generation && r.nodes.GetSession(member.Node).IsLive() {
			witnessCount++
		}
	}
	hasProof := witnessCount >= 2 && !record.IsStopped() && (!record.Sealed || !record.LastSeal().Approved)
	return !hasProof && slices.ContainsFunc(record.Copies, func(holder model.Copy) bool { return r.hasUnconfirmedEpoch(holder.Node) })
}
