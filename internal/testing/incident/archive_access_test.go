package incident

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

var directoryStoreOptions = sim.Options{Configure: func(settings *config.Settings) {
	configureDonor(settings)
	settings.Archive = "file:///simulated"
}}

// unmountStore gives the later runs of each of nodes an empty store of its own.
func (s *scenario) unmountStore(nodes ...*sim.Node) {
	s.Store.LocalStores = map[*sim.Node]archive.Store{}
	for _, node := range nodes {
		s.Store.LocalStores[node] = archive.NewMemoryStore(func() int64 { return int64(s.Now()) })
	}
}

var unmountVariants = map[string]func(*scenario){
	"a":       func(s *scenario) { s.unmountStore(s.a) },
	"b":       func(s *scenario) { s.unmountStore(s.b) },
	"c":       func(s *scenario) { s.unmountStore(s.c) },
	"a and b": func(s *scenario) { s.unmountStore(s.a, s.b) },
}

func TestEmptyMountPointDoesNotHideTheArchive(t *testing.T) {
	runVariants(t, directoryStoreOptions, unmountVariants, func(s *scenario, unmount func(*scenario)) {
		last := s.writeArchivedHistory()
		s.wipeReplicas()
		unmount(s)
		s.startNodes(s.Nodes...)
		s.requireStaysDead()
		for range 2 * len(s.Nodes) {
			s.requireUnboundedLoss(s.diagnosePartition(0).Loss, last.Response.Decree+1)
		}
		s.approveFromArchive(last)
		s.verifyRecovery(0)
	})
}

func TestOutdatedDirectoryDoesNotHideLaterWrites(t *testing.T) {
	runVariants(t, directoryStoreOptions, unmountVariants, func(s *scenario, unmount func(*scenario)) {
		s.writeArchivedHistory()
		unmount(s)
		for _, local := range s.Store.LocalStores {
			for _, name := range s.Store.ListNames() {
				local.(*archive.MemoryStore).SetContent(name, s.Store.GetContent(name))
			}
		}
		last := s.writeKey()
		s.waitUntilRestorable(last)
		s.wipeReplicas()
		s.startNodes(s.Nodes...)
		s.requireStaysDead()
		for range 2 * len(s.Nodes) {
			s.requireUnboundedLoss(s.diagnosePartition(0).Loss, last.Response.Decree+1)
		}
		s.approveFromArchive(last)
		s.RunUntil(time.Minute, s.IsHealthy) // Two outdated directories delay the recovery.
		s.verifyRecovery(0)
	})
}

func TestEmptyMountPointDoesNotHideAnUnreadableArchive(t *testing.T) {
	runVariants(t, directoryStoreOptions, unmountVariants, func(s *scenario, unmount func(*scenario)) {
		s.writeArchivedHistory()
		s.wipeReplicas()
		unmount(s)
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.startNodes(s.Nodes...)
		s.requireStaysDead()
		require.Contains(s.t, s.diagnosePartition(0).Reason, "the archive could NOT be read")
	})
}

func TestReportWarnsOfADirectoryThatNoLiveNodeHasMounted(t *testing.T) {
	runScript(t, directoryStoreOptions, func(s *scenario) {
		last := s.writeArchivedHistory()
		s.wipeReplicas()
		s.unmountStore(s.Nodes...)
		s.startNodes(s.Nodes...)
		s.requireStaysDead()
		diagnosis := s.diagnosePartition(0)
		require.Contains(s.t, diagnosis.Reason, "the archive was NOT found")
		s.killNodes(s.Nodes...)
		s.unmountStore()
		s.startNodes(s.Nodes...)
		s.requireStaysDead()
		_, err := s.Approve(0, diagnosis.Loss.Token)
		require.ErrorContains(s.t, err, "the token does not match")
		require.NotContains(s.t, s.diagnosePartition(0).Reason, "NOT")
		s.approveFromArchive(last)
		s.verifyRecovery(0)
	})
}

