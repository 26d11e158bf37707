package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestHostIsATargetOfStopChecksAndDrains(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6, Racks: 3, Partitions: 12}, func(s *scenario) {
		for index := range s.Config.Nodes {
			s.Config.Nodes[index].Host = "host-" + s.Config.Nodes[index].Rack
		}
		s.stopNodes(s.Nodes...)
		s.startNodes(s.Nodes...)
		s.waitUntilHealthy()
		s.Run(2 * time.Second)
		mayStop := func(targets ...string) bool {
			check, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.StopCheck, error)) { leader.CheckStop(targets, done) })
			require.NoError(s.t, err)
			return check.OK
		}
		drainHost := func(host string) api.DrainState {
			state, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.DrainState, error)) { leader.Drain(host, done) })
			require.NoError(s.t, err)
			return state
		}
		usesFirstHost := func(record *model.Record) bool {
			return slices.ContainsFunc(record.WriteSet, func(member model.Member) bool { return s.Config.Nodes[member.Node].Host == "host-r0" })
		}
		require.True(s.t, mayStop("host-r0"))
		require.False(s.t, mayStop("host-r0", "host-r1"))

		require.False(s.t, drainHost("host-r0").Done)
		require.False(s.t, drainHost("host-r1").OK)
		s.Run(time.Second) // This is less than replace_after.
		require.True(s.t, drainHost("host-r0").Done)
		require.Zero(s.t, s.countRecords(usesFirstHost))

		_, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(any, error)) {
			leader.CancelDrain("host-r0", func(err error) { done(nil, err) })
		})
		require.NoError(s.t, err)
		s.waitUntilHealthy()
		require.Equal(s.t, 12, s.countRecords(usesFirstHost))
	})
}
