package incident

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// hangStoreReads delays each read of hung by an hour, and each read of another node by latency.
func (s *scenario) hangStoreReads(hung *sim.Node, latency time.Duration) {
	s.Store.Filter = func(request sim.StoreRequest) (sim.StoreFate, time.Duration) {
		switch {
		case !isStoreRead(request):
			return sim.StoreSucceeds, 0
		case request.Node == hung:
			return sim.StoreIsSlow, time.Hour
		default:
			return sim.StoreIsSlow, latency
		}
	}
}

// requireRefusedApproval requires that the report names the primary's lack of access, and that no form of its token is accepted.
func (s *scenario) requireRefusedApproval() {
	s.t.Helper()
	diagnosis := s.diagnosePartition(0)
	token := strings.TrimSuffix(diagnosis.Loss.Token, api.ArchiveWaiverSuffix)
	for _, suffix := range []string{api.ArchiveWaiverSuffix, ""} {
		_, err := s.Approve(0, token+suffix)
		require.ErrorContains(s.t, err, "which serves the partition")
	}
	require.Contains(s.t, diagnosis.Reason, "which serves the partition")
}

func TestApprovalIsRefusedWhileOnlyThePrimarysStoreHangs(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeArchivedHistory()
		s.hangStoreReads(s.a, 0)
		s.loseUnarchivedBlock()
		s.requireRefusedApproval()
		s.killNodes(s.a)
		s.Store.Filter = nil
		s.waitForSalvage(s.c)
		s.startNodes(s.a)
		s.verifyApprovedKeysAreKept()
	})
}

func TestWaiverDestroysNothingThatTheArchiveHas(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeArchivedHistory()
		s.hangStoreReads(s.a, time.Second)
		s.loseUnarchivedBlock()
		loss := s.diagnosePartition(0).Loss
		require.True(s.t, strings.HasSuffix(loss.Token, api.ArchiveWaiverSuffix))
		s.approveLoss(0, loss)
		s.waitForDeletion(1)
		s.Store.Filter = nil
		s.dropReplica(s.a) // Its requests still hang.
		s.startNodes(s.a)
		s.requireArchivedHistory()
	})
}

// copyStoreToLocalDisk gives the later runs of node a directory of its own, with the present objects.
func (s *scenario) copyStoreToLocalDisk(node *sim.Node) {
	s.unmountStore(node)
	for _, name := range s.Store.ListNames() {
		s.Store.LocalStores[node].(*archive.MemoryStore).SetContent(name, s.Store.GetContent(name))
	}
}

// restartWithPrimary restarts every node, and then each other primary until primary serves.
func (s *scenario) restartWithPrimary(primary *sim.Node) {
	s.t.Helper()
	s.killNodes(s.Nodes...)
	s.startNodes(s.Nodes...)
	for range 2 * len(s.Nodes) {
		if s.waitUntilHealthy(); s.getServer() == primary {
			return
		}
		server := s.getServer()
		s.dropReplica(server)
		s.startNodes(server)
	}
	require.Fail(s.t, "the node does not become the primary")
}

// The primary's own directory has the highest position, and starts after the writes of the lost block.
func TestApprovalIsRefusedWhileThePrimarysDirectoryLacksOlderHistory(t *testing.T) {
	runScript(t, directoryStoreOptions, func(s *scenario) {
		s.writeArchivedHistory()
		s.unmountStore(s.a)
		local := s.Store.LocalStores[s.a].(*archive.MemoryStore)
		require.NoError(s.t, archive.New(local, s.GetArchiveName(), 1).PutDescriptor(s.GetState().Definition)) // An earlier release left it.
		s.restartWithPrimary(s.a)
		s.writeKey()
		require.ErrorContains(s.t, s.SyncArchive(), "not one shared directory")
		for _, name := range local.ListNames() {
			if strings.HasSuffix(name, ".table") {
				local.GetContent(name)[0]++
			}
		}
		s.loseUnarchivedBlock()
		s.requireRefusedApproval()
	})
}

func TestApprovalAwaitsTheComparisonOfDirectories(t *testing.T) {
	runScript(t, directoryStoreOptions, func(s *scenario) {
		s.writeArchivedHistory()
		s.waitForIdleDisks()
		s.damageBlock(s.getManifest().Files[0], 0)
		s.unmountStore(s.a)
		s.setStoreFate(sim.StoreIsSlow, time.Hour, isStoreRead)
		s.restartWithPrimary(s.a)
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		_, err := s.Approve(0, s.diagnosePartition(0).Loss.Token)
		require.ErrorContains(s.t, err, "the archive has NOT been read yet")
	})
}

func TestApprovalIsRefusedWhileThePrimaryHasAnOutdatedDirectory(t *testing.T) {
	runScript(t, directoryStoreOptions, func(s *scenario) {
		s.waitUntilRestorable(s.writeKey())
		s.copyStoreToLocalDisk(s.a)
		s.writeArchivedHistory()
		s.waitForIdleDisks()
		s.damageBlock(s.getManifest().Files[0], 0)
		s.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool { return request.Node == s.getServer() })
		s.restartWithPrimary(s.a)
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.Run(observationPeriod)
		s.requireRefusedApproval()
	})
}

// loseBlockInDirectoryToo damages a block on every copy and in a directory store, which has its keys in no other object.
func (s *scenario) loseBlockInDirectoryToo() {
	s.t.Helper()
	s.writeArchivedTable()
	require.NoError(s.t, s.SetSettings("archive=file:///simulated"))
	s.Run(observationPeriod)
	require.NoError(s.t, s.SyncArchive())
	s.Store.GetContent(s.listObjects(".table")[0])[0]++
	s.loseUnarchivedBlock()
}

