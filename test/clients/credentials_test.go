package clients

import (
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

func (c *cluster) newGoClientDriver() driver {
	store, err := client.Open(c.t.Context(), c.GetClusterFile(), client.WithTimeout(testTimeout))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = store.Close() })
	return func(words ...string) (string, error) {
		if words[0] == "SET" {
			_, err := store.Put(c.t.Context(), []byte(words[1]), []byte(words[2]))
			return "", err
		}
		value, _, err := store.Get(c.t.Context(), []byte(words[1]))
		return string(value), err
	}
}

// newReconnectingDriver opens a connection to n0 for each command, and never reads the credentials directory again.
func (c *cluster) newReconnectingDriver(tlsConfig *tls.Config, password string) driver {
	return func(words ...string) (string, error) {
		connection := redis.NewClient(&redis.Options{Addr: c.Config.Nodes[0].ClientAddress, TLSConfig: tlsConfig, Password: password, MaxRetries: -1})
		defer connection.Close()
		return newGoRedisDriver(c.t, connection)(words...)
	}
}

func TestAuthorityRotatesUnderLoad(t *testing.T) {
	c := startCluster(t, 3)
	tlsConfig, password, err := credentials.LoadRESPClient(c.Config)
	require.NoError(t, err)
	operator, err := admin.OpenClient(c.Config, "")
	require.NoError(t, err)
	oldFiles := *c.Config
	oldFiles.Credentials = filepath.Join(t.TempDir(), "old")
	require.NoError(t, os.CopyFS(oldFiles.Credentials, os.DirFS(c.Config.GetCredentialsDirectory())))
	require.NoError(t, os.Chmod(credentials.GetFile(&oldFiles, "operator"), 0o600))
	oldOperator, err := admin.OpenClient(&oldFiles, "")
	require.NoError(t, err)
	applications := append(startLibraryApplications(t, c.Config),
		startApplication(t, "go", c.newGoClientDriver()), startApplication(t, "reconnect", c.newReconnectingDriver(tlsConfig, password)))
	requireResumption(t, applications, "start", func() error { return nil })

	requireResumption(t, applications, "rotation", func() error {
		require.NoError(t, c.runSalvor("authority add"))
		require.ErrorContains(t, c.runSalvor("authority retire"), "not known to present a certificate of the new authority")
		c.waitForSuccess(func() error { return c.runSalvor("authority switch") })
		c.waitForSuccess(func() error { return c.runSalvor("authority retire") })
		c.waitForSuccess(func() error {
			for _, report := range operator.ListCredentialReports(t.Context()) {
				if len(report.Authorities) != 1 {
					return fmt.Errorf("the old authority is not retired: %+v", report)
				}
			}
			return nil
		})
		return nil
	})
	for _, a := range applications {
		for _, err := range a.getProgress().errors { // On a busy machine, leases can end at any time.
			require.Regexp(t, "TRYAGAIN|UNAVAILABLE|READONLY|UNKNOWN|ReadOnlyError|TTL exhausted", err.Error(), a.name)
			require.NotRegexp(t, "tls|certificate", err.Error(), a.name)
		}
	}
	for _, report := range oldOperator.ListCredentialReports(t.Context()) {
		require.NotEmpty(t, report.Error, "%s accepts a certificate of the old authority", report.Name)
	}
}

func TestRevocationNeedsNoQuorumAndSurvivesRestarts(t *testing.T) {
	c := startCluster(t, 3)
	require.NoError(t, c.runSalvor("issue operator ada"))
	ada, err := admin.OpenClient(c.Config, credentials.GetFile(c.Config, "ada"))
	require.NoError(t, err)
	waitForRefusals := func(names string) {
		c.waitForSuccess(func() error {
			for _, report := range ada.ListCredentialReports(t.Context()) {
				if strings.Contains(names, report.Name) && !strings.Contains(report.Error, "is revoked") {
					return fmt.Errorf("the certificate is not refused: %+v", report)
				}
			}
			return nil
		})
	}
	require.NoError(t, c.Kill("m0", "m1", "n3"))
	require.NoError(t, c.runSalvor("revoke ada"))
	waitForRefusals("m2 n0 n1 n2")

	require.NoError(t, c.Kill("all"))
	require.NoError(t, c.Start("n0"))
	waitForRefusals("n0")
	require.NoError(t, c.Start("m0", "n3"))
	waitForRefusals("m0 n3")
}
