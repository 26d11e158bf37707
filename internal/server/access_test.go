package server

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/credentials/credentialstest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// sendHTTP presents the credential credentialName, or no certificate if that is empty.
func (c *testCluster) sendHTTP(credentialName, method, address, path, body string) (status int, text string) {
	scheme, roundTripper := "http://", &http.Transport{DisableKeepAlives: true, DialContext: sockettest.DialContext}
	if c.Credentials != "" {
		var err error
		scheme = "https://"
		roundTripper.TLSClientConfig, _, err = credentials.LoadRESPClient(c.Cluster)
		require.NoError(c.t, err)
	}
	if credentialName != "" {
		credential := credentialstest.Load(c.t, c.Cluster, credentialName)
		roundTripper.TLSClientConfig.Certificates = credential.NewClientConfig(credentials.Identity{}).Certificates
	}
	request, err := http.NewRequestWithContext(c.t.Context(), method, scheme+address+path, strings.NewReader(body))
	require.NoError(c.t, err)
	response, err := roundTripper.RoundTrip(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(data)
}

func TestAdminEndpointsRequireTheirRoles(t *testing.T) {
	sockettest.Run(t, testAdminEndpointsRequireTheirRoles)
}

func testAdminEndpointsRequireTheirRoles(t *testing.T) {
	c := startTestCluster(t, true)
	// The empty body is malformed, so a request that passes the role check ends with 400 and changes nothing.
	const passed, forbidden = http.StatusBadRequest, http.StatusForbidden
	for path, readerStatus := range map[string]int{
		api.PathStatus: passed, api.PathPartitions: passed, api.PathDiagnose: passed, api.PathHistory: passed,
		api.PathTimings: passed, api.PathCheckStop: passed, api.PathEstimateRebuild: passed, api.PathSetRebuild: forbidden,
		api.PathRecover: forbidden, api.PathApprove: forbidden, api.PathCheckpoint: forbidden, api.PathScrub: forbidden,
		api.PathQuarantineExport: forbidden, api.PathRebuildMeta: forbidden,
		api.PathDrain: forbidden, api.PathDecommission: forbidden,
	} {
		for name, expected := range map[string]int{
			"operator": passed, "reader": readerStatus, "client": forbidden, "n0": forbidden, "m0": forbidden, "": http.StatusUnauthorized,
		} {
			status, text := c.sendHTTP(name, http.MethodPost, c.Metas[0].AdminAddress, path, "")
			require.Equal(t, expected, status, "%s with %q: %s", path, name, text)
		}
	}
	status, _ := c.sendHTTP("reader", http.MethodPost, c.Metas[0].AdminAddress, "/v1/unlisted", "{}")
	require.Equal(t, forbidden, status)
	status, text := c.sendHTTP("operator", http.MethodPost, c.Metas[0].AdminAddress,
		api.PathStatus, strings.Repeat(" ", maxAdminRequestSize)+"{}")
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, text, "too large")

	_, err := c.openAdminClient("reader").Recover(t.Context(), nil)
	require.ErrorContains(t, err, `requires the role operator, and the credential identifies reader "reader"`)
}

func TestApprovalNamesTheCertificatesOperator(t *testing.T) {
	sockettest.Run(t, testApprovalNamesTheCertificatesOperator)
}

func testApprovalNamesTheCertificatesOperator(t *testing.T) {
	c := newTestCluster(t, true)
	require.NoError(t, credentials.Issue(c.Cluster, time.Hour, credentials.Identity{Role: credentials.RoleOperator, Name: "ada"}))
	process := Process{
		Cluster: c.Cluster, Name: "m0", Credential: credentialstest.Load(t, c.Cluster, "m0"), Logger: slog.New(slog.DiscardHandler),
	}
	operators := make(chan string, 1)
	stop := process.serveHTTP(c.listeners[c.Metas[0].AdminAddress],
		http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
			request, _ := decodeAdminRequest(writer, httpRequest)
			operators <- request.Operator
			admin.WriteJSON(writer, http.StatusOK, api.Recovery{})
		}), func(error) {})
	_, err := c.openAdminClient("ada").Approve(t.Context(), 0, "token", "bob")
	require.NoError(t, errors.Join(err, stop()))
	require.Equal(t, "ada", <-operators)
}

