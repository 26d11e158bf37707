package reconstruction

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestLogSelection(t *testing.T) {
	tests := map[string]struct {
		prepare         func(*testCluster)
		expectedProblem api.RebuildProblem
		expectedDecree  model.Decree
	}{
		"entries of different holders form one log": {func(c *testCluster) {
			c.appendSeal(c.appendSeal(c.appendSeal(c.first, 1, 10, c.nodes[2]), 1, 20, c.nodes[0]), 2, 30, c.nodes[2])
		}, "", 30},
		"a later snapshot replaces missing entries": {func(c *testCluster) {
			c.storeSnapshot(c.appendSeal(c.appendSeal(c.first, 1, 10), 1, 20), c.nodes[1])
		}, "", 20},
		"an unconfirmed entry after a gap is omitted": {func(c *testCluster) {
			c.appendSeal(c.appendSeal(c.first, 1, 10), 1, 20, c.nodes[0])
		}, "", 0},
		"a holder's confirmed revision exposes a gap": {func(c *testCluster) {
			c.nodes[0].confirmed = c.appendSeal(c.first, 1, 10).Applied
		}, api.ProblemContradiction, 0},
		"an applied revision exposes a gap": {func(c *testCluster) {
			c.nodes[0].dump.Newest = c.appendSeal(c.first, 1, 10).Applied
		}, api.ProblemContradiction, 0},
		"a confirmed branch outranks a higher term": {func(c *testCluster) {
			c.nodes[0].applyConfirmed(c.appendSeal(c.first, 1, 10, c.nodes[1]))
			c.appendSeal(c.first, 5, 20, c.nodes[2])
		}, "", 10},
		"two branches without a known confirmation": {func(c *testCluster) {
			c.appendSeal(c.first, 1, 10, c.nodes[1])
			c.appendSeal(c.first, 5, 20, c.nodes[2])
		}, api.ProblemSeveralLogs, 20},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, 1)
			test.prepare(c)
			decision := c.forceRebuild("")
			require.Equal(t, test.expectedProblem, decision.Result.Problem)
			require.Equal(t, test.expectedDecree, getFirstRecord(decision).LastSeal().Position.Decree)
			require.Equal(t, test.expectedProblem != "", getFirstRecord(decision).IsSuspended())
		})
	}
}

func TestRebuildRefusesUnusableNodesBeforeItFences(t *testing.T) {
	for expected, prepare := range map[string]func(*testCluster, *api.MetaRebuildRequest){
		`no node "n9"`: func(_ *testCluster, request *api.MetaRebuildRequest) { request.Gone = []string{"n9"} },
		`--keep names node "n9"`: func(_ *testCluster, request *api.MetaRebuildRequest) {
			request.Gone, request.Keep = []string{"n0"}, "n9"
		},
		"groups [[n0 n2] [n1]]": func(c *testCluster, _ *api.MetaRebuildRequest) {
			dump := &c.nodes[1].dump
			dump.Definition, dump.Runs, dump.Newest.Epoch = nil, []model.RunID{5}, model.ServiceEpoch{} // format version 1
		},
		"groups [[n0 n1] [n2]]": func(c *testCluster, _ *api.MetaRebuildRequest) {
			dump := &c.nodes[2].dump
			dump.Definition, dump.Runs, dump.Newest.Epoch.TieBreaker = nil, []model.RunID{5}, 9 // another bootstrap
		},
		"n0 as node 0, and the cluster file as node 2": func(c *testCluster, _ *api.MetaRebuildRequest) {
			for _, node := range c.nodes {
				node.dump.Definition, node.snapshots = nil, nil
			}
			slices.Reverse(c.first.Definition.NodeNames)
		},
	} {
		c, request := newTestCluster(t, 3, 1), api.MetaRebuildRequest{Force: true}
		prepare(c, &request)
		_, err := c.runRebuild(request)
		require.ErrorContains(t, err, expected)
		require.Equal(t, c.first.Applied.Epoch, c.nodes[0].dump.Disk.Epoch)
	}
}

func TestDiskWithoutADefinitionHasTheOriginOfItsEpoch(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	c.nodes[1].dump.Definition, c.nodes[1].dump.Runs = nil, []model.RunID{5}
	require.Equal(t, c.first.Definition.Origin, c.forceRebuild("").Command.Rebuild.Definition.Origin)
}

// Each partition has an incompressible history of the maximal size, so the snapshot exceeds wire.MaxMessageSize.
func TestStateOfTheTargetClusterIsProvenWithoutOneRack(t *testing.T) {
	c := newTestCluster(t, 400, 48_000)
	for index := range c.first.Partitions {
		reason := make([]byte, 1700)
		_, _ = rand.Read(reason)
		c.first.Partitions[index].AppendEvent(&metastate.Event{Reason: string(reason)})
	}
	c.storeSnapshot(c.first, c.nodes...)
	for node := 0; node < len(c.nodes); node += 10 {
		delete(c.connections, fmt.Sprint("n", node))
	}
	decision, err := c.runRebuild(api.MetaRebuildRequest{})
	require.NoError(t, err)
	require.Equal(t, 48_000, decision.Result.Complete)
	require.Len(t, decision.Result.Unheard, 40)

	var decoded metastate.Command
	data := decision.Command.Encode()
	require.Greater(t, len(data), wire.MaxMessageSize)
	require.NoError(t, decoded.Decode(data))
	require.Equal(t, c.first.Partitions[47_999].GetEvents(), decoded.Rebuild.Partitions[47_999].GetEvents())
}