func TestBlockReportWarnsOfADirectoryThatNoLiveNodeHasMounted(t *testing.T) {
	runScript(t, directoryStoreOptions, func(s *scenario) {
		s.writeArchivedHistory()
		s.waitForIdleDisks()
		s.damageBlock(s.getManifest().Files[0], 0)
		s.killNodes(s.Nodes...)
		s.unmountStore(s.Nodes...)
		s.startNodes(s.Nodes...)
		s.waitUntilHealthy()
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.Run(observationPeriod)
		require.Contains(s.t, s.diagnosePartition(0).Reason, "the archive was NOT found")
	})
}

func (s *scenario) failStoreRequests(node *sim.Node) {
	s.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool { return request.Node == node })
}

// loseUnarchivedBlock damages, on every copy, a block of the table that writeArchivedHistory has archived only as entries.
func (s *scenario) loseUnarchivedBlock() {
	s.t.Helper()
	s.damageBlock(s.getManifest().Files[0], 0)
	require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
}

func TestApprovalIsRefusedWhileOnlyThePrimaryCannotReadTheArchive(t *testing.T) {
	variants := map[string]func(*scenario){
		"access returns": func(s *scenario) { s.Store.Filter = nil },
		"primary stops": func(s *scenario) {
			s.killNodes(s.a)
			s.waitForSalvage(s.c)
			s.Store.Filter = nil
			s.startNodes(s.a)
		},
	}
	runVariants(t, donorOptions, variants, func(s *scenario, repair func(*scenario)) {
		s.writeArchivedHistory()
		s.failStoreRequests(s.a)
		s.loseUnarchivedBlock()
		for range s.Nodes {
			diagnosis := s.diagnosePartition(0)
			_, err := s.Approve(0, diagnosis.Loss.Token)
			require.ErrorContains(s.t, err, "the archive could NOT be read by")
			require.Contains(s.t, diagnosis.Reason, "the archive could NOT be read by")
		}
		repair(s)
		s.Run(20 * time.Second)
		s.verifySalvage(s.c)
	})
}

// writeArchivedTable leaves a table whose keys the archive has in no other object.
func (s *scenario) writeArchivedTable() {
	s.t.Helper()
	require.NoError(s.t, s.SetSettings("archive=none"))
	s.Run(observationPeriod)
	s.writeTable(40)
	s.Run(observationPeriod)
	require.NoError(s.t, s.SetSettings("archive="+string(sim.ArchiveURL)))
	s.Run(observationPeriod)
	require.NoError(s.t, s.SyncArchive())
}

// verifyApprovedKeysAreKept requires that the primary replaces its lost blocks without a deletion.
func (s *scenario) verifyApprovedKeysAreKept() {
	s.t.Helper()
	s.Store.Filter = nil
	require.True(s.t, s.RunUntil(6*time.Minute, func() bool { return countLostBlocks(s.getServer()) == 0 })) // Salvages pause for up to 5 minutes.
	s.waitForSalvage(s.c)
	require.Empty(s.t, s.GetRecord(0).Deletions)
	s.verifyRecovery(0)
}

func TestApprovalDuringASalvageFromASlowStore(t *testing.T) {
	variants := map[string]func(*scenario) time.Duration{
		"entries": func(s *scenario) time.Duration {
			s.writeArchivedHistory()
			return 12 * time.Second
		},
		"table": func(s *scenario) time.Duration {
			s.writeArchivedTable()
			return 25 * time.Second // It exceeds the longest timeout of an ordinary repair.
		},
	}
	runVariants(t, donorOptions, variants, func(s *scenario, archiveKeys func(*scenario) (latency time.Duration)) {
		latency := archiveKeys(s)
		s.setStoreFate(sim.StoreIsSlow, latency, isStoreRead)
		s.loseUnarchivedBlock()
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.Run(40 * latency)
		require.Empty(s.t, s.GetRecord(0).Deletions)
		require.Zero(s.t, countLostBlocks(s.a))
		s.verifyApprovedKeysAreKept()
	})
}

