package consensus

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestLinkCheckFindsFollowersThatCannotDialEachOther(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testLinkCheckFindsFollowersThatCannotDialEachOther)
}

func testLinkCheckFindsFollowersThatCannotDialEachOther(t *testing.T) {
	g := newGroup(t, 3)
	var cutLink atomic.Value
	for _, name := range g.names {
		config := g.createConfig(name)
		dial := config.Dial
		config.Dial = func(ctx context.Context, target, address string) (net.Conn, error) {
			if cutLink.Load() == [2]string{name, target} {
				return nil, errors.New("the link is cut")
			}
			return dial(ctx, target, address)
		}
		g.startWithConfig(config)
	}
	leader, _ := g.waitForLeader()
	followers := g.getOthers(leader.config.Name)
	waitUntil(t, "the followers reach each other", func() bool {
		unreached := leader.CheckLinks(followers)
		return len(unreached[followers[0]])+len(unreached[followers[1]]) == 0
	})
	cutLink.Store([2]string(followers))
	require.Equal(t, followers[1:], leader.CheckLinks(followers)[followers[0]])
}
