package incident

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func (s *scenario) hasQuarantineAlarm(node *sim.Node) bool {
	return slices.ContainsFunc(s.listAlarms(), func(alarm string) bool {
		return strings.HasPrefix(alarm, getName(node)+": ") && strings.Contains(alarm, "in quarantine")
	})
}

func (s *scenario) listItemsOf(node *sim.Node) []api.QuarantineItem {
	return slices.DeleteFunc(s.listQuarantine(), func(item api.QuarantineItem) bool { return item.Node != getName(node) })
}

// approveTwoDamagedEntries lets a and b return with two intact entries that an approval has lost. Each becomes an item.
func (s *scenario) approveTwoDamagedEntries() {
	first, _, second := s.writeKey(), s.writeKeys(3), s.writeKey()
	s.writeKeys(3)
	s.waitForIdleDisks()
	s.cutPower(s.a, s.b, s.c)
	s.damageFrame(s.c, first, fault.ModeFlip)
	s.damageFrame(s.c, second, fault.ModeFlip)
	s.startNodes(s.c)
	s.approveLoss(0, s.requireUnproven(s.a, s.b).Loss)
	s.waitForReader(s.c)
	s.startNodes(s.a, s.b)
	s.waitUntilHealthy()
	s.waitForIdleDisks()
	require.Len(s.t, s.listItemsOf(s.a), 2)
}

func TestAlarmOfLostWritesLastsUntilTheirLastItemIsPurged(t *testing.T) {
	variants := map[string]func(*scenario){
		"damaged entries": (*scenario).approveTwoDamagedEntries,
		"lost checkpoint": (*scenario).quarantineCheckpoint,
	}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, loseWrites func(*scenario)) {
		restartNode := func() {
			s.cutPower(s.a)
			s.startNodes(s.a)
			s.waitUntilHealthy()
		}
		loseWrites(s)
		for _, item := range s.listItemsOf(s.a) {
			require.True(s.t, s.hasQuarantineAlarm(s.a))
			restartNode()
			require.True(s.t, s.hasQuarantineAlarm(s.a), "after a restart")
			require.NoError(s.t, s.purgeItem(item.Node, item.Name))
		}
		require.False(s.t, s.hasQuarantineAlarm(s.a))
		restartNode()
		require.False(s.t, s.hasQuarantineAlarm(s.a), "after a restart")
	})
}