// reportBlockWithoutWarning loses a block while the store fails, and returns a report made once all but its tables are readable again.
func (s *scenario) reportBlockWithoutWarning() *api.Loss {
	s.t.Helper()
	s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
	s.loseUnarchivedBlock()
	s.Run(70 * time.Second) // The next round of the salvage is then about 50 s away.
	s.setStoreFate(sim.StoreFails, 0, isTableRead)
	diagnosis := s.diagnosePartition(0)
	require.NotContains(s.t, diagnosis.Reason, "NOT")
	return diagnosis.Loss
}

func isTableRead(request sim.StoreRequest) bool {
	return isStoreRead(request) && strings.HasSuffix(request.Name, ".table")
}

// requireEndedApproval requires that the approved block is lost again, and that `recover` says so.
func (s *scenario) requireEndedApproval() {
	s.t.Helper()
	s.Run(70 * time.Second)
	require.Empty(s.t, s.GetRecord(0).Deletions)
	require.Empty(s.t, s.GetRecord(0).AcceptedBlocks)
	var recovery *api.Recovery
	s.GetLeader().Recover(new(model.PartitionID), func(answer api.Recovery, _ error) { recovery = &answer })
	s.waitUntil("the leader answers", func() bool { return recovery != nil })
	require.True(s.t, recovery.ApprovalEnded)
	require.False(s.t, recovery.IsComplete())
}

func TestPrimaryLosesTheStoreAfterAnApproval(t *testing.T) {
	failAfterApproval := func(s *scenario, fate sim.StoreFate, isSelected func(sim.StoreRequest) bool) {
		loss, isApproved := s.reportBlockWithoutWarning(), false
		s.setStoreFate(fate, time.Hour, func(request sim.StoreRequest) bool {
			isApproved = isApproved || len(s.GetRecord(0).AcceptedBlocks) > 0
			return isApproved && isSelected(request)
		})
		s.approveLoss(0, loss)
	}
	variants := map[string]func(*scenario){
		"store fails": func(s *scenario) { failAfterApproval(s, sim.StoreFails, selectAllRequests) },
		"store hangs": func(s *scenario) { failAfterApproval(s, sim.StoreIsSlow, isStoreRead) },
		"entries fail": func(s *scenario) {
			failAfterApproval(s, sim.StoreFails, func(request sim.StoreRequest) bool { return !isTableRead(request) })
		},
		"store fails before the approval": func(s *scenario) {
			loss := s.reportBlockWithoutWarning()
			s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
			s.approveLoss(0, loss)
		},
		"primary stops": func(s *scenario) {
			failAfterApproval(s, sim.StoreFails, selectAllRequests)
			s.killNodes(s.a)
			s.Run(observationPeriod)
			s.startNodes(s.a)
		},
	}
	runVariants(t, donorOptions, variants, func(s *scenario, approve func(*scenario)) {
		s.writeArchivedHistory()
		approve(s)
		s.requireEndedApproval()
		s.verifyApprovedKeysAreKept()
	})
}

func TestApprovalEndsIfTheArchivedTableCannotBeRead(t *testing.T) {
	variants := map[string]sim.StoreFate{"read fails": sim.StoreFails, "read hangs": sim.StoreIsSlow}
	runVariants(t, donorOptions, variants, func(s *scenario, fate sim.StoreFate) {
		s.writeArchivedTable()
		loss := s.reportBlockWithoutWarning()
		s.setStoreFate(fate, time.Hour, isTableRead)
		s.approveLoss(0, loss)
		s.requireEndedApproval()
		s.verifyApprovedKeysAreKept()
	})
}

func TestApprovalOfAWarningDeletesABlockAfterAnEndedApproval(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeArchivedHistory()
		loss := s.reportBlockWithoutWarning()
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.approveLoss(0, loss)
		s.requireEndedApproval()
		diagnosis := s.diagnosePartition(0)
		require.Contains(s.t, diagnosis.Reason, "the archive could NOT be read")
		s.approveLoss(0, diagnosis.Loss)
		s.waitUntil("the block is deleted", func() bool { return len(s.GetRecord(0).Deletions) > 0 })
	})
}
