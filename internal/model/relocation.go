package model

import (
	"cmp"
	"slices"
)

//msgp:vartuple Relocation

// MinRelocationQuorum holds in every cluster version: two members store the record under which a write is acknowledged.
const MinRelocationQuorum = 2

// Relocation names a sealed record from which a partition may continue without any member of its last write set. The
// earlier copies may never learn of that, so it is part of the Definition, which every node stores.
type Relocation struct {
	Partition PartitionID
	Ballot    Ballot
	Epoch     Epoch
}

// GetRelocation returns the Relocation that names r.
func (r *Record) GetRelocation() Relocation {
	return Relocation{Partition: r.Partition, Ballot: r.Ballot, Epoch: r.Epoch}
}

// Compare orders relocations by partition, and those of one partition from the oldest to the newest.
func (r Relocation) Compare(other Relocation) int {
	return cmp.Or(cmp.Compare(r.Partition, other.Partition), cmp.Compare(r.Ballot, other.Ballot), cmp.Compare(r.Epoch, other.Epoch))
}

// MergeRelocations returns each partition's newest element of first and second, sorted by partition.
func MergeRelocations(first, second []Relocation) []Relocation {
	merged := slices.Concat(first, second)
	slices.SortFunc(merged, func(a, b Relocation) int { return cmp.Or(cmp.Compare(a.Partition, b.Partition), b.Compare(a)) })
	return slices.CompactFunc(merged, func(a, b Relocation) bool { return a.Partition == b.Partition })
}

// FindRelocation returns partition's last relocation, or one that precedes all its records. The receiver may be nil.
func (d *Definition) FindRelocation(partition PartitionID) Relocation {
	if d != nil {
		comparePartition := func(element Relocation, target PartitionID) int { return cmp.Compare(element.Partition, target) }
		if index, found := slices.BinarySearchFunc(d.Relocations, partition, comparePartition); found {
			return d.Relocations[index]
		}
	}
	return Relocation{Partition: partition}
}

// GetRelocationQuorum returns the least number of nodes that can hold a history of which no other node knows. The
// receiver may be nil.
func (d *Definition) GetRelocationQuorum() int {
	if d == nil {
		return MinRelocationQuorum
	}
	return max(MinRelocationQuorum, d.RelocationQuorum)
}
