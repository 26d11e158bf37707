package meta

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// rebuildWallTimes has correct and wrong clocks.
var rebuildWallTimes = []int64{0, clockTermOrigin - 1, clockTermOrigin, clockTermOrigin + int64(400*24*time.Hour), math.MaxInt64}

// An approval continues above the limit of its rebuild, even if that rebuild heard every node and skipped no term.
func TestDecreeLimitExceedsThatOfEachEarlierRebuild(t *testing.T) {
	for _, wallTime := range rebuildWallTimes {
		for _, legacySkipCount := range []uint64{0, 1, 3, 100} {
			earlier := &metastate.State{TermOffset: legacySkipCount*legacyTermLead + 5}
			require.Equal(t, model.Decree(legacySkipCount)*rebuildDecreeLead+metastate.UnknownDecreeLead, getMinDecreeLimit(earlier))
			for range 4 {
				later := &metastate.State{TermOffset: skipUnheardTerms(earlier.TermOffset, wallTime)}
				require.GreaterOrEqual(t, later.TermOffset, earlier.TermOffset+legacyTermLead)
				require.GreaterOrEqual(t, getMinDecreeLimit(later), getMinDecreeLimit(earlier)+rebuildDecreeLead)
				require.Less(t, uint64(getMinDecreeLimit(later)), uint64(1<<53))
				require.Less(t, later.TermOffset*model.BallotsPerTerm, uint64(1<<53))
				earlier = later
			}
		}
	}
}

func TestRebuildsThatHearTheSameTermUseDifferentTerms(t *testing.T) {
	const now = clockTermOrigin + int64(400*24*time.Hour)
	for _, heardTerm := range []uint64{5, 3 * legacyTermLead, getClockTerm(now) - 100, getClockTerm(now) + 10*unknownTermLead - 100} {
		require.Equal(t, skipUnheardTerms(heardTerm, now)+240, skipUnheardTerms(heardTerm, now+int64(time.Minute)), "heardTerm %d", heardTerm)
	}
}
