package meta

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// routeRecorder records what a service hands to clients and nodes.
type routeRecorder struct {
	testDriver
	addresses  map[string]bool
	routeCount int
}

func (r *routeRecorder) PublishRoutes(reply *wire.RoutingReply) {
	r.routeCount += len(reply.Routes)
	for _, node := range reply.Nodes {
		r.addresses[node.Address] = true
	}
}

func (r *routeRecorder) SendNode(_ uint64, message wire.Message) {
	if assignment, isAssignment := message.(*wire.Assignment); isAssignment {
		r.PublishRoutes(&wire.RoutingReply{Nodes: assignment.Nodes})
	}
}

// restoreTestLeader returns a leader with the state of newTestLeader, whose nodes registered at "stored-" and their names.
// Its cluster file has filePrefix instead.
func restoreTestLeader(t *testing.T, filePrefix string) (*Leader, *routeRecorder) {
	original, _ := newTestLeader()
	file := &config.Cluster{Partitions: 1, Settings: config.DefaultSettings()}
	for index, name := range testNames {
		address := &original.State.Nodes[index].Address
		address.Name, address.Address = name, "stored-"+name
		file.Nodes = append(file.Nodes, config.Node{Name: name, Address: filePrefix + name})
	}
	recorder := &routeRecorder{testDriver: testDriver{now: time.Minute}, addresses: map[string]bool{}}
	service := NewService(recorder, file, slog.New(slog.DiscardHandler))
	require.NoError(t, service.Restore(original.Snapshot()()))
	service.BecomeLeader(2, 0)
	service.Flush()
	recorder.PublishRoutes(service.GetRoutes())
	return service.leader, recorder
}

func TestCloneHandsOutNoAddressOfTheOriginal(t *testing.T) {
	l, recorder := restoreTestLeader(t, "clone-")
	recorder.now += leadership.SettleTimeout
	l.Flush()
	require.Empty(t, recorder.addresses)

	address := wire.NodeAddress{Name: "n0", Address: "clone-n0", Run: testRun + 1}
	applyNext(l.State, metastate.Command{Registrations: []wire.Register{{Address: address, LastRun: testRun}}})
	l.HandleNodeMessage(getTestConnection(0), &wire.Heartbeat{Run: address.Run, Resume: true})
	l.Flush()
	recorder.PublishRoutes(l.GetRoutes())
	require.Equal(t, map[string]bool{"clone-n0": true}, recorder.addresses)
}

func TestHeartbeatConfirmsAddressesThatTheFileLacks(t *testing.T) {
	l, recorder := restoreTestLeader(t, "outdated-")
	receiveHeartbeats(l, nil, 0, 1, 2)
	require.Equal(t, map[string]bool{"stored-n0": true, "stored-n1": true, "stored-n2": true}, recorder.addresses)
}

func TestFollowerHandsOutOnlyTheAddressesThatItsLeaderConfirms(t *testing.T) {
	l, _ := restoreTestLeader(t, "outdated-")
	recorder := &routeRecorder{addresses: map[string]bool{}}
	follower := NewService(recorder, l.File, slog.New(slog.DiscardHandler))
	require.NoError(t, follower.Restore(l.Snapshot()()))
	follower.HandleLeaderOwnIndex(l.GetFirstOwnIndex())
	follower.Flush()
	require.Empty(t, recorder.addresses)
	require.True(t, follower.WithholdsAddress())

	receiveHeartbeats(l, nil, 0, 1, 2)
	follower.HandleLeaderOwnIndex(l.GetFirstOwnIndex())
	follower.HandleLeaderOwnIndex(0) // This is the answer of an older program.
	follower.Flush()
	require.Len(t, recorder.addresses, len(testNames))
	require.False(t, follower.WithholdsAddress())
}

func TestLeaderPublishesNoRouteThatMayBeRolledBack(t *testing.T) {
	for seen, expectedCount := range map[model.Revision]int{{}: 1, {Term: 1, Index: 100, Stamp: 9}: 0} {
		l, recorder := restoreTestLeader(t, "stored-")
		require.Zero(t, recorder.routeCount)
		l.HandleNodeMessage(getTestConnection(0), &wire.Heartbeat{Run: testRun, Applied: seen})
		recorder.now += leadership.SettleTimeout
		l.Flush()
		require.Equal(t, expectedCount, recorder.routeCount)
		require.Len(t, l.GetRoutes().Routes, expectedCount)
	}
}

func TestDecommissionWaitsForItsOwnEntry(t *testing.T) {
	l, _ := newTestLeader()
	l.State.Nodes[2].Decommissioned = true // A successor may have recommissioned the node.
	var results []error
	l.Decommission([]string{"n2"}, func(err error) { results = append(results, err) })
	l.Flush()
	l.BecomeFollower()
	require.Equal(t, []error{leadership.ErrNotLeader}, results)
}

func TestCloneReportsNoClientAddressOfTheOriginal(t *testing.T) {
	for filePrefix, expected := range map[string]string{"stored-": "stored-resp", "clone-": ""} {
		l, _ := restoreTestLeader(t, filePrefix)
		l.State.Nodes[0].Address.ClientAddress = "stored-resp"
		require.Equal(t, expected, l.GetStatus().Nodes[0].ClientAddress)
	}
}
