package router

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestUndeliverableRequestIsUnavailableWithoutALeader(t *testing.T) {
	refuse := func(request *wire.Request) *wire.Response {
		return &wire.Response{ID: request.ID, Status: wire.StatusWrongNode}
	}
	for name, loseServer := range map[string]func(*routertest.Cluster){
		"no route":       func(cluster *routertest.Cluster) { cluster.SetRoute(0, wire.RouteReconfiguring, 0) },
		"stopped node":   func(cluster *routertest.Cluster) { cluster.Nodes[0].Stop() },
		"silent node":    func(cluster *routertest.Cluster) { cluster.Nodes[0].Freeze() },
		"restarted node": func(cluster *routertest.Cluster) { cluster.Nodes[0].Intercept(refuse) },
	} {
		sockettest.RunSubtest(t, name, func(t *testing.T) {
			cluster, router := startRouter(t)
			loseServer(cluster)
			cluster.SetRoute(5, wire.RouteUnavailable, 0)
			waitForRoute(t, router, 5, wire.RouteUnavailable)
			for _, member := range cluster.Members {
				member.Freeze()
			}
			err := executeRequest(t, router, newGet(cluster.FindKey(0)))
			require.ErrorIs(t, err, ErrUnavailable)
			require.ErrorIs(t, err, errLeaderless)
			require.NoError(t, executeRequest(t, router, newSet(cluster.FindKey(1))))
		})
	}
}

func TestSentWriteIsNeverUnavailableWithoutALeader(t *testing.T) {
	sockettest.Run(t, testSentWriteIsNeverUnavailableWithoutALeader)
}

func testSentWriteIsNeverUnavailableWithoutALeader(t *testing.T) {
	cluster, router := startRouter(t)
	cluster.Nodes[0].Freeze()
	outcome := submitRequest(t, router, newSet(cluster.FindKey(0)))
	cluster.Nodes[0].WaitForRequests(1)
	cluster.SetLeader("")
	require.ErrorIs(t, executeRequest(t, router, newGet(cluster.FindKey(0))), errLeaderless)
	router.Close()
	require.ErrorIs(t, routertest.Receive(t, outcome), ErrUnknown)
}

func TestRequestOutlastsASlowElection(t *testing.T) {
	sockettest.Run(t, testRequestOutlastsASlowElection)
}

func testRequestOutlastsASlowElection(t *testing.T) {
	cluster, router := startRouter(t)
	electedAt := time.Now().Add(leaderlessTimeout + 500*time.Millisecond)
	cluster.Nodes[0].Intercept(func(request *wire.Request) *wire.Response {
		if time.Now().Before(electedAt) {
			return &wire.Response{ID: request.ID, Status: wire.StatusTryAgain}
		}
		return &wire.Response{ID: request.ID}
	})
	cluster.SetLeader("")
	require.NoError(t, executeRequest(t, router, newGet(cluster.FindKey(0))))
}

// A primary at its decree limit refuses each attempt only after that has expired.
func TestRefusedWriteWithoutALeaderGetsNoLateAttempt(t *testing.T) {
	sockettest.Run(t, testRefusedWriteWithoutALeaderGetsNoLateAttempt)
}

func testRefusedWriteWithoutALeaderGetsNoLateAttempt(t *testing.T) {
	cluster, router := startRouter(t)
	var isRefused atomic.Bool
	cluster.Nodes[0].Intercept(func(request *wire.Request) *wire.Response {
		if isRefused.Swap(true) {
			return nil
		}
		time.Sleep(time.Millisecond) // Less than maxRefusalDelay of the timeout is then left.
		return &wire.Response{ID: request.ID, Status: wire.StatusTryAgain}
	})
	cluster.SetLeader("")
	require.Eventually(t, func() bool {
		router.mutex.Lock()
		defer router.mutex.Unlock()
		return router.isLeaderless()
	}, routertest.SimulatedTimeout, probeInterval)
	request := newSet(cluster.FindKey(0))
	request.Timeout = 2 * AttemptDuration
	startedAt := time.Now()
	require.ErrorIs(t, executeRequest(t, router, request), ErrUnavailable)
	require.Equal(t, request.Timeout, time.Since(startedAt), "the write waits for a new route until its timeout")
}

func TestPauseOfTheProcessIsNoSignOfAMissingLeader(t *testing.T) {
	sockettest.Run(t, testPauseOfTheProcessIsNoSignOfAMissingLeader)
}

func testPauseOfTheProcessIsNoSignOfAMissingLeader(t *testing.T) {
	cluster, router := startRouter(t)
	cluster.SetRoute(0, wire.RouteReconfiguring, 0)
	waitForRoute(t, router, 0, wire.RouteReconfiguring)
	submitRequest(t, router, newGet(cluster.FindKey(0)))
	router.mutex.Lock()
	defer router.unlockAndNotify()
	call, now := router.timers[0].call, time.Now()
	call.attemptsStart -= probeInterval

	router.subscription.leaderSeenAt, router.subscription.watchedAt = now.Add(-time.Minute), now.Add(-time.Minute)
	require.False(t, router.isLeaderless(), "a timeout precedes the first check after the pause")

	s := &subscription{router: router, leaderSeenAt: now, watchedAt: now}
	resumedAt := now.Add(time.Minute)
	for now = resumedAt; ; {
		delay := s.checkLeader(now)
		if len(router.timers) == 0 {
			break
		}
		now = now.Add(delay)
		require.Less(t, now.Sub(resumedAt), maxElectionDuration)
	}
	require.Equal(t, maxElectionDuration-maxWatchGap, now.Sub(resumedAt))
	require.ErrorIs(t, call.err, errLeaderless)
}
