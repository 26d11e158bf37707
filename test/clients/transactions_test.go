package clients

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

func runProgram(t *testing.T, program string, arguments ...string) string {
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err, "%s", output)
	return strings.TrimSpace(string(output))
}

// runGoRedisTransactions does what the scripts testdata/transactions.* do.
func runGoRedisTransactions(t *testing.T, address, mode, tag string) string {
	client := redis.NewUniversalClient(&redis.UniversalOptions{Addrs: []string{address}, IsClusterMode: mode == "cluster"})
	defer client.Close()
	ctx, key, events := t.Context(), "parcel:{"+tag+"}", "parcel:{"+tag+"}:events"
	var results [][]any
	addResult := func(run func(func(redis.Pipeliner) error) ([]redis.Cmder, error), commands ...[]any) {
		var replies []any
		executed, err := run(func(pipeline redis.Pipeliner) error {
			for _, command := range commands {
				pipeline.Do(ctx, command...)
			}
			return nil
		})
		for index := 0; index < len(executed) && !errors.Is(err, redis.TxFailedErr); index++ {
			require.NoError(t, err)
			replies = append(replies, executed[index].(*redis.Cmd).Val())
		}
		results = append(results, replies)
	}
	addResult(func(queue func(redis.Pipeliner) error) ([]redis.Cmder, error) { return client.Pipelined(ctx, queue) },
		[]any{"rpush", events, "created"}, []any{"hset", key, "status", "created"}, []any{"incr", key + ":count"})
	for range 2 {
		addResult(func(queue func(redis.Pipeliner) error) ([]redis.Cmder, error) { return client.TxPipelined(ctx, queue) },
			[]any{"SALVOR.ONCE", key, "scan-1"}, []any{"rpush", events, "sorted"}, []any{"hset", key, "status", "sorted"})
	}
	for _, hasConflict := range []bool{true, false} {
		require.NoError(t, client.Watch(ctx, func(watcher *redis.Tx) error {
			if hasConflict {
				require.NoError(t, client.HSet(ctx, key, "status", "held").Err())
			}
			addResult(func(queue func(redis.Pipeliner) error) ([]redis.Cmder, error) { return watcher.TxPipelined(ctx, queue) }, []any{"rpush", events, "delivered"})
			return nil
		}, key))
	}
	encoded, err := json.Marshal(results)
	require.NoError(t, err)
	return string(encoded)
}

// Each library sends a pipeline, a transaction with an idempotency ID twice, and one with a watch that fails and then holds.
func TestParcelTransactionsOfStockLibraries(t *testing.T) {
	c := startClusterWithTLS(t, 1, false)
	address := c.Config.Nodes[0].ClientAddress
	for _, library := range libraries {
		for _, mode := range []string{"cluster", "standalone"} {
			t.Run(library.name+"/"+mode, func(t *testing.T) {
				var output string
				switch tag := library.name + mode; {
				case library.isSkipped():
					t.Skip("run testdata/install")
				case library.name == "go-redis":
					output = runGoRedisTransactions(t, address, mode, tag)
				case library.name == "redis-py":
					output = runProgram(t, python, "testdata/transactions.py", getPort(address), mode, tag)
				default:
					output = runProgram(t, "node", "testdata/transactions.js", getPort(address), mode, tag, library.name)
				}
				require.Equal(t, "[[1,1,1],[1,2,0],[0,2,0],null,[3]]", output)
			})
		}
	}
}

func TestParcelExampleStoresAResentScanOnce(t *testing.T) {
	if (library{installedPath: python}).isSkipped() {
		t.Skip("run testdata/install")
	}
	proxy := startLossyProxy(t, startClusterWithTLS(t, 1, false).Config.Nodes, "EXEC")
	require.Equal(t, "b'loaded' [b'a oslo sorted', b'b oslo loaded'] b'2'", runProgram(t, python, "testdata/parcel_example.py", getPort(proxy.addresses[0])))
	require.EqualValues(t, 8, proxy.commandCount.Load(), "the example has 7 transactions, and the library resends the first")
}

func TestValkeyToolsWork(t *testing.T) {
	if _, err := exec.LookPath("valkey-benchmark"); err != nil && os.Getenv("CI") != "true" {
		t.Skip("valkey-benchmark is not installed")
	}
	c := startClusterWithTLS(t, 1, false)
	address := c.Config.Nodes[0].ClientAddress
	const tests = "ping,set,get,incr,lpush,rpush,lpop,rpop,sadd,hset,spop,zadd,zpopmin,lrange,mset,mget"
	for _, flags := range []string{"", "--cluster", "-r 1000 -P 8 -3"} {
		output := runProgram(t, "valkey-benchmark", append(strings.Fields(flags), "-p", getPort(address), "-n", "400", "-c", "8", "--csv", "-t", tests)...)
		require.Equal(t, 1+21, strings.Count("\n"+output, "\n\""), output)
	}
	runProgram(t, "valkey-benchmark", "-p", getPort(address), "-n", "10", "-t", "sadd,zadd")
	output := runProgram(t, "valkey-cli", "-p", getPort(address), "--bigkeys")
	for _, typeName := range []string{"string", "list", "hash", "set", "zset"} {
		require.Regexp(t, `Biggest +`+typeName+` found`, output)
	}
	for _, commandLine := range []string{"status", "drain n0"} { // The second leaves the node without slots.
		require.NoError(t, c.runSalvor(commandLine))
		for _, seed := range []string{address, c.Config.Nodes[0].GetClusterClientAddress()} {
			c.waitForSuccess(func() error {
				if output, err := exec.CommandContext(t.Context(), "valkey-cli", "--cluster", "check", seed).CombinedOutput(); err != nil ||
					!strings.Contains(string(output), "All nodes agree") || !strings.Contains(string(output), "All 16384 slots covered") {
					return fmt.Errorf("after %s: %s%w", commandLine, output, err)
				}
				return nil
			})
		}
	}
	require.Equal(t, "OK", runProgram(t, "valkey-cli", "-c", "-p", getPort(c.Config.Nodes[1].GetClusterClientAddress()), "SET", "foo", "value"))
}
