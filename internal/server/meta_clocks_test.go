package server

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/meta/consensus"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/discovery"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// Each member has a trusted time of the same rank, which identifies it by its FloorLead. The log has none.
func TestFollowerLearnsTheTrustedTimeOfTheLeader(t *testing.T) {
	sockettest.Run(t, testFollowerLearnsTheTrustedTimeOfTheLeader)
}

func testFollowerLearnsTheTrustedTimeOfTheLeader(t *testing.T) {
	cluster, logger, listeners := config.NewCluster(1), slog.New(slog.DiscardHandler), map[string]net.Listener{}
	names := []string{"m0", "m1"}
	for _, name := range names {
		listener := porttest.OpenListener(t)
		listeners[name], cluster.Metas = listener, append(cluster.Metas, config.Meta{Name: name, Address: listener.Addr().String()})
	}
	var servers []*metaServer
	for index, name := range names {
		s := &metaServer{
			processClock: (&Process{}).newClock(), cluster: cluster, name: name, logger: logger, exitSignal: make(exitSignal, 1),
			directory: discovery.NewDirectory(cluster, nil),
		}
		s.service, s.loop.flush, servers = meta.NewService(s, cluster, logger), func() {}, append(servers, s)
		s.service.GetState().Definition = &model.Definition{Version: model.MaxClusterVersion, Settings: cluster.Settings}
		for s.service.ContinueTrustedTime() == nil {
			s.service.AcceptTrustedTime(&model.TrustedTime{Time: 1, FloorLead: time.Duration(index)}, s.Now())
		}
		var err error
		s.loop.run(func() {
			s.member, err = consensus.Start(consensus.Config{
				ClusterID: cluster.ID, Name: name, Address: cluster.Metas[index].Address, Locations: cluster.Metas, Members: names, Logger: logger,
				FS: fault.NewDisk(func() time.Duration { return 0 }).FS(), Listener: listeners[name],
				GetWallTime: s.GetWallTime, GetTrustedTime: s.encodeTrustedTime,
				Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
					return sockettest.Dial(ctx, address)
				},
			}, s)
		})
		require.NoError(t, err)
		defer func() { require.NoError(t, s.member.Stop()) }()
	}
	ctx, cancel := context.WithCancel(t.Context())
	var polls sync.WaitGroup
	defer polls.Wait()
	defer cancel()
	for index, s := range servers {
		polls.Go(func() { s.pollMemberClock(ctx, names[1-index]) })
	}
	require.Eventually(t, func() bool {
		return servers[0].service.ContinueTrustedTime().FloorLead == servers[1].service.ContinueTrustedTime().FloorLead
	}, testTimeout, 10*time.Millisecond)
}