func TestAdvancingDirectoryRefusesNoApproval(t *testing.T) {
	runScript(t, directoryStoreOptions, func(s *scenario) {
		s.loseBlockInDirectoryToo()
		s.setStoreFate(sim.StoreIsSlow, 500*time.Millisecond, func(request sim.StoreRequest) bool { return isStoreRead(request) && request.Node != s.a })
		// The first reader rotates, and only a server that replies before another node can seem to be behind.
		for range s.Nodes {
			s.diagnosePartition(0)
			for range 100 {
				s.writeKey()
				s.Run(200 * time.Millisecond)
			}
			require.NotContains(s.t, s.diagnosePartition(0).Reason, "which serves the partition")
		}
		s.Store.Filter = nil
		s.Run(observationPeriod)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntil("the block is deleted", func() bool { return len(s.GetRecord(0).Deletions) > 0 })
	})
}

func TestOutdatedDirectoryDoesNotHideAnUnreadableArchive(t *testing.T) {
	variants := map[string]sim.StoreFate{"store fails": sim.StoreFails, "store hangs": sim.StoreIsSlow}
	runVariants(t, directoryStoreOptions, variants, func(s *scenario, fate sim.StoreFate) {
		s.waitUntilRestorable(s.writeKey())
		s.copyStoreToLocalDisk(s.a)
		s.writeArchivedHistory()
		s.wipeReplicas()
		s.setStoreFate(fate, time.Hour, selectAllRequests)
		s.startNodes(s.Nodes...)
		s.requireStaysDead()
		s.diagnosePartition(0)
		s.Run(6 * time.Minute)
		for range s.Nodes {
			require.Contains(s.t, s.diagnosePartition(0).Reason, "the archive could NOT be read by every node")
		}
	})
}

func TestPrimaryWithoutTheMountDestroysNothingByAnInheritedApproval(t *testing.T) {
	runScript(t, directoryStoreOptions, func(s *scenario) {
		s.writeArchivedHistory()
		loss, isApproved := s.reportBlockWithoutWarning(), false
		s.setStoreFate(sim.StoreIsSlow, time.Hour, func(sim.StoreRequest) bool {
			isApproved = isApproved || len(s.GetRecord(0).AcceptedBlocks) > 0
			return isApproved
		})
		s.approveLoss(0, loss)
		s.killNodes(s.Nodes...)
		s.Store.Filter = nil
		s.unmountStore(s.Nodes...)
		s.startNodes(s.Nodes...)
		s.waitUntilHealthy()
		s.waitForDeletion(1)
		s.killNodes(s.Nodes...)
		s.unmountStore()
		s.startNodes(s.Nodes...)
		s.requireArchivedHistory()
	})
}

func TestInheritedApprovalDeletesItsBlock(t *testing.T) {
	runScript(t, directoryStoreOptions, func(s *scenario) {
		s.loseBlockInDirectoryToo()
		s.setStoreFate(sim.StoreIsSlow, time.Hour, func(sim.StoreRequest) bool { return len(s.GetRecord(0).AcceptedBlocks) > 0 })
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.killNodes(s.Nodes...)
		s.Store.Filter = nil
		s.startNodes(s.Nodes...)
		s.waitUntil("the block is deleted", func() bool { return len(s.GetRecord(0).Deletions) > 0 })
	})
}

// restoreWithoutOwnArchive returns a restored cluster whose uploads fail, and a function that selects the reads of its source.
func (s *scenario) restoreWithoutOwnArchive() (*scenario, func(sim.StoreRequest) bool) {
	require.NoError(s.t, s.SyncArchive())
	directory, _, _ := strings.Cut(s.listObjects(".table")[0], "/")
	target := s.newEmptyCluster()
	target.setStoreFate(sim.StoreFails, 0, isUpload)
	require.NoError(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)))
	target.waitUntilHealthy()
	return target, func(request sim.StoreRequest) bool { return strings.HasPrefix(request.Name, directory) }
}

func isUpload(request sim.StoreRequest) bool { return request.Operation == sim.StorePut }

func TestReportWarnsOfAnUnreadableRestoreSource(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeTable(20)
		target, isSourceRead := s.restoreWithoutOwnArchive()
		for _, node := range target.Nodes {
			node.Wipe()
		}
		target.setStoreFate(sim.StoreFails, 0, isSourceRead)
		target.startNodes(target.Nodes...)
		target.requireStaysDead()
		require.Contains(s.t, target.diagnosePartition(0).Reason, "the archive could NOT be read")
	})
}

func TestApprovalEndsIfTheRestoreSourceFails(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		writes := s.writeTable(20)
		target, isSourceRead := s.restoreWithoutOwnArchive()
		target.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool {
			return isUpload(request) || isSourceRead(request) && isTableRead(request)
		})
		require.NoError(s.t, target.Store.Delete(slices.Concat(s.listObjects(".batch"), s.listObjects(".segment"))))
		target.loseUnarchivedBlock()
		diagnosis := target.diagnosePartition(0)
		require.NotContains(s.t, diagnosis.Reason, "NOT")
		target.approveLoss(0, diagnosis.Loss)
		target.requireEndedApproval()
		target.Store.Filter = nil
		target.Run(10 * time.Second)
		target.requireValues(writes...)
	})
}
