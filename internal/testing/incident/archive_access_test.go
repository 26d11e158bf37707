package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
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

func TestApprovalDuringASalvageFromASlowStore(t *testing.T) {
	const latency = 12 * time.Second
	runScript(t, donorOptions, func(s *scenario) {
		s.writeArchivedHistory()
		s.setStoreFate(sim.StoreIsSlow, latency, isStoreRead)
		s.loseUnarchivedBlock()
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.Run(40 * latency)
		knownbug.ExpectSymptom(s.t, 314, len(s.GetRecord(0).Deletions) > 0, "the last salvage times out, and the approval deletes keys that the archive holds")
	})
}

func TestPrimaryLosesTheStoreAfterAnApproval(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeArchivedHistory()
		s.failStoreRequests(s.a)
		s.loseUnarchivedBlock()
		s.Run(70 * time.Second) // The next round of the salvage is then about 50 s away.
		s.Store.Filter = nil
		diagnosis := s.diagnosePartition(0)
		require.NotContains(s.t, diagnosis.Reason, "NOT")
		s.setStoreFate(sim.StoreFails, 0, func(sim.StoreRequest) bool { return len(s.GetRecord(0).AcceptedBlocks) > 0 })
		s.approveLoss(0, diagnosis.Loss)
		s.Run(30 * time.Second)
		knownbug.ExpectSymptom(s.t, 313, len(s.GetRecord(0).Deletions) > 0, "the approval deletes keys that the archive holds, and its report had no warning")
	})
}
