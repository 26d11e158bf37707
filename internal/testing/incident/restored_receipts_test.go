package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// matchReceipt returns the answer of `diagnose --keys --since` for the receipt of write, in a cluster without a pending loss report.
func (s *scenario) matchReceipt(write *sim.Call, since time.Time) triage.Match {
	events := s.GetLeader().ListEvents(api.EventQuery{Since: since})
	index := triage.NewLossIndex(&api.Diagnosis{}, events.Approvals)
	for _, missing := range events.MissingReports {
		index.AddMissingReports(missing)
	}
	for _, restored := range events.Restores {
		index.AddRestoredHistory(restored)
	}
	receipt := &api.Point{Ballot: write.Response.Ballot, Decree: write.Response.Decree}
	return index.AssessKey(triage.KeyQuery{Key: api.Text(write.Key), Partition: write.Partition, Receipt: receipt}).Match
}

// failOverInNewTerm replaces the metadata leader and the primary, and returns a write of the new primary.
func (s *scenario) failOverInNewTerm() *sim.Call {
	s.ElectLeader()
	s.Run(quietPeriod)
	primary := s.getServer()
	primary.Kill()
	s.waitUntil("another node serves", func() bool {
		server := s.GetRecord(0).FindServer()
		return server != nil && s.Nodes[server.Node] != primary
	})
	s.Run(quietPeriod)
	write := s.writeKey()
	s.startNodes(primary)
	s.waitUntilHealthy()
	return write
}

func TestKeyLookupMatchesWritesThatARestoreOmits(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		kept := s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		request := s.planRestore(archive.Latest)
		omitted := []*sim.Call{s.writeKey()}
		for range 4 { // The source passes the terms of a new cluster.
			omitted = append(omitted, s.failOverInNewTerm())
		}

		target := s.newEmptyCluster()
		require.NoError(s.t, target.RestoreArchive(s.Cluster, request))
		target.waitUntilHealthy()
		restoredAt := target.getLastSeal().Time
		for range 5 { // The record prunes its seals.
			require.Equal(s.t, triage.MatchNone, target.matchReceipt(target.failOverInNewTerm(), time.Time{}))
			require.Equal(s.t, triage.MatchNone, target.matchReceipt(kept, time.Time{}))
			for _, write := range omitted {
				require.Equal(s.t, triage.MatchReceipt, target.matchReceipt(write, restoredAt))
				require.Equal(s.t, triage.MatchNone, target.matchReceipt(write, restoredAt.Add(time.Millisecond)))
			}
		}
	})
}

func TestKeyLookupMatchesWritesOfAnotherRestore(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		request := s.planRestore(archive.Latest)
		restoreCluster := func(seed uint64) *scenario { // The clocks of both clusters are equal.
			target := s.newEmptyClusterWithSeed(seed)
			require.NoError(s.t, target.RestoreArchive(s.Cluster, request))
			target.waitUntilHealthy()
			return target
		}
		first, second := restoreCluster(s.seed+1000), restoreCluster(s.seed+2000)
		firstWrite, secondWrite := first.writeKey(), second.writeKey()
		require.NotEqual(s.t, firstWrite.Response.Ballot, secondWrite.Response.Ballot)
		require.Equal(s.t, triage.MatchReceipt, second.matchReceipt(firstWrite, time.Time{}))
		require.Equal(s.t, triage.MatchNone, second.matchReceipt(secondWrite, time.Time{}))
	})
}

func TestRebuiltClusterMatchesWritesOfALaterRestore(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		request := s.planRestore(archive.Latest)
		first, second := s.newEmptyCluster(), s.newEmptyClusterWithSeed(s.seed+1000)
		for _, target := range []*scenario{first, second} {
			require.NoError(s.t, target.RestoreArchive(s.Cluster, request))
			target.waitUntilHealthy()
		}
		write := second.writeKey()
		require.Equal(s.t, triage.MatchReceipt, first.matchReceipt(write, time.Time{}))
		earlier := first.writeKeys(5)
		gone := first.getServer()
		own := first.approveAndWrite(first.rebuildWithout(gone))
		require.Equal(s.t, triage.MatchReceipt, first.matchReceipt(write, time.Time{}))
		require.Equal(s.t, triage.MatchNone, first.matchReceipt(own, time.Time{}))

		// The lineage outlasts the metadata, and includes every write of this cluster.
		last := first.approveAndWrite(first.rebuildWithout(gone, first.getServer()))
		require.Equal(s.t, triage.MatchReceipt, first.matchReceipt(write, time.Time{}))
		for _, kept := range append(earlier, own, last) {
			require.True(s.t, first.GetLeader().ListEvents(api.EventQuery{}).Restores[0].OwnBallots.Contains(kept.Response.Ballot))
		}
	})
}
