package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestRestartsOfALoneSurvivorKeepItsProofByMark(t *testing.T) {
	options := sim.Options{Nodes: 6, Racks: 6, Partitions: 24, Configure: func(settings *config.Settings) { settings.MarkHolders = 3 }}
	runScript(t, options, func(s *scenario) {
		s.waitForHolderCount(3)
		s.Run(observationPeriod)
		write := s.writeKey()
		var holders []*sim.Node
		for _, node := range s.Nodes {
			if s.isHolder(node, s.a) && node != s.b && node != s.c {
				holders = append(holders, node)
			}
		}
		s.cutPower(append(holders, s.a, s.b, s.c)...)
		for range metastate.MaxMarkedRunCount + 1 {
			s.a.Kill()
			s.startNodes(s.a)
			s.waitUntil("the run has a holder", func() bool { return len(s.GetState().GetNode(s.a.ID).GetMarkHolders()) > 0 })
		}
		s.startNodes(holders...)
		s.waitForReader(s.a)
		s.requireSealAt(recovery.RuleRemoteMark, write)
	})
}

// overloadDisks gives each node count holders, and writes to slow disks. It returns the state before the overload.
func (s *scenario) overloadDisks(count model.HolderCount) (before *metastate.State) {
	require.NoError(s.t, s.SetSettings("mark_holders="+count.String()))
	s.waitForHolderCount(int(count))
	s.Run(observationPeriod)
	before = s.GetState().Clone()
	for index, node := range s.Nodes {
		if node != s.b || count == 1 { // Only its holders show b the overload.
			node.SlowDisk(time.Duration(400+50*index) * time.Millisecond)
		}
	}
	for range 100 {
		for partition := range model.PartitionID(s.Config.Partitions) {
			s.RouteWrite(wire.OperationSet, s.newKey(partition), time.Second)
		}
		s.Run(70 * time.Millisecond)
	}
	return before
}

func TestGeneralOverloadRemovesNoMarkHolder(t *testing.T) {
	variants := map[string]model.HolderCount{"one holder": 1, "three holders": 3}
	runVariants(t, markOptions, variants, func(s *scenario, count model.HolderCount) {
		before := s.overloadDisks(count)
		for _, node := range s.Nodes {
			// A search lists a lagging holder last. One that was removed and chosen again would have a new grant.
			require.ElementsMatch(s.t, before.GetNode(node.ID).GetMarkHolders(), s.GetState().GetNode(node.ID).GetMarkHolders(), getName(node))
		}
	})
}

// At this seed, a holder counts as lagging before the delays of the other nodes count as noise.
func TestOnsetOfAnOverloadExchangesAMarkHolder(t *testing.T) {
	t.Parallel()
	options := markOptions
	options.Seed = 35
	runScenario(t, options, func(s *scenario) {
		before := s.overloadDisks(1)
		for _, node := range s.Nodes {
			holders := s.GetState().GetNode(node.ID).GetMarkHolders()
			require.Len(s.t, holders, 1)
			knownbug.AllowSymptom(s.t, 6202, holders[0] != before.GetNode(node.ID).GetMarkHolders()[0], "an overload replaces a holder by one that is as slow")
		}
	})
}

func TestNodeWithTooFewMarkHoldersHasACondition(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		outsider.StallDisk(time.Second)
		s.writeKey()
		require.Contains(s.t, s.waitForCondition(api.ConditionMarkHoldersMissing, getName(s.a)).Cause, "2 of 3")
		s.waitForNoCondition()
	})
}
