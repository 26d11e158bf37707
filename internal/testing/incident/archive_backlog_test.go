package incident

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func (s *scenario) restartAllNodesAfterAKill() {
	s.killNodes(s.Nodes...)
	s.startNodes(s.Nodes...)
	s.waitUntilHealthy()
}

// writeUntilLogsAreReclaimed returns once no copy's log has a segment with an earlier record.
func (s *scenario) writeUntilLogsAreReclaimed() {
	sideFiles := map[*sim.Node][]string{}
	for writeCount := 0; min(len(sideFiles[s.a]), len(sideFiles[s.b]), len(sideFiles[s.c])) < 3; writeCount++ {
		require.Less(s.t, writeCount, 2000, "the logs are not reclaimed")
		s.writeKey()
		for _, node := range s.Nodes {
			for _, name := range s.listFiles(node, "log") {
				if strings.HasSuffix(name, ".side") && !slices.Contains(sideFiles[node], name) {
					sideFiles[node] = append(sideFiles[node], name)
				}
			}
		}
	}
}

// moveServerToNewCopy leaves the flushed entries only with the backup s.c.
func (s *scenario) moveServerToNewCopy() {
	for _, node := range []*sim.Node{s.a, s.b} {
		node.Wipe()
		s.startNodes(node)
		s.Run(observationPeriod)
		s.waitUntilHealthy()
	}
	s.dropReplica(s.c)
	s.startNodes(s.c)
	s.waitUntilHealthy()
	require.NotSame(s.t, s.c, s.getServer())
}

func TestSomeCopyKeepsEachEntryUntilTheStoreHasIt(t *testing.T) {
	faults := map[string]func(*scenario){
		"failover": func(s *scenario) { s.dropReplica(s.a) },
		"restart":  (*scenario).restartAllNodesAfterAKill,
		"restart after a reclamation": func(s *scenario) {
			s.writeUntilLogsAreReclaimed()
			s.restartAllNodesAfterAKill()
		},
		"new copies": (*scenario).moveServerToNewCopy,
	}
	runVariants(t, sim.Options{Configure: configureArchive}, faults, func(s *scenario, injectFault func(*scenario)) {
		s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		writes := s.writeTable(5)
		s.Run(10 * time.Second)
		injectFault(s)
		s.Store.Filter = nil
		s.waitUntilRestorable(writes[0])
		require.NoError(s.t, s.SyncArchive())
		require.Empty(s.t, s.verifyArchive(false).Gaps)
	})
}

func TestArchivedEntriesAreNotUploadedAgainAfterARestart(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		s.flushUnarchivedWrites()
		segments := s.listObjects(".segment")
		s.Run(10 * time.Second)
		require.Equal(s.t, segments, s.listObjects(".segment"), "a backup has uploaded entries that its primary had stored")
		s.restartAllNodesAfterAKill()
		s.Run(10 * time.Second)
		require.Zero(s.t, s.getArchiveReport().WrittenBytes)
	})
}
