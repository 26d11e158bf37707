package resp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestUnauthenticatedConnectionYieldsToANewOne(t *testing.T) {
	sockettest.Run(t, testUnauthenticatedConnectionYieldsToANewOne)
}

func testUnauthenticatedConnectionYieldsToANewOne(t *testing.T) {
	limits := defaultLimits
	limits.connectionCount = 2
	f := startSecureServer(t, limits)
	first := f.dialServer()
	first.sendInput("AUTH %s\n", f.password)
	first.requireLines(`\+OK`)
	idle := f.dialServer()
	idle.sendInput("GET key\n")
	idle.requireLines("-NOAUTH.*")
	start := time.Now()
	second := f.dialServer()
	second.sendInput("AUTH %s\n", f.password)
	second.requireLines(`\+OK`)
	require.Equal(t, limits.evictionDelay, time.Since(start), "the new connection waits until the idle one is evictable")
	_, err := idle.reader.ReadByte()
	require.Error(t, err)
	f.dialServer().requireLines("-TRYAGAIN .*connection limit")
	require.Equal(t, limits.evictionDelay, time.Since(start), "without an evictable connection, the refusal is immediate")
	first.sendInput("PING\n")
	first.requireLines(`\+PONG`)
}
