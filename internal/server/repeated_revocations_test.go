package server

import (
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/testing/stalltest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A silent process would cost one timeout for each revocation.
func TestRepeatedRevocationsSkipAProcessThatHasFailed(t *testing.T) {
	c := startTestCluster(t, true)
	listener, err := net.Listen("tcp", porttest.ReserveAddress(t))
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var connectionCount atomic.Int64
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			connectionCount.Add(1)
			_ = conn.Close()
		}
	}()
	listed := *c.Cluster
	listed.Nodes = append(slices.Clone(listed.Nodes), config.Node{Name: "n3", Address: listener.Addr().String()})
	operator, err := admin.OpenClient(&listed, credentials.GetFile(c.Cluster, "operator"))
	require.NoError(t, err)

	revocations := make([]wire.Revocation, 40)
	for index := range revocations {
		revocations[index] = wire.Revocation{Subject: fmt.Sprint("former", index), IssuedThrough: 1}
	}
	require.NoError(t, stalltest.RepeatAfterStall(t, func() error {
		connectionCount.Store(0)
		return operator.RepeatRevocations(t.Context(), revocations)
	}))
	require.Positive(t, connectionCount.Load())
	require.Less(t, connectionCount.Load(), int64(len(revocations)))
}
