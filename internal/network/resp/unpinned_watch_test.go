package resp

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestPauseFailsAWatchedTransactionOnItsOwnConnection(t *testing.T) {
	sockettest.Run(t, testPauseFailsAWatchedTransactionOnItsOwnConnection)
}

func testPauseFailsAWatchedTransactionOnItsOwnConnection(t *testing.T) {
	f := startFixture(t)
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
	sockettest.Run(t, testPausedConnectionStartsNoFurtherWatch)
}

func testPausedConnectionStartsNoFurtherWatch(t *testing.T) {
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
	sockettest.Run(t, testStalledCommandClosesAPausedConnection)
}

func testStalledCommandClosesAPausedConnection(t *testing.T) {
	f := startFixture(t)
	client := f.dialServer()
	client.sendInput("WATCH key\n")
	client.requireLines(`\+OK`)
	f.stopClock(maxBusyGap, func() { client.sendInput("*2\r\n$3\r\nGET\r\n") })
	client.requireClosedWithoutReply()
}
