package resp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
)

func TestPauseFailsAWatchedTransactionOnItsOwnConnection(t *testing.T) {
	limits := defaultLimits
	limits.requestTimeout = routertest.Timeout // It bounds the wait for EXEC.
	t.Parallel()
	f := startServer(t, routertest.Start(t, 6), limits)
	const commands = "SET other late\nMULTI\nSET key late\nEXEC\n"
	during, after := f.dialServer(), f.dialServer()
	for _, client := range []*rawClient{during, after} {
		client.sendInput("WATCH key\n")
		client.requireLines(`\+OK`)
	}
	f.stopClock(maxBusyGap, func() { during.sendInput(commands) })
	for _, client := range []*rawClient{during, after} {
		client.requireLines("-TRYAGAIN .*paused.*", `\+OK`, queued, `\*-1`)
		client.requireEOF()
		if client == during {
			after.sendInput(commands)
		}
	}
	require.Zero(t, f.cluster.GetApplyCount([]byte("key"))+f.cluster.GetApplyCount([]byte("other")))
}

func TestPausedConnectionStartsNoFurtherWatch(t *testing.T) {
	f := startFixture(t)
	client := f.dialServer()
	client.sendInput("WATCH key\n")
	client.requireLines(`\+OK`)
	f.stopClock(maxBusyGap, func() {})
	client.sendInput("WATCH other\n")
	client.requireLines("-TRYAGAIN .*paused.*")
	client.requireClosedWithoutReply()
}

func TestStalledCommandClosesAPausedConnection(t *testing.T) {
	limits := defaultLimits
	limits.clientTimeout = time.Second
	t.Parallel()
	f := startServer(t, routertest.Start(t, 6), limits)
	client := f.dialServer()
	client.sendInput("WATCH key\n")
	client.requireLines(`\+OK`)
	f.stopClock(maxBusyGap, func() { client.sendInput("*2\r\n$3\r\nGET\r\n") })
	client.requireClosedWithoutReply()
}
