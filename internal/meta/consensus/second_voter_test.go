package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The steps are those that planChange takes for a wiped member.
func TestReadmissionHasASecondVoterUntilTheFormerServerIsRemoved(t *testing.T) {
	current := newFounderConfiguration([]string{"m0", "m1", "m2"}, "m0")
	health := map[string]serverHealth{"m1": {otherID: "m1/1"}, "m1/1": {isCurrent: true}}
	answers, isSilent := func(string) bool { return true }, func(string) bool { return false }
	require.False(t, current.hasSecondVoter("m1", answers))
	for _, expected := range []struct{ ifAnswering, ifSilent bool }{{true, false}, {true, true}, {false, false}} {
		next, found := planChange(current, health)
		require.True(t, found)
		current = current.applyChange(next)
		require.Equal(t, expected.ifAnswering, current.hasSecondVoter("m1", answers), next.reason)
		require.Equal(t, expected.ifSilent, current.hasSecondVoter("m1", isSilent), next.reason)
		require.False(t, current.hasSecondVoter("m2", answers))
	}
}
