package resp

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
)

// dialWithHandshake sends the commands of handshake, which semicolons separate, as arrays, and discards their replies.
func (f *fixture) dialWithHandshake(handshake string) *rawClient {
	client := f.dialServer()
	for command := range strings.SplitSeq(handshake, "; ") {
		client.sendInput("%s", encodeCommand(strings.Fields(command)...))
	}
	client.sendInput("PING end-of-handshake\n")
	client.skipThroughLine("end-of-handshake")
	return client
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

func TestWatchIsRefusedIfItsClientMaySendExecElsewhere(t *testing.T) {
	f := startFixture(t)
	for library, handshake := range map[string]string{
		"ioredis with RESP3":       "hello 3; client SETINFO LIB-VER 6.2.0; client SETINFO LIB-NAME ioredis; info",
		"ioredis with RESP2":       "client SETINFO LIB-NAME ioredis(tag)",
		"unnamed ioredis":          "info",
		"unnamed ioredis, options": "hello 3; select 0; client setname standalone-parcels; readonly; info; get key",
		"node-redis":               "HELLO 3; CLIENT SETINFO LIB-NAME node-redis; CLIENT MAINT_NOTIFICATIONS ON",
		"unnamed node-redis":       "HELLO 3; CLIENT MAINT_NOTIFICATIONS ON; GET key; get key",
	} {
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
	f := startFixture(t)
	for library, handshake := range map[string]string{
		"standalone ioredis":               "hello 3; client SETINFO LIB-NAME ioredis; client MAINT_NOTIFICATIONS ON; info",
		"unnamed standalone ioredis":       "hello 3; client MAINT_NOTIFICATIONS ON; info",
		"node-redis without notifications": "HELLO 3; CLIENT SETINFO LIB-NAME node-redis",
		"redis-py":                         "HELLO 3; CLIENT MAINT_NOTIFICATIONS ON; CLIENT SETINFO LIB-NAME redis-py",
		"go-redis":                         "hello 3; client setinfo LIB-NAME go-redis; info",
		"unnamed go-redis":                 "hello 3; ping; info",
		"section of INFO":                  "info server",
		"upper-case INFO":                  "INFO",
	} {
		connection := f.dialWithHandshake(handshake)
		connection.sendInput("WATCH key\n")
		require.Equal(t, "+OK\r\n", connection.readReplyLine(), library)
	}
}

// With neither a library name nor its ready check, ioredis sends the same bytes as go-redis without a name, or as valkey-cli.
func TestWatchOfAnUnidentifiedClusterClientOfIORedis(t *testing.T) {
	client := startFixture(t).dialServer()
	client.sendInput("%s", encodeCommand("watch", "key"))
	knownbug.ExpectSymptom(t, 5501, client.readReplyLine() == "+OK\r\n", "a cluster client gets a watch that its EXEC may bypass")
}
