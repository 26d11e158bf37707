package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/operator/inspect"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func (s *scenario) inspectNodes(nodes ...*sim.Node) (inputs []inspect.Input) {
	s.t.Helper()
	for _, node := range nodes {
		inspection, err := node.Inspect()
		require.NoError(s.t, err)
		inputs = append(inputs, inspect.Input{Path: getName(node), Inspection: inspection})
	}
	return inputs
}

func TestInspectProvesNoCopyThatOthersMayHaveSuperseded(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.dropReplica(s.c)
		write := s.writeKey()
		s.waitForIdleDisks()
		s.killNodes(s.a, s.b)
		decide := func(nodes ...*sim.Node) inspect.Partition {
			report, err := inspect.BuildReport(s.inspectNodes(nodes...), s.Config)
			require.NoError(s.t, err)
			return report.Partitions[0]
		}
		stale := decide(s.c)
		require.Equal(s.t, recovery.VerdictUnproven, stale.Verdict)
		require.ElementsMatch(s.t, getNames(s.a, s.b), stale.WaitingFor)
		complete := decide(s.a, s.b)
		require.Equal(s.t, recovery.VerdictProven, complete.Verdict)
		require.Equal(s.t, write.Response.Decree, complete.RecoveryPoint.Decree)
	})
}

func TestInspectReadsTheDiskOfANodeThatHasServedTheFeed(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		consumer := s.StartFeed()
		s.Run(time.Second)
		write := s.writeKey()
		s.waitUntil("the feed has the write", func() bool { return len(consumer.Events) > 0 })
		s.waitForIdleDisks()
		s.killNodes(s.Nodes...)
		report, err := inspect.BuildReport(s.inspectNodes(s.a, s.b), s.Config)
		require.NoError(s.t, err)
		require.Equal(s.t, write.Response.Decree, report.Partitions[0].RecoveryPoint.Decree)
	})
}

func TestInspectRefusesTheDisksOfTwoBootstraps(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.killNodes(s.Nodes...)
		inputs := s.inspectNodes(s.a, s.b)
		require.NoError(s.t, inspect.ValidateCluster(inputs, nil))
		inputs[1].Identity.Definition.Origin++
		require.ErrorContains(s.t, inspect.ValidateCluster(inputs, nil), "different bootstraps")
	})
}
