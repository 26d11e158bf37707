package transport

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/credentials/credentialstest"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func newSecureEndpoint(t testing.TB, cluster *config.Cluster, name, credentialName string) *Endpoint {
	return &Endpoint{
		ClusterID: cluster.ID, Name: name, Credential: credentialstest.Load(t, cluster, credentialName),
		Logger: slog.New(slog.DiscardHandler),
	}
}

// startEchoServer returns the address of endpoint, which returns what it reads.
func startEchoServer(t testing.TB, endpoint *Endpoint) string {
	listener := porttest.OpenListener(t)
	go func() {
		_ = endpoint.Serve(listener, func(conn net.Conn, _ string, _ Channel) {
			defer conn.Close()
			_, _ = io.Copy(conn, conn)
		})
	}()
	return listener.Addr().String()
}

func requireEcho(t *testing.T, conn net.Conn) {
	_, err := io.WriteString(conn, "payload")
	require.NoError(t, err)
	echoed := make([]byte, len("payload"))
	_, err = io.ReadFull(conn, echoed)
	require.NoError(t, err)
	require.Equal(t, "payload", string(echoed))
}

func TestEachRoleOpensOnlyItsChannels(t *testing.T) {
	sockettest.Run(t, testEachRoleOpensOnlyItsChannels)
}

func testEachRoleOpensOnlyItsChannels(t *testing.T) {
	cluster := credentialstest.NewCluster(t)
	addresses := map[string]string{}
	for _, name := range []string{"n1", "m0"} {
		addresses[name] = startEchoServer(t, newSecureEndpoint(t, cluster, name, name))
	}
	for _, dialer := range []struct {
		name, credentialName string
		// expected maps each permitted channel to its listener.
		expected map[Channel]string
	}{
		{
			"n0", "n0", map[Channel]string{
				ChannelLive: "n1", ChannelBulk: "n1", ChannelClient: "n1", ChannelMeta: "m0", ChannelRouting: "m0",
			},
		},
		{"m0", "m0", map[Channel]string{ChannelRaft: "m0"}},
		{"", "client", map[Channel]string{ChannelClient: "n1", ChannelRouting: "m0"}},
		{"n0", "client", nil},
		{"n2", "n0", nil},
		{"", "n0", nil},
		{"", "reader", nil},
		{"operator", "operator", nil},
	} {
		endpoint, actual := newSecureEndpoint(t, cluster, dialer.name, dialer.credentialName), map[Channel]string{}
		for channel := ChannelLive; channel <= ChannelRaft; channel++ {
			for name, address := range addresses {
				if conn, err := endpoint.Dial(t.Context(), name, address, channel); err != nil {
					require.ErrorIs(t, err, ErrMismatch)
				} else {
					requireEcho(t, conn)
					require.NoError(t, conn.Close())
					actual[channel] += name
				}
			}
		}
		require.True(t, len(actual) == len(dialer.expected), "%+v opened %v", dialer, actual)
		for channel, name := range dialer.expected {
			require.Equal(t, name, actual[channel])
		}
	}
}

func TestPeersWithoutTheClustersCredentialAreRefused(t *testing.T) {
	sockettest.Run(t, testPeersWithoutTheClustersCredentialAreRefused)
}

func testPeersWithoutTheClustersCredentialAreRefused(t *testing.T) {
	cluster, other := credentialstest.NewCluster(t), credentialstest.NewCluster(t)
	address := startEchoServer(t, newSecureEndpoint(t, cluster, "n1", "n1"))
	foreign := newSecureEndpoint(t, other, "n0", "n0")
	_, err := foreign.Dial(t.Context(), "n1", address, ChannelLive)
	require.ErrorContains(t, err, "cluster ID")
	foreign.ClusterID = cluster.ID
	_, err = foreign.Dial(t.Context(), "n1", address, ChannelLive)
	require.ErrorContains(t, err, "unknown authority")

	// The listener also refuses a dialer that does not check the listener's certificate.
	greeting := foreign.newHello("n1", ChannelLive)
	for _, certificates := range [][]tls.Certificate{nil, foreign.Credential.NewClientConfig(credentials.Identity{}).Certificates} {
		conn, err := sockettest.Dial(t.Context(), address)
		require.NoError(t, err)
		defer conn.Close()
		_, err = exchangeHellos(conn, greeting)
		require.NoError(t, err)
		_, err = readHello(tls.Client(conn, &tls.Config{InsecureSkipVerify: true, Certificates: certificates}))
		require.ErrorContains(t, err, "remote error")
	}

	foreign.Credential = nil
	_, err = foreign.Dial(t.Context(), "n1", address, ChannelLive)
	require.ErrorContains(t, err, "dialer has credentials: false")
	_, err = newSecureEndpoint(t, cluster, "n1", "n1").Dial(t.Context(), "n0", startEchoServer(t, foreign), ChannelLive)
	require.ErrorContains(t, err, "listener has credentials: false")
}

func TestDialerRefusesAListenerWithAnotherNodesCertificate(t *testing.T) {
	sockettest.Run(t, testDialerRefusesAListenerWithAnotherNodesCertificate)
}

func testDialerRefusesAListenerWithAnotherNodesCertificate(t *testing.T) {
	cluster := credentialstest.NewCluster(t)
	address := startEchoServer(t, newSecureEndpoint(t, cluster, "n1", "n2"))
	_, err := newSecureEndpoint(t, cluster, "n0", "n0").Dial(t.Context(), "n1", address, ChannelLive)
	require.ErrorContains(t, err, `certificate identifies node "n2", expected node "n1"`)
}

// recordingConn is a WrapConn result that keeps what is written to it.
type recordingConn struct {
	net.Conn
	written *[]byte
}

func (c recordingConn) Write(data []byte) (int, error) {
	*c.written = append(*c.written, data...)
	return c.Conn.Write(data)
}

func TestWrapConnCarriesCiphertextAndCloseWritesNothing(t *testing.T) {
	sockettest.Run(t, testWrapConnCarriesCiphertextAndCloseWritesNothing)
}

func testWrapConnCarriesCiphertextAndCloseWritesNothing(t *testing.T) {
	cluster := credentialstest.NewCluster(t)
	layer, err := fault.Open(t.TempDir(), t.TempDir())
	require.NoError(t, err)
	defer layer.Close()
	var written []byte
	endpoint := newSecureEndpoint(t, cluster, "n0", "n0")
	endpoint.WrapConn = func(conn net.Conn, peer string) net.Conn { return recordingConn{layer.WrapConn(conn, peer), &written} }
	conn, err := endpoint.Dial(t.Context(), "n1", startEchoServer(t, newSecureEndpoint(t, cluster, "n1", "n1")), ChannelLive)
	require.NoError(t, err)
	handshakeSize := len(written)
	requireEcho(t, conn)
	size := len(written)
	require.Greater(t, size, handshakeSize)
	require.NotContains(t, string(written), "payload")
	require.NoError(t, conn.Close())
	require.Len(t, written, size, "a write in Close would stall while the peer is isolated")
}

func BenchmarkSecureHandshake(b *testing.B) {
	cluster := credentialstest.NewCluster(b)
	address, endpoint := startEchoServer(b, newSecureEndpoint(b, cluster, "n1", "n1")), newSecureEndpoint(b, cluster, "n0", "n0")
	for b.Loop() {
		conn, err := endpoint.Dial(b.Context(), "n1", address, ChannelLive)
		require.NoError(b, err)
		require.NoError(b, conn.Close())
	}
}
