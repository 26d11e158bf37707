package resp

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func (f *fixture) countSubscribers() int {
	notifier := f.server.slotNotifier
	notifier.mutex.Lock()
	defer notifier.mutex.Unlock()
	return len(notifier.subscribers)
}

func TestRedisPyGetsNoPushEvenDuringItsHandshake(t *testing.T) {
	sockettest.Run(t, testRedisPyGetsNoPushEvenDuringItsHandshake)
}

func testRedisPyGetsNoPushEvenDuringItsHandshake(t *testing.T) {
	f := startFixture(t)
	const request = "CLIENT MAINT_NOTIFICATIONS ON moving-endpoint-type internal-ip"
	client := f.dialServer()
	client.sendInput("HELLO 3\n%s\nCLIENT SETNAME end-of-handshake\nCLIENT GETNAME\n", request)
	client.skipThroughLine("end-of-handshake")
	require.Zero(t, f.countSubscribers())
	client.sendInput("CLIENT SETINFO LIB-NAME redis-py\nGET key\n%s\n", request)
	client.requireLines(`\+OK`, "_", `\+OK`)
	f.dialWithHandshake("HELLO 3; " + request + "; CLIENT MAINT_NOTIFICATIONS OFF")
	f.dialWithHandshake("PING; HELLO 3; " + request + "; CLIENT SETINFO LIB-NAME redis-py") // With health_check_interval.
	require.Zero(t, f.countSubscribers())

	f.dialWithHandshake("HELLO 3; " + request)
	require.Equal(t, 1, f.countSubscribers(), "node-redis without a library name")
	client = f.dialServer()
	client.sendInput("HELLO 3\nCLIENT SETINFO LIB-NAME node-redis\n%s\nCLIENT SETNAME end-of-handshake\nCLIENT GETNAME\n", request)
	client.skipThroughLine("end-of-handshake")
	require.Equal(t, 2, f.countSubscribers(), "an idle connection of node-redis")
}

func TestReturnToRESP2CancelsADeferredSubscription(t *testing.T) {
	sockettest.Run(t, testReturnToRESP2CancelsADeferredSubscription)
}

func testReturnToRESP2CancelsADeferredSubscription(t *testing.T) {
	f := startFixture(t)
	f.dialWithHandshake("HELLO 3; CLIENT MAINT_NOTIFICATIONS ON moving-endpoint-type internal-ip; HELLO 2")
	require.Zero(t, f.countSubscribers())
}
