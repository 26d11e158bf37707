package command

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The expected results are those of SCAN MATCH in Valkey.
func TestGlobReadsAClassAsValkeyDoes(t *testing.T) {
	for _, example := range []struct {
		pattern, key string
		isMatch      bool
	}{
		{`[a-]`, "_", true}, {`[a-]`, "-", false}, {`[a-]x`, "x", true}, {`[-a]`, "-", true}, {`[a\-]`, "-", true},
		{`[\a-c]`, "b", false}, {`[\a-c]`, "-", true}, {`[A-\c]`, "B", true}, {`[A-\c]`, "b", false}, {`[A-\c]`, "c", true},
		{`*`, "", true}, {`**`, "", false}, {``, "", true}, {`**`, "a", true},
	} {
		require.Equal(t, example.isMatch, matchGlob([]byte(example.pattern), []byte(example.key)), "%+v", example)
	}
}
