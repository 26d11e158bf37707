package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestOnlyFrequentDelaysKeepASlowNodeImpaired(t *testing.T) {
	for period, staysImpaired := range map[int]bool{1: true, 2: true, 4: false} {
		c := newTestCluster(8)
		c.diskDelays[0] = time.Second
		require.Equal(t, []model.NodeID{0}, c.runFor(historyLength*windowLength))
		var changed []model.NodeID
		for index := range 4 * historyLength {
			c.diskDelays = map[model.NodeID]time.Duration{model.NodeID(index % period): time.Second}
			changed = append(changed, c.runFor(windowLength)...)
		}
		require.Equal(t, staysImpaired, c.IsImpaired(0), "period %d", period)
		require.LessOrEqual(t, len(changed), 1, "period %d", period)
	}
}
