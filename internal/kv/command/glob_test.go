package command

import (
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

func matchGlob(pattern, key []byte) bool { return compileGlob(pattern).MatchKey(key) }

func TestGlobAgreesWithPathMatch(t *testing.T) {
	elements := rapid.SampledFrom([]string{"*", "?", "a", "b", `\*`, "[ab]", "[^a]", "[a-c]", `[\]b]`})
	propertytest.Check(t, func(t *rapid.T) {
		pattern := strings.Join(rapid.SliceOfN(elements, 0, 5).Draw(t, "pattern"), "")
		for _, key := range rapid.SliceOfN(rapid.StringMatching(`[abc*\]]{0,6}`), 20, 20).Draw(t, "keys") {
			expected, err := path.Match(pattern, key)
			require.NoError(t, err)
			require.Equal(t, expected, matchGlob([]byte(pattern), []byte(key)), "key %q", key)
		}
	})
}

func FuzzMatchGlob(f *testing.F) {
	f.Add([]byte(`a*[^b-\]]?\`), []byte("a\xffcd\\"))
	f.Fuzz(func(t *testing.T, pattern, key []byte) {
		if matchGlob(pattern, key) {
			require.True(t, matchGlob(append([]byte("*"), pattern...), append([]byte("prefix"), key...)))
		}
		var escaped []byte
		for _, value := range key {
			escaped = append(escaped, '\\', value)
		}
		require.True(t, matchGlob(escaped, key))
	})
}
