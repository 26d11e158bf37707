package client

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// A field stores the text of its argument, and an increment by an integer accepts no exponent.
func TestFloatArgumentHasNoExponent(t *testing.T) {
	for expected, argument := range map[string]any{
		"1234567.5": 1234567.5, "21000000": 21e6, "0.00001": 1e-5, "0.1": float32(0.1), "+Inf": math.Inf(1), "-7": -7,
	} {
		text, isValid := formatArgument(argument)
		require.True(t, isValid)
		require.Equal(t, expected, string(text))
	}
}
