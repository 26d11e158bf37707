package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/credentials/credentialstest"
)

func TestInitCreatesCredentialsAndIssueAddsToThem(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.yaml")
	t.Setenv(clusterVariable, path)
	result := runCommandLine(t, "init", "--cluster", path, "--partitions", "8", "--nodes", "3")
	cluster, err := config.Load(path)
	require.NoError(t, err)
	password, err := credentials.ReadPassword(cluster)
	require.NoError(t, err)
	require.NotContains(t, result.stdout+result.stderr, password)

	requireOutput(t, runCommandLine(t, "issue", "operator", "ada"), exitDone, "ada.pem")
	require.Equal(t, credentials.Identity{Role: credentials.RoleOperator, Name: "ada"}, credentialstest.Load(t, cluster, "ada").Identity)
	require.Equal(t, exitUsage, runCommandLine(t, "issue", "root", "bob").exitCode)
	require.Contains(t, runCommandLine(t, "issue", "node", "n3").stderr, "add it first")
	require.Contains(t, runCommandLine(t, "status", "--credential", credentials.GetFile(cluster, "n0")).stderr, `identifies node "n0"`)
	require.Contains(t, runCommandLine(t, "status", "--credential", "missing.pem").stderr, credentialVariable)

	require.Contains(t, runCommandLine(t, "issue", "authority").stderr, "file exists")
	oldDirectory := filepath.Join(t.TempDir(), "old")
	require.NoError(t, os.Rename(cluster.GetCredentialsDirectory(), oldDirectory))
	requireOutput(t, runCommandLine(t, "issue", "authority"), exitDone)
	require.Contains(t, runCommandLine(t, "status", "--credential", filepath.Join(oldDirectory, "ada.pem")).stderr, "unknown authority")
}
