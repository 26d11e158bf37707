package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/credentials/credentialstest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// startSharedCluster issues the password and the client "writer", for the prefixes "b:" and "d:", and "viewer", which only reads "b:".
// It stores ten keys under each of "a:" to "e:".
func startSharedCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, true)
	for name, prefixes := range map[string][]string{"writer": {"d:", "b:"}, "viewer": {"b:"}} {
		limits, err := credentials.EncodeLimits(prefixes, name == "viewer")
		require.NoError(t, err)
		require.NoError(t, credentials.Issue(c.Cluster, time.Hour, credentials.Identity{Role: credentials.RoleClient, Name: name, Limits: limits}))
		_, err = credentials.IssuePassword(c.Cluster, name, limits)
		require.NoError(t, err)
	}
	for _, name := range []string{"m0", "n0", "n1", "n2"} {
		c.startProcess(name, nil)
	}
	c.waitUntilHealthy()
	store := c.openStore("client")
	for _, key := range listKeys("abcde") {
		_, err := store.Put(t.Context(), []byte(key), []byte("value"))
		require.NoError(t, err)
	}
	return c
}

func listKeys(letters string) (keys []string) {
	for _, letter := range letters {
		for index := range 10 {
			keys = append(keys, fmt.Sprintf("%c:%d", letter, index))
		}
	}
	return keys
}

func (c *testCluster) openStore(name string) *client.Client {
	store, err := client.Open(c.t.Context(), c.file, client.WithCredential(credentials.GetFile(c.Cluster, name)))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = store.Close() })
	return store
}

func (c *testCluster) readPassword(name string) string {
	password, err := os.ReadFile(filepath.Join(c.GetCredentialsDirectory(), name+".password"))
	require.NoError(c.t, err)
	return strings.TrimSpace(string(password))
}

