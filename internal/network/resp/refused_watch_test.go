package resp

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
)

func TestTransactionAfterARefusedWatchThatTheClientHasRead(t *testing.T) {
	client := startFixture(t).dialServer()
	client.sendInput("WATCH\n")
	client.requireLines("-ERR .*")
	client.sendInput("MULTI\nPING\nEXEC\n")
	client.requireLines(`\+OK`, queued)
	reply, err := client.reader.ReadString('\n')
	require.NoError(t, err)
	knownbug.ExpectSymptom(t, 3013, strings.HasPrefix(reply, "-EXECABORT"), "the next, unrelated transaction is discarded")
}
