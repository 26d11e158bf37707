package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/sim"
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
			s.Filter = func(_, to sim.Address, message proto.Message) sim.Fate {
				if assignment, ok := message.(*proto.Assignment); ok && !dropped && to == s.a.Address() &&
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
		var late *proto.Register
		s.Filter = func(_, _ sim.Address, message proto.Message) sim.Fate {
			if request, isRegister := message.(*proto.Register); isRegister && request.Replaces != 0 && late == nil {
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
