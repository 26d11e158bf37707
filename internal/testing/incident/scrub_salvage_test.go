package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestScrubCountsASalvagedBlockAsRepaired(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		writes := s.writeTable(20)
		s.waitUntilRestorable(s.writeKey())
		file := s.getManifest().Files[0]
		s.damageBlock(file, 0)
		state := s.runTask(wire.TaskScrub)
		require.Zero(s.t, state.BlocksUnrepairable)
		require.EqualValues(s.t, len(s.getWriteSet()), state.BlocksRepaired)
		require.NotContains(s.t, s.getManifest().Files, file)
		s.requireValues(writes...)
	})
}

// Each answer of the store takes less than the scrub's timeout of 10 s, and the whole salvage takes more.
func TestScrubAwaitsASlowSalvage(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		writes := s.writeTable(400)
		require.NoError(s.t, s.SyncArchive())
		for index := 0; index < len(writes); index += 20 {
			writes[index] = s.putKey(writes[index].Key)
		}
		s.writeTable(0)
		s.waitUntilRestorable(s.writeKey())
		s.setStoreFate(sim.StoreIsSlow, time.Second, isStoreRead)
		s.damageBlock(s.getManifest().Files[0], 0)
		startedAt := s.Now()
		state := s.runTask(wire.TaskScrub)
		require.Zero(s.t, state.BlocksUnrepairable)
		require.EqualValues(s.t, len(s.getWriteSet()), state.BlocksRepaired)
		require.Greater(s.t, s.Now()-startedAt, 10*time.Second)
		s.requireValues(writes...)
	})
}

// The backups answer a poll before the salvage is offered, and the primary answers it after the install.
func TestScrubRecountsAfterALateAnswerOfThePrimary(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeTable(20)
		s.waitUntilRestorable(s.writeKey())
		s.setStoreFate(sim.StoreIsSlow, 50*time.Millisecond, isStoreRead)
		s.damageBlock(s.getManifest().Files[0], 0)
		hasCountedBlock, isDelayed := map[sim.Address]bool{}, false
		s.Filter = func(from, to sim.Address, message wire.Message) sim.Fate {
			if reply, isReply := message.(*wire.TaskReply); isReply && reply.Scrub.Unrepairable > 0 && (reply.Done || from == s.a.Address()) {
				hasCountedBlock[from] = true
			}
			if _, isTask := message.(*wire.Task); !isTask || to != s.a.Address() || len(hasCountedBlock) < len(s.Nodes) || isDelayed {
				return sim.Deliver
			}
			isDelayed = true
			s.After(400*time.Millisecond, s.Release)
			return sim.Hold
		}
		state := s.runTask(wire.TaskScrub)
		require.True(s.t, isDelayed)
		require.Zero(s.t, state.BlocksUnrepairable)
	})
}
