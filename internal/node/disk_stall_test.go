package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallTimeoutFollowsTheLastCommit(t *testing.T) {
	for lastCommitDuration, expectedTimeout := range map[time.Duration]time.Duration{0: 6 * time.Second, 8 * time.Second: 24 * time.Second} {
		var n Node
		n.env.StallTimeout, n.env.LastCommitDuration = 3*time.Second, lastCommitDuration
		n.log.stalledTickCount = int(expectedTimeout / TickInterval)
		require.False(t, n.isDiskStalled())
		n.log.stalledTickCount++
		require.True(t, n.isDiskStalled())
	}
}
