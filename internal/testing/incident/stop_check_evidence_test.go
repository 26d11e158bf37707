package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestStopCheckRefusesForAContradictedPartition(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		s.loseWritesOnTwoDisks()
		s.startNodes(s.c)
		s.waitUntil("the partition is stopped", func() bool { return s.GetRecord(0).IsStopped() })
		s.waitForWriteSet(s.a, s.b, s.c)
		check := s.checkStop(s.c)
		require.False(s.t, check.OK)
		require.Equal(s.t, []model.PartitionID{0}, check.Contradicted)
	})
}

// The fourth node has no copy, but the quorum of three needs it once another node has stopped.
func TestStopCheckCountsOnlyWorkingNodesTowardTheConfirmationQuorum(t *testing.T) {
	options := sim.Options{Nodes: 4, Configure: func(settings *config.Settings) { settings.ConfirmationQuorum, settings.MarkHolders = 3, 0 }}
	variants := map[string]func(*scenario, *sim.Node){
		"paused": func(_ *scenario, spare *sim.Node) { spare.Pause() },
		"unusable disk": func(s *scenario, spare *sim.Node) {
			interceptMessages(s, spare.Address(), sim.Meta, sim.Deliver, func(heartbeat *wire.Heartbeat) bool {
				heartbeat.Stats.DiskUnusable = true
				return false
			})
			s.Run(time.Second)
		},
		"impaired": func(s *scenario, spare *sim.Node) {
			spare.PauseRepeatedly(280*time.Millisecond, 330*time.Millisecond)
			s.waitForAlarm("the node is impaired")
		},
	}
	runVariants(t, options, variants, func(s *scenario, injectFault func(*scenario, *sim.Node)) {
		spare := s.Nodes[slices.IndexFunc(s.Nodes, func(node *sim.Node) bool { return getRole(node) == model.RoleNone })]
		require.True(s.t, s.checkStop(s.c).OK)
		injectFault(s, spare)
		check := s.checkStop(s.c)
		require.True(s.t, check.LosesConfirmation)
		require.Equal(s.t, getNames(spare), check.WaitingFor)
	})
}

func TestStopCheckNamesADeadPartitionOfOtherNodes(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9, Configure: disableMarks}, func(s *scenario) {
		spare := s.Nodes[slices.IndexFunc(s.Nodes, func(node *sim.Node) bool { return getRole(node) == model.RoleNone })]
		require.Empty(s.t, s.checkStop(spare).Unwritable)
		s.killNodes(s.a, s.b, s.c)
		s.Run(observationPeriod)
		require.Equal(s.t, []model.PartitionID{0}, s.checkStop(spare).Unwritable)
	})
}
