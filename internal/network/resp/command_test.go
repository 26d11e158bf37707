package resp

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestAppliedWriteReturnsItsPreviousValueWithoutFreeMemory(t *testing.T) {
	spec, err := findCommand([]byte("SET"), 3)
	require.NoError(t, err)
	value := make([]byte, 2*privateBytes)
	for prefix, response := range map[string]*wire.Response{
		"$":         {Found: true, Value: value, Decree: 1},
		"-TRYAGAIN": {Found: true, Value: value, Verdict: wire.VerdictFails},
	} {
		write := &command{spec: spec, arguments: make([][]byte, 2)}
		write.Values = make([][]byte, 1)
		write.recordOutcome(0, response, nil, &memoryAccount{server: &Server{}})
		require.Equal(t, prefix, string(write.appendReply(nil)[:len(prefix)]))
	}
}
