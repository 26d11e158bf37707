package resolver_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/resolver"
)

func TestDialTriesEachAddressOfAHost(t *testing.T) {
	_, port, err := net.SplitHostPort(porttest.OpenListener(t).Addr().String())
	require.NoError(t, err)
	cache := resolver.NewFixedCache("127.0.0.2", "127.0.0.1", "127.0.0.3")
	conn, err := cache.DialTCP(t.Context(), &net.Dialer{}, "node.test:"+port)
	require.NoError(t, err)
	require.NoError(t, conn.Close())
}
