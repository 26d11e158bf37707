package local

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
)

func createTestCluster(t *testing.T, options Options) *Cluster {
	options.Foreground = true
	cluster, err := Create(t.TempDir(), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Down()) })
	return cluster
}

func TestResolveTargets(t *testing.T) {
	cluster := createTestCluster(t, Options{Nodes: 5, Racks: 2, Hosts: 4, Metas: 1})
	for _, test := range []struct{ targets, expected []string }{
		{[]string{"all"}, []string{"m0", "n0", "n1", "n2", "n3", "n4"}},
		{[]string{"r1", "metas", "n3"}, []string{"m0", "n1", "n3"}},
		{[]string{"n2", "nodes"}, []string{"n0", "n1", "n2", "n3", "n4"}},
		{[]string{"h0"}, []string{"n0", "n4"}},
		{nil, nil},
	} {
		names, err := cluster.ResolveTargets(test.targets...)
		require.NoError(t, err)
		require.Equal(t, test.expected, names)
	}
	require.ErrorIs(t, cluster.Start("n0", "r2"), ErrUnknownTarget)
	requireRunning(t, cluster)
}

func TestCreateReopensOnlyAnAgreeingCluster(t *testing.T) {
	options := Options{Nodes: 4, Racks: 2, Partitions: 8, Recovery: config.RecoveryManual, Settings: config.Settings{Lease: time.Second}}
	cluster := createTestCluster(t, options)
	for _, agreeing := range []Options{options, {}, {Metas: 3}} {
		reopened, err := Create(cluster.directory, agreeing)
		require.NoError(t, err)
		require.Equal(t, cluster.Config, reopened.Config)
	}
	for _, different := range []Options{
		{Nodes: 5}, {Racks: 3}, {Partitions: 9}, {Metas: 1},
		{Recovery: config.RecoveryAuto}, {Settings: config.Settings{Lease: time.Minute}},
	} {
		_, err := Create(cluster.directory, different)
		require.ErrorContains(t, err, "holds a different cluster")
	}
}

func TestCreateRefusesInvalidOptionsAndForeignData(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	for _, options := range []Options{
		{Nodes: 2}, {Nodes: 1 << 40}, {Nodes: 3, Racks: 4}, {Metas: 2}, {Partitions: 1<<20 + 1}, {Recovery: "never"},
	} {
		_, err := Create(directory, options)
		require.ErrorIs(t, err, ErrInvalidOptions)
	}
	require.NoDirExists(t, directory)
	_, err := Open(directory)
	require.ErrorContains(t, err, "holds no cluster.yaml")

	require.NoError(t, os.MkdirAll(filepath.Join(directory, "n0"), 0o755))
	_, err = Create(directory, Options{})
	require.ErrorContains(t, err, "holds n0 but no cluster.yaml")
}

func TestStoppedClustersShareNoPort(t *testing.T) {
	// Without reservations, these 4,000 ports would overlap almost certainly.
	clusters, failures := make([]*Cluster, 20), make([]error, 20)
	var group sync.WaitGroup
	for index := range clusters {
		directory := t.TempDir()
		group.Go(func() { clusters[index], failures[index] = Create(directory, Options{Nodes: 100}) })
	}
	group.Wait()
	isUsed := map[string]bool{}
	for index, cluster := range clusters {
		require.NoError(t, failures[index])
		for _, node := range cluster.Config.Nodes {
			require.False(t, isUsed[node.Address] || isUsed[node.ClientAddress], node)
			isUsed[node.Address], isUsed[node.ClientAddress] = true, true
		}
	}
}

func TestDeletedClusterReleasesItsSharedMemory(t *testing.T) {
	deleted, err := Create(t.TempDir(), Options{})
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(deleted.getSharedMemoryDirectory("n0"), 0o700))
	require.NoError(t, os.RemoveAll(deleted.directory))
	createTestCluster(t, Options{})
	require.NoDirExists(t, config.GetSharedMemoryDirectory(deleted.Config.ID))
}
