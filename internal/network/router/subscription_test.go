package router

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func waitForSubscribers(t *testing.T, cluster *routertest.Cluster, expected [3]int) {
	routertest.WaitUntil(t, func() bool {
		var actual [3]int
		for index, member := range cluster.Members {
			actual[index], _ = member.GetCounts()
		}
		return actual == expected
	})
}

func TestSubscriptionFollowsLeader(t *testing.T) {
	sockettest.Run(t, testSubscriptionFollowsLeader)
}

func testSubscriptionFollowsLeader(t *testing.T) {
	cluster, router := startRouter(t)
	waitForSubscribers(t, cluster, [3]int{1, 0, 0})
	cluster.SetLeader("m2")
	waitForSubscribers(t, cluster, [3]int{0, 0, 1})
	cluster.SetRoute(0, wire.RouteUnavailable, 0)
	waitForRoute(t, router, 0, wire.RouteUnavailable)
}

func TestSubscriptionLeavesSilentLeader(t *testing.T) {
	sockettest.Run(t, testSubscriptionLeavesSilentLeader)
}

func testSubscriptionLeavesSilentLeader(t *testing.T) {
	cluster, router := startRouter(t)
	cluster.Members[0].Freeze()
	cluster.SetLeader("m1")
	cluster.SetRoute(0, wire.RouteUnavailable, 0)
	waitForRoute(t, router, 0, wire.RouteUnavailable)
}

func TestIdleRouterKeepsASilentStreamUntilARequest(t *testing.T) {
	sockettest.Run(t, testIdleRouterKeepsASilentStreamUntilARequest)
}

func testIdleRouterKeepsASilentStreamUntilARequest(t *testing.T) {
	router := &Router{lastSubmitTime: clock.Now() - idleTimeout}
	silent := &subscription{router: router, source: &routeStream{leaderOnly: true, ctx: t.Context()}}
	var isSuspected atomic.Bool
	go func() {
		silent.waitForLeaderLoss()
		isSuspected.Store(true)
	}()
	require.Never(t, isSuspected.Load, idleProbeInterval, probeInterval)
	router.mutex.Lock()
	router.lastSubmitTime = clock.Now()
	router.mutex.Unlock()
	time.Sleep(idleProbeInterval)
	synctest.Wait()
	require.True(t, isSuspected.Load())
}

func TestIdleRouterFollowsLeader(t *testing.T) {
	sockettest.Run(t, testIdleRouterFollowsLeader)
}

func testIdleRouterFollowsLeader(t *testing.T) {
	cluster := routertest.Start(t, 6)
	router := newRouter(t, cluster, testConfig)
	router.Start()
	require.True(t, router.subscription.isIdle())
	waitForSubscribers(t, cluster, [3]int{1, 0, 0})
	cluster.Members[0].Freeze()
	cluster.SetLeader("m1")
	cluster.SetRoute(0, wire.RouteUnavailable, 0)
	waitForRoute(t, router, 0, wire.RouteUnavailable)
}

func TestFirstRoutesComeFromFollowerWithoutLeader(t *testing.T) {
	sockettest.Run(t, testFirstRoutesComeFromFollowerWithoutLeader)
}

func testFirstRoutesComeFromFollowerWithoutLeader(t *testing.T) {
	cluster := routertest.Start(t, 6)
	cluster.SetLeader("")
	cluster.Members[1].Stop()
	cluster.Members[2].Stop()
	router := newRouter(t, cluster, testConfig)
	require.NoError(t, executeRequest(t, router, newSet(cluster.FindKey(0))))

	cluster.SetLeader("m1")
	cluster.Members[1].Start()
	waitForSubscribers(t, cluster, [3]int{0, 1, 0})
}

func TestFollowerSuppliesRoutesOfUnreachableLeader(t *testing.T) {
	sockettest.Run(t, testFollowerSuppliesRoutesOfUnreachableLeader)
}

