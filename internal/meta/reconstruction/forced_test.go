package reconstruction

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// newForkedCluster returns a cluster whose log forks after a seal at decree 10. n0 has followed a branch to decree 20, and n1
// one with a higher term to decree 30.
func newForkedCluster(t *testing.T) (c *testCluster, fork *metastate.State) {
	c = newTestCluster(t, 3, 1)
	fork = c.appendSeal(c.first, 1, 10, c.nodes...)
	c.nodes[2].applyConfirmed(fork)
	c.nodes[0].applyConfirmed(c.appendSeal(fork, 2, 20, c.nodes[0]))
	c.nodes[1].applyConfirmed(c.appendSeal(fork, 3, 30, c.nodes[1]))
	return c, fork
}

func applyDecision(decision *Decision, stamp uint64) *metastate.State {
	state := &metastate.State{}
	decision.Command.Stamp = stamp
	state.Apply(model.Revision{Term: 1, Index: 2}, &decision.Command)
	return state
}

func TestForcedRebuildKeepsOneBranchAndReportsFromTheFork(t *testing.T) {
	for keep, expectedDecree := range map[string]model.Decree{"n0": 20, "n1": 30} {
		c, fork := newForkedCluster(t)
		decision := c.forceRebuild(keep)
		require.Equal(t, &fork.Applied, decision.Command.Start.ReportsFrom)
		require.Equal(t, expectedDecree, getFirstRecord(decision).LastSeal().Position.Decree)
		require.EqualValues(t, 11, getFirstRecord(decision).ReportStart)
	}
}

func TestForcedRebuildReportsFromTheForkOfOneThatTheRecordHasMissed(t *testing.T) {
	c, _ := newForkedCluster(t)
	c.nodes[2].applyConfirmed(applyDecision(c.forceRebuild("n0"), 9))
	c.nodes[2].dump.Records = nil
	delete(c.connections, "n1")
	require.EqualValues(t, 1, getFirstRecord(c.forceRebuild("")).ReportStart) // No heard record dates a seal before the fork.
}

func TestForcedRebuildReportsAllOfAnAdoptedCopy(t *testing.T) {
	c, _ := newForkedCluster(t)
	for _, node := range c.nodes {
		node.snapshots = nil
	}
	c.nodes[1].dump.Records, c.nodes[2].dump.Records = nil, nil
	record := getFirstRecord(c.forceRebuild("n1"))
	require.Equal(t, &c.nodes[0].dump.Records[0].Revision, record.Adopted)
	require.EqualValues(t, 1, record.ReportStart)
}

func TestForcedRebuildsThatDidNotHearEachOtherLeaveNoProof(t *testing.T) {
	c := newTestCluster(t, 4, 1)
	for index, connections := range []map[string]uint64{{"n0": 1, "n1": 2}, {"n2": 3, "n3": 4}} {
		c.connections = connections
		decision := c.forceRebuild("")
		if index == 1 {
			decision.Command.Start.Epoch.TieBreaker++ // Rival rebuilds have different epochs.
		}
		state := applyDecision(decision, uint64(10+index))
		if c.nodes[2*index].applyConfirmed(state); index == 1 {
			c.storeSnapshot(state, c.nodes[2])
		}
	}
	c.connections["n0"], c.connections["n1"] = 1, 2
	require.Equal(t, api.ProblemContradiction, c.forceRebuild("n2").Result.Problem)
}

func TestForcedRebuildKeepsTheLongestPeriodsAndTheLatestTime(t *testing.T) {
	c, _ := newForkedCluster(t)
	c.nodes[0].dump.Definition = new(*c.first.Definition)
	c.nodes[0].dump.Definition.Revision = c.nodes[0].dump.Newest
	c.nodes[0].dump.Definition.Settings.IsolationTimeout, c.nodes[0].dump.ClusterTime = time.Hour, 77
	state := c.forceRebuild("n1").Command.Rebuild
	require.Zero(t, state.Definition.Settings.IsolationTimeout)
	require.Equal(t, time.Hour, state.Definition.FormerIsolationTimeout)
	require.EqualValues(t, 77, state.Time)
}

func TestForcedRebuildNeedsADiskOfTheCluster(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	*c.nodes[0] = testNode{dump: wire.RecordDump{Software: model.GetSoftware()}}
	for _, c.connections = range []map[string]uint64{{}, {"n0": 1}} {
		_, err := c.runRebuild(api.MetaRebuildRequest{Force: true})
		require.ErrorContains(t, err, "no node that answered has data of this cluster")
		require.Zero(t, c.nodes[0].dump.Disk.Epoch)
	}
	c.connections["n1"] = 2
	require.Equal(t, c.first.Definition.Origin, c.forceRebuild("").Command.Rebuild.Definition.Origin)
}

func TestForcedRebuildIgnoresRecordsWithOtherNodeIDs(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	definition, record := *c.first.Definition, *c.first.Partitions[0].Record
	definition.NodeNames = []string{"n0", "n2"}
	record.Ballot++
	c.nodes[2].dump.Definition, c.nodes[2].dump.Records = &definition, []*model.Record{&record}
	delete(c.connections, "n1")
	require.Equal(t, record.Ballot-1, getFirstRecord(c.forceRebuild("")).Ballot)
}

func TestForcedRebuildUsesTheLogOfTheKeptBranch(t *testing.T) {
	for name, isRebuilt := range map[string]bool{"lower term": false, "lower epoch": true} {
		t.Run(name, func(t *testing.T) {
			c, _ := newForkedCluster(t)
			if isRebuilt {
				state := applyDecision(c.forceRebuild("n1"), 9)
				c.nodes[1].applyConfirmed(state)
				c.storeSnapshot(state, c.nodes[1])
				delete(c.connections, "n2") // With every node, the log of the higher epoch is proven.
			}
			for _, node := range c.nodes {
				node.confirmed, node.dump.Records = node.dump.Disk.Confirmed, nil // Like a report, the seal is then only in the log.
			}
			require.EqualValues(t, 20, getFirstRecord(c.forceRebuild("n0")).LastSeal().Position.Decree)
		})
	}
}
