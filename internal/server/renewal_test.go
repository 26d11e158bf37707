package server

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

// refusingListener closes the next connection once refusesNext is set.
type refusingListener struct {
	net.Listener
	refusesNext atomic.Bool
}

func (l *refusingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil && l.refusesNext.Swap(false) {
		_ = conn.Close()
		return l.Accept()
	}
	return conn, err
}

func TestRenewalIsPresentedAgainAfterAFailedHandshake(t *testing.T) {
	sockettest.Run(t, testRenewalIsPresentedAgainAfterAFailedHandshake)
}

func testRenewalIsPresentedAgainAfterAFailedHandshake(t *testing.T) {
	c := newTestCluster(t, true)
	listener := &refusingListener{Listener: c.listeners[c.Metas[0].Address]}
	c.listeners[c.Metas[0].Address] = listener
	for _, name := range []string{"m0", "n0", "n1", "n2"} {
		c.startProcess(name, nil)
	}
	c.waitUntilHealthy()
	reader := c.openAdminClient("reader")
	renewNode := func(validity time.Duration, expiresSoon bool) {
		require.NoError(t, credentials.Renew(c.Cluster, validity, credentials.Identity{Role: credentials.RoleNode, Name: "n1"}))
		require.Eventually(t, func() bool {
			status, err := reader.GetStatus(t.Context())
			return err == nil && expiresSoon == slices.ContainsFunc(status.Conditions, func(condition api.Condition) bool {
				return condition.Kind == api.ConditionCertificateExpires
			})
		}, testTimeout, 50*time.Millisecond)
	}
	renewNode(time.Hour, true)
	listener.refusesNext.Store(true)
	renewNode(credentials.DefaultValidity, false)
}
