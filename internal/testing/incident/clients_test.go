package incident

import (
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// newKey returns an unused key of partition. Successive keys are in ascending order.
func (s *scenario) newKey(partition model.PartitionID) string {
	for {
		s.keyCount++
		if key := fmt.Sprintf("parcel-%05d", s.keyCount); s.Config.GetKeyMap().FindPartition([]byte(key)) == partition {
			return key
		}
	}
}

// putKey writes a new value to key, and requires the acknowledgement.
func (s *scenario) putKey(key string) *sim.Call {
	s.t.Helper()
	call := s.Put(key)
	require.True(s.t, call.IsOK(), "write of %s: answered %v, %+v", key, call.Answered, call.Response)
	return call
}

// writeKey writes a new key.
func (s *scenario) writeKey() *sim.Call {
	s.t.Helper()
	return s.putKey(s.newKey(0))
}

func (s *scenario) writeKeys(count int) []*sim.Call {
	s.t.Helper()
	calls := make([]*sim.Call, count)
	for index := range calls {
		calls[index] = s.writeKey()
	}
	return calls
}

// sendWrite sends a write of a new key to node, and does not wait for it.
func (s *scenario) sendWrite(node *sim.Node) *sim.Call {
	return s.Send(node.ID, wire.OperationSet, s.newKey(0))
}

// requireValues requires that a read of each write's key returns that write's value.
func (s *scenario) requireValues(writes ...*sim.Call) {
	s.t.Helper()
	for _, write := range writes {
		read := s.Get(write.Key)
		require.True(s.t, read.IsOK(), "read of %s: %+v", write.Key, read.Response)
		require.Equal(s.t, write.Value, read.Value, "value of %s", write.Key)
	}
}

// requireAbsent requires that each write's key does not exist.
func (s *scenario) requireAbsent(writes ...*sim.Call) {
	s.t.Helper()
	for _, write := range writes {
		read := s.Get(write.Key)
		require.True(s.t, read.IsOK(), "read of %s: %+v", write.Key, read.Response)
		require.False(s.t, read.Response.Found, "key %s exists", write.Key)
	}
}

// requireRefusal requires that node answers a read and a write of key, and neither succeeds.
func (s *scenario) requireRefusal(node *sim.Node, key string) {
	s.t.Helper()
	for _, operation := range []wire.Operation{wire.OperationGet, wire.OperationSet} {
		call := s.Request(node.ID, operation, key)
		require.True(s.t, call.Answered, "%s did not answer operation %d", getName(node), operation)
		require.NotContains(s.t, []wire.Status{wire.StatusOK, wire.StatusUnknown},
			call.Response.Status, "operation %d on %s", operation, getName(node))
	}
}

// requireStaysDead requires that the partition is dead, without a new seal, once the leader has noticed the
// stopped nodes. Its record must then outlast every timeout of a recovery, and every node must refuse clients.
func (s *scenario) requireStaysDead() {
	s.t.Helper()
	seal := s.GetRecord(0).LastSeal()
	s.waitUntil("the leader has noticed the stopped nodes", func() bool {
		return s.GetPartitionState(0) == wire.StateDead && !slices.ContainsFunc(s.Nodes, func(node *sim.Node) bool {
			return !node.IsRunning() && s.GetLeader().GetStatus().Nodes[node.ID].Alive
		})
	})
	s.Run(quietPeriod)
	epoch := s.GetRecord(0).Epoch
	s.requireNever(observationPeriod, "the dead partition changed", func() bool {
		return s.GetRecord(0).Epoch != epoch || s.GetPartitionState(0) != wire.StateDead
	})
	require.Equal(s.t, seal, s.GetRecord(0).LastSeal())
	key := s.newKey(0)
	for _, node := range s.Nodes {
		s.requireRefusal(node, key)
	}
}

// verifyHistory requires a linearizable history that has lost exactly lostCount acknowledged writes, each
// inside an approved report.
func (s *scenario) verifyHistory(lostCount int) {
	s.t.Helper()
	result, err := s.VerifyHistory()
	require.NoError(s.t, err)
	require.Equal(s.t, lostCount, result.ToleratedLossCount)
}

// verifyRecovery requires that the cluster becomes healthy and writable, with exactly lostCount writes lost.
func (s *scenario) verifyRecovery(lostCount int) {
	s.t.Helper()
	s.waitUntilHealthy()
	s.writeKey()
	s.verifyHistory(lostCount)
}

// verifyLosslessRecovery is verifyRecovery of a cluster that has had no approval, and none of listOtherAlarms.
func (s *scenario) verifyLosslessRecovery() {
	s.t.Helper()
	s.verifyRecovery(0)
	for partition := range model.PartitionID(s.Config.Partitions) {
		require.Empty(s.t, s.GetLeader().GetHistory(partition).Approvals)
	}
	require.Empty(s.t, s.listOtherAlarms())
}

// listOtherAlarms is listAlarms without the alarms that rightly name a disk for having lost synced writes.
func (s *scenario) listOtherAlarms() []string {
	return slices.DeleteFunc(s.listAlarms(), func(alarm string) bool {
		return slices.ContainsFunc(s.Nodes, func(node *sim.Node) bool { return node.HasLostSyncedWrites && node.HasMarkAlarm(alarm) })
	})
}

// verifySoleCopy wipes the other two replicas, and requires that node's disk alone supplies every write.
func (s *scenario) verifySoleCopy(node *sim.Node) {
	s.t.Helper()
	s.waitForIdleDisks()
	s.killNodes(s.a, s.b, s.c)
	others := s.listOtherReplicas(node)
	for _, other := range others {
		other.Wipe()
	}
	s.startNodes(node)
	s.startNodes(others...)
	s.verifyLosslessRecovery()
}
