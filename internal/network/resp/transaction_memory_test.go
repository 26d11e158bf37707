package resp

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestQueuedCommandsKeepToTheMemoryLimit(t *testing.T) {
	sockettest.Run(t, testQueuedCommandsKeepToTheMemoryLimit)
}

func testQueuedCommandsKeepToTheMemoryLimit(t *testing.T) {
	limits := defaultLimits
	limits.sharedBytes = 64 << 10
	f := startServer(t, routertest.Start(t, 6), limits)
	client := f.dialServer()
	client.sendInput("MULTI\n")
	client.requireLines(`\+OK`)
	for range 30 {
		client.sendInput("%s", strings.Repeat("PING\n", 100))
		for range 100 {
			client.requireLines(`(\+QUEUED|-TRYAGAIN .*memory.*)`)
		}
	}
	require.LessOrEqual(t, f.server.sharedBytes.Load(), limits.sharedBytes+privateBytes)
	client.sendInput("EXEC\nPING\n")
	client.requireLines("-EXECABORT .*", `\+PONG`)
}
