package resp

import "testing"

func TestTransactionAfterARefusedWatchThatTheClientHasRead(t *testing.T) {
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
	client := startFixture(t).dialServer()
	client.sendInput("CLIENT SETINFO LIB-NAME redis-py\nWATCH\nMULTI\nPING\nEXEC\n")
	client.requireLines(`\+OK`, "-ERR .*", `\+OK`, queued, "-EXECABORT .*")
}
