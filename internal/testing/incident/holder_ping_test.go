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

// pingOptions gives each node four holders, so at least two of them have no copy of partition 0.
var pingOptions = sim.Options{Nodes: 8, Partitions: 32, Configure: func(settings *config.Settings) {
	settings.IsolationTimeout, settings.ReplaceLoneAfter = 30*time.Second, time.Millisecond
}}

var witnessRoles = map[string]bool{"primary": true, "backup": false}

func (s *scenario) getWitness(isPrimary bool) *sim.Node {
	return map[bool]*sim.Node{true: s.a, false: s.b}[isPrimary]
}

// verifyEarlyOpening requires that partition 0 opens after model.HolderPingTimeout if only survivor returns from a power cut.
func (s *scenario) verifyEarlyOpening(survivor *sim.Node) {
	write := s.writeKey()
	s.cutPower(s.a, s.b, s.c)
	s.startNodes(survivor)
	startedAt := s.Now()
	s.waitForReader(survivor)
	s.waitUntil("the partition opens", func() bool { return !s.GetRecord(0).Sealed })
	require.Less(s.t, s.Now()-startedAt, model.HolderPingTimeout+time.Second)
	s.waitUntil("the survivor is the primary", func() bool { return getRole(survivor) == model.RolePrimary })
	s.requireValues(write, s.writeKey())
}

func TestLoneSurvivorOpensOnceTwoHoldersHaveFencedIt(t *testing.T) {
	runVariants(t, pingOptions, witnessRoles, func(s *scenario, isPrimary bool) {
		s.waitForHolderCount(4)
		s.verifyEarlyOpening(s.getWitness(isPrimary))
	})
}

// The original of the witness runs on with the rest of its write set, and reaches its holders, which have fenced it.
func TestFencedHoldersEndTheReadsOfARunningOriginal(t *testing.T) {
	runVariants(t, pingOptions, witnessRoles, func(s *scenario, isPrimary bool) {
		s.waitForHolderCount(4)
		key, original := s.writeKey().Key, s.getWitness(isPrimary)
		for _, member := range s.getWriteSet() {
			s.cutRunFromMeta(member)
		}
		isolatedAt := s.Now() + s.Config.Settings.IsolationTimeout
		s.Run(2 * model.HolderPingTimeout)
		require.True(s.t, s.Request(s.a.ID, wire.OperationGet, key).IsOK(), "the holders echo the pings")
		duplicate := s.StartCopy(original)
		defer duplicate.Kill()
		s.waitForReader(duplicate)
		s.waitUntil("the partition opens", func() bool { return !s.GetRecord(0).Sealed })
		require.Less(s.t, s.Now(), isolatedAt-model.HolderPingTimeout)
		require.False(s.t, s.Request(s.a.ID, wire.OperationGet, key).IsOK(), "an opening while the old primary confirms reads")
	})
}

func TestReadsWithoutALeaseOutlastOneLostHolder(t *testing.T) {
	runScript(t, pingOptions, func(s *scenario) {
		s.waitForHolderCount(4)
		key := s.writeKey().Key
		outsiders := slices.DeleteFunc(s.listNodesExcept(s.a, s.b, s.c), func(node *sim.Node) bool { return !s.isHolder(node, s.a) })
		s.DeposeLeader(0)
		for index, outsider := range outsiders[:model.LostHolderCount] {
			outsider.Kill()
			s.Run(2 * model.HolderPingTimeout)
			require.Equal(s.t, index+1 < model.LostHolderCount, s.Request(s.a.ID, wire.OperationGet, key).IsOK())
		}
		s.ElectLeader()
		s.waitUntil("a has a lease", s.a.HasLease)
		require.True(s.t, s.Request(s.a.ID, wire.OperationGet, key).IsOK())
	})
}

// A later run of a holder has forgotten which grants its former run has fenced.
func TestRestartedHoldersEchoNoPing(t *testing.T) {
	runScript(t, pingOptions, func(s *scenario) {
		s.waitForHolderCount(4)
		key := s.writeKey().Key
		outsiders := slices.DeleteFunc(s.listNodesExcept(s.a, s.b, s.c), func(node *sim.Node) bool { return !s.isHolder(node, s.a) })
		for _, member := range s.getWriteSet() {
			s.cutRunFromMeta(member)
		}
		s.waitUntil("a counts as down", func() bool { return !s.GetLeader().GetStatus().Nodes[s.a.ID].Alive })
		s.cutPower(outsiders...)
		s.startNodes(outsiders...)
		s.Run(2 * model.HolderPingTimeout)
		require.False(s.t, s.Request(s.a.ID, wire.OperationGet, key).IsOK())
	})
}
