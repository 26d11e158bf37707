package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// mountPoint is a directory whose store can change under a running node.
type mountPoint struct{ archive.Store }

func TestRunningPrimaryLosesTheMountAfterAnApproval(t *testing.T) {
	runScript(t, directoryStoreOptions, func(s *scenario) {
		s.writeArchivedHistory()
		s.waitForIdleDisks()
		s.damageBlock(s.getManifest().Files[0], 0)
		s.unmountStore(s.a)
		localStore := s.Store.LocalStores[s.a]
		mount := &mountPoint{localStore}
		s.Store.LocalStores[s.a] = mount
		s.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool { return request.Node == s.getServer() })
		s.restartWithPrimary(s.a)
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.Run(70 * time.Second) // The next round of the salvage is then about 50 s away.
		mount.Store = s.Store.MemoryStore
		diagnosis := s.diagnosePartition(0)
		require.NotContains(s.t, diagnosis.Reason, "NOT")
		var unmountAfterApproval func()
		unmountAfterApproval = func() {
			if len(s.GetRecord(0).AcceptedBlocks) > 0 {
				mount.Store = localStore
			} else {
				s.After(10*time.Microsecond, unmountAfterApproval)
			}
		}
		unmountAfterApproval()
		s.approveLoss(0, diagnosis.Loss)
		s.waitForDeletion(1)
		s.killNodes(s.a)
		s.Store.Filter = nil
		s.unmountStore()
		s.startNodes(s.a)
		s.waitUntilHealthy()
		s.requireArchivedHistory()
	})
}

// requireArchivedHistory is requireNoDestroyedKey for writeArchivedHistory, whose first two keys were overwritten and deleted.
func (s *scenario) requireArchivedHistory() {
	s.t.Helper()
	calls := s.ListCalls()
	writes, overwrite := calls[initialWriteCount:][:400], calls[initialWriteCount+400]
	require.Equal(s.t, writes[0].Key, overwrite.Key)
	s.requireNoDestroyedKey(slices.Concat(calls[:initialWriteCount], writes[2:], []*sim.Call{overwrite}))
	s.requireAbsent(writes[1])
}
