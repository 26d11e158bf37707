package incident

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestIncident01OnlyStaleCopyStaysDead(t *testing.T) {
	shutdowns := map[string]shutdown{
		"clean stop": (*scenario).stopNodes, "process crash": (*scenario).killNodes, "power cut": (*scenario).cutPower,
	}
	runVariants(t, sim.Options{}, shutdowns, func(s *scenario, shutDown shutdown) {
		s.dropReplica(s.a)
		writes := s.writeKeys(2)
		shutDown(s, s.b, s.c)
		s.startNodes(s.a)

		diagnosis := s.requireUnproven(s.b, s.c)
		require.Contains(s.t, diagnosis.Reason, getName(s.a)+" left the write set")
		lastChange := diagnosis.DropHistory[len(diagnosis.DropHistory)-1]
		require.Equal(s.t, getNames(s.a), lastChange.Dropped)
		require.ElementsMatch(s.t, getNames(s.b, s.c), lastChange.WriteSet)
		stale := s.findSurvivor(diagnosis.Survivors, s.a)
		require.True(s.t, stale.TailVerified)
		require.False(s.t, stale.Witness)
		s.requireUnboundedLoss(diagnosis.Loss, writes[0].Response.Decree)

		s.startNodes(s.b, s.c)
		s.verifyLosslessRecovery()
	})
}

func TestIncident03OneOfLastTwoReplicasIsProvenAlone(t *testing.T) {
	// In a sequential shutdown, a is the last replica to run, so the survivor b is not the last to drop.
	type variant struct {
		shutDown     shutdown
		isSequential bool
	}
	variants := make(map[string]variant)
	for name, shutDown := range verifiedShutdowns {
		variants["simultaneous "+name], variants["sequential "+name] = variant{shutDown, false}, variant{shutDown, true}
	}
	runVariants(t, sim.Options{Nodes: 4}, variants, func(s *scenario, v variant) {
		v.shutDown(s, s.c)
		s.waitForWriteSet(s.a, s.b)
		write := s.writeKey()
		if v.isSequential {
			v.shutDown(s, s.b)
			s.waitForReader(s.a)
			v.shutDown(s, s.a)
		} else {
			v.shutDown(s, s.a, s.b)
		}
		s.requireStaysDead()
		require.Equal(s.t, v.isSequential, s.GetRecord(0).Sealed)

		s.startNodes(s.b)
		s.waitForReader(s.b)
		s.requireSealAt(recovery.RuleVerifiedTail, write)
		require.Equal(s.t, wire.StateReadOnly, s.GetPartitionState(0))
		s.requireValues(write)
		require.Equal(s.t, wire.StatusReadOnly, s.Put(write.Key).Response.Status)

		s.decommissionNode(s.a)
		s.startNodes(s.c)
		s.verifyLosslessRecovery()
		require.NotContains(s.t, s.getWriteSet(), s.a)
	})
}

func TestIncident04WipedCopyIsNoWitness(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.dropReplica(s.c)
		write := s.writeKey()
		s.killNodes(s.a, s.b)
		s.b.Wipe()
		s.startNodes(s.b, s.c)

		diagnosis := s.requireUnproven(s.a)
		require.Contains(s.t, diagnosis.Reason, getName(s.b)+" came back with a wiped or restored disk")
		require.False(s.t, s.findSurvivor(diagnosis.Survivors, s.b).Witness)
		s.requireUnboundedLoss(diagnosis.Loss, write.Response.Decree)

		s.startNodes(s.a)
		s.verifyLosslessRecovery()
	})
}

// rebuildCheckpointOnly starts the wiped node, and lets it copy the checkpoint but none of the later entries.
func (s *scenario) rebuildCheckpointOnly(node *sim.Node, role model.Role) {
	s.t.Helper()
	entries := interceptMessages(s, anyAddress, node.Address(), sim.Drop, hasEntries)
	s.startNodes(node)
	s.waitUntil("the rebuild has reached the entries", func() bool { return entries.hasMatched() && node.GetReplica(0).GetPrepared() > 0 })
	require.Equal(s.t, role, getRole(node))
	require.NotEmpty(s.t, node.GetReplica(0).GetManifest().Files)
}

