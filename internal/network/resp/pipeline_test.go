package resp

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/redcon"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// applyToModel runs a command sequentially, and appends its reply.
func applyToModel(model map[string]string, name string, keys []string, value string, replies []byte) []byte {
	if name == "SET" {
		model[keys[0]] = value
		return redcon.AppendOK(replies)
	}
	if name == "MGET" {
		replies = redcon.AppendArray(replies, len(keys))
	}
	var foundCount int64
	for _, key := range keys {
		value, isFound := model[key]
		switch {
		case strings.HasSuffix(name, "GET") && isFound:
			replies = redcon.AppendBulkString(replies, value)
		case strings.HasSuffix(name, "GET"):
			replies = redcon.AppendNull(replies)
		case isFound:
			foundCount++
		}
		if name == "DEL" {
			delete(model, key)
		}
	}
	if strings.HasSuffix(name, "GET") {
		return replies
	}
	return redcon.AppendInt(replies, foundCount)
}

func TestPipelineEqualsSequentialExecutionUnderRetries(t *testing.T) {
	sockettest.Run(t, testPipelineEqualsSequentialExecutionUnderRetries)
}

func testPipelineEqualsSequentialExecutionUnderRetries(t *testing.T) {
	f := startFixture(t)
	var requestCount atomic.Int64
	for _, node := range f.cluster.Nodes {
		node.Intercept(func(request *wire.Request) *wire.Response {
			if requestCount.Add(1)%5 == 0 {
				return &wire.Response{Status: wire.StatusTryAgain}
			}
			return f.cluster.ApplyRequest(request)
		})
	}
	client, model := f.dialServer(), map[string]string{}
	keyLists := rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "c", ""}), 1, 4)
	// rapid calls the method Deadline of a *testing.T, which panics in a bubble.
	propertytest.Check(struct{ rapid.TB }{t}, func(t *rapid.T) {
		var input, expected []byte
		for index := range rapid.IntRange(1, 80).Draw(t, "commandCount") {
			name := rapid.SampledFrom([]string{"SET", "GET", "MGET", "DEL", "EXISTS"}).Draw(t, "name")
			keys, value := keyLists.Draw(t, "keys"), fmt.Sprint(index)
			if name == "SET" || name == "GET" {
				keys = keys[:1]
			}
			arguments := append([]string{name}, keys...)
			if name == "SET" {
				arguments = append(arguments, value)
			}
			input, expected = append(input, encodeCommand(arguments...)...), applyToModel(model, name, keys, value, expected)
		}
		client.sendInput("%s", input)
		actual := make([]byte, len(expected))
		_, err := io.ReadFull(client.reader, actual)
		require.NoError(t, err)
		require.Equal(t, string(expected), string(actual))
	})
}

func TestStalledKeyDelaysNoOtherKeyAndItsWritesShareRequests(t *testing.T) {
	sockettest.Run(t, testStalledKeyDelaysNoOtherKeyAndItsWritesShareRequests)
}

func testStalledKeyDelaysNoOtherKeyAndItsWritesShareRequests(t *testing.T) {
	f := startFixture(t)
	f.cluster.SetRoute(0, wire.RouteReconfiguring, 0)
	client, hotKey := f.dialServer(), f.cluster.FindKey(0)
	client.sendInput("SET %s 0\nGET %s\n", hotKey, f.cluster.FindKey(2))
	f.cluster.Nodes[2].WaitForRequests(1) // The first SET now has a request of its own.
	for index := 1; index < 100; index++ {
		client.sendInput("SET %s %d\n", hotKey, index)
	}
	client.sendInput("GET %s\nPUT %[1]s a\nPUT %[1]s b\nGET %s\n", hotKey, f.cluster.FindKey(1))
	f.cluster.Nodes[1].WaitForRequests(1)
	f.cluster.SetRoute(0, wire.RouteWritable, 0)
	client.requireLines(`\+OK`, `\$-1`)
	for range 99 {
		client.requireLines(`\+OK`)
	}
	client.requireLines(`\$2`, "99", `\*3`, ":0", ":7", ":3", `\*3`, ":0", ":7", ":4", `\$-1`)
}

func TestCommandsOnFailingKeyShareOneTimeout(t *testing.T) {
	sockettest.Run(t, testCommandsOnFailingKeyShareOneTimeout)
}

func testCommandsOnFailingKeyShareOneTimeout(t *testing.T) {
	f, start := startServer(t, routertest.Start(t, 1), defaultLimits), time.Now()
	f.cluster.SetRoute(0, wire.RouteReconfiguring, 0)
	client := f.dialServer()
	client.sendInput("%s", strings.Repeat("PUT key value\n", 500))
	for range 500 {
		client.requireLines("-TRYAGAIN .*")
	}
	require.InDelta(t, defaultLimits.requestTimeout, time.Since(start), float64(lingerTime))
}

func TestHalfClosedConnectionReceivesAllReplies(t *testing.T) {
	sockettest.Run(t, testHalfClosedConnectionReceivesAllReplies)
}

func testHalfClosedConnectionReceivesAllReplies(t *testing.T) {
	client := startFixture(t).dialServer()
	client.sendInput("SET key value\nGET key\n")
	require.NoError(t, client.socket.(transport.Socket).CloseWrite())
	client.requireLines(`\+OK`, `\$5`, "value")
	client.requireEOF()
}
