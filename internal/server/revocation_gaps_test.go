package server

import (
	"context"
	"crypto/x509"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/credentials/credentialstest"
	"github.com/pinecrest-freight/salvor/internal/network/discovery"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestNodeThatHasMetNoMemberRefusesARevocation(t *testing.T) {
	m := &monitor{
		server: definitionServer{definition: &model.Definition{}}, loop: &eventLoop{flush: func() {}},
		credential: credentialstest.Load(t, credentialstest.NewCluster(t), "n0"),
	}
	m.replayed.Store(true)
	require.ErrorContains(t, m.checkRevocation(wire.Revocation{Subject: "operator"}), "has reached no metadata member")
}

func TestUnreadableRevocationsAdmitNoClient(t *testing.T) {
	directory, credential := t.TempDir(), credentialstest.Load(t, credentialstest.NewCluster(t), "n0")
	require.NoError(t, os.WriteFile(filepath.Join(directory, revocationFile), make([]byte, 8192), 0o600))
	fileSystem, err := vfs.NewOS(directory)
	require.NoError(t, err)
	newCredentialKeeper(&Process{FS: fileSystem, Credential: credential, Logger: slog.New(slog.DiscardHandler)})
	require.ErrorIs(t, credential.GetPolicy().CheckRevocations(), credentials.ErrLostRevocations)
}

// The command's credentials directory has no revoked.log, as on another machine.
func TestCommandAfterTheRevocationOfAServer(t *testing.T) {
	sockettest.Run(t, testCommandAfterTheRevocationOfAServer)
}

func testCommandAfterTheRevocationOfAServer(t *testing.T) {
	c := startTestCluster(t, true)
	config := credentialstest.Load(t, c.Cluster, "n2").NewClientConfig(credentials.Identity{})
	chains, err := config.Certificates[0].Leaf.Verify(x509.VerifyOptions{Roots: config.RootCAs})
	require.NoError(t, err)
	revocation, err := credentials.NewRevocation(c.Cluster, "n2", false)
	require.NoError(t, err)
	require.Empty(t, c.openAdminClient("operator").Revoke(t.Context(), revocation)[0].Error)
	require.Eventually(t, func() bool {
		client := credentialstest.Load(t, c.Cluster, "client")
		discovery.NewDirectory(c.Cluster, client).FetchRevocations(t.Context())
		return client.GetPolicy().CheckPeer(chains) != nil
	}, testTimeout, 10*time.Millisecond)
	require.Eventually(t, func() bool {
		reports := c.openAdminClient("operator").ListCredentialReports(t.Context())
		return reports[0].Error == "" && strings.Contains(reports[3].Error, `the certificate of node "n2" is revoked`)
	}, testTimeout, 10*time.Millisecond)
}

// startFirstPort runs only the credential keeper and the first port of a process.
func (c *testCluster) startFirstPort(name, address string) *monitor {
	fileSystem, err := vfs.NewOS(c.t.TempDir())
	require.NoError(c.t, err)
	process := &Process{
		Cluster: c.Cluster, Name: name, FS: fileSystem, Credential: credentialstest.Load(c.t, c.Cluster, name),
		Listener: c.listeners[address], Logger: slog.New(slog.DiscardHandler),
	}
	m := process.startMonitor(&metaServer{}, &eventLoop{}, func(error) {})
	c.t.Cleanup(m.stop)
	return m
}

func TestProcessesReauthenticateTheirConnections(t *testing.T) {
	sockettest.Run(t, testProcessesReauthenticateTheirConnections)
}

func testProcessesReauthenticateTheirConnections(t *testing.T) {
	c := newTestCluster(t, true)
	dialer, listener := c.startFirstPort("n0", c.Nodes[0].Address), c.startFirstPort("m0", c.Metas[0].Address)
	go func() {
		_ = listener.keeper.process.newEndpoint().Serve(listener.keeper.process.Listener, func(conn net.Conn, _ string, _ transport.Channel) {
			context.AfterFunc(t.Context(), func() { _ = conn.Close() })
			_, _ = conn.Write([]byte{0})
		})
	}()
	require.Eventually(t, func() bool {
		conn, err := dialer.keeper.process.newEndpoint().Dial(t.Context(), "m0", c.Metas[0].Address, transport.ChannelMeta)
		if err == nil {
			t.Cleanup(func() { _ = conn.Close() })
			_, err = conn.Read(make([]byte, 1))
		}
		return err == nil
	}, testTimeout, 10*time.Millisecond)
	require.NoError(t, credentials.AddAuthority(c.Cluster))
	// The successors keep this expiry, which tells them from the certificates of the handshake.
	require.NoError(t, credentials.Renew(c.Cluster, time.Hour, dialer.credential.Identity, listener.credential.Identity))
	_, err := credentials.SwitchAuthority(c.Cluster)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		limit := time.Now().Add(time.Hour)
		inbound, outbound := listener.credential.ListPeerExpiries(credentials.RoleNode)["n0"], dialer.credential.ListPeerExpiries(credentials.RoleMeta)["m0"]
		return !inbound.IsZero() && inbound.Before(limit) && !outbound.IsZero() && outbound.Before(limit)
	}, testTimeout, 10*time.Millisecond)
}

func TestProcessWithUnreadableRevocationsEndsNoRefusalOfAnother(t *testing.T) {
	cluster := credentialstest.NewCluster(t)
	startKeeper := func(name string) (*credentialKeeper, *credentials.Credential) {
		directory, credential := t.TempDir(), credentialstest.Load(t, cluster, name)
		require.NoError(t, os.WriteFile(filepath.Join(directory, revocationFile), make([]byte, 8192), 0o600))
		fileSystem, err := vfs.NewOS(directory)
		require.NoError(t, err)
		return newCredentialKeeper(&Process{FS: fileSystem, Credential: credential, Logger: slog.New(slog.DiscardHandler)}), credential
	}
	nodeKeeper, node := startKeeper("n0")
	memberKeeper, member := startKeeper("m0")
	node.ApplyRelayedRevocations(member.Identity, nil)
	require.ErrorIs(t, node.GetPolicy().CheckRevocations(), credentials.ErrLostRevocations)

	// The member takes only the first revocation, which two nodes have sent.
	all := []wire.Revocation{{Subject: "first", IssuedThrough: 1}, {Subject: "second", IssuedThrough: 1}}
	member.ApplyRelayedRevocations(credentials.Identity{Role: credentials.RoleNode, Name: "n1"}, all)
	member.ApplyRelayedRevocations(credentials.Identity{Role: credentials.RoleNode, Name: "n2"}, []wire.Revocation{all[0], {Subject: "third"}})
	require.Len(t, member.GetPolicy().ListRevocations(), 1)
	sent := make(chan []wire.Revocation, 2)
	defer member.FollowRevocations(func(revocations []wire.Revocation) { sent <- revocations })()
	require.Empty(t, sent, "a part would pass for all revocations")
	require.NoError(t, memberKeeper.storeRevocations())
	_, _, err := readRevocations(memberKeeper.process.FS)
	require.Error(t, err, "a restart must refuse clients again")
	member.ApplyRelayedRevocations(credentials.Identity{Role: credentials.RoleNode, Name: "n2"}, all)
	require.Equal(t, all, <-sent)

	require.ErrorIs(t, nodeKeeper.rereadRevocations(), credentials.ErrLostRevocations)
	require.NoError(t, nodeKeeper.process.FS.Remove(revocationFile))
	require.NoError(t, nodeKeeper.rereadRevocations())
	require.NoError(t, node.GetPolicy().CheckRevocations())
}