func TestIncident04PartlyAssembledCopyIsNoWitness(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.runTask(wire.TaskCheckpoint)
		s.dropReplica(s.c)
		write := s.writeKey()
		s.b.Wipe()
		s.waitForReader(s.a)
		s.rebuildCheckpointOnly(s.b, model.RoleAssembler)
		s.a.Kill()
		s.restoreNetwork()
		s.Run(quietPeriod)
		s.startNodes(s.c)

		diagnosis := s.requireUnproven(s.a)
		require.True(s.t, diagnosis.Sealed)
		s.requireLossRange(diagnosis.Loss, write.Response.Decree, write.Response.Decree, recovery.SourceSeal)

		s.startNodes(s.a)
		s.verifyLosslessRecovery()
	})
}

func TestIncident04PartlyRebuiltLearnerIsNoWitness(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.runTask(wire.TaskCheckpoint)
		s.dropReplica(s.b)
		s.b.Wipe()
		write := s.writeKey()
		s.rebuildCheckpointOnly(s.b, model.RoleLearner)
		s.cutPower(s.a, s.c)
		s.restoreNetwork()

		diagnosis := s.requireUnproven(s.a, s.c)
		require.False(s.t, s.findSurvivor(diagnosis.Survivors, s.b).Witness)
		require.LessOrEqual(s.t, diagnosis.Loss.FirstDecree, write.Response.Decree)
		require.Equal(s.t, recovery.SourceDecreeLimit, diagnosis.Loss.LastDecreeSource)

		s.startNodes(s.a, s.c)
		s.verifyLosslessRecovery()
	})
}

// restartPlan names the one node that keeps its disk, and the order in which the nodes start.
type restartPlan struct {
	survivor int
	order    [3]int
}

func listRestartPlans() map[string]restartPlan {
	plans := make(map[string]restartPlan)
	for survivor := range 3 {
		for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
			plans[fmt.Sprintf("survivor %d order %d%d%d", survivor, order[0], order[1], order[2])] = restartPlan{survivor, order}
		}
	}
	return plans
}

// restartWithTwoWiped carries out plan on stopped nodes. The partition must be dead until the survivor starts.
func (s *scenario) restartWithTwoWiped(plan restartPlan) {
	s.t.Helper()
	survivor := s.Nodes[plan.survivor]
	for _, node := range s.listOtherReplicas(survivor) {
		node.Wipe()
	}
	for _, index := range plan.order {
		s.startNodes(s.Nodes[index])
		if survivor.IsRunning() {
			s.Run(quietPeriod)
		} else {
			require.Contains(s.t, s.requireUnproven(s.listUnwipedOrStopped(survivor)...).Reason, "EMPTY")
		}
	}
}

// listUnwipedOrStopped returns survivor and the nodes that have not yet shown their wiped disks.
func (s *scenario) listUnwipedOrStopped(survivor *sim.Node) []*sim.Node {
	nodes := []*sim.Node{survivor}
	for _, node := range s.listOtherReplicas(survivor) {
		if !node.IsRunning() {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func TestIncident05VerifiedSurvivorDecidesInEveryRestartOrder(t *testing.T) {
	runVariants(t, sim.Options{}, listRestartPlans(), func(s *scenario, plan restartPlan) {
		write := s.writeKey()
		s.killNodes(s.Nodes...)
		s.restartWithTwoWiped(plan)
		s.waitUntilHealthy()
		s.requireSealAt(recovery.RuleVerifiedTail, write)
		s.verifyLosslessRecovery()
	})
}

func TestIncident05UnverifiedSurvivorIsBestCopyInEveryRestartOrder(t *testing.T) {
	runVariants(t, sim.Options{}, listRestartPlans(), func(s *scenario, plan restartPlan) {
		write := s.writeKey()
		s.cutPower(s.Nodes...)
		s.restartWithTwoWiped(plan)
		loss := s.requireUnproven().Loss
		require.Equal(s.t, getReceipt(write), loss.BestCopy)
		s.approveLoss(0, loss)
		s.verifyRecovery(0)
	})
}
