package server

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A silent process would cost one timeout for each revocation.
func TestRepeatedRevocationsSkipAProcessThatHasFailed(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, true)
	member := c.startFirstPort("m0", c.Metas[0].Address)
	var connectionCount atomic.Int64
	for _, node := range c.Nodes {
		go func() {
			for conn, err := c.listeners[node.Address].Accept(); err == nil; conn, err = c.listeners[node.Address].Accept() {
				connectionCount.Add(1)
				_ = conn.Close()
			}
		}()
	}
	revocations := make([]wire.Revocation, 40)
	for index := range revocations {
		revocations[index] = wire.Revocation{Subject: fmt.Sprint("former", index), IssuedThrough: 1}
	}
	require.NoError(t, c.openAdminClient("operator").RepeatRevocations(t.Context(), revocations))
	require.Len(t, member.credential.GetPolicy().ListRevocations(), len(revocations))
	require.Less(t, connectionCount.Load(), int64(len(revocations)))
}
