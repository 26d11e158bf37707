package resolver

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
)

func TestSlowLookupServesLaterDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupDuration = 5 * time.Second
		results := make(chan error, 4)
		for _, err := range []error{nil, &net.DNSError{IsTimeout: true}, &net.DNSError{IsNotFound: true}, nil} {
			results <- err
		}
		cache := &Cache{hosts: map[string]*hostState{}, lookUp: func(context.Context, string) ([]string, error) {
			time.Sleep(lookupDuration)
			if err := <-results; err != nil {
				return nil, err
			}
			return []string{"127.0.0.1"}, nil
		}}
		for _, expected := range [][]string{nil, {"127.0.0.1:1"}, {"127.0.0.1:1"}, nil} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			addresses, err := cache.ResolveAddress(ctx, "node.test:1")
			cancel()
			require.Equal(t, expected, addresses)
			require.Equal(t, expected == nil, err != nil)
			time.Sleep(2 * lookupDuration)
		}
	})
}

func TestDialTriesEachAddressOfAHost(t *testing.T) {
	_, port, err := net.SplitHostPort(porttest.OpenListener(t).Addr().String())
	require.NoError(t, err)
	cache := &Cache{hosts: map[string]*hostState{}, lookUp: func(context.Context, string) ([]string, error) {
		return []string{"127.0.0.2", "127.0.0.1", "127.0.0.3"}, nil
	}}
	conn, err := cache.DialTCP(t.Context(), &net.Dialer{}, "node.test:"+port)
	require.NoError(t, err)
	require.NoError(t, conn.Close())
}
