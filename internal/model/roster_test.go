package model

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

// newEvenRoster puts node i in rack i mod rackCount.
func newEvenRoster(nodeCount, rackCount int, override QuorumSize) *Roster {
	var nodes []RosterNode
	for index := range nodeCount {
		nodes = append(nodes, RosterNode{fmt.Sprint("n", index), fmt.Sprintf("r%03d", index%rackCount)})
	}
	return &Roster{Current: NewQuorumSet(nodes, override)}
}

// listRackNodes returns the nodes in the racks of newEvenRoster from firstRack on.
func listRackNodes(roster *Roster, firstRack int) (names []string) {
	for _, node := range roster.Current.Nodes {
		if node.Rack >= fmt.Sprintf("r%03d", firstRack) {
			names = append(names, node.Name)
		}
	}
	return names
}

func TestQuorumFollowsNodesAndRacks(t *testing.T) {
	for _, example := range []struct{ nodeCount, rackCount, override, quorum, rackCap int }{
		{3, 3, 0, 2, 0}, {8, 8, 0, 2, 0}, {9, 3, 0, 3, 0}, {23, 8, 0, 3, 0}, {24, 4, 0, 4, 0}, {24, 8, 0, 4, 2}, {30, 3, 0, 5, 0},
		{30, 5, 0, 4, 2}, {400, 8, 0, 16, 8}, {400, 8, 52, 52, 0}, {3, 3, 9, 3, 0},
	} {
		set := newEvenRoster(example.nodeCount, example.rackCount, QuorumSize(example.override)).Current
		require.Equal(t, []int{example.quorum, example.rackCap}, []int{set.Quorum, set.RackCap}, "%+v", example)
	}
}

func TestQuarterOfTheRacksConfirms(t *testing.T) {
	for rackCount := 3; rackCount <= 40; rackCount++ {
		for rackSize := 3; rackSize <= 50; rackSize++ {
			roster := newEvenRoster(rackCount*rackSize, rackCount, 0)
			require.True(t, roster.IsConfirmedBy(listRackNodes(roster, rackCount*3/4)), "%d racks of %d", rackCount, rackSize)
		}
	}
}

func TestCappedRackNeitherConfirmsNorPreventsAProof(t *testing.T) {
	roster := newEvenRoster(400, 8, 0)
	require.False(t, roster.IsConfirmedBy(listRackNodes(roster, 7)))
	require.True(t, roster.PermitsProof(listRackNodes(roster, 7)))
	require.False(t, roster.PermitsProof(listRackNodes(roster, 6)))
}

func TestJointRosterNeedsBothSets(t *testing.T) {
	roster := &Roster{Current: newEvenRoster(5, 5, 0).Current, Former: &newEvenRoster(3, 3, 0).Current}
	require.False(t, roster.IsConfirmedBy([]string{"n2", "n3", "n4"}))
	require.True(t, roster.IsConfirmedBy([]string{"n1", "n2"}))
	roster.Current, *roster.Former = *roster.Former, roster.Current
	require.False(t, roster.PermitsProof([]string{"n4"}))
}

func TestProofHearsTwoHoldersOfEveryConfirmedEntry(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		roster := newEvenRoster(rapid.IntRange(3, 100).Draw(t, "nodeCount"), rapid.IntRange(1, 8).Draw(t, "rackCount"), 0)
		var holders, unheard []string
		for _, name := range rapid.Permutation(roster.ListNames()).Draw(t, "order") {
			if !roster.IsConfirmedBy(holders) {
				holders = append(holders, name)
			}
			if roster.PermitsProof(append(unheard, name)) {
				unheard = append(unheard, name)
			}
		}
		require.GreaterOrEqual(t, len(slices.DeleteFunc(holders, func(name string) bool { return slices.Contains(unheard, name) })), MinQuorum)
	})
}

func TestQuorumSizeRefusesOneNode(t *testing.T) {
	for _, text := range []string{"1", "-2", "many", "65536"} {
		require.ErrorContains(t, new(QuorumSize).UnmarshalText([]byte(text)), "at least 2")
	}
}
