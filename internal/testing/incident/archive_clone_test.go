package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// clusterImage is a copy of every disk.
type clusterImage struct {
	metadata sim.MetaImage
	disks    []fault.Image
}

func (s *scenario) snapshotCluster() clusterImage {
	s.waitForIdleDisks()
	image := clusterImage{metadata: s.SnapshotMeta()}
	for _, node := range s.Nodes {
		image.disks = append(image.disks, node.Disk.Snapshot())
	}
	return image
}

func (s *scenario) startFromImage(image clusterImage) {
	s.cutPower(s.Nodes...)
	s.RestoreMeta(image.metadata)
	s.ElectLeader()
	for index, node := range s.Nodes {
		node.Restore(image.disks[index])
	}
	s.startNodes(s.Nodes...)
	s.waitUntilHealthy()
}

// The original continues in one of three ways, each of which leaves other evidence. Partition 1 has no write of it to lose.
func TestCloneDoesNotTakeOverTheArchive(t *testing.T) {
	variants := map[string]func(*scenario){
		"only entries":   func(*scenario) {},
		"metadata entry": func(s *scenario) { require.NoError(s.t, s.SetSettings("replace_after=20m")); s.Run(time.Second) },
		"election":       func(s *scenario) { s.restartCluster(s.Nodes...); s.waitUntilHealthy() },
	}
	for name, continueOriginal := range variants {
		t.Run(name, func(t *testing.T) {
			partitionCount := map[bool]int{true: 1, false: 2}[name == "only entries"]
			options := sim.Options{Partitions: partitionCount, Configure: func(settings *config.Settings) {
				configureLongRetention(settings)
				disableMarks(settings)
			}}
			runScript(t, options, func(s *scenario) {
				s.LeaveFaultModel()
				require.NoError(s.t, s.SyncArchive())
				s.Run(observationPeriod)
				clone := s.snapshotCluster()
				continueOriginal(s)
				synced := s.writeTable(3)
				require.NoError(s.t, s.SyncArchive())
				original := s.snapshotCluster()

				s.startFromImage(clone)
				s.raiseBallots()
				s.cutPower(s.Nodes...)
				s.startNodes(s.Nodes...)
				s.waitUntilHealthy()
				foreign := []*sim.Call{s.writeKey(), s.putKey(s.newKey(model.PartitionID(partitionCount - 1)))}
				require.ErrorContains(s.t, s.SyncArchive(), archive.ErrCloned.Error())
				require.NotEmpty(s.t, s.ListArchiveConditions())

				if name != "only entries" { // No batch of the clone makes the original's archive seem to end early.
					s.planRestore(archive.Latest)
				}

				s.startFromImage(original)
				require.NoError(s.t, s.SyncArchive())
				target := s.restoreToTime(archive.Latest)
				target.requireValues(synced...)
				target.requireAbsent(foreign...)
			})
		})
	}
}

func TestApprovalReachesTheArchiveWithOrWithoutAServer(t *testing.T) {
	options := sim.Options{Configure: func(settings *config.Settings) {
		configureArchive(settings)
		disableMarks(settings)
		settings.IsolationTimeout = 5 * time.Minute
	}}
	variants := map[string]wire.PartitionState{"no server": wire.StateDead, "lone reader": wire.StateReadOnly}
	runVariants(t, options, variants, func(s *scenario, state wire.PartitionState) {
		kept := s.writeKey()
		s.Run(quietPeriod)
		s.dropReplica(s.c)
		abandoned := s.writeKeys(3)
		require.NoError(s.t, s.SyncArchive())
		s.cutPower(s.a, s.b)
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.startNodes(s.c)
		s.Run(observationPeriod)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		require.True(s.t, s.RunUntil(10*time.Minute, func() bool { return s.GetPartitionState(0) == state }))
		s.Run(time.Second)
		s.Store.Filter = nil
		if s.Run(5 * time.Second); state != wire.StateDead {
			s.Run(time.Minute) // The retries are spaced by a share of the outage.
		}
		require.Equal(s.t, state, s.GetPartitionState(0))
		target := s.restoreToTime(archive.Latest)
		target.requireValues(kept)
		target.requireAbsent(abandoned...)
	})
}
