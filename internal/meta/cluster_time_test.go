package meta

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestNoMachineHasTwoClockVotes(t *testing.T) {
	for name, test := range map[string]struct {
		nodes         []wire.NodeAddress
		expectedCount int
	}{
		"two disks of a member's machine": {[]wire.NodeAddress{{Address: "a:2"}, {Address: "a:3"}}, 1},
		"another machine and the leader":  {[]wire.NodeAddress{{Address: "b:2"}, {Address: "b:3"}}, 2},
		"three machines in one rack":      {[]wire.NodeAddress{{Address: "a:2"}, {Address: "b:2"}, {Address: "c:2"}}, 3},
		"three machines in two racks":     {[]wire.NodeAddress{{Address: "a:2"}, {Address: "b:2"}, {Address: "c:2", Rack: "r1"}}, 2},
	} {
		leader := &Leader{Service: &Service{file: &config.Cluster{Metas: []config.Meta{{Address: "a:1"}}}, state: &metastate.State{}}}
		leader.startClusterTime()
		for index, address := range test.nodes {
			address.Name = address.Address
			leader.state.Nodes = append(leader.state.Nodes, metastate.NodeRecord{Address: address})
			leader.sessions = append(leader.sessions, &session{node: model.NodeID(index), health: healthUp})
			leader.handleTimeReport(leader.sessions[index], wire.TimeReport{WallTime: 1}, true)
		}
		require.Len(t, leader.listClockVotes(time.Hour), test.expectedCount, name)
	}
}
