package api

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

func TestTextRoundTripsEveryByteString(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		original := append(Text(rapid.String().Draw(t, "runes")), rapid.SliceOf(rapid.Byte()).Draw(t, "bytes")...)
		var decoded Text
		require.NoError(t, decoded.UnmarshalText([]byte(original.String())))
		require.Equal(t, string(original), string(decoded))
	})
}

func TestUnmarshalTextKeepsUnescapedBytes(t *testing.T) {
	for escaped, expected := range map[string]string{"a\xffb": "a\xffb", "a\nb": "a\nb", `"a\"`: `"a"`, `\u00e9\xe9`: "é\xe9"} {
		var decoded Text
		require.NoError(t, decoded.UnmarshalText([]byte(escaped)))
		require.Equal(t, expected, string(decoded))
	}
	require.ErrorContains(t, new(Text).UnmarshalText([]byte(`a\`)), "invalid escape sequence")
}
