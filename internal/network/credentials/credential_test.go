package credentials_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/credentials/credentialstest"
)

func TestSecretsArePrivateAndANodeNeedsOnlyItsOwn(t *testing.T) {
	cluster := credentialstest.NewCluster(t)
	password, err := credentials.ReadPassword(cluster)
	require.NoError(t, err)
	directory := cluster.GetCredentialsDirectory()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		if entry.Name() == credentials.AuthorityFile || entry.Name() == credentials.PasswordDigestsFile {
			continue
		}
		information, err := entry.Info()
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), information.Mode(), entry.Name())
		if entry.Name() != "n1.pem" {
			require.NoError(t, os.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	node := credentialstest.Load(t, cluster, "n1")
	require.True(t, node.AcceptsPassword([]byte(password)))
	require.False(t, node.AcceptsPassword([]byte(password[1:])))
	require.False(t, node.AcceptsPassword(nil))
}

func TestLoadRefusesUnsuitableFiles(t *testing.T) {
	cluster, other := credentialstest.NewCluster(t), credentialstest.NewCluster(t)
	require.NoError(t, credentials.Issue(cluster, -time.Hour, credentials.Identity{Role: credentials.RoleOperator, Name: "expired"}))
	require.NoError(t, os.Chmod(credentials.GetFile(cluster, "operator"), 0o644))
	for expected, path := range map[string]string{
		"belongs to cluster":     credentials.GetFile(other, "operator"),
		"has expired":            credentials.GetFile(cluster, "expired"),
		`identifies node "n0"`:   credentials.GetFile(cluster, "n0"),
		"chmod 600":              "",
		"no such file":           credentials.GetFile(cluster, "absent"),
		"failed to find any PEM": filepath.Join(cluster.GetCredentialsDirectory(), credentials.PasswordFile),
	} {
		_, err := credentials.Load(cluster, path, credentials.RoleOperator)
		require.ErrorContains(t, err, expected)
	}
	require.NoError(t, os.Rename(credentials.GetFile(cluster, "n1"), credentials.GetFile(cluster, "n0")))
	_, err := credentials.LoadProcess(cluster, "n0", credentials.RoleNode)
	require.ErrorContains(t, err, `identifies node "n1", expected node "n0"`)
	_, err = credentials.Load(config.NewCluster(1), "operator.pem", credentials.RoleOperator)
	require.ErrorContains(t, err, "no credentials field")
}

func TestIssueRefusesUnknownProcessesInvalidNamesAndOverwrites(t *testing.T) {
	cluster := credentialstest.NewCluster(t)
	for expected, identity := range map[string]credentials.Identity{
		`has no node "m0"`: {Role: credentials.RoleNode, Name: "m0"},
		"ASCII letters":    {Role: credentials.RoleOperator, Name: "../ada"},
		"file exists":      {Role: credentials.RoleOperator, Name: "n0"},
	} {
		require.ErrorContains(t, credentials.Issue(cluster, time.Hour, identity), expected)
	}
	require.ErrorContains(t, credentials.Create(cluster), "file exists")
	require.Equal(t, "n0", credentialstest.Load(t, cluster, "n0").Name)
}

func FuzzPasswordDigests(f *testing.F) {
	cluster := credentialstest.NewCluster(f)
	f.Add(strings.Repeat("ab", 32) + "\r\n")
	f.Add("abc")
	f.Add("")
	f.Fuzz(func(t *testing.T, text string) {
		require.NoError(t, os.WriteFile(filepath.Join(cluster.GetCredentialsDirectory(), credentials.PasswordDigestsFile),
			[]byte(text), 0o644))
		if node, err := credentials.LoadProcess(cluster, "n0", credentials.RoleNode); err == nil {
			require.False(t, node.AcceptsPassword([]byte(text)))
		} else {
			require.ErrorContains(t, err, "is not a hexadecimal SHA-256")
		}
	})
}

func TestFilesMayHaveCRLFAndAByteOrderMark(t *testing.T) {
	cluster := credentialstest.NewCluster(t)
	paths, err := filepath.Glob(filepath.Join(cluster.GetCredentialsDirectory(), "*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(content), "\n", "\r\n")), 0o600))
	}
	password, err := credentials.ReadPassword(cluster)
	require.NoError(t, err)
	require.True(t, credentialstest.Load(t, cluster, "n0").AcceptsPassword([]byte(password)))
	require.NoError(t, credentials.Issue(cluster, time.Hour, credentials.Identity{Role: credentials.RoleReader, Name: "ada"}))
}
