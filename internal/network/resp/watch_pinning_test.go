package resp

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

// dialWithHandshake sends the commands of handshake, which semicolons separate, as arrays, and discards their replies.
func (f *fixture) dialWithHandshake(handshake string) *rawClient {
	return f.dialServer().sendHandshake(handshake)
}

func (c *rawClient) sendHandshake(handshake string) *rawClient {
	for command := range strings.SplitSeq(handshake, "; ") {
		c.sendInput("%s", encodeCommand(strings.Fields(command)...))
	}
	c.sendInput("PING end-of-handshake\n")
	c.skipThroughLine("end-of-handshake")
	return c
}

func (c *rawClient) skipThroughLine(last string) {
	for line := ""; line != last+"\r\n"; {
		line = c.readReplyLine()
	}
}

func (c *rawClient) readReplyLine() string {
	line, err := c.reader.ReadString('\n')
	require.NoError(c.t, err)
	return line
}

// unpinnedHandshakes are those of the cluster clients that can send EXEC on another connection than WATCH.
var unpinnedHandshakes = map[string]string{
	"ioredis with RESP3":                      "hello 3; client SETINFO LIB-VER 6.2.0; client SETINFO LIB-NAME ioredis; info",
	"ioredis with RESP2":                      "client SETINFO LIB-NAME ioredis(tag)",
	"unnamed ioredis":                         "info",
	"unnamed ioredis, options":                "hello 3; select 0; client setname standalone-parcels; readonly; info; get key",
	"unnamed ioredis without its ready check": "hello 3",
	"node-redis":                              "HELLO 3; CLIENT SETINFO LIB-NAME node-redis; CLIENT MAINT_NOTIFICATIONS ON",
	"unnamed node-redis":                      "HELLO 3; CLIENT MAINT_NOTIFICATIONS ON; GET key; get key",
}

func TestWatchIsRefusedIfItsClientMaySendExecElsewhere(t *testing.T) {
	sockettest.Run(t, testWatchIsRefusedIfItsClientMaySendExecElsewhere)
}

func testWatchIsRefusedIfItsClientMaySendExecElsewhere(t *testing.T) {
	f := startFixture(t)
	for library, handshake := range unpinnedHandshakes {
		t.Log(library)
		client := f.dialWithHandshake(handshake)
		client.sendInput("WATCH key\nMULTI\nSET key a\nEXEC\nMULTI\nSET other a\nEXEC\n")
		client.requireLines("-ERR WATCH is refused.*", `\+OK`, queued, "-EXECABORT .*", `\+OK`, queued, `\*1`, `\+OK`)
		client.sendInput("CLIENT SETNAME parcels-standalone\nWATCH key\n")
		client.requireLines(`\+OK`, `\+OK`)
	}
	require.Zero(t, f.cluster.GetApplyCount([]byte("key")))
}

func TestWatchIsAcceptedIfItsClientKeepsTheConnection(t *testing.T) {
	sockettest.Run(t, testWatchIsAcceptedIfItsClientKeepsTheConnection)
}

func testWatchIsAcceptedIfItsClientKeepsTheConnection(t *testing.T) {
	f := startFixture(t)
	for library, handshake := range map[string]string{
		"standalone ioredis":               "hello 3; client SETINFO LIB-NAME ioredis; client MAINT_NOTIFICATIONS ON; info",
		"unnamed standalone ioredis":       "hello 3; client MAINT_NOTIFICATIONS ON; info",
		"node-redis without notifications": "HELLO 3; CLIENT SETINFO LIB-NAME node-redis",
		"redis-py":                         "HELLO 3; CLIENT MAINT_NOTIFICATIONS ON; CLIENT SETINFO LIB-NAME redis-py",
		"go-redis":                         "hello 3; client setinfo LIB-NAME go-redis; info",
		"unnamed go-redis":                 "hello 3; client maint_notifications on; ping; info",
		"upper-case INFO":                  "INFO",
	} {
		connection := f.dialWithHandshake(handshake)
		connection.sendInput("WATCH key\n")
		require.Equal(t, "+OK\r\n", connection.readReplyLine(), library)
	}
}

// With neither a library name nor its ready check, ioredis sends nothing before the commands of its application.
func TestWatchOfAnUnidentifiedClusterClientOfIORedis(t *testing.T) {
	sockettest.Run(t, testWatchOfAnUnidentifiedClusterClientOfIORedis)
}

func testWatchOfAnUnidentifiedClusterClientOfIORedis(t *testing.T) {
	f := startFixture(t)
	requireRefusal := func(client *rawClient) {
		client.sendInput("%s", encodeCommand("watch", "key"))
		client.requireLines("-ERR WATCH is refused.*")
	}
	requireRefusal(f.dialServer())
	f.openClusterPort()
	requireRefusal(f.dialClusterPort())
}

func TestProxyPortAcceptsEveryWatchOnceClusterSlotsNamesTheClusterPorts(t *testing.T) {
	sockettest.Run(t, testProxyPortAcceptsEveryWatchOnceClusterSlotsNamesTheClusterPorts)
}

func testProxyPortAcceptsEveryWatchOnceClusterSlotsNamesTheClusterPorts(t *testing.T) {
	f := startFixture(t)
	earlier := f.dialWithHandshake("info")
	f.waitForServer(0, 0)
	f.openClusterPort()
	time.Sleep(time.Nanosecond)
	for library, handshake := range unpinnedHandshakes {
		t.Log(library)
		standalone, cluster := f.dialWithHandshake(handshake), f.dialClusterPort().sendHandshake(handshake)
		standalone.sendInput("WATCH key\n")
		standalone.requireLines(`\+OK`)
		cluster.sendInput("WATCH key\n")
		cluster.requireLines("-ERR WATCH is refused.*client_address")
	}
	earlier.sendInput("WATCH key\n")
	earlier.requireLines("-ERR WATCH is refused.*reconnect.*")
}
