package sockettest

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

// DialContext is Dial for an http.Transport or a Redis client.
func DialContext(ctx context.Context, _, address string) (net.Conn, error) { return Dial(ctx, address) }

// ServeHTTP serves handler on listener until the test ends, and returns the address.
func ServeHTTP(t testing.TB, listener net.Listener, handler http.Handler) string {
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(server.Close)
	return listener.Addr().String()
}
