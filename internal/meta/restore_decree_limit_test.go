package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
)

// An approval continues above the limit of its rebuild, even if that rebuild heard every node and skipped no term.
func TestDecreeLimitExceedsThatOfEachEarlierRebuild(t *testing.T) {
	for skipCount := range uint64(4) {
		earlier := &metastate.State{TermOffset: skipCount*unknownTermLead + 5}
		later := &metastate.State{TermOffset: earlier.TermOffset + unknownTermLead}
		require.GreaterOrEqual(t, getMinDecreeLimit(later), getMinDecreeLimit(earlier)+rebuildDecreeLead, "skipCount %d", skipCount)
	}
}