func TestLeaderLogsChangesWithTheirOperator(t *testing.T) {
	sockettest.Run(t, testLeaderLogsChangesWithTheirOperator)
}

func testLeaderLogsChangesWithTheirOperator(t *testing.T) {
	c := startTestCluster(t, true)
	require.NoError(t, credentials.Issue(c.Cluster, time.Hour, credentials.Identity{Role: credentials.RoleOperator, Name: "ada"}))
	_, err := c.openAdminClient("ada").SetRebuild(t.Context(), api.RebuildChange{Paused: new(true)})
	require.NoError(t, err)
	log, err := os.ReadFile(c.logFile.Name())
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(log), "operator command"))
	require.Regexp(t, `operator command.*`+api.PathSetRebuild+`.*ada.*paused`, string(log))
}

func TestGoClientWritesWithTheDefaultCredentialOnly(t *testing.T) {
	sockettest.Run(t, testGoClientWritesWithTheDefaultCredentialOnly)
}

func testGoClientWritesWithTheDefaultCredentialOnly(t *testing.T) {
	c := startTestCluster(t, true)
	store, err := client.Open(t.Context(), c.file)
	require.NoError(t, err)
	defer store.Close()
	_, err = store.Put(t.Context(), []byte("key"), make([]byte, client.MaxValueSize))
	require.NoError(t, err)
	_, err = client.Open(t.Context(), c.file, client.WithCredential(credentials.GetFile(c.Cluster, "reader")))
	require.ErrorContains(t, err, "expected a role in [client]")
}

func TestAdminRequestOfAnotherClusterIsRefused(t *testing.T) {
	for expected, usesTLS := range map[string]bool{"belongs to cluster": false, "unknown authority": true} {
		sockettest.RunSubtest(t, expected, func(t *testing.T) {
			c := startTestCluster(t, usesTLS)
			other := &testCluster{Cluster: config.NewCluster(c.Partitions), t: t}
			other.Metas = c.Metas
			if usesTLS {
				credentialstest.Create(t, other.Cluster)
			}
			err := other.openAdminClient("operator").Decommission(t.Context(), []string{"n0"})
			require.ErrorContains(t, err, expected)
			c.waitUntilHealthy()
		})
	}
}

func TestNodeCannotClaimAnotherIdentity(t *testing.T) {
	sockettest.Run(t, testNodeCannotClaimAnotherIdentity)
}

func testNodeCannotClaimAnotherIdentity(t *testing.T) {
	c := startTestCluster(t, true)
	endpoint := &transport.Endpoint{
		ClusterID: c.ID, Name: "n1", Credential: credentialstest.Load(t, c.Cluster, "n1"), Logger: slog.New(slog.DiscardHandler),
	}
	for _, test := range []struct {
		claim    wire.Message
		expected string
	}{
		{&wire.Register{Address: wire.NodeAddress{Name: "n0", Run: 1}}, "the connection belongs to n1, not n0"},
		{&wire.Heartbeat{Run: 1, Leaving: true}, "another run of the node has registered since"},
	} {
		socket := c.dialProcess(endpoint, "m0", c.Metas[0].Address, transport.ChannelMeta)
		require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
		conn := transport.NewConn(socket)
		conn.Send(test.claim)
		for _, expected := range []wire.Message{&wire.Redirect{}, &wire.Registered{}} {
			message, err := conn.Receive()
			require.NoError(t, err)
			require.IsType(t, expected, message)
			if _, isAnswer := expected.(*wire.Registered); isAnswer {
				require.Equal(t, &wire.Registered{Run: 1, Refusal: test.expected}, message)
			}
		}
		conn.Close()
	}
	c.waitUntilHealthy()
}
