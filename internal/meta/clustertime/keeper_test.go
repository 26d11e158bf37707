package clustertime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

type idleObserver struct{ liveness.Observer }

func (idleObserver) HandleNodeAdded() {}

// newTestKeeper returns the Keeper of a leader on machine "a", with a live node at each of addresses.
func newTestKeeper(wallTime time.Duration, addresses []wire.NodeAddress) *Keeper {
	member := leadership.NewMember(fixedClockDriver{wallTime: wallTime}, &config.Cluster{Metas: []config.Meta{{Address: "a:1"}}}, nil)
	view, nodeViews := leadership.NewView(member, 1, 0), map[model.NodeID]*wire.NodeView{}
	nodes := liveness.NewTracker(view, nil, idleObserver{})
	for index, address := range addresses {
		address.Name = address.Address
		member.State.Nodes = append(member.State.Nodes, metastate.NodeRecord{Address: address})
		nodeViews[nodes.GetSession(model.NodeID(index)).GetNode()] = &wire.NodeView{}
	}
	nodes.LoadViews(nodeViews)
	return NewKeeper(view, nil, nodes, nil)
}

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
		keeper := newTestKeeper(0, test.nodes)
		for _, session := range keeper.nodes.ListSessions() {
			keeper.NoteSentRenewal(session.GetNode(), 1)
			keeper.HandleTimeReport(session, wire.TimeReport{WallTime: 1}, 1)
		}
		require.Len(t, keeper.listClockVotes(time.Hour), test.expectedCount, name)
	}
}

// fixedClockDriver is the Driver of a leader whose clocks stand still.
type fixedClockDriver struct {
	leadership.Driver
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
		keeper := newTestKeeper(shared, make([]wire.NodeAddress, 1+len(test.others)))
		for index, wallTime := range append([]time.Duration{shared}, test.others...) {
			keeper.HandleTimeReport(keeper.nodes.ListSessions()[index], wire.TimeReport{WallTime: int64(wallTime)}, 0)
		}
		require.EqualValues(t, test.expected.Milliseconds(), keeper.getProvisionalTime(0), name)
	}
}
