package server

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/credentials/credentialstest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func (c *testCluster) revokeCredential(name string) {
	revocation, err := credentials.NewRevocation(c.Cluster, name, false)
	require.NoError(c.t, err)
	for _, report := range c.openAdminClient("operator").Revoke(c.t.Context(), revocation) {
		require.Empty(c.t, report.Error, report.Name)
	}
}

// requireRevocationOfPassword requires that the open connection of redisClient refuses command once the password is revoked.
func (c *testCluster) requireRevocationOfPassword(name string, redisClient *redis.Client, command ...any) {
	require.NoError(c.t, redisClient.Ping(c.t.Context()).Err())
	c.revokeCredential(name + ".password")
	require.ErrorContains(c.t, redisClient.Do(c.t.Context(), command...).Err(), "has been revoked")
}

func TestRevocationEndsOpenConnections(t *testing.T) {
	sockettest.Run(t, testRevocationEndsOpenConnections)
}

func testRevocationEndsOpenConnections(t *testing.T) {
	c, ctx := startTestCluster(t, true), t.Context()
	endpoint := transport.Endpoint{ClusterID: c.ID, Credential: credentialstest.Load(t, c.Cluster, "client"), Logger: slog.New(slog.DiscardHandler)}
	conn := c.dialProcess(&endpoint, "n0", c.Nodes[0].Address, transport.ChannelClient)
	defer conn.Close()
	respClient := c.openRedisClient(0, c.readPassword("client"))
	reader := c.openAdminClient("reader")
	require.NoError(t, reader.WaitUntilHealthy(ctx))
	require.NotEmpty(t, reader.Revoke(ctx, wire.Revocation{Subject: "operator", IssuedThrough: time.Now().UnixNano()})[0].Error)

	c.revokeCredential("client")
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(4*time.Second)))
	_, err := conn.Read(make([]byte, 1))
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	_, err = endpoint.Dial(ctx, "n0", c.Nodes[0].Address, transport.ChannelClient)
	require.Error(t, err)

	c.requireRevocationOfPassword("client", respClient, "SET", "key", "value")

	c.revokeCredential("reader")
	_, err = reader.GetStatus(ctx)
	require.ErrorContains(t, err, `the certificate of reader "reader" is revoked`)
}

func TestStoredRevocationsApplyFromTheStart(t *testing.T) {
	cluster := credentialstest.NewCluster(t)
	fileSystem, err := vfs.NewOS(t.TempDir())
	require.NoError(t, err)
	startKeeper := func() *credentialKeeper {
		return newCredentialKeeper(&Process{FS: fileSystem, Credential: credentialstest.Load(t, cluster, "n0"), Logger: slog.Default()})
	}
	first, revocation := startKeeper(), wire.Revocation{Subject: "ada", IssuedThrough: 7}
	require.NoError(t, first.storeRevocations())
	names, err := fileSystem.List(".")
	require.NoError(t, err)
	require.Empty(t, names)
	first.process.Credential.AddRevocations(revocation)
	require.NoError(t, first.storeRevocations())
	require.True(t, startKeeper().process.Credential.GetPolicy().HasRevocation(revocation))
}

// definitionServer is a monitoredServer that has only a definition.
type definitionServer struct {
	monitoredServer
	definition *model.Definition
}

func (s definitionServer) getDefinition() *model.Definition { return s.definition }

func TestRevocationNeedsAPlausibleTime(t *testing.T) {
	definition := &model.Definition{}
	m := &monitor{
		server: definitionServer{definition: definition}, loop: &eventLoop{flush: func() {}},
		credential: credentialstest.Load(t, credentialstest.NewCluster(t), "n0"),
	}
	m.replayed.Store(true)
	m.credential.ApplyRelayedRevocations(credentials.Identity{Role: credentials.RoleMeta, Name: "m0"}, nil)
	require.NoError(t, m.checkRevocation(wire.Revocation{Subject: "ada"}))
	require.ErrorContains(t, m.checkRevocation(wire.Revocation{Subject: "ada", IssuedThrough: time.Now().Add(time.Hour).UnixNano()}), "ahead")
}

func TestRenewalEndsTheExpiryConditionWithoutARestart(t *testing.T) {
	sockettest.Run(t, testRenewalEndsTheExpiryConditionWithoutARestart)
}

func testRenewalEndsTheExpiryConditionWithoutARestart(t *testing.T) {
	c := startTestCluster(t, true)
	identities := []credentials.Identity{{Role: credentials.RoleMeta, Name: "m0"}, {Role: credentials.RoleNode, Name: "n1"}, {Role: credentials.RoleClient, Name: "client"}}
	waitForExpiryCount := func(expected int) {
		require.Eventually(t, func() bool {
			status, err := c.openAdminClient("reader").GetStatus(t.Context())
			count := 0
			for index := 0; err == nil && index < len(status.Conditions); index++ {
				if status.Conditions[index].Kind == api.ConditionCertificateExpires {
					count++
				}
			}
			return err == nil && count == expected
		}, testTimeout, 50*time.Millisecond)
	}
	require.NoError(t, credentials.Renew(c.Cluster, time.Hour, identities...))
	store, err := client.Open(t.Context(), c.file)
	require.NoError(t, err)
	waitForExpiryCount(3)
	require.NoError(t, store.Close())
	waitForExpiryCount(2)
	store, err = client.Open(t.Context(), c.file)
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	waitForExpiryCount(3)
	require.NoError(t, credentials.Renew(c.Cluster, credentials.DefaultValidity, identities...))
	waitForExpiryCount(0)
}
