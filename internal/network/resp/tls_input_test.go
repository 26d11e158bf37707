package resp

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/credentials/credentialstest"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// sendBlockedTLSPipeline sends a write of partition 0, enough reads to block the parser, and rest. served is closed when the connection has ended.
func (f *fixture) sendBlockedTLSPipeline(t *testing.T, rest string) (client *rawClient, served chan struct{}) {
	cluster := credentialstest.NewCluster(t)
	clientConfig, _, err := credentials.LoadRESPClient(cluster)
	require.NoError(t, err)
	clientConfig.ServerName = "127.0.0.1"
	client, socket := f.connectSocket()
	client.socket, served = tls.Client(client.socket, clientConfig), make(chan struct{})
	client.reader = bufio.NewReader(client.socket)
	secured := socket.startTLS(credentialstest.Load(t, cluster, "n0").NewServerConfig(tls.NoClientCert))
	go func() {
		defer close(served)
		newConnection(f.server, secured, socket, 1, proxyPort).serveCommands()
	}()
	key := f.cluster.FindKey(0)
	client.sendInput("SET %s old\nEXISTS %s\n%s%s", key, f.cluster.FindKey(1), strings.Repeat(fmt.Sprintf("GET %s\n", key), maxPendingGets+1), rest)
	f.cluster.Nodes[1].WaitForRequests(1)
	f.waitForLateAge()
	return client, served
}

func formatEchoes(count int) string {
	var input strings.Builder
	for index := range count {
		fmt.Fprintf(&input, "ECHO %01000d\n", index)
	}
	return input.String()
}

var echoCounts = []int{0, 24, 1000}

func TestBlockedPipelineStartsNoWriteAfterCloseNotify(t *testing.T) {
	for _, echoCount := range echoCounts {
		sockettest.RunSubtest(t, fmt.Sprint(echoCount), func(t *testing.T) {
			f := startWithoutTimeout(t, defaultLimits)
			client, served := f.sendBlockedTLSPipeline(t, formatEchoes(echoCount))
			require.NoError(t, client.socket.(*tls.Conn).CloseWrite())
			f.waitForLateAge()
			f.cluster.SetRoute(0, wire.RouteWritable, 0)
			client.skipLines(math.MaxInt)
			routertest.Receive(t, served)
			require.Zero(t, f.cluster.GetApplyCount(f.cluster.FindKey(0)))
		})
	}
}

func TestBlockedPipelineOfConnectedTLSClientOutlastsAFailover(t *testing.T) {
	for _, echoCount := range echoCounts {
		sockettest.RunSubtest(t, fmt.Sprint(echoCount), func(t *testing.T) {
			f := startWithoutTimeout(t, defaultLimits)
			client, served := f.sendBlockedTLSPipeline(t, formatEchoes(echoCount))
			f.cluster.SetRoute(0, wire.RouteWritable, 0)
			client.requireLines(`\+OK`, ":0")
			client.skipLines(2 * (maxPendingGets + 1))
			for index := range echoCount {
				client.requireLines(`\$1000`, fmt.Sprint("0*", index))
			}
			client.sendInput("QUIT\n")
			client.requireLines(`\+OK`)
			routertest.Receive(t, served)
		})
	}
}

func TestTLSClientIsNotConnectedWithoutRecentDecryption(t *testing.T) {
	sockettest.Run(t, testTLSClientIsNotConnectedWithoutRecentDecryption)
}

func testTLSClientIsNotConnectedWithoutRecentDecryption(t *testing.T) {
	_, socket := startFixture(t).connectSocket()
	socket.startTLS(&tls.Config{})
	require.Equal(t, presencePending, socket.getPresence(clock.Now()+confirmationLifetime))
}
