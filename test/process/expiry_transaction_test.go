package process

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteAfterAPastExpiryInOneTransactionCreatesTheKeyAgain(t *testing.T) {
	t.Parallel()
	s := newLossScript(t)
	s.runTransaction("relative", "RPUSH @l a; EXPIRE @l -1; RPUSH @l b")
	s.runTransaction("", "SET @clock x EX 1000; EXISTS @clock") // It waits until the wall clocks agree.
	s.runTransaction("absolute", "RPUSH @l a; EXPIREAT @l 1000; RPUSH @l b")
	for _, tag := range []string{"relative", "absolute"} {
		require.Equal(t, "[b] -1", s.runTransaction(tag, "LRANGE @l 0 -1; TTL @l"), tag)
	}
}
