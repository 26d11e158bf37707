package server

import (
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/operator/observer"
	"github.com/pinecrest-freight/salvor/internal/platform/metrics"
)

func TestExpiringCertificateIsAConditionEverywhere(t *testing.T) {
	sockettest.Run(t, testExpiringCertificateIsAConditionEverywhere)
}

func testExpiringCertificateIsAConditionEverywhere(t *testing.T) {
	c := newTestCluster(t, true)
	require.NoError(t, os.Remove(credentials.GetFile(c.Cluster, "n1")))
	require.NoError(t, credentials.Issue(c.Cluster, time.Hour, credentials.Identity{Role: credentials.RoleNode, Name: "n1"}))
	for _, name := range []string{"m0", "n0", "n1", "n2"} {
		c.startProcess(name, nil)
	}
	c.waitUntilHealthy()

	status, err := c.openAdminClient("reader").GetStatus(t.Context())
	require.NoError(t, err)
	require.Regexp(t, "n1: its certificate expires at", status.Alarms)
	diagnosis, err := c.openAdminClient("reader").Diagnose(t.Context(), nil)
	require.NoError(t, err)
	require.Regexp(t, "n1: its certificate expires at", diagnosis.Conditions)
	_, samples := c.sendHTTP("reader", http.MethodGet, c.Metas[0].Address, metrics.PathMetrics, "")
	require.Contains(t, samples, `salvor_conditions{kind="certificate_expires"} 1`)
	c.waitForState(c.Nodes[1].Address, metrics.StateReady) // A partition can be healthy before a node's first lease renewal.
	code, readiness := c.sendHTTP("reader", http.MethodGet, c.Nodes[1].Address, metrics.PathReadiness+"?verbose", "")
	require.Equal(t, http.StatusOK, code)
	require.Contains(t, readiness, "warning: n1: its certificate expires at")
	code, _ = c.sendHTTP("", http.MethodGet, c.Nodes[1].Address, metrics.PathReadiness+"?verbose", "")
	require.Equal(t, http.StatusUnauthorized, code)
}

func TestViewOfANodeNeedsAReader(t *testing.T) {
	sockettest.Run(t, testViewOfANodeNeedsAReader)
}

func testViewOfANodeNeedsAReader(t *testing.T) {
	c := startTestCluster(t, true)
	for name, expected := range map[string]int{"": http.StatusUnauthorized, "client": http.StatusForbidden, "reader": http.StatusOK} {
		code, _ := c.sendHTTP(name, http.MethodPost, c.Nodes[0].Address, api.PathView, "{}")
		require.Equal(t, expected, code, name)
	}
}

func TestFailedReloadIsAConditionUntilTheFileIsRepaired(t *testing.T) {
	sockettest.Run(t, testFailedReloadIsAConditionUntilTheFileIsRepaired)
}

func testFailedReloadIsAConditionUntilTheFileIsRepaired(t *testing.T) {
	c := startTestCluster(t, true)
	watcher := observer.Observer{Client: c.openAdminClient("reader"), Cluster: c.Cluster}
	names := []string{"m0", "n1"}
	for _, step := range []struct {
		mode     os.FileMode
		expected []string
	}{{0o644, names}, {0o600, nil}} {
		for _, name := range names {
			require.NoError(t, os.Chmod(credentials.GetFile(c.Cluster, name), step.mode))
		}
		require.Eventually(t, func() bool {
			observation, err := watcher.Observe(t.Context(), nil)
			if err != nil || !observation.Status.Metadata.Quorum {
				return false
			}
			var subjects []string
			for _, condition := range observation.Status.Conditions {
				if condition.Kind == api.ConditionCredentialFiles {
					subjects = append(subjects, condition.Subject)
				}
			}
			slices.Sort(subjects)
			return slices.Equal(step.expected, subjects)
		}, testTimeout, 50*time.Millisecond)
	}
}