func (c *testCluster) openRedisClient(node int, password string) *redis.Client {
	tlsConfig, _, err := credentials.LoadRESPClient(c.Cluster)
	require.NoError(c.t, err)
	opened := redis.NewClient(&redis.Options{
		Addr: c.Nodes[node].ClientAddress, Password: password, MaxRetries: -1, PoolSize: workerCount,
		Dialer: func(ctx context.Context, _, address string) (net.Conn, error) {
			conn, err := sockettest.Dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return tls.Client(conn, tlsConfig), nil
		},
	})
	c.t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func TestLimitedCertificateReachesOnlyItsKeys(t *testing.T) {
	sockettest.Run(t, testLimitedCertificateReachesOnlyItsKeys)
}

func testLimitedCertificateReachesOnlyItsKeys(t *testing.T) {
	c, ctx := startSharedCluster(t), t.Context()
	writer, viewer := c.openStore("writer"), c.openStore("viewer")
	_, err := writer.Put(ctx, []byte("d:0"), nil)
	require.NoError(t, err)
	_, err = writer.Put(ctx, []byte("c:0"), nil)
	require.ErrorIs(t, err, client.ErrForbidden)
	_, _, err = writer.Get(ctx, []byte("b"))
	require.ErrorIs(t, err, client.ErrForbidden)
	_, _, err = viewer.Delete(ctx, []byte("b:0"))
	require.ErrorContains(t, err, "read-only")
	_, found, err := viewer.Get(ctx, []byte("b:0"))
	require.NoError(t, err)
	require.True(t, found)

	var keys []string
	for key, err := range writer.Scan(ctx) {
		require.NoError(t, err)
		keys = append(keys, string(key))
	}
	require.ElementsMatch(t, listKeys("bd"), keys)
}

func TestLimitedCertificateSendsNoReplay(t *testing.T) {
	sockettest.Run(t, testLimitedCertificateSendsNoReplay)
}

func testLimitedCertificateSendsNoReplay(t *testing.T) {
	c := startSharedCluster(t)
	endpoint := &transport.Endpoint{ClusterID: c.ID, Credential: credentialstest.Load(t, c.Cluster, "writer")}
	conn := transport.NewConn(c.dialProcess(endpoint, c.Nodes[0].Name, c.Nodes[0].Address, transport.ChannelClient))
	defer conn.Close()
	replay := model.Append(nil, &model.Transaction{Replay: &model.Replay{Guards: []model.ReplayGuard{{Key: []byte("a:0")}}}})
	conn.Send(&wire.RequestBatch{Requests: []wire.Request{{ID: 1, Operation: wire.OperationQuery, Key: []byte("b:0"), Value: replay}}})
	message, err := conn.Receive()
	require.NoError(t, err)
	require.Equal(t, wire.StatusForbidden, message.(*wire.ResponseBatch).Responses[0].Status)
}

func TestScanPageResumesAtNoForeignKey(t *testing.T) {
	sockettest.Run(t, testScanPageResumesAtNoForeignKey)
}

func testScanPageResumesAtNoForeignKey(t *testing.T) {
	c := startSharedCluster(t)
	endpoint := transport.Endpoint{ClusterID: c.ID, Credential: credentialstest.Load(t, c.Cluster, "viewer")}
	pageCount := 0
	for _, node := range c.Nodes {
		conn := transport.NewConn(c.dialProcess(&endpoint, node.Name, node.Address, transport.ChannelClient))
		defer conn.Close()
		for index, start := range listKeys("abcde") {
			conn.Send(&wire.RequestBatch{Requests: []wire.Request{{ID: uint64(index + 1), Operation: wire.OperationScan, Key: []byte(start), Limit: 1}}})
			message, err := conn.Receive()
			require.NoError(t, err)
			page := message.(*wire.ResponseBatch).Responses[0]
			for _, key := range append(page.Keys, page.Value) {
				require.Regexp(t, "^(b:|$)", string(key))
			}
			pageCount += len(page.Keys)
		}
	}
	require.Positive(t, pageCount)
}

func TestLimitedPasswordReachesOnlyItsKeys(t *testing.T) {
	sockettest.Run(t, testLimitedPasswordReachesOnlyItsKeys)
}

func testLimitedPasswordReachesOnlyItsKeys(t *testing.T) {
	c, ctx := startSharedCluster(t), t.Context()
	writer, viewer := c.openRedisClient(0, c.readPassword("writer")), c.openRedisClient(1, c.readPassword("viewer"))
	require.NoError(t, writer.Set(ctx, "b:0", "new", 0).Err())
	require.ErrorContains(t, writer.Del(ctx, "b:0", "a:0").Err(), "NOPERM")
	require.ErrorContains(t, writer.MGet(ctx, "b:0", "c:0").Err(), "NOPERM")
	require.ErrorContains(t, viewer.Expire(ctx, "b:0", time.Hour).Err(), "read-only")
	require.Equal(t, "new", viewer.Get(ctx, "b:0").Val())

	var keys []string
	for cursor, isFirst := uint64(0), true; cursor != 0 || isFirst; isFirst = false {
		page, next, err := writer.Scan(ctx, cursor, "", 3).Result()
		require.NoError(t, err)
		keys, cursor = append(keys, page...), next
	}
	require.ElementsMatch(t, listKeys("bd"), keys)
	var keyCount int64
	for node := range c.Nodes {
		keyCount += c.openRedisClient(node, c.readPassword("viewer")).DBSize(ctx).Val()
	}
	require.EqualValues(t, 10, keyCount)

	for _, altered := range []string{strings.Replace(c.readPassword("viewer"), ".ro.", ".rw.", 1), strings.Split(c.readPassword("viewer"), ".")[0]} {
		require.ErrorContains(t, c.openRedisClient(0, altered).Ping(ctx).Err(), "WRONGPASS")
	}
	c.requireRevocationOfPassword("viewer", viewer, "GET", "b:0")
}
