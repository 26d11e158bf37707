package resp

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

func FuzzCommandOptions(f *testing.F) {
	for _, line := range []string{"SET k v IFEQ w GET PX 5", "PUT k v nx keepttl", "SETEX k 1 v", "PEXPIREAT k -1 XX LT", "DELIFEQ k v", "PERSIST k"} {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		words := bytes.Split(line, []byte(" "))
		spec, err := findCommand(words[0], len(words)-1)
		parsed := &command{spec: spec, arguments: words[1:]}
		if err != nil || spec.parse == nil || spec.parse(parsed) != nil {
			return
		}
		require.NoError(t, parsed.options.Validate(spec.operation))
		if spec.operation == wire.OperationSet {
			require.Len(t, parsed.arguments, 2)
		} else {
			require.Len(t, parsed.arguments, 1)
		}
	})
}

func TestAppliedWriteReturnsItsPreviousValueWithoutFreeMemory(t *testing.T) {
	spec, err := findCommand([]byte("SET"), 3)
	require.NoError(t, err)
	value := make([]byte, 2*privateBytes)
	for prefix, response := range map[string]*wire.Response{
		"$":         {Found: true, Value: value, Decree: 1},
		"-TRYAGAIN": {Found: true, Value: value, Verdict: wire.VerdictFails},
	} {
		write := &command{spec: spec, arguments: make([][]byte, 2), values: make([][]byte, 1)}
		write.recordOutcome(0, response, nil, &memoryAccount{server: &Server{}})
		require.Equal(t, prefix, string(write.appendReply(nil)[:len(prefix)]))
	}
}
