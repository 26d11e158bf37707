package reconstruction

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// listOfferedBranches requires that the rebuild with request is refused before it fences, and returns the nodes of each branch.
func (c *testCluster) listOfferedBranches(request api.MetaRebuildRequest) (branches [][]string) {
	epoch := c.nodes[0].dump.Disk.Epoch
	_, err := c.runRebuild(request)
	var choice *api.BranchChoiceError
	require.ErrorAs(c.t, err, &choice)
	require.Equal(c.t, epoch, c.nodes[0].dump.Disk.Epoch)
	for _, offered := range choice.Branches {
		require.ErrorContains(c.t, err, "--keep "+offered.Nodes[0])
		branches = append(branches, offered.Nodes)
	}
	return branches
}

func TestRebuildOfTwoBranchesNeedsAChoice(t *testing.T) {
	for _, request := range []api.MetaRebuildRequest{{}, {DryRun: true}, {Force: true}, {Force: true, Keep: "n2"}} { // n2 precedes the fork.
		c, _ := newForkedCluster(t)
		require.Equal(t, [][]string{{"n1"}, {"n0"}}, c.listOfferedBranches(request))
	}
}

// newClusterWithReplacedService returns a cluster whose n1 and n2 have followed a forced rebuild and its approval at decree 30,
// while n0 has continued with the present members to decree 20.
func newClusterWithReplacedService(t *testing.T) *testCluster {
	c := newTestCluster(t, 3, 1)
	delete(c.connections, "n0")
	rebuilt := applyDecision(c.forceRebuild(""), 9)
	rebuilt.Partitions[0].Record.Rebuilt = false
	rebuilt = c.appendSeal(rebuilt, 1, 30)
	c.storeSnapshot(rebuilt, c.nodes[1:]...)
	c.nodes[1].applyConfirmed(rebuilt)
	c.nodes[2].applyConfirmed(rebuilt)
	c.nodes[0].applyConfirmed(c.appendSeal(c.first, 2, 20, c.nodes[0]))
	c.connections["n0"], c.confirmed = 1, c.nodes[0].dump.Newest
	return c
}

func TestProofDoesNotOverrideTheChoiceOfABranch(t *testing.T) {
	require.Equal(t, [][]string{{"n1", "n2"}, {"n0"}}, newClusterWithReplacedService(t).listOfferedBranches(api.MetaRebuildRequest{}))

	decision := newClusterWithReplacedService(t).forceRebuild("n1")
	require.True(t, decision.Result.Proven)
	require.EqualValues(t, 30, getFirstRecord(decision).LastSeal().Position.Decree)

	decision = newClusterWithReplacedService(t).forceRebuild("n0")
	require.Equal(t, api.ProblemOtherBranch, decision.Result.Problem)
	require.EqualValues(t, 20, getFirstRecord(decision).LastSeal().Position.Decree)
}

func TestKeptNodeMayHaveMissedAProvenRebuild(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	rebuilt := c.appendSeal(applyDecision(c.forceRebuild(""), 9), 1, 30)
	c.storeSnapshot(rebuilt, c.nodes[1])
	c.nodes[1].applyConfirmed(rebuilt)
	delete(c.connections, "n2")
	require.EqualValues(t, 30, getFirstRecord(c.forceRebuild("n0")).LastSeal().Position.Decree)
}
