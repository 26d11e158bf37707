package credentials_test

import (
	"crypto/tls"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/credentials/credentialstest"
)

// connectPipe returns whether either end has closed a new connection.
func connectPipe(t *testing.T, dialer, listener *credentials.Credential) (isClosed func() bool) {
	near, far := net.Pipe()
	config := dialer.NewClientConfig(listener.Identity)
	dialed, accepted := tls.Client(near, config), tls.Server(far, listener.NewServerConfig(tls.RequireAndVerifyClientCert))
	go func() { _ = accepted.Handshake() }()
	require.NoError(t, dialed.Handshake())
	synctest.Wait()
	for _, conn := range []credentials.Conn{dialer.WatchListener(dialed, "address", config), listener.WatchPeer(accepted)} {
		t.Cleanup(func() { _ = conn.Close() })
	}
	var hasEnded atomic.Bool
	go func() {
		_, _ = dialed.Read(make([]byte, 1))
		hasEnded.Store(true)
	}()
	return func() bool {
		synctest.Wait()
		return hasEnded.Load()
	}
}

func TestOnlyReauthenticatedConnectionsOutlastARetirement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := credentialstest.NewCluster(t)
		n0, n1, n2 := credentialstest.Load(t, cluster, "n0"), credentialstest.Load(t, cluster, "n1"), credentialstest.Load(t, cluster, "n2")
		staleN0 := credentialstest.Load(t, cluster, "n0") // It has the former key of n0, and gets no new files.
		reloadFiles := func() {
			for _, credential := range []*credentials.Credential{n0, n1} {
				_, err := credential.Reload()
				require.NoError(t, err)
			}
		}
		isValidClosed, isCopyClosed := connectPipe(t, n0, n1), connectPipe(t, staleN0, n1)
		isInboundClosed, isOutboundClosed := connectPipe(t, n2, n1), connectPipe(t, n0, n2)
		require.NoError(t, credentials.AddAuthority(cluster))
		reloadFiles()
		require.Empty(t, n0.ListOutdatedConnections(), "n0 has no new certificate to show")
		_, err := credentials.SwitchAuthority(cluster)
		require.NoError(t, err)
		require.NoError(t, credentials.RetireAuthority(cluster))
		reloadFiles()

		bindings := n0.ListOutdatedConnections()[credentials.Listener{Identity: n1.Identity, Address: "address"}]
		require.Len(t, bindings, 1)
		require.Empty(t, n1.Reauthenticate(bindings, buildChains(t, staleN0), nil), "a retired certificate")
		require.Empty(t, n1.Reauthenticate(bindings, buildChains(t, credentialstest.Load(t, cluster, "m0")), nil), "another process")
		require.Equal(t, bindings, n1.Reauthenticate(bindings, buildChains(t, n0), nil))
		require.Equal(t, bindings, n0.Reauthenticate(bindings, buildChains(t, n1), buildChains(t, n0)[0][0]))
		require.Equal(t, []credentials.Listener{{Identity: n2.Identity, Address: "address"}}, slices.Collect(maps.Keys(n0.ListOutdatedConnections())))

		require.False(t, isInboundClosed())
		time.Sleep(credentials.RetirementDelay)
		require.False(t, isValidClosed())
		require.True(t, isCopyClosed())
		require.True(t, isInboundClosed())
		require.True(t, isOutboundClosed())
	})
}

func TestClientLeavesARevokedServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := loadRelayFixture(t, newRelayCluster(t))
		isClosed := connectPipe(t, f["client"], f["n2"])
		time.Sleep(time.Second)
		f.revokeAt("operator", "n2", "n0")
		require.False(t, isClosed())
		f.relayRevocations("n0", "client")
		require.True(t, isClosed())
	})
}

func TestConnectionOfAClientEndsWithItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := credentialstest.NewCluster(t)
		require.NoError(t, credentials.Renew(cluster, time.Hour,
			credentials.Identity{Role: credentials.RoleClient, Name: "client"}, credentials.Identity{Role: credentials.RoleNode, Name: "n1"}))
		n0 := credentialstest.Load(t, cluster, "n0")
		isClientClosed := connectPipe(t, credentialstest.Load(t, cluster, "client"), n0)
		isNodeClosed := connectPipe(t, credentialstest.Load(t, cluster, "n1"), n0)
		time.Sleep(time.Hour - time.Second)
		require.False(t, isClientClosed())
		time.Sleep(2 * time.Second)
		require.True(t, isClientClosed())
		require.False(t, isNodeClosed(), "the node may have renewed its certificate since the handshake")
	})
}
