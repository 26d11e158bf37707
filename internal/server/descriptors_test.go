package server

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/resp"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

func TestBudgetNeverExceedsTheLimit(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		limit, nodeCount := rapid.IntRange(0, 1<<20).Draw(t, "limit"), rapid.IntRange(3, config.MaxNodeCount).Draw(t, "nodeCount")
		role := rapid.SampledFrom([]credentials.Role{credentials.RoleNode, credentials.RoleMeta}).Draw(t, "role")
		b, err := divideDescriptors(limit, role, nodeCount, 5)
		if err != nil {
			require.ErrorContains(t, err, fmt.Sprint(" is ", limit, ","))
			require.Less(t, limit, 512+12*nodeCount)
			return
		}
		require.GreaterOrEqual(t, b.NodeCount, nodeCount)
		total := runtimeDescriptorCount + b.InboundPeerCount + b.HandshakeCount + b.GoClientCount + b.HTTPCount
		if role == credentials.RoleNode {
			total += nodeFileCount + b.TableFileCount + 2*b.ArchiveCount + 5*metaLinkCount + b.NodeCount*peerLinkCount + b.RESPCount + resp.RefusalCount
		} else {
			total += memberFileCount + 4*raftStreamCount + b.HTTPCount
		}
		require.LessOrEqual(t, total, limit)
	})
}

func TestAmpleLimitGivesEveryUseItsMaximum(t *testing.T) {
	budget, err := divideDescriptors(1<<20, credentials.RoleNode, 1000, 5)
	require.NoError(t, err)
	require.Equal(t, maxDescriptorBudget, budget)
}

func TestHTTPRequestBeyondTheLimitIsToldOfIt(t *testing.T) {
	sockettest.Run(t, testHTTPRequestBeyondTheLimitIsToldOfIt)
}

func testHTTPRequestBeyondTheLimitIsToldOfIt(t *testing.T) {
	listener := porttest.OpenListener(t)
	process := &Process{Cluster: config.NewCluster(1), Name: "m0", Descriptors: DescriptorBudget{HTTPCount: 4}, Logger: slog.Default()}
	started := make(chan struct{})
	stop := process.serveHTTP(listener, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		started <- struct{}{}
		<-request.Context().Done()
	}), func(error) {})
	defer func() { require.NoError(t, stop()) }()
	for index := range 10 {
		conn, err := sockettest.Dial(t.Context(), listener.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		if index < 3 { // The other connections stay idle.
			_, err = fmt.Fprint(conn, "GET / HTTP/1.0\r\n\r\n")
			require.NoError(t, err)
			<-started
		}
	}
	response, err := (&http.Client{Timeout: testTimeout, Transport: &http.Transport{DialContext: sockettest.DialContext}}).Get("http://" + listener.Addr().String())
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
	require.Contains(t, string(body), "limit of 3 concurrent HTTP requests")
}
