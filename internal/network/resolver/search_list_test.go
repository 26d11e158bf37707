package resolver

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

type failingResolver struct{ failure net.DNSError }

func (r *failingResolver) LookupHost(context.Context, string) ([]string, error) {
	return nil, &r.failure
}

func TestFailureInTheSearchListKeepsTheAddresses(t *testing.T) {
	notFound := &failingResolver{net.DNSError{IsNotFound: true}}
	for strict, expected := range map[*failingResolver][]string{{net.DNSError{IsTemporary: true}}: {"127.0.0.1"}, notFound: nil} {
		state := &hostState{addresses: []string{"127.0.0.1"}, done: make(chan struct{})}
		(&Cache{lookUp: newLookup(notFound, strict)}).runLookup("node", state)
		require.Equal(t, expected, state.addresses)
	}
}
