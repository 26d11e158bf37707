package reconstruction

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// Whichever nodes a forced rebuild hears, and whichever of them hold the log, a proof of the replaced log cannot omit all but one
// of the nodes that confirm its first entry.
func TestEveryProofHearsTwoHoldersOfAForcedRebuild(t *testing.T) {
	refusalCount := 0
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newTestCluster(t, 3+random.IntN(60), 1)
		for _, node := range c.nodes {
			if seed < 200 || random.IntN(int(seed%5)*8+1) == 0 { // The cluster file of a later seed lacks the nodes that have joined.
				c.file.Nodes = append(c.file.Nodes, config.Node{Name: node.dump.Address.Name, Rack: node.dump.Address.Rack})
			}
			if seed%2 == 0 {
				node.snapshots = nil
			}
		}
		for _, index := range random.Perm(len(c.nodes))[1+random.IntN(len(c.nodes)/3):] {
			delete(c.connections, fmt.Sprint("n", index))
		}
		decision, err := c.runRebuild(api.MetaRebuildRequest{Force: true})
		if err != nil && len(c.file.Nodes) < len(c.nodes) {
			require.ErrorContains(t, err, "add them to the members' cluster file", "seed %d", seed)
			refusalCount++
			continue
		}
		require.NoError(t, err)
		require.False(t, decision.Result.Proven)

		roster := decision.Command.Rebuild.Roster
		names := roster.ListNames()
		random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
		if random.IntN(2) == 0 { // The holders fill one rack after another.
			slices.SortStableFunc(names, func(a, b string) int { return int(a[len(a)-1]) - int(b[len(b)-1]) })
		}
		holderCount := 1
		for ; !roster.IsConfirmedBy(names[:holderCount]); holderCount++ {
			require.Less(t, holderCount, len(names), "seed %d: all nodes together are no quorum", seed)
		}
		for heard := range holderCount {
			unheard := slices.Delete(slices.Clone(names[:holderCount]), heard, heard+1)
			require.False(t, c.first.Roster.PermitsProof(unheard), "seed %d: holders %v", seed, names[:holderCount])
		}
	}
	require.Positive(t, refusalCount)
}
