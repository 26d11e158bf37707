package incident

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/quarantine"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// exportKeys returns the keys of every page of item.
func (s *scenario) exportKeys(item api.QuarantineItem) (keys []string) {
	s.t.Helper()
	for cursor, isDone := []byte(nil), false; !isDone; isDone = len(cursor) == 0 {
		page, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.QuarantinePage, error)) {
			leader.ExportQuarantine(item.Node, item.Name, cursor, done)
		})
		require.NoError(s.t, err)
		for _, write := range page.Writes {
			keys = append(keys, string(write.Key))
		}
		cursor = page.Cursor
	}
	return keys
}

// decommissionEveryCopy approves the loss of every copy after their decommission.
func (s *scenario) decommissionEveryCopy() (lost []*sim.Node, keys []string) {
	s.writeTable(4)
	s.writeKeys(2)
	for index := range s.keyCount {
		keys = append(keys, fmt.Sprintf("parcel-%05d", index+1))
	}
	lost = []*sim.Node{s.a, s.b, s.c}
	s.cutPower(lost...)
	s.requireStaysDead()
	for _, node := range lost {
		s.decommissionNode(node)
	}
	s.approveLoss(0, s.diagnosePartition(0).Loss)
	s.waitUntilHealthy()
	s.waitUntil("the record names only new copies", func() bool { return len(s.GetRecord(0).Copies) == model.ReplicaCount })
	return lost, keys
}

// startAndWaitForDiscard starts lost, whose copies must go to quarantine.
func (s *scenario) startAndWaitForDiscard(lost []*sim.Node) {
	s.startNodes(lost...)
	s.waitUntil("each node has discarded its copy", func() bool {
		return !slices.ContainsFunc(lost, func(node *sim.Node) bool {
			r := node.GetReplica(0)
			return !node.IsRunning() || r != nil && r.GetLastDecree() > 0
		})
	})
}

func (s *scenario) returnDecommissionedNodes() (lost []*sim.Node, keys []string) {
	lost, keys = s.decommissionEveryCopy()
	s.startAndWaitForDiscard(lost)
	return lost, keys
}

// The leader adds a returned copy to the record only while the write set is complete, so the node must ask for the record.
func TestDecommissionedNodeQuarantinesTheLostWritesOfADegradedPartition(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
		lost, _ := s.decommissionEveryCopy()
		s.killNodes(s.listNodesExcept(append(lost, s.getServer())...)[0])
		s.waitUntil("the write set has two members", func() bool { return len(s.getWriteSet()) == 2 })
		s.startAndWaitForDiscard(lost)
		require.Len(s.t, s.listQuarantine(), len(lost))
	})
}

func TestIncident54DecommissionedNodeQuarantinesItsLostWrites(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
		lost, keys := s.returnDecommissionedNodes()
		alarms := s.listAlarms()
		require.Len(s.t, alarms, len(lost))
		require.Contains(s.t, alarms[0], "an approved loss")
		s.waitForIdleDisks()
		s.stopNodes(s.a)
		s.startNodes(s.a)
		items := s.listQuarantine()
		require.Len(s.t, items, len(lost))
		for _, item := range items {
			require.Equal(s.t, keys, s.exportKeys(item), item.Node)
		}
		s.verifyRecovery(len(keys))
	})
}

func TestDamagedQuarantineItemKeepsItsTables(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
		s.returnDecommissionedNodes()
		s.waitForIdleDisks()
		s.stopNodes(s.a)
		intact := s.readTree(s.a)
		names := slices.DeleteFunc(s.listFiles(s.a, "quarantine"), func(name string) bool { return !quarantine.IsName(name) })
		s.writeTree(s.a, intact.replaceSubtree("quarantine", fileTree{"quarantine/" + names[0]: nil}))
		// As a member again, a deletes the tables that nothing names.
		_, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(struct{}, error)) {
			leader.Recommission(getNames(s.a), func(err error) { done(struct{}{}, err) })
		})
		require.NoError(s.t, err)
		s.startNodes(s.a)
		s.decommissionNode(s.getWriteSet()[2])
		s.waitUntil("a is a member", func() bool { return getRole(s.a).IsMember() })
		s.writeTable(4)
		require.Subset(s.t, s.readTree(s.a), fileTree{}.replaceSubtree("tables", intact))
	})
}
