package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestNodeReportsItsStartWhileTheLoopWaits(t *testing.T) {
	sockettest.Run(t, testNodeReportsItsStartWhileTheLoopWaits)
}

func testNodeReportsItsStartWhileTheLoopWaits(t *testing.T) {
	sent, ctx := make(chan wire.Message), t.Context()
	reportStartDuring(func(message wire.Message) bool {
		select {
		case sent <- message:
			return true
		case <-ctx.Done():
			return false
		}
	}, func() {
		for range 2 {
			require.Equal(t, &wire.Redirect{Term: wire.StartingTerm}, <-sent)
		}
	})
}
