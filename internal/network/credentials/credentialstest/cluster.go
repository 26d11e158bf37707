// Package credentialstest gives the cluster of a test its credentials.
package credentialstest

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
)

// NewCluster returns a cluster with credentials, whose processes m0 and n0 to n2 have unusable addresses.
func NewCluster(t testing.TB) *config.Cluster {
	cluster := config.NewCluster(4)
	cluster.AddLoopbackProcesses(1, 3, 3, func(int) int { return 0 })
	Create(t, cluster)
	return cluster
}

// Create enables and creates the credentials of cluster in a temporary directory. It returns the path at
// which the cluster file belongs.
func Create(t testing.TB, cluster *config.Cluster) (clusterFile string) {
	clusterFile = filepath.Join(t.TempDir(), "cluster.yaml")
	cluster.EnableCredentials(clusterFile)
	require.NoError(t, credentials.Create(cluster))
	return clusterFile
}

// Load returns the credential name, whatever its role.
func Load(t testing.TB, cluster *config.Cluster, name string) *credentials.Credential {
	credential, err := credentials.Load(cluster, credentials.GetFile(cluster, name),
		credentials.RoleMeta, credentials.RoleClient, credentials.RoleReader, credentials.RoleOperator)
	if _, isNode := cluster.FindNode(name); isNode {
		credential, err = credentials.LoadProcess(cluster, name, credentials.RoleNode)
	}
	require.NoError(t, err)
	return credential
}
