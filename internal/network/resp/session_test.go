package resp

import (
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

const (
	inTransaction = "-ERR command not applied: MULTI was refused.*"
	wrongDatabase = "-ERR command not applied: SELECT was refused.*"
)

func TestIncident55NothingRunsAfterRefusedMulti(t *testing.T) {
	sockettest.Run(t, testIncident55NothingRunsAfterRefusedMulti)
}

func testIncident55NothingRunsAfterRefusedMulti(t *testing.T) {
	f := startFixture(t)
	client := f.dialServer()
	client.sendInput("SET source v\n")
	client.requireLines(`\+OK`)
	for _, start := range []string{"MULTI argument", "multi argument", "MULTI 1 2"} {
		for end, reply := range map[string]string{"EXEC": "-EXECABORT .*", "DISCARD": `\+OK`, "RESET": `\+RESET`} {
			client.sendInput("WATCH\n%s\nSET target v EX 60\nDEL source\n", start)
			client.requireLines("-ERR wrong number .*", "-ERR .*MULTI.*", "-ERR .*", inTransaction)
			client.sendInput("%sMULTI\nEXEC argument\nHELLO 3\nSCAN 0\nPUT target v\n%s\nEXISTS source target\nGET target\n",
				encodeCommand("SET", "target", strings.Repeat("v", model.MaxValueSize+1)), end)
			client.requireLines(inTransaction, inTransaction, "-ERR wrong number .*", inTransaction, inTransaction, inTransaction,
				reply, ":1", `\$-1`)
		}
	}
	client.sendInput("EXEC\nDISCARD\nMULTI argument\nQUIT\n")
	client.requireLines("-ERR EXEC without MULTI", "-ERR DISCARD without MULTI", "-ERR .*MULTI", `\+OK`)
	client.requireEOF()
}

func TestIncident55NothingRunsAfterRefusedSelect(t *testing.T) {
	sockettest.Run(t, testIncident55NothingRunsAfterRefusedSelect)
}

func testIncident55NothingRunsAfterRefusedSelect(t *testing.T) {
	client := startFixture(t).dialServer()
	client.sendInput("SELECT 0\nSET key kept\n")
	client.requireLines(`\+OK`, `\+OK`)
	for _, arguments := range []string{"1", "x", "", "0 1", strings.Repeat("0", model.MaxKeySize+1)} {
		client.sendInput("SELECT %s\nSET key lost\nDEL key\nGET key\nSCAN 0\nMULTI\nEXEC\nDEL key\nSELECT 0\nGET key\n", arguments)
		client.requireLines("-ERR .*", wrongDatabase, wrongDatabase, wrongDatabase, wrongDatabase, wrongDatabase, "-EXECABORT .*",
			wrongDatabase, `\+OK`, `\$4`, "kept")
	}
	client.sendInput("MULTI\nSELECT 1\nEXEC\nDEL key\nRESET\nGET key\n")
	client.requireLines(`\+OK`, "-ERR .* not allowed inside a transaction", "-EXECABORT .*", wrongDatabase, `\+RESET`, `\$4`, "kept")
}

func TestRefusalsBeforeAuthenticationOutlastIt(t *testing.T) {
	sockettest.Run(t, testRefusalsBeforeAuthenticationOutlastIt)
}

func testRefusalsBeforeAuthenticationOutlastIt(t *testing.T) {
	f := startSecureServer(t, defaultLimits)
	client := f.dialServer()
	client.sendInput("HELLO 3 AUTH default %s UNSUPPORTED\nPING\nMULTI\nAUTH %[1]s\nDISCARD\nSELECT 1\nAUTH %[1]s\nDEL key\n", f.password)
	client.requireLines("-ERR unsupported .*", "-NOAUTH .*", "-NOAUTH .*", inTransaction, "-NOAUTH .*", "-NOAUTH .*", `\+OK`, wrongDatabase)
	client.sendInput("RESET\nPING\n%s", strings.Repeat("RESET\n", 2*maxUnauthenticatedCommands))
	client.requireLines(`\+RESET`, "-NOAUTH .*")
	for range maxUnauthenticatedCommands - 2 {
		client.requireLines("-NOAUTH .*")
	}
	client.requireEOF()
}

func TestMultiIsRecognizedWithoutMemory(t *testing.T) {
	sockettest.Run(t, testMultiIsRecognizedWithoutMemory)
}

func testMultiIsRecognizedWithoutMemory(t *testing.T) {
	f := startFixture(t)
	f.server.sharedBytes.Add(defaultLimits.sharedBytes)
	defer f.server.sharedBytes.Add(-defaultLimits.sharedBytes)
	c := newConnection(f.server, &memorySocket{input: strings.NewReader("MULTI\r\n")}, f.newEstablishedSocket(), 1, proxyPort)
	c.pipeline.memory.heldBytes.Store(privateBytes)
	require.NoError(t, c.serveCommand())
	require.Equal(t, multiQueuing, c.transaction.phase)
	c.pipeline.waitUntilDrained()
}

func TestRefusedCommandHasNoEffect(t *testing.T) {
	sockettest.Run(t, testRefusedCommandHasNoEffect)
}

func testRefusedCommandHasNoEffect(t *testing.T) {
	f := startFixture(t)
	client := f.dialServer()
	client.sendInput("SET key kept\nDEL key %s\nSET key lost NX XX\nSET key lost GET EX 0\nHELLO 3 AUTH other x\nCLIENT REPLY ON\nMGET key missing\n",
		strings.Repeat("k", model.MaxKeySize+1))
	client.requireLines(`\+OK`, "-ERR key has .*", "-ERR .*", "-ERR .*", "-WRONGPASS .*", "-ERR .*", `\*2`, `\$4`, "kept", `\$-1`)
	for _, input := range []string{"CLIENT REPLY OFF\n", "CLIENT REPLY SKIP\n", "PUT key HTTP/1.1\r\n", "*3\r\n$3\r\nDEL\r\n$3\r\nkey\r\n:1\r\n"} {
		other := f.dialServer()
		other.sendInput("%sDEL key\n", input)
		other.requireLines("-ERR .*")
		other.requireEOF()
	}
	require.Equal(t, 1, f.cluster.GetApplyCount([]byte("key")))
}

func TestGoRedisTransactionAndDatabaseAreRefusedWhole(t *testing.T) {
	sockettest.Run(t, testGoRedisTransactionAndDatabaseAreRefusedWhole)
}

func testGoRedisTransactionAndDatabaseAreRefusedWhole(t *testing.T) {
	f := startServer(t, routertest.Start(t, 6), defaultLimits)
	client, ctx := f.newRedisClient(), t.Context()
	require.NoError(t, client.Set(ctx, "source", "kept", 0).Err())
	_, err := client.TxPipelined(ctx, func(pipeline redis.Pipeliner) error {
		pipeline.Set(ctx, "target", "v", 0)
		return pipeline.Del(ctx, "source", string(f.cluster.FindKey(0)), string(f.cluster.FindKey(1))).Err()
	})
	require.ErrorContains(t, err, "CROSSSLOT")
	other := newRedisClient(t, &redis.Options{Addr: f.address, DB: 1})
	defer other.Close()
	require.Error(t, other.Del(ctx, "source").Err())
	require.Equal(t, []any{"kept", nil}, client.MGet(ctx, "source", "target").Val())
}
