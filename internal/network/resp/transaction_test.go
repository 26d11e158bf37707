package resp

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const queued = `\+QUEUED`

func (f *fixture) countRequests() (count int) {
	for _, node := range f.cluster.Nodes {
		count += int(node.RequestCount.Load())
	}
	return count
}

func TestTransactionWithARefusedPartAppliesNothing(t *testing.T) {
	sockettest.Run(t, testTransactionWithARefusedPartAppliesNothing)
}

func testTransactionWithARefusedPartAppliesNothing(t *testing.T) {
	f := startFixture(t)
	client, key := f.dialServer(), f.cluster.FindKey
	for _, refused := range []string{
		"UNKNOWN\n", "GET\n", "MULTI\n", "WATCH key\n", "SCAN 0\n", "EXEC argument\n", "SALVOR.ONCE key \"\"\n",
		string(encodeCommand("HSET", "key", "field", strings.Repeat("v", model.MaxValueSize+1))),
		string(encodeCommand("RPUSH", "key", strings.Repeat("v", model.MaxValueSize), strings.Repeat("v", model.MaxValueSize))),
	} {
		client.sendInput("MULTI\nINCR key\n%sINCR key\nEXEC\n", refused)
		client.requireLines(`\+OK`, queued, "-ERR .*", queued, "-EXECABORT .*")
	}
	client.sendInput("MULTI\nINCR %s\nINCR %s\nEXEC\nWATCH %[1]s %[2]s\nMULTI\nINCR key\nEXEC\n", key(0), key(1))
	client.requireLines(`\+OK`, queued, queued, "-CROSSSLOT .*hash tag.*", "-CROSSSLOT .*", `\+OK`, queued, "-EXECABORT .*WATCH.*")
	client.sendInput("SALVOR.ONCE key id\nMULTI\nINCR key\nDISCARD\nMULTI\nINCR key\nRESET\nMULTI\nPING\nEXEC\nMULTI\nINCR key\n")
	client.requireLines("-ERR .* without MULTI", `\+OK`, queued, `\+OK`, `\+OK`, queued, `\+RESET`, `\+OK`, queued, `\*1`, `\+PONG`, `\+OK`, queued)
	require.Zero(t, f.countRequests())
}

// The nodes of the fixture run each batch in reverse order.
func TestPipelineKeepsTheOrderOfEachKey(t *testing.T) {
	sockettest.Run(t, testPipelineKeepsTheOrderOfEachKey)
}

func testPipelineKeepsTheOrderOfEachKey(t *testing.T) {
	f := startFixture(t)
	ctx, random := t.Context(), rand.New(rand.NewPCG(1, 0))
	pipeline, counters := f.newRedisClient().Pipeline(), map[string]int{}
	var expected []string
	addCommand := func(reply any, words ...any) {
		pipeline.Do(ctx, words...)
		expected = append(expected, fmt.Sprint(reply))
	}
	for range 3000 {
		tag := random.IntN(3)
		a, b := fmt.Sprintf("{%d}%d", tag, random.IntN(6)), fmt.Sprintf("{%d}%d", tag, 6+random.IntN(6))
		switch value := random.IntN(1000); random.IntN(6) {
		case 0:
			counters[a] = value
			addCommand("OK", "SET", a, value)
		case 1:
			counters[a], counters[b] = value, value
			addCommand("OK", "MSET", a, value, b, value)
		case 2:
			counters[a], counters[b] = counters[a]+1, counters[b]+1
			addCommand("OK", "MULTI")
			addCommand("QUEUED", "INCR", a)
			addCommand("QUEUED", "INCR", b)
			addCommand([]int{counters[a], counters[b]}, "EXEC")
		default:
			a = []string{a, b}[value%2]
			counters[a]++
			addCommand(counters[a], "INCR", a)
			addCommand(counters[a], "GET", a)
		}
	}
	commands, err := pipeline.Exec(ctx)
	require.NoError(t, err)
	for index, command := range commands {
		require.Equal(t, expected[index], fmt.Sprint(command.(*redis.Cmd).Val()), "command %d: %v", index, command.Args())
	}
}

func TestCommandsOnOneKeyShareARequestUnlessItIsRefused(t *testing.T) {
	sockettest.Run(t, testCommandsOnOneKeyShareARequestUnlessItIsRefused)
}

func testCommandsOnOneKeyShareARequestUnlessItIsRefused(t *testing.T) {
	f := startFixture(t)
	client := f.dialServer()
	client.sendInput("%s", strings.Repeat("INCR key\n", 100))
	for count := range 100 {
		client.requireLines(":" + strconv.Itoa(count+1))
	}
	require.Less(t, f.countRequests(), 50)
	client.sendInput("INCR key\nSETRANGE key 9999999 x\nINCR key\n")
	client.requireLines(":101", "-ERR .*limit.*", ":102")
}

func TestKeysOfOnePartitionShareARequest(t *testing.T) {
	sockettest.Run(t, testKeysOfOnePartitionShareARequest)
}

func testKeysOfOnePartitionShareARequest(t *testing.T) {
	f := startFixture(t)
	client, other := f.dialServer(), f.cluster.FindKey((f.server.router.FindPartition([]byte("a"))+1)%6)
	for _, test := range [][]string{
		{"MSET {a}1 x %s y {a}2 z", `\+OK`}, {"MGET {a}2 %s {a}3 {a}1", `\*4`, `\$1`, "z", `\$1`, "y", `\$-1`, `\$1`, "x"},
		{"EXISTS {a}1 {a}1 {a}3 %s", ":3"}, {"UNLINK %s {a}1 {a}2 {a}3", ":3"},
	} {
		before := f.countRequests()
		client.sendInput(test[0]+"\n", other)
		client.requireLines(test[1:]...)
		require.Equal(t, 2, f.countRequests()-before, test[0])
	}
	f.cluster.Nodes[f.server.router.FindPartition(other)%3].Intercept(func(*wire.Request) *wire.Response { return &wire.Response{Status: wire.StatusReadOnly} })
	client.sendInput("MSET {a}1 x {a}2 y %s z\n", other)
	client.requireLines("-UNKNOWN MSET was applied to at least 2 of 3 keys: READONLY .*")
}

func TestOpenTransactionDoesNotStallWithoutFreeMemory(t *testing.T) {
	sockettest.Run(t, testOpenTransactionDoesNotStallWithoutFreeMemory)
}

func testOpenTransactionDoesNotStallWithoutFreeMemory(t *testing.T) {
	f := startFixture(t)
	client := f.dialServer()
	client.sendInput("%s", slices.Concat([]byte("MULTI\n"), encodeCommand("SET", "key", strings.Repeat("v", 2*privateBytes))))
	client.requireLines(`\+OK`, queued)
	f.server.sharedBytes.Add(defaultLimits.sharedBytes)
	defer f.server.sharedBytes.Add(-defaultLimits.sharedBytes)
	client.sendInput("PING\nEXEC\n")
	client.requireLines(queued, `\*2`, `\+OK`, `\+PONG`)
}
