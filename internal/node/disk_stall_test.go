package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestStallTimeoutFollowsTheLastCommit(t *testing.T) {
	for lastCommitDuration, expectedTimeout := range map[time.Duration]time.Duration{0: 6 * time.Second, 8 * time.Second: 24 * time.Second} {
		n := newNode(nil, Options{})
		n.appendRecord(&model.LogHeader{}, nil)
		n.env.StallTimeout, n.env.LastCommitDuration = 3*time.Second, lastCommitDuration
		n.pipeline.Tick(expectedTimeout)
		require.False(t, n.isDiskStalled())
		n.pipeline.Tick(TickInterval)
		require.True(t, n.isDiskStalled())
	}
}
