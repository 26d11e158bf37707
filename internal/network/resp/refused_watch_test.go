package resp

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
)

func TestTransactionAfterARefusedWatchThatTheClientHasRead(t *testing.T) {
	sockettest.Run(t, testTransactionAfterARefusedWatchThatTheClientHasRead)
}

func testTransactionAfterARefusedWatchThatTheClientHasRead(t *testing.T) {
	f := startFixture(t)
	for library, expected := range map[string]string{"redis-py": `\*1`, "go-redis(,go1.26)": `\*1`, "ioredis": "-EXECABORT .*"} {
		client := f.dialServer()
		client.sendInput("CLIENT SETINFO LIB-NAME %s\nWATCH\n", library)
		client.requireLines(`\+OK`, "-ERR .*")
		client.sendInput("MULTI\nPING\nEXEC\n")
		client.requireLines(`\+OK`, queued, expected)
	}
}

func TestRefusedWatchDiscardsTheTransactionThatWasSentWithIt(t *testing.T) {
	sockettest.Run(t, testRefusedWatchDiscardsTheTransactionThatWasSentWithIt)
}

func testRefusedWatchDiscardsTheTransactionThatWasSentWithIt(t *testing.T) {
	client := startFixture(t).dialServer()
	client.sendInput("CLIENT SETINFO LIB-NAME redis-py\nWATCH\nMULTI\nPING\nEXEC\n")
	client.requireLines(`\+OK`, "-ERR .*", `\+OK`, queued, "-EXECABORT .*")
}

func TestTransactionAfterARefusedWatchOfAnUnnamedLibrary(t *testing.T) {
	sockettest.Run(t, testTransactionAfterARefusedWatchOfAnUnnamedLibrary)
}

func testTransactionAfterARefusedWatchOfAnUnnamedLibrary(t *testing.T) {
	client := startFixture(t).dialServer()
	client.sendInput("WATCH\n")
	client.requireLines("-ERR .*")
	client.sendInput("MULTI\nPING\nEXEC\n")
	client.requireLines(`\+OK`, queued)
	reply, err := client.reader.ReadString('\n')
	require.NoError(t, err)
	knownbug.ExpectSymptom(t, 3013, strings.HasPrefix(reply, "-EXECABORT"), "the next, unrelated transaction is discarded")
}
