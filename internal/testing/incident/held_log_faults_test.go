package incident

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/node/holder"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func TestHeldLogOfAnotherClusterHaltsNothing(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 4}, map[string]bool{"on an empty disk": true, "on an intact disk": false}, func(s *scenario, isEmpty bool) {
		other := s.newEmptyCluster()
		other.Run(time.Second)
		other.stopNodes(other.Nodes[0])
		foreign := other.readTree(other.Nodes[0])
		s.stopNodes(s.c)
		if isEmpty {
			s.c.Wipe()
		}
		s.writeTree(s.c, s.readTree(s.c).replaceSubtree(holder.Directory, foreign))
		s.c.Start()
		s.requireNever(observationPeriod, "a halt", s.IsHalted)
		require.ErrorContains(s.t, s.c.ExitErr, "bootstrap") // All simulated clusters have one ID.
		s.writeKey()
	})
}

func TestErrorOfTheHeldLogLastsUntilItsFilesWork(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		s.Run(time.Second)
		s.c.Disk.SetDenial(fault.Denial{Paths: []string{holder.Directory}})
		require.NoError(s.t, s.SetSettings("replace_after=11m"))
		s.waitForWriteSet(s.a, s.b)
		s.requireNever(20*time.Second, "the node has no alarm, or gets a role", func() bool {
			return len(s.getWriteSet()) > 2 || !strings.Contains(strings.Join(s.listAlarms(), "\n"), "permission denied")
		})
		s.c.Disk.SetDenial(fault.Denial{})
		s.waitUntilHealthy()
	})
}

func TestCorruptInodeInTheHeldLogCostsOneSnapshot(t *testing.T) {
	variants := map[string][]string{"segment in use": {"segment-0"}, "unused segments": {"segment-1", "segment-2", "segment-3"}, "catalog": {"catalog"}}
	runVariants(t, requireEveryHolder, variants, func(s *scenario, names []string) {
		s.Run(time.Second)
		var denial fault.Denial
		for _, name := range names {
			denial.CorruptInodes = append(denial.CorruptInodes, holder.Directory+"/"+name)
		}
		s.c.Disk.SetDenial(denial)
		if s.seed%2 == 0 {
			s.killNodes(s.c)
			s.startNodes(s.c)
		}
		for minutes := range 40 { // The entries fill several segments.
			require.NoError(s.t, s.SetSettings(fmt.Sprintf("replace_after=%dm", 11+minutes)))
			s.Run(quietPeriod)
		}
		s.waitUntilHealthy()
		require.Equal(s.t, s.GetState().Applied, s.GetLeader().GetConfirmed())
		require.False(s.t, slices.ContainsFunc(s.listAlarms(), func(alarm string) bool { return strings.Contains(alarm, getName(s.c)) }))
		s.loseMetadata()
		s.requireProvenRebuild()
	})
}
