package state

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A record that `meta rebuild` took from a node is either restored, and recovers by recovery.RuleAllCopies, or suspended.
// A suspended record is open, and its write set has generation 0, which is no disk's, so the partition has no witness.
// Its copies keep the generations of the last write set, from which ResumeRecord restores the witnesses.

// UnknownDecreeLead raises a rebuilt decree limit beyond any that the lost records could have had.
const UnknownDecreeLead = 1 << 40

// MayHoldLaterHistory reports whether the unheard disks can hold or expose acknowledged writes that record's other copies lack.
// record is the newest one on the disks that were heard, and definition has all their relocations.
func (u *UnheardDisks) MayHoldLaterHistory(record *model.Record, definition *model.Definition) bool {
	isUnheard := func(holder model.Copy) bool { return slices.Contains(u.Nodes, holder.Node) }
	isRelocated := definition.FindRelocation(record.Partition).Compare(GetSource(record)) > 0
	return len(u.Nodes) >= u.Quorum || isRelocated || slices.ContainsFunc(record.Copies, isUnheard) || u.hasUncheckedMember(record)
}

// IsSuspended reports whether record was rebuilt and has no witness.
func IsSuspended(record *model.Record) bool {
	return record.Rebuilt && !slices.ContainsFunc(record.WriteSet, func(member model.Member) bool { return member.Generation != 0 })
}

// GetSource identifies the record that a suspended record succeeds, or any other record itself.
func GetSource(record *model.Record) model.Relocation {
	source := record.GetRelocation()
	if IsSuspended(record) {
		source.Epoch--
	}
	return source
}

// RestoreRecord returns the successor of record in which no run holds a role.
func RestoreRecord(record *model.Record) *model.Record {
	next := NewEpoch(record)
	if server := record.FindServer(); server != nil {
		next.LeaseHolders = append(slices.Clip(record.LeaseHolders), model.LeaseHolder{
			Member: server.GetMember(), Run: server.Run, Unfenced: !record.Sealed,
		})
	}
	for index := range next.Copies {
		next.Copies[index].Run = 0
	}
	if !record.Sealed {
		markRebuilt(next)
	}
	return next
}

func markRebuilt(next *model.Record) {
	next.Sealed, next.Rebuilt = false, true
	next.DecreeLimit = max(next.DecreeLimit, next.LostThrough, next.LastSeal().Position.Decree) + UnknownDecreeLead
}

// SuspendRecord returns the suspended successor of record.
func SuspendRecord(record *model.Record, unheard *UnheardDisks) *model.Record {
	next := RestoreRecord(record)
	if next.Sealed {
		markRebuilt(next)
	}
	next.WriteSet = nil
	for index, holder := range next.Copies {
		next.Copies[index] = model.Copy{Node: holder.Node, Role: model.RoleBackup, Since: holder.Since}
		next.WriteSet = append(next.WriteSet, model.Member{Node: holder.Node})
	}
	next.Copies[0].Role = model.RolePrimary
	for _, member := range record.WriteSet {
		if holder := next.FindCopy(member.Node); holder != nil {
			holder.Generation = member.Generation
		}
	}
	if len(unheard.Nodes) >= model.MinRelocationQuorum {
		// A write set of unheard nodes may be serving until its isolation timeout.
		unknown := model.LeaseHolder{Member: model.Member{Node: unheard.Nodes[0]}, Unfenced: true}
		next.LeaseHolders = append(slices.Clip(next.LeaseHolders), unknown)
	}
	return next
}

// ClearWitnesses changes the suspended record next so that it cannot be resumed, and returns it.
func ClearWitnesses(next *model.Record) *model.Record {
	for index := range next.Copies {
		next.Copies[index].Generation = 0
	}
	return next
}

// IsResumable reports whether a suspended record still names the disks of its last write set.
func IsResumable(record *model.Record) bool {
	return slices.ContainsFunc(record.Copies, func(holder model.Copy) bool { return holder.Generation != 0 })
}

// ResumeRecord returns the successor of a suspended record, in which the members of the last write set are witnesses.
func ResumeRecord(record *model.Record) *model.Record {
	next := NewEpoch(record)
	SetWriteSet(next)
	next.LeaseHolders = slices.DeleteFunc(slices.Clone(next.LeaseHolders), func(holder model.LeaseHolder) bool { return holder.Run == 0 })
	return next
}

// AdoptLaterRecord returns the suspended successor of later. It keeps the copies and lease holders of current, so that
// their nodes receive the later seals. It also keeps the unapproved contradictions, and adds those that the seals of later cause.
func AdoptLaterRecord(current, later *model.Record, unheard *UnheardDisks) *model.Record {
	merged := *later
	merged.DecreeLimit = max(later.DecreeLimit+UnknownDecreeLead, current.DecreeLimit) - UnknownDecreeLead // Other disks may still be unheard.
	merged.Epoch, merged.LeaseHolders = max(GetSource(later).Epoch, current.Epoch), slices.Concat(current.LeaseHolders, later.LeaseHolders)
	for _, holder := range current.Copies {
		if merged.FindCopy(holder.Node) == nil {
			merged.Copies = append(slices.Clip(merged.Copies), model.Copy{Node: holder.Node})
		}
	}
	for _, found := range slices.Concat(current.Contradictions, unheard.listEntriesAfterApproval(later, current)) {
		if !found.Approved && !merged.HasContradiction(&found) {
			merged.Contradictions = append(slices.Clip(merged.Contradictions), found)
		}
	}
	return SuspendRecord(&merged, unheard)
}

// RemoveDisk returns u without the node of returned, and with the evidence of its disk.
func (u UnheardDisks) RemoveDisk(returned *ReturnedDisk) UnheardDisks {
	u.Nodes = slices.DeleteFunc(slices.Clone(u.Nodes), func(node model.NodeID) bool { return node == returned.Node })
	u.Quorum, u.KnownRuns = returned.Quorum, slices.Concat(u.KnownRuns, returned.KnownRuns)
	u.setHeardDisk(returned.Node, returned.Heard)
	return u
}

// applyReturnedDisk lets the node's next registration continue the generation of the returned disk.
func (s *State) applyReturnedDisk(returned *ReturnedDisk) {
	node := s.GetOrCreateNode(returned.Node)
	node.Decommissioned = slices.Contains(s.Definition.Retained.Decommissioned, returned.Node)
	node.FormerDisks = append(slices.Clip(node.FormerDisks), returned.Disk)
	s.Unheard = s.Unheard.RemoveDisk(returned)
}

// isAdopted reports whether record comes from a returned disk, and so may skip epochs after the suspended record.
func (s *State) isAdopted(record *model.Record) bool {
	current := s.Partitions[record.Partition].Record
	return record.Rebuilt && IsSuspended(current) && record.Epoch > current.Epoch
}
