package model

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
)

//msgp:vartuple RosterNode QuorumSet Roster

const (
	// MinQuorum is the least number of nodes that confirm a metadata entry. A proof hears that many of each entry's holders,
	// so one of them may have been rolled back.
	MinQuorum = 2
	// The default quorum is 1/quorumDivisor of the nodes, at most maxDefaultQuorum. From minNodeCountForThree nodes it is at
	// least 3, so that one dead node costs no proof.
	quorumDivisor        = 6
	maxDefaultQuorum     = 16
	minNodeCountForThree = 9
	// A rack cap needs minCappedRackCount racks that reach it. A quarter of those is then two racks, which confirm.
	minCappedRackCount = 5
)

// RosterNode is a node that may hold metadata entries.
type RosterNode struct{ Name, Rack string }

// QuorumSet is a set of nodes of which any with a weight of Quorum confirm an entry. The weight of some nodes is their
// count, in which one rack counts for at most RackCap unless that is 0.
type QuorumSet struct {
	// Nodes is sorted by name.
	Nodes           []RosterNode
	Quorum, RackCap int
}

// Roster tells which nodes confirm a metadata entry, and which a proven rebuild must hear. A stored Roster is immutable.
type Roster struct {
	Current QuorumSet
	// Former is set between the two entries of a change. Both sets then apply.
	Former *QuorumSet
}

// GetDefaultQuorum returns the quorum of nodeCount nodes without a rack cap.
func GetDefaultQuorum(nodeCount int) int {
	if nodeCount < minNodeCountForThree {
		return MinQuorum
	}
	return min(maxDefaultQuorum, max(MinQuorum+1, nodeCount/quorumDivisor))
}

// NewQuorumSet returns the set of nodes. A nonzero override replaces the default quorum, and has no rack cap.
func NewQuorumSet(nodes []RosterNode, override QuorumSize) QuorumSet {
	set := QuorumSet{Quorum: GetDefaultQuorum(len(nodes))}.ReplaceNodes(nodes)
	if override != 0 {
		set.Quorum = max(MinQuorum, min(int(override), len(nodes)))
		return set
	}
	rackCap, cappedRackCount, rackSizes := set.Quorum/2, 0, make(map[string]int)
	for _, node := range nodes {
		if rackSizes[node.Rack]++; rackSizes[node.Rack] == rackCap {
			cappedRackCount++
		}
	}
	if rackCap >= MinQuorum && cappedRackCount >= minCappedRackCount {
		set.Quorum, set.RackCap = 2*rackCap, rackCap
	}
	return set
}

// FindPossibleRackCap returns the rack cap that the default set of nodes and of unknownCount others may have, whatever the racks of
// those, or 0 if it has none.
func FindPossibleRackCap(nodes []RosterNode, unknownCount int) int {
	rackCap, rackSizes := GetDefaultQuorum(len(nodes)+unknownCount)/2, make(map[string]int)
	for _, node := range nodes {
		rackSizes[node.Rack]++
	}
	// The unknown nodes complete the largest racks, and then form new ones.
	sizes := slices.Concat(make([]int, minCappedRackCount), slices.Sorted(maps.Values(rackSizes)))
	for _, size := range sizes[len(sizes)-minCappedRackCount:] {
		unknownCount -= max(0, rackCap-size)
	}
	if rackCap < MinQuorum || unknownCount < 0 {
		return 0
	}
	return rackCap
}

// ReplaceNodes returns the set of nodes that has the quorum and the rack cap of s.
func (s QuorumSet) ReplaceNodes(nodes []RosterNode) QuorumSet {
	s.Nodes = slices.SortedFunc(slices.Values(nodes), func(a, b RosterNode) int { return cmp.Compare(a.Name, b.Name) })
	return s
}

// FindRack returns the rack of the named node, and whether the set has that node.
func (s *QuorumSet) FindRack(name string) (rack string, found bool) {
	index, found := slices.BinarySearchFunc(s.Nodes, name, func(node RosterNode, name string) int { return cmp.Compare(node.Name, name) })
	if !found {
		return "", false
	}
	return s.Nodes[index].Rack, true
}

// GetWeight returns the weight of the nodes with the given distinct names. A node outside the set has none.
func (s *QuorumSet) GetWeight(names []string) (weight int) {
	rackSizes := make(map[string]int)
	for _, name := range names {
		if rack, found := s.FindRack(name); found {
			if rackSizes[rack]++; s.RackCap == 0 || rackSizes[rack] <= s.RackCap {
				weight++
			}
		}
	}
	return weight
}

// IsEqual reports whether s and other have the same nodes and the same rule.
func (s *QuorumSet) IsEqual(other *QuorumSet) bool {
	return s.Quorum == other.Quorum && s.RackCap == other.RackCap && slices.Equal(s.Nodes, other.Nodes)
}

// ListSets returns the one or two sets that apply.
func (r *Roster) ListSets() []*QuorumSet {
	if r.Former == nil {
		return []*QuorumSet{&r.Current}
	}
	return []*QuorumSet{&r.Current, r.Former}
}

// ListNames returns the sorted names of the nodes of both sets.
func (r *Roster) ListNames() (names []string) {
	for _, set := range r.ListSets() {
		for _, node := range set.Nodes {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// IsConfirmedBy reports whether the nodes with the distinct names in holders confirm an entry.
func (r *Roster) IsConfirmedBy(holders []string) bool {
	return !slices.ContainsFunc(r.ListSets(), func(set *QuorumSet) bool { return len(holders) < set.Quorum || set.GetWeight(holders) < set.Quorum })
}

// PermitsProof reports whether MinQuorum holders of every confirmed entry remain without the distinct names in unheard.
func (r *Roster) PermitsProof(unheard []string) bool {
	return !slices.ContainsFunc(r.ListSets(), func(set *QuorumSet) bool { return set.GetWeight(unheard) > set.Quorum-MinQuorum })
}

// MayOmit reports whether a proof under one of the sets tolerates that all the distinct names in holders are unheard.
func (r *Roster) MayOmit(holders []string) bool {
	return slices.ContainsFunc(r.ListSets(), func(set *QuorumSet) bool { return set.GetWeight(holders) <= set.Quorum-MinQuorum })
}

// QuorumSize is the setting confirmation_quorum. 0 derives the quorum from the number of nodes.
type QuorumSize uint16

// String returns the size in decimal.
func (q QuorumSize) String() string { return strconv.Itoa(int(q)) }

// MarshalText returns the form of String.
func (q QuorumSize) MarshalText() ([]byte, error) { return []byte(q.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (q *QuorumSize) UnmarshalText(text []byte) error {
	size, err := strconv.ParseUint(string(text), 10, 16)
	if err != nil || size != 0 && size < MinQuorum {
		return fmt.Errorf("expected 0 for the default, or a node count of at least %d, found %q", MinQuorum, text)
	}
	*q = QuorumSize(size)
	return nil
}
