package resp

import (
	"fmt"
	"maps"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestGoRedisWorksWithDefaultOptions(t *testing.T) {
	sockettest.Run(t, testGoRedisWorksWithDefaultOptions)
}

func testGoRedisWorksWithDefaultOptions(t *testing.T) {
	client, ctx := newRedisClient(t, &redis.Options{Addr: startFixture(t).address}), t.Context()
	require.NoError(t, client.Set(ctx, "key\x00\r\n", "value\xff", 0).Err())
	require.NoError(t, client.Set(ctx, "empty", "", 0).Err())
	require.ErrorIs(t, client.Get(ctx, "missing").Err(), redis.Nil)
	require.Equal(t, []any{"value\xff", nil, ""}, client.MGet(ctx, "key\x00\r\n", "missing", "empty").Val())
	require.EqualValues(t, 2, client.Exists(ctx, "empty", "missing", "empty").Val())
	require.EqualValues(t, 1, client.Del(ctx, "empty", "missing", "empty").Val())
	receipt, err := client.Do(ctx, "PUT", "key", "value").Int64Slice()
	require.NoError(t, err)
	require.Equal(t, []int64{int64(model.KeyMap{Hash: model.KeyHashSlot, PartitionCount: 6}.FindPartition([]byte("key"))), routertest.Ballot, 5}, receipt)
	require.ErrorContains(t, client.Set(ctx, "key", make([]byte, 8<<20), 0).Err(), "limit is 1048576")
	require.Contains(t, client.Info(ctx).Val(), "redis_version:")
}

// go-redis writes a whole pipeline before it reads, and here both directions exceed the socket buffers.
func TestGoRedisPipelineExceedsSocketBuffers(t *testing.T) {
	sockettest.Run(t, testGoRedisPipelineExceedsSocketBuffers)
}

func testGoRedisPipelineExceedsSocketBuffers(t *testing.T) {
	f := startServer(t, routertest.Start(t, 6), defaultLimits)
	value := strings.Repeat("v", 32<<10)
	commands, err := f.newRedisClient().Pipelined(t.Context(), func(pipeline redis.Pipeliner) error {
		for index := range 1000 {
			pipeline.Set(t.Context(), fmt.Sprint(index), value, 0)
			pipeline.Get(t.Context(), fmt.Sprint(index))
		}
		return nil
	})
	require.NoError(t, err)
	for pair := range slices.Chunk(commands, 2) {
		require.Equal(t, value, pair[1].(*redis.StringCmd).Val())
	}
}

func TestMGetReplyIsBounded(t *testing.T) {
	sockettest.Run(t, testMGetReplyIsBounded)
}

func testMGetReplyIsBounded(t *testing.T) {
	client, ctx := startServer(t, routertest.Start(t, 6), defaultLimits).newRedisClient(), t.Context()
	require.NoError(t, client.Set(ctx, "large", make([]byte, model.MaxValueSize), 0).Err())
	require.Len(t, client.MGet(ctx, slices.Repeat([]string{"missing"}, 5000)...).Val(), 5000)
	require.ErrorContains(t, client.MGet(ctx, slices.Repeat([]string{"large"}, 5000)...).Err(), "a transaction reads at most")

	// Each partition's share is within that limit.
	keyMap, keyOfPartition := model.KeyMap{Hash: model.KeyHashSlot, PartitionCount: 6}, map[model.PartitionID]string{}
	for index := 0; len(keyOfPartition) < keyMap.PartitionCount; index++ {
		keyOfPartition[keyMap.FindPartition(fmt.Append(nil, index))] = fmt.Sprint(index)
	}
	keys := slices.Collect(maps.Values(keyOfPartition))
	for _, key := range keys {
		require.NoError(t, client.Set(ctx, key, make([]byte, model.MaxValueSize), 0).Err())
	}
	require.ErrorContains(t, client.MGet(ctx, slices.Repeat(keys, 12)...).Err(), "reply is larger")
}

func TestRedisToolsWork(t *testing.T) {
	if _, err := exec.LookPath("redis-benchmark"); err != nil {
		t.Skip("redis-tools is not installed")
	}
	host, port, err := net.SplitHostPort(startFixture(t).address)
	require.NoError(t, err)
	runTool := func(input, tool string, arguments ...string) string {
		command := exec.CommandContext(t.Context(), tool, append([]string{"-h", host, "-p", port}, arguments...)...)
		command.Stdin = strings.NewReader(input)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	require.Equal(t, "OK\nvalue\n", runTool("SET key value\nGET key\n", "redis-cli"))
	require.Equal(t, "value\n\n", runTool("", "redis-cli", "-3", "MGET", "key", "missing"))
	require.Contains(t, runTool("SET other value\r\n", "redis-cli", "--pipe"), "errors: 0, replies: 1")
	require.Equal(t, "other\n", runTool("", "redis-cli", "--scan", "--pattern", "o*"))
	for _, depth := range []string{"1", "16"} {
		output := runTool("", "redis-benchmark", "-t", "set,get", "-n", "2000", "-P", depth, "-q")
		require.Equal(t, 2, strings.Count(output, "requests per second"), output)
	}
}
