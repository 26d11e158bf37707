package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestDecommissionedServerServesNoStaleRead(t *testing.T) {
	variants := map[string]bool{"leader change": true, "lost assignment": false}
	runVariants(t, sim.Options{Nodes: 4}, variants, func(s *scenario, changesLeader bool) {
		old := s.writeKey()
		s.Run(time.Second)
		s.Isolate(s.a.Address())
		s.waitForWriteSet(s.b, s.c)
		_, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(struct{}, error)) {
			leader.Decommission(getNames(s.a), func(err error) { done(struct{}{}, err) })
		})
		require.NoError(s.t, err)
		s.waitUntil("a is no copy", func() bool { return s.GetRecord(0).FindCopy(s.a.ID) == nil })
		s.putKey(old.Key)
		if changesLeader {
			s.ElectLeader()
		} else {
			dropped := false
			s.Filter = func(_, to sim.Address, message wire.Message) sim.Fate {
				if assignment, ok := message.(*wire.Assignment); ok && !dropped && to == s.a.Address() &&
					len(assignment.Records) > 0 && assignment.Records[0].FindCopy(s.a.ID) == nil {
					dropped = true
					return sim.Drop
				}
				return sim.Deliver
			}
		}
		s.Heal()
		s.Run(5 * time.Second)
		s.requireRefusal(s.a, old.Key)
	})
}

func TestPrimaryThatCannotHearTheLeaderFailsOver(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.Block(sim.Meta, s.a.Address())
		s.Run(2 * time.Minute)
		call := s.Put(s.newKey(0))
		require.True(s.t, call.IsOK(), "state %v, server %s, response %+v", s.GetPartitionState(0), getName(s.getServer()), call.Response)
	})
}

func TestPrimaryWithStalledDiskFailsOver(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.a.StallDisk(time.Hour)
		require.False(s.t, s.Put(s.newKey(0)).IsOK())
		s.waitForWriteSet(s.b, s.c)
		require.True(s.t, s.Put(s.newKey(0)).IsOK())
	})
}

func TestLateRegistrationOfADeadRunEndsNoLaterRun(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		var late *wire.Register
		s.Filter = func(_, _ sim.Address, message wire.Message) sim.Fate {
			if request, isRegister := message.(*wire.Register); isRegister && request.Replaces != 0 && late == nil {
				late = request
				return sim.Drop
			}
			return sim.Deliver
		}
		s.c.Wipe()
		s.c.Start()
		s.waitUntil("the wiped node tries to register", func() bool { return late != nil })
		s.c.Kill()
		s.c.Start()
		s.waitUntil("the next run has registered", func() bool { return s.GetState().GetNode(s.c.ID).Generation == 2 })
		s.waitForHolderCount(2)
		registered := *s.GetState().GetNode(s.c.ID)

		s.GetLeader().HandleNodeMessage(meta.Connection{ID: 1, Name: getName(s.c)}, late)
		s.Run(time.Second)
		require.Equal(s.t, registered, *s.GetState().GetNode(s.c.ID))
		require.True(s.t, s.c.IsRunning())
	})
}

func TestStopEndsDespiteAStalledDisk(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.c.StallDisk(time.Hour)
		s.c.Stop()
		s.waitUntil("the node has exited", func() bool { return !s.c.IsRunning() })
		require.ErrorContains(s.t, s.c.ExitErr, "without a clean-shutdown marker")
	})
}

// waitUntilRemovalIsProposed decommissions the unreachable node a, and holds the commit that forgets its copy.
func (s *scenario) waitUntilRemovalIsProposed() {
	s.waitForWriteSet(s.b, s.c)
	s.decommissionNode(s.a)
	s.waitUntil("the members verify their copies", func() bool { return s.GetRecord(0).Verification != 0 })
	s.HoldCommits(true)
	s.Run(time.Second)
	require.Positive(s.t, s.CountProposals())
}

func TestServerThatReturnsWhileItsCopyIsBeingRemovedLearnsOfItsSuccessor(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		s.Isolate(s.a.Address())
		s.waitUntilRemovalIsProposed()
		s.Heal()
		s.waitUntil("the former primary has a lease", s.a.HasLease)
		require.Equal(s.t, model.RoleNone, getRole(s.a))
	})
}

func TestRunThatRegistersWhileItsCopyIsBeingRemovedKeepsRunning(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		s.a.Kill()
		s.waitForWriteSet(s.b, s.c)
		s.decommissionNode(s.a)
		s.waitUntil("the members verify their copies", func() bool { return s.GetRecord(0).Verification != 0 })
		s.HoldCommits(true)
		heartbeats := interceptMessages[*wire.Heartbeat](s, s.b.Address(), sim.Meta, sim.Hold, nil)
		s.a.Start()
		s.Run(quietPeriod)
		heartbeats.fate = sim.Deliver
		s.Release()
		s.Run(quietPeriod)
		s.HoldCommits(false)
		s.waitUntil("the copy is removed", func() bool { return s.GetRecord(0).FindCopy(s.a.ID) == nil })
		s.requireNever(time.Second, "the new run has ended", func() bool { return !s.a.IsRunning() })
	})
}

func TestLateHeartbeatsOfADeadRunDoNotRefuseItsSuccessor(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		// The heartbeats that another leader renewed reach this one after the run has ended.
		heartbeats := interceptMessages[*wire.Heartbeat](s, s.c.Address(), sim.Meta, sim.Deliver, nil)
		s.Run(time.Second)
		late := *heartbeats.matches[len(heartbeats.matches)-1]
		connection := s.GetConnection(s.c)
		s.cutPower(s.c)
		requests := interceptMessages[*wire.Register](s, s.c.Address(), sim.Meta, sim.Deliver, nil)
		s.c.Start()
		s.waitUntil("the next run asks to register", requests.hasMatched)
		s.GetLeader().HandleNodeMessage(s.GetConnection(s.c), requests.matches[0])
		late.Sequence, late.Renewed = late.Sequence+2, late.Sequence+1
		s.GetLeader().HandleNodeMessage(connection, &late)
		s.GetLeader().HandleNodeMessage(s.GetConnection(s.c), requests.matches[0])
		s.waitUntil("the next run has a lease", s.c.HasLease)
		require.EqualValues(s.t, 1, s.getGeneration(s.c))
	})
}
