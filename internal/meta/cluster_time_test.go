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

// fixedClockDriver is the Driver of a leader whose clocks stand still.
type fixedClockDriver struct {
	Driver
	wallTime time.Duration
}

func (fixedClockDriver) Now() time.Duration   { return 0 }
func (d fixedClockDriver) GetWallTime() int64 { return int64(d.wallTime) }

func TestMostReadingsOverruleAClockSharedWithTheLeader(t *testing.T) {
	const shared = 100 * time.Hour
	for name, test := range map[string]struct {
		others   []time.Duration
		expected time.Duration
	}{
		"fast":          {[]time.Duration{shared - time.Hour, shared - time.Hour}, shared - time.Hour},
		"slow":          {[]time.Duration{shared + 5*time.Second, shared + 5*time.Second}, shared + 5*time.Second},
		"late readings": {[]time.Duration{shared - 5*time.Second, shared - 5*time.Second}, 0},
		"tie":           {[]time.Duration{shared + time.Hour}, 0},
	} {
		leader := &Leader{Service: &Service{driver: fixedClockDriver{wallTime: shared}, state: &metastate.State{}}}
		leader.startClusterTime()
		for index, wallTime := range append([]time.Duration{shared}, test.others...) {
			leader.handleTimeReport(&session{node: model.NodeID(index)}, wire.TimeReport{WallTime: int64(wallTime)}, false)
		}
		require.EqualValues(t, test.expected.Milliseconds(), leader.getProvisionalTime(0), name)
	}
}
