package cli

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
)

func TestInitWritesListedProcessesAndNeverOverwrites(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.yaml")
	result := runCommandLine(t, "init", "--cluster", path, "--partitions", "8", "--recovery", "manual", "--set", "mark_holders=0",
		"--set", "lease=2s", "--meta", "m0=meta.internal:7400",
		"--node", "a=r0=10.0.0.1:7410", "--node", "b=r1=10.0.0.2:7410:6379", "--node", "c=r1=[fd00::1]:7410:6379:7000",
		"--node", "d=r0=10.0.0.1:7412")
	require.Equal(t, exitDone, result.exitCode, result.stderr)
	require.Equal(t, exitFailed, runCommandLine(t, "init", "--cluster", path, "--partitions", "8", "--nodes", "3").exitCode)

	cluster, err := config.Load(path)
	require.NoError(t, err)
	require.Equal(t, config.RecoveryManual, cluster.Recovery)
	require.Equal(t, 2*time.Second, cluster.Settings.Lease)
	require.Zero(t, cluster.Settings.MarkHolders)
	require.Equal(t, []config.Meta{{Name: "m0", Address: "meta.internal:7400", AdminAddress: "meta.internal:7401"}}, cluster.Metas)
	require.Equal(t, []config.Node{
		{Name: "a", Rack: "r0", Address: "10.0.0.1:7410", ClientAddress: "10.0.0.1:7411", ClusterClientPort: 7414},
		{Name: "b", Rack: "r1", Address: "10.0.0.2:7410", ClientAddress: "10.0.0.2:6379", ClusterClientPort: 6380},
		{Name: "c", Rack: "r1", Address: "[fd00::1]:7410", ClientAddress: "[fd00::1]:6379", ClusterClientPort: 7000},
		{Name: "d", Rack: "r0", Address: "10.0.0.1:7412", ClientAddress: "10.0.0.1:7413", ClusterClientPort: 7415},
	}, cluster.Nodes)
}

func TestInitGeneratesProcessesFromCounts(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.yaml")
	result := runCommandLine(t, "init", "--cluster", path, "--partitions", "8", "--nodes", "4", "--racks", "2", "--json")
	cluster, err := config.Load(path)
	require.NoError(t, err)
	require.Equal(t, cluster.ID, result.decodeDocument(t)["id"])
	require.Equal(t, config.Node{Name: "n3", Rack: "r1", Address: "127.0.0.1:7412", ClientAddress: "127.0.0.1:7413", ClusterClientPort: 7417}, cluster.Nodes[3])
}
