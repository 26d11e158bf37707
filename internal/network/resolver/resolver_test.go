package resolver

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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

// NewFixedCache serves the tests that need package porttest, which imports this one.
func NewFixedCache(addresses ...string) *Cache {
	return &Cache{hosts: map[string]*hostState{}, lookUp: func(context.Context, string) ([]string, error) { return addresses, nil }}
}
