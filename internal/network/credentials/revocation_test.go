package credentials_test

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/credentials/credentialstest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

var ada = credentials.Identity{Role: credentials.RoleOperator, Name: "ada"}

// buildChains returns the chains that a handshake with credential would verify.
func buildChains(t *testing.T, credential *credentials.Credential) [][]*x509.Certificate {
	config := credential.NewClientConfig(credentials.Identity{})
	chains, err := config.Certificates[0].Leaf.Verify(x509.VerifyOptions{Roots: config.RootCAs, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
	require.NoError(t, err)
	return chains
}

func TestRevocationCoversEarlierCertificatesOnly(t *testing.T) {
	cluster := credentialstest.NewCluster(t)
	node := credentialstest.Load(t, cluster, "n0")
	renewCertificate := func() [][]*x509.Certificate {
		require.NoError(t, credentials.Renew(cluster, time.Hour, ada))
		return buildChains(t, credentialstest.Load(t, cluster, "ada"))
	}
	revokeCertificates := func(keepsCurrent bool) {
		revocation, err := credentials.NewRevocation(cluster, "ada", keepsCurrent)
		require.NoError(t, err)
		require.True(t, node.AddRevocations(revocation))
		require.False(t, node.AddRevocations(revocation, wire.Revocation{Subject: "ada"}))
	}
	first, second := renewCertificate(), renewCertificate()
	revokeCertificates(true)
	require.ErrorContains(t, node.GetPolicy().CheckPeer(first), "revoked")
	require.NoError(t, node.GetPolicy().CheckPeer(second))

	require.NoError(t, os.Remove(credentials.GetFile(cluster, "ada")))
	revokeCertificates(false)
	require.ErrorContains(t, node.GetPolicy().CheckPeer(second), "revoked")
	require.NoError(t, node.GetPolicy().CheckPeer(renewCertificate()))
}

func TestRevocationNamesResolve(t *testing.T) {
	cluster := credentialstest.NewCluster(t)
	_, err := credentials.IssuePassword(cluster, "scanners", "")
	require.NoError(t, err)
	for name, expected := range map[string]string{
		"client": "^client$", "unlisted.pem": "^unlisted$", "client.password": "^sha256:", "scanners": "^sha256:",
	} {
		revocation, err := credentials.NewRevocation(cluster, name, false)
		require.NoError(t, err)
		require.Regexp(t, expected, revocation.Subject)
	}
	for name, expected := range map[string]string{
		"unlisted": "knows no credential", "sha256:ab": "not a hexadecimal SHA-256", "absent.password": "no such file", "../n0": "ASCII letters",
		"sha256:" + strings.Repeat("ab", 32): "does not list",
	} {
		_, err := credentials.NewRevocation(cluster, name, false)
		require.ErrorContains(t, err, expected)
	}
}

func TestListedDigestIsRevoked(t *testing.T) {
	cluster := credentialstest.NewCluster(t)
	listed, err := os.ReadFile(filepath.Join(cluster.GetCredentialsDirectory(), credentials.PasswordDigestsFile))
	require.NoError(t, err)
	subject := "sha256:" + strings.Fields(string(listed))[0]
	revocation, err := credentials.NewRevocation(cluster, subject, false)
	require.NoError(t, err)
	require.Equal(t, subject, revocation.Subject)
}

func TestReloadKeepsTheWorkingFilesAfterAMistake(t *testing.T) {
	cluster := credentialstest.NewCluster(t)
	node := credentialstest.Load(t, cluster, "n0")
	policy := node.GetPolicy()
	require.NoError(t, os.Rename(credentials.GetFile(cluster, "n1"), credentials.GetFile(cluster, "n0")))
	_, err := node.Reload()
	require.ErrorContains(t, err, `identifies node "n1", expected node "n0"`)
	require.NoError(t, os.Truncate(credentials.GetFile(cluster, "n0"), 100))
	_, err = node.Reload()
	require.ErrorContains(t, err, "PEM")
	require.Same(t, policy, node.GetPolicy())
	require.ErrorContains(t, credentials.Renew(cluster, time.Hour, credentials.Identity{Role: credentials.RoleReader, Name: "n2"}), `identifies node "n2"`)
}

func TestRotationKeepsRevocationsAndExpiries(t *testing.T) {
	cluster := credentialstest.NewCluster(t)
	require.NoError(t, credentials.Issue(cluster, time.Hour, ada))
	node, expiry := credentialstest.Load(t, cluster, "n0"), credentialstest.Load(t, cluster, "ada").GetExpiryTime()
	revocation, err := credentials.NewRevocation(cluster, "ada", false)
	require.NoError(t, err)
	node.AddRevocations(revocation)
	for range 2 {
		oldChains := buildChains(t, credentialstest.Load(t, cluster, "reader"))
		_, err = credentials.SwitchAuthority(cluster)
		require.ErrorContains(t, err, "authority add")
		require.NoError(t, credentials.AddAuthority(cluster))
		require.ErrorContains(t, credentials.AddAuthority(cluster), "finish that rotation")
		require.ErrorContains(t, credentials.RetireAuthority(cluster), "authority switch")
		paths, err := credentials.SwitchAuthority(cluster)
		require.NoError(t, err)
		all, err := filepath.Glob(credentials.GetFile(cluster, "*"))
		require.NoError(t, err)
		require.Equal(t, all, paths)
		paths, err = credentials.SwitchAuthority(cluster)
		require.NoError(t, err)
		require.Empty(t, paths)
		require.NoError(t, credentials.RetireAuthority(cluster))

		_, err = node.Reload()
		require.NoError(t, err)
		require.ErrorContains(t, node.GetPolicy().CheckPeer(oldChains), "retired")
		require.NoError(t, node.GetPolicy().CheckPeer(buildChains(t, credentialstest.Load(t, cluster, "reader"))))
		require.ErrorContains(t, node.GetPolicy().CheckPeer(buildChains(t, credentialstest.Load(t, cluster, "ada"))), "revoked")
		require.Equal(t, expiry, credentialstest.Load(t, cluster, "ada").GetExpiryTime())
	}
}

func TestReloadRefusesTruncatedFilesThatParse(t *testing.T) {
	for name, percent := range map[string]int{credentials.PasswordDigestsFile: 0, credentials.AuthorityFile: 75} {
		cluster := credentialstest.NewCluster(t)
		require.NoError(t, credentials.AddAuthority(cluster))
		node, path := credentialstest.Load(t, cluster, "n0"), filepath.Join(cluster.GetCredentialsDirectory(), name)
		policy := node.GetPolicy()
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(path, int64(len(data)*percent/100)))
		_, err = node.Reload()
		require.ErrorContains(t, err, name)
		require.Same(t, policy, node.GetPolicy())
	}
}

func TestProcessReportsItsOwnRevocationUntilItIsRenewed(t *testing.T) {
	cluster := credentialstest.NewCluster(t)
	node := credentialstest.Load(t, cluster, "n0")
	revocation, err := credentials.NewRevocation(cluster, "n0", false)
	require.NoError(t, err)
	node.AddRevocations(revocation)
	require.ErrorContains(t, node.CheckOwnCertificate(), "salvor issue node n0 --replace")
	require.NoError(t, credentials.Renew(cluster, time.Hour, node.Identity))
	_, err = node.Reload()
	require.NoError(t, err)
	require.NoError(t, node.CheckOwnCertificate())
}

func TestKeepCurrentRefusesACertificateThatSharesItsIssueTime(t *testing.T) {
	cluster := credentialstest.NewCluster(t)
	require.NoError(t, credentials.AddAuthority(cluster))
	require.NoError(t, credentials.Issue(cluster, time.Hour, ada))
	_, err := credentials.NewRevocation(cluster, "ada", true)
	require.NoError(t, err)
	_, err = credentials.SwitchAuthority(cluster)
	require.NoError(t, err)
	for _, name := range []string{"ada", "reader"} {
		_, err = credentials.NewRevocation(cluster, name, true)
		require.ErrorContains(t, err, "issue --replace")
	}
	require.NoError(t, credentials.Renew(cluster, time.Hour, ada))
	_, err = credentials.NewRevocation(cluster, "ada", true)
	require.NoError(t, err)
}
