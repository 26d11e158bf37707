package server

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A silent process would cost one timeout for each revocation.
func TestRepeatedRevocationsSkipAProcessThatHasFailed(t *testing.T) {
	sockettest.Run(t, testRepeatedRevocationsSkipAProcessThatHasFailed)
}

func testRepeatedRevocationsSkipAProcessThatHasFailed(t *testing.T) {
	c := startTestCluster(t, true)
	listener := porttest.OpenListener(t)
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
	require.NoError(t, operator.RepeatRevocations(t.Context(), revocations))
	require.Positive(t, connectionCount.Load())
	require.Less(t, connectionCount.Load(), int64(len(revocations)))
}
