package server

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/meta/consensus"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/discovery"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// The cluster file still lists two members that the group lacks, and no timer runs.
func TestNewLeaderKnowsTheAppliedMembers(t *testing.T) {
	sockettest.Run(t, testNewLeaderKnowsTheAppliedMembers)
}

func testNewLeaderKnowsTheAppliedMembers(t *testing.T) {
	cluster, logger, port := config.NewCluster(1), slog.New(slog.DiscardHandler), 0
	cluster.AddLoopbackProcesses(3, 3, 3, func(int) int { port++; return port })
	s := &metaServer{
		processClock: (&Process{}).newClock(), cluster: cluster, name: "m0", logger: logger, exitSignal: make(exitSignal, 1),
		directory: discovery.NewDirectory(cluster, nil),
	}
	s.service, s.loop.flush = meta.NewService(s, cluster, logger), func() {}
	var err error
	s.loop.run(func() {
		s.member, err = consensus.Start(consensus.Config{
			ClusterID: cluster.ID, Name: "m0", Address: cluster.Metas[0].Address, Locations: cluster.Metas, Members: []string{"m0"}, Logger: logger,
			FS: fault.NewDisk(func() time.Duration { return 0 }).FS(), Listener: newConnListener(&net.TCPAddr{}), GetWallTime: s.GetWallTime,
			CountClients: s.contacts.getCount, GetFirstOwnIndex: s.firstOwnIndex.Load, IsRebuild: metastate.IsRebuildCommand,
			DecodeStamp: metastate.DecodeStamp, DecodeLeaderships: metastate.DecodeLeaderships,
			Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed },
		}, s)
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, s.member.Stop()) }()
	var members []api.MetaStatus
	require.Eventually(t, func() (isLeader bool) {
		s.loop.run(func() {
			if isLeader = s.service.GetLeader() != nil; isLeader {
				members = s.service.GetLeader().GetStatus().Metas
			}
		})
		return isLeader
	}, testTimeout, 10*time.Millisecond)
	require.Len(t, members, 1)
}