func testFollowerSuppliesRoutesOfUnreachableLeader(t *testing.T) {
	cluster, router := startRouter(t)
	cluster.Members[0].Stop()
	routertest.WaitUntil(t, func() bool {
		subscriberCount, _ := cluster.Members[0].GetCounts()
		return subscriberCount == 0
	})
	cluster.SetRoute(0, wire.RouteUnavailable, 0)
	waitForRoute(t, router, 0, wire.RouteUnavailable)
}

func TestSubscriptionLeavesIsolatedFollower(t *testing.T) {
	sockettest.Run(t, testSubscriptionLeavesIsolatedFollower)
}

func testSubscriptionLeavesIsolatedFollower(t *testing.T) {
	cluster, router := startRouter(t)
	cluster.Members[2].Stop()
	cluster.Members[0].Stop()
	waitForSubscribers(t, cluster, [3]int{0, 1, 0})
	cluster.SetRoute(0, wire.RouteReconfiguring, 0)
	waitForRoute(t, router, 0, wire.RouteReconfiguring)

	cluster.Members[1].Isolate()
	cluster.Members[2].Start()
	cluster.SetRoute(0, wire.RouteUnavailable, 0)
	waitForRoute(t, router, 0, wire.RouteUnavailable)
	waitForSubscribers(t, cluster, [3]int{0, 0, 1})
}

// A removed member that restarts on an empty data directory may lead a group of its own.
func TestSubscriptionPrefersAListedMemberToAnUnlistedLeader(t *testing.T) {
	sockettest.Run(t, testSubscriptionPrefersAListedMemberToAnUnlistedLeader)
}

func testSubscriptionPrefersAListedMemberToAnUnlistedLeader(t *testing.T) {
	cluster, router := startRouter(t)
	waitForSubscribers(t, cluster, [3]int{1, 0, 0})
	cluster.Members[2].Stop() // It would be unlisted too, and as good a source as the leader.
	router.subscription.directory.UpdateList(&model.MemberList{Index: 9, Members: cluster.Config.Metas[1:2]})
	waitForSubscribers(t, cluster, [3]int{0, 1, 0})
	cluster.Members[1].Stop()
	waitForSubscribers(t, cluster, [3]int{1, 0, 0}) // The list may be outdated.
	cluster.Members[1].Start()
	waitForSubscribers(t, cluster, [3]int{0, 1, 0})
}

func TestCachedRoutesOutliveLeaderlessService(t *testing.T) {
	sockettest.Run(t, testCachedRoutesOutliveLeaderlessService)
}

func testCachedRoutesOutliveLeaderlessService(t *testing.T) {
	cluster, router := startRouter(t)
	for _, member := range cluster.Members {
		member.Stop()
	}
	cluster.SetLeader("")
	waitForSubscribers(t, cluster, [3]int{})
	require.NoError(t, executeRequest(t, router, newSet(cluster.FindKey(0))))

	// A member that restarts alone has the routes of an old snapshot.
	cluster.SetRoute(0, wire.RouteUnavailable, 0)
	cluster.Members[1].Start()
	routertest.WaitUntil(t, func() bool {
		_, redirectCount := cluster.Members[1].GetCounts()
		return redirectCount > 3*int(followerDelay/probeInterval)
	})
	require.NoError(t, executeRequest(t, router, newSet(cluster.FindKey(0))))

	cluster.SetLeader("m1")
	waitForRoute(t, router, 0, wire.RouteUnavailable)
}

func TestInvalidRoutingReplyIsRefused(t *testing.T) {
	sockettest.Run(t, testInvalidRoutingReplyIsRefused)
}

func testInvalidRoutingReplyIsRefused(t *testing.T) {
	_, router := startRouter(t)
	require.NoError(t, router.checkReply(&wire.RoutingReply{}))
	require.ErrorContains(t, router.checkReply(&wire.RoutingReply{PartitionCount: 7}), "cluster file has 6")
	require.Error(t, router.checkReply(&wire.RoutingReply{Routes: []wire.Route{{Partition: 6}}}))
	require.Error(t, router.checkReply(&wire.RoutingReply{Routes: []wire.Route{{State: 9}}}))
}
