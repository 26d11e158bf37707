package process

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// The partition restarts empty. A stale copy returns and is replayed before the last write set returns.
func TestReplayOfAStaleCopyBlocksNoLaterLostWrite(t *testing.T) {
	t.Parallel()
	c := createCluster(t, local.Options{Nodes: 5, Racks: 5, Metas: 1, Partitions: 1, Foreground: true, Settings: config.Settings{IsolationTimeout: 3 * time.Second}})
	require.NoError(t, c.Up(c.newContext()))
	store, err := client.Open(t.Context(), c.GetClusterFile(), client.WithTimeout(testTimeout))
	require.NoError(t, err)
	defer store.Close()
	s := lossScript{c, store}
	runWrites := func(texts ...string) {
		for _, text := range append(texts, "SET last x", "SET last x", "SET last x") { // The disks learn that texts are committed.
			s.runTransaction("", text)
		}
	}
	startCopies := func(nodes ...string) {
		require.NoError(t, s.Start(nodes...))
		require.Eventually(t, func() bool {
			var list api.QuarantineList
			s.runCommand(&list, "quarantine", "list")
			return !slices.ContainsFunc(nodes, func(node string) bool {
				return !slices.ContainsFunc(list.Items, func(item api.QuarantineItem) bool { return item.Node == node })
			})
		}, testTimeout, 50*time.Millisecond)
	}
	s.waitForStatus(func(status *api.Status) bool { return status.Partitions.Healthy == 1 })
	runWrites("SET {deleted} x", "DEL {deleted}", "SET {assigned} older", "SET {changed} older")
	replicas := waitForCommand(c, 0, func(list *api.PartitionList) bool { return len(list.Partitions[0].Replicas) == 3 }, "partitions").Partitions[0].Replicas
	require.NoError(t, s.Kill(replicas[2]))
	runWrites("SET {deleted} newer", "SET {assigned} newer", "SET {changed} newer")
	require.NoError(t, s.CutPower(fault.PowerCut{}, replicas[:2]...))
	diagnosis := waitForCommand(c, 3, func(diagnosis *api.Diagnosis) bool {
		return len(diagnosis.Partitions) == 1 && diagnosis.Partitions[0].Loss != nil && len(diagnosis.Partitions[0].Survivors) == 0 && diagnosis.IsComplete()
	}, "diagnose")
	s.runCommand(new(any), "recover", "--partition", "0", "--accept-loss", diagnosis.Partitions[0].Loss.Token)
	runWrites()

	startCopies(replicas[2])
	s.runReplay()
	require.Equal(t, "0 older", s.runTransaction("", "EXISTS {deleted}; GET {assigned}"))
	runWrites("DEL {changed}")
	startCopies(replicas[:2]...)
	outcomes := s.runReplay()
	require.Equal(t, "applied applied changed_since ", outcomes["deleted"]+outcomes["assigned"]+outcomes["changed"])
	require.Equal(t, "newer newer 0", s.runTransaction("", "GET {deleted}; GET {assigned}; EXISTS {changed}"))
}

func TestLostAssignmentOfAStringWhoseExpiryIsRenewed(t *testing.T) {
	t.Parallel()
	s := newLossScript(t)
	s.runTransaction("k", "SET @s old")
	s.killStaleCopy()
	s.runTransaction("k", "SET @s new")
	s.approveLoss()
	s.runTransaction("k", "EXPIRE @s 9000")
	require.Equal(t, "applied new", s.runReplay()["k"]+s.runTransaction("k", "GET @s"))
}
