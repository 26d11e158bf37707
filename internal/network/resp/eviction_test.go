package resp

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
)

func TestUnauthenticatedConnectionYieldsToANewOne(t *testing.T) {
	limits := defaultLimits
	limits.connectionCount, limits.evictionDelay = 2, 0
	limits.shutdownTimeout = routertest.Timeout // It bounds the handshake of a refused client.
	f := startSecureServer(t, limits)
	first := f.dialServer()
	first.sendInput("AUTH %s\n", f.password)
	first.requireLines(`\+OK`)
	idle := f.dialServer()
	idle.sendInput("GET key\n")
	idle.requireLines("-NOAUTH.*")
	second := f.dialServer()
	second.sendInput("AUTH %s\n", f.password)
	second.requireLines(`\+OK`)
	_, err := idle.reader.ReadByte()
	require.Error(t, err)
	f.dialServer().requireLines("-TRYAGAIN .*connection limit")
	first.sendInput("PING\n")
	first.requireLines(`\+PONG`)
}
