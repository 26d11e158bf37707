package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestSearchForALeaderReusesItsConnections(t *testing.T) {
	sockettest.Run(t, testSearchForALeaderReusesItsConnections)
}

func testSearchForALeaderReusesItsConnections(t *testing.T) {
	cluster := routertest.Start(t, 6)
	cluster.SetLeader("")
	newRouter(t, cluster, testConfig).Start()
	routertest.WaitUntil(t, func() bool {
		_, redirectCount := cluster.Members[1].GetCounts()
		return int64(redirectCount) > cluster.AcceptedCount.Load()
	})
}

func TestFollowerThatStillNamesALostLeaderIsNotDialed(t *testing.T) {
	sockettest.Run(t, testFollowerThatStillNamesALostLeaderIsNotDialed)
}

func testFollowerThatStillNamesALostLeaderIsNotDialed(t *testing.T) {
	_, router := startRouter(t)
	longAgo, recently, redirect := time.Now().Add(-time.Hour), time.Now().Add(time.Hour), &wire.Redirect{Leader: "m0"}
	s := &subscription{router: router, searchStart: longAgo, leaderRepliedAt: recently}
	require.False(t, s.needsFollower(redirect, longAgo), "the leader has just replied")
	s.leaderRepliedAt = longAgo
	require.False(t, s.needsFollower(redirect, recently), "the leader is new")
	require.True(t, s.needsFollower(redirect, longAgo))
}
