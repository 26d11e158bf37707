package resp

import (
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestGoRedisResendsNoPipeline(t *testing.T) {
	sockettest.Run(t, testGoRedisResendsNoPipeline)
}

func testGoRedisResendsNoPipeline(t *testing.T) {
	f := startFixture(t)
	f.cluster.SetRoute(0, wire.RouteReadOnly, 0)
	f.server.sharedBytes.Add(defaultLimits.sharedBytes)
	defer f.server.sharedBytes.Add(-defaultLimits.sharedBytes)
	ctx, key := t.Context(), string(f.cluster.FindKey(1))
	for _, options := range []*redis.Options{{Addr: f.address}, {Addr: f.address, DisableIdentity: true, Protocol: 2}} {
		client := newRedisClient(t, options)
		defer client.Close()
		for prefix, valueSize := range map[string]int{"READONLY": 1, "TRYAGAIN": 2 * privateBytes} {
			require.NoError(t, client.Set(ctx, key, "value", 0).Err())
			pipeline := client.Pipeline()
			refused := pipeline.Do(ctx, "PUT", f.cluster.FindKey(0), make([]byte, valueSize))
			read, deletion := pipeline.Get(ctx, key), pipeline.Del(ctx, key)
			_, _ = pipeline.Exec(ctx)
			require.True(t, redis.HasErrorPrefix(refused.Err(), prefix), refused.Err())
			require.Equal(t, "value", read.Val())
			require.EqualValues(t, 1, deletion.Val())
		}
	}
}

func TestOnlyUnsafeResendsChangeAPrefix(t *testing.T) {
	sockettest.Run(t, testOnlyUnsafeResendsChangeAPrefix)
}

func testOnlyUnsafeResendsChangeAPrefix(t *testing.T) {
	f := startServer(t, routertest.Start(t, 1), defaultLimits)
	f.cluster.SetRoute(0, wire.RouteReconfiguring, 0)
	for library, pipelined := range map[string]string{`""`: "-TRYAGAIN .*", "redis-py": "-TRYAGAIN: .*"} {
		client := f.dialServer()
		client.sendInput("CLIENT SETINFO LIB-NAME %s\nSET key value\nPING\n", library)
		client.requireLines(`\+OK`, pipelined, `\+PONG`)
		client.sendInput("SET key value\n")
		client.requireLines("-TRYAGAIN .*")
	}
}

// The cluster client of ioredis resends a refused command 100 ms later, to any node, whether or not it was in a pipeline.
func TestIORedisGetsNoResendablePrefix(t *testing.T) {
	sockettest.Run(t, testIORedisGetsNoResendablePrefix)
}

func testIORedisGetsNoResendablePrefix(t *testing.T) {
	f := startServer(t, routertest.Start(t, 1), defaultLimits)
	f.cluster.SetRoute(0, wire.RouteReconfiguring, 0)
	client := f.dialServer()
	client.sendInput("CLIENT SETINFO LIB-NAME ioredis\nSET key value\nPING\n")
	client.requireLines(`\+OK`, "-TRYAGAIN: .*", `\+PONG`)
	client.sendInput("SET key value\n")
	client.requireLines("-TRYAGAIN: .*")
}

// go-redis 9.7 reads no further reply of a transaction whose first is an error.
func TestGoRedisLearnsOfRefusedMultiFromExec(t *testing.T) {
	sockettest.Run(t, testGoRedisLearnsOfRefusedMultiFromExec)
}

func testGoRedisLearnsOfRefusedMultiFromExec(t *testing.T) {
	client := startFixture(t).dialServer()
	client.sendInput("%sSET key value\nEXEC\nEXISTS key\nSELECT 1\nMULTI\nEXEC\n", encodeCommand("multi", "argument"))
	client.requireLines(`\+OK`, inTransaction, "-EXECABORT .*", ":0", "-ERR .*", `\+OK`, "-EXECABORT .*")
}

func TestEveryOtherCommandAnswersNoAuth(t *testing.T) {
	sockettest.Run(t, testEveryOtherCommandAnswersNoAuth)
}

func testEveryOtherCommandAnswersNoAuth(t *testing.T) {
	client := startSecureServer(t, defaultLimits).dialServer()
	for _, command := range []string{"RESET", "EXEC", "DISCARD", "FLUSHALL", "GET", "MULTI\nGET key\nEXEC"} {
		client.sendInput("%s\n", command)
		client.requireLines(slices.Repeat([]string{"-NOAUTH .*"}, 1+strings.Count(command, "\n"))...)
	}
	client.sendInput("%s", encodeCommand("multi"))
	client.requireLines("-NOAUTH .*")
	client.requireEOF()
}

func TestCommandLimitCountsOnlyArguments(t *testing.T) {
	sockettest.Run(t, testCommandLimitCountsOnlyArguments)
}

func testCommandLimitCountsOnlyArguments(t *testing.T) {
	f := startServer(t, routertest.Start(t, 1), defaultLimits)
	client, key := f.dialServer(), strings.Repeat("k", maxCommandBytes/maxArgumentCount-1)
	client.sendInput("%s", encodeCommand(append([]string{"EXISTS"}, slices.Repeat([]string{key}, maxArgumentCount)...)...))
	client.requireLines("-ERR invalid request: transaction has .*") // The parser has accepted it.
}
