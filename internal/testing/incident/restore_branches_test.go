package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// restoreVariant varies what a rebuild can learn from terms and from the halted log.
type restoreVariant struct {
	// lostElectionCount and restoredElectionCount are the further elections before and after the restore.
	lostElectionCount, restoredElectionCount int
	// isWiped empties the members again before the rebuild.
	isWiped bool
}

var restoreVariants = map[string]restoreVariant{
	"higher terms": {0, 2, false}, "higher terms, wiped": {0, 2, true},
	"equal terms": {1, 0, false}, "equal terms, wiped": {1, 0, true},
	"lower terms": {4, 0, false}, "lower terms, wiped": {4, 0, true},
}

var quickReplacement = sim.Options{Nodes: 5, Configure: func(settings *config.Settings) { settings.ReplaceLoneAfter = time.Second }}

func (s *scenario) electLeaders(count int) {
	for range count {
		s.ElectLeader()
	}
}

// backUpMetadata returns the log length of a backup, and then holds the elections of the branch that will be lost.
func (s *scenario) backUpMetadata(variant restoreVariant) int {
	s.Run(time.Second)
	length := s.GetLogLength()
	s.electLeaders(variant.lostElectionCount)
	s.Run(time.Second)
	return length
}

// restoreMetadata cuts all power, restores the members to length entries, and starts the nodes in early.
func (s *scenario) restoreMetadata(variant restoreVariant, length int, early ...*sim.Node) {
	s.Run(time.Second)
	for _, node := range s.Nodes {
		if node.IsRunning() {
			s.cutPower(node)
		}
	}
	s.RollBack(length)
	s.electLeaders(1 + variant.restoredElectionCount)
	s.startNodes(early...)
}

// haltMetadata starts every node except absent, and waits for the alarm.
func (s *scenario) haltMetadata(variant restoreVariant, absent ...*sim.Node) {
	s.t.Helper()
	if variant.isWiped {
		s.RollBack(0)
		s.ElectLeader()
	}
	for _, node := range s.listNodesExcept(absent...) {
		if !node.IsRunning() {
			node.Start()
		}
	}
	s.waitUntil("the service has halted", func() bool { return s.GetState().Rollback != "" })
	s.Run(time.Second)
}

// replaceMembers stops each of nodes in turn, and waits until the partition is open without it.
func (s *scenario) replaceMembers(nodes ...*sim.Node) {
	s.t.Helper()
	for _, node := range nodes {
		s.stopNodes(node)
		s.waitUntil(getName(node)+" is replaced", func() bool { return !s.GetRecord(0).Sealed && !slices.Contains(s.getWriteSet(), node) })
		s.Run(quietPeriod)
	}
}

func TestRebuildPrefersTheHistoryToARestampedRecord(t *testing.T) {
	runVariants(t, quickReplacement, restoreVariants, func(s *scenario, variant restoreVariant) {
		s.replaceMembers(s.c)
		length := s.backUpMetadata(variant)
		s.replaceMembers(s.a, s.b)
		writes := s.writeKeys(3)
		s.LeaveFaultModel()
		s.restoreMetadata(variant, length, s.a, s.c)
		s.waitForWriteSet(s.a, s.c)
		s.haltMetadata(variant)

		require.Empty(s.t, s.rebuildMetadata().Unproven)
		s.verifyLosslessRecovery()
		s.requireValues(writes...)
	})
}

// sealStaleCopy has a restored service make the stale c its lone reader, and returns the writeCount writes that c lacks.
func (s *scenario) sealStaleCopy(variant restoreVariant, writeCount int) []*sim.Call {
	s.t.Helper()
	s.LeaveFaultModel()
	length := s.backUpMetadata(restoreVariant{})
	s.DeposeLeader(0)
	s.killNodes(s.c)
	s.electLeaders(max(1, variant.lostElectionCount))
	s.waitForWriteSet(s.a, s.b)
	writes := s.writeKeys(writeCount)
	s.cutPower(s.a, s.b)
	s.restoreMetadata(variant, length, s.c)
	s.waitForReader(s.c)
	s.stopNodes(s.c) // Its next grant is later than every epoch of the lost branch.
	s.startNodes(s.c)
	s.waitForReader(s.c)
	return writes
}

func TestRebuildUndoesTheSealOfAStaleCopy(t *testing.T) {
	runVariants(t, sim.Options{}, restoreVariants, func(s *scenario, variant restoreVariant) {
		writes := s.sealStaleCopy(variant, 1+2*int(s.seed%2)) // No disk knows a single write to be committed.
		s.haltMetadata(variant)
		require.Empty(s.t, s.rebuildMetadata().Unproven)
		s.verifyLosslessRecovery()
		s.requireValues(writes...)
	})
}

func TestReturnedDiskDoesNotImposeTheSealOfAStaleCopy(t *testing.T) {
	runVariants(t, sim.Options{}, restoreVariants, func(s *scenario, variant restoreVariant) {
		writes := s.sealStaleCopy(variant, 3)
		s.stopNodes(s.c)
		s.haltMetadata(variant, s.c)
		s.requireNeedsApproval(s.rebuildMetadata(s.c))
		s.startNodes(s.c)
		s.verifyLosslessRecovery()
		s.requireValues(writes...)
	})
}

func TestReturnedDisksUndoTheSealOfAStaleCopy(t *testing.T) {
	runVariants(t, sim.Options{}, restoreVariants, func(s *scenario, variant restoreVariant) {
		writes := s.sealStaleCopy(variant, 3)
		s.loseMetadata(s.a, s.b)
		s.requireNeedsApproval(s.rebuildMetadata(s.a, s.b))
		s.startNodes(s.a, s.b)
		s.verifyLosslessRecovery()
		s.requireValues(writes...)
	})
}

// writeOnTwoBranches returns the writes of a lost branch on c and another node, and those of a restored one on a and b.
func (s *scenario) writeOnTwoBranches(variant restoreVariant) (lost, restored []*sim.Call) {
	s.t.Helper()
	s.LeaveFaultModel()
	length := s.backUpMetadata(restoreVariant{})
	s.killNodes(s.a, s.b)
	s.electLeaders(variant.lostElectionCount)
	s.waitUntil("a and b are replaced", func() bool { return !slices.Contains(s.getWriteSet(), s.a) })
	s.Run(quietPeriod)
	lost = s.writeKeys(5)
	s.restoreMetadata(variant, length, s.a, s.b)
	s.waitForWriteSet(s.a, s.b)
	return lost, s.writeKeys(3)
}

// approveReportedWrites approves a loss report that has the receipts of writes.
func (s *scenario) approveReportedWrites(writes []*sim.Call) {
	s.t.Helper()
	s.Run(2 * s.Config.Settings.IsolationTimeout)
	for _, node := range s.Nodes {
		s.requireRefusal(node, writes[0].Key)
	}
	loss := s.diagnosePartition(0).Loss
	require.NotNil(s.t, loss)
	require.LessOrEqual(s.t, loss.FirstDecree, writes[0].Response.Decree)
	require.GreaterOrEqual(s.t, loss.LastDecree, writes[len(writes)-1].Response.Decree)
	s.approveLoss(0, loss)
	s.waitUntilHealthy()
}

func TestRebuildReportsTheWritesOfASecondBranch(t *testing.T) {
	runVariants(t, quickReplacement, restoreVariants, func(s *scenario, variant restoreVariant) {
		kept, abandoned := s.writeOnTwoBranches(variant)
		s.haltMetadata(variant)
		require.Equal(s.t, []model.PartitionID{0}, s.rebuildMetadata().Unproven)
		s.approveReportedWrites(abandoned)
		s.requireValues(kept...)
		s.requireAbsent(abandoned...)
		require.False(s.t, s.a.IsRunning(), "the primary of the second branch is not expelled")
		s.startNodes(s.a)
		s.Run(5 * time.Second)
		for _, node := range []*sim.Node{s.a, s.b} {
			var keys []string // They also include the writes before the branch.
			for _, item := range s.listQuarantine() {
				for _, entry := range s.exportFirstPage(item).Writes {
					if item.Node == getName(node) {
						keys = append(keys, string(entry.Key))
					}
				}
			}
			for _, write := range abandoned {
				require.Contains(s.t, keys, write.Key, "quarantine of %s", getName(node))
			}
		}
	})
}

func TestRebuildFindsALostBranchThatLooksStale(t *testing.T) {
	runScript(t, quickReplacement, func(s *scenario) {
		variant := restoreVariant{restoredElectionCount: 2, isWiped: true}
		lost, _ := s.writeOnTwoBranches(variant)
		for range 4 { // The restored branch prunes the seals that contradict the lost one.
			s.killNodes(s.a, s.b)
			s.startNodes(s.a, s.b)
			s.waitForWriteSet(s.a, s.b)
			s.writeKey()
		}
		s.runTask(wire.TaskCheckpoint)
		s.Run(time.Second)
		s.haltMetadata(variant)
		require.Equal(s.t, []model.PartitionID{0}, s.rebuildMetadata().Unproven)
		s.approveReportedWrites(lost)
	})
}

func TestReturnedDiskWithASecondBranchGetsALossReport(t *testing.T) {
	runVariants(t, quickReplacement, restoreVariants, func(s *scenario, variant restoreVariant) {
		kept, abandoned := s.writeOnTwoBranches(variant)
		s.stopNodes(s.a, s.b)
		s.haltMetadata(variant, s.a, s.b)
		s.rebuildMetadata(s.a, s.b)
		s.startNodes(s.a, s.b)
		s.requireStaysDead()
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.approveReportedWrites(abandoned)
		s.requireValues(kept...)
	})
}

// imageTwoMembers returns cold images of a and b, after which all three restart and write.
func (s *scenario) imageTwoMembers() (images map[*sim.Node]fault.Image, logLength int) {
	s.t.Helper()
	s.DeposeLeader(0)
	s.stopNodes(s.a, s.b, s.c)
	images, logLength = map[*sim.Node]fault.Image{s.a: s.a.Disk.Snapshot(), s.b: s.b.Disk.Snapshot()}, s.GetLogLength()
	s.ElectLeader()
	s.startNodes(s.a, s.b, s.c)
	s.waitUntilHealthy()
	s.writeKeys(3)
	s.Run(time.Second)
	return images, logLength
}

func TestRebuildTakesNoImageAsAWitness(t *testing.T) {
	// Each variant stops c, and leaves it other evidence of the runs that the images lack.
	variants := map[string]func(*scenario){
		"open record": func(s *scenario) { s.stopNodes(s.c) },
		"sealed record": func(s *scenario) {
			s.stopNodes(s.a, s.b)
			s.waitForReader(s.c)
			s.stopNodes(s.c)
			s.startNodes(s.a, s.b)
		},
	}
	runVariants(t, sim.Options{}, variants, func(s *scenario, stopThirdCopy func(*scenario)) {
		images, length := s.imageTwoMembers()
		stopThirdCopy(s)
		s.waitForWriteSet(s.a, s.b)
		write := s.writeKey()
		variant := restoreVariant{isWiped: s.seed%2 == 0}
		s.restoreMetadata(variant, length)
		current := map[*sim.Node]fault.Image{s.a: s.a.Unmount(), s.b: s.b.Unmount()}
		s.a.Restore(images[s.a])
		s.b.Restore(images[s.b])
		s.haltMetadata(variant)
		s.requireNeedsApproval(s.rebuildMetadata())

		s.a.Restore(current[s.a])
		s.b.Restore(current[s.b])
		s.startNodes(s.a, s.b)
		s.waitUntilHealthy()
		s.requireValues(write)
	})
}

func TestRebuildFindsAnImageByItsMissingRun(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.stopNodes(s.b)
		image := s.b.Disk.Snapshot()
		s.startNodes(s.b)
		s.waitUntilHealthy() // The ballot has not changed.
		s.waitForIdleDisks()
		s.DeposeLeader(0)
		s.b.Restore(image)
		s.loseMetadata()
		require.Equal(s.t, getNames(s.b), s.rebuildMetadata().Unheard)
	})
}

func TestImagesThatReturnAfterARebuildAreNoWitnesses(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		images, _ := s.imageTwoMembers()
		s.replaceMembers(s.c)
		s.writeKey()
		s.loseMetadata(s.a, s.b)
		result := s.rebuildMetadata(s.a, s.b)
		s.a.Restore(images[s.a])
		s.b.Restore(images[s.b])
		s.startNodes(s.a, s.b)
		s.requireNeedsApproval(result)
	})
}

func TestReturnedDiskDisprovesTheImagesThatWereHeard(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		images, _ := s.imageTwoMembers()
		s.replaceMembers(s.c)
		s.writeKey()
		s.a.Restore(images[s.a])
		s.b.Restore(images[s.b])
		s.loseMetadata(s.c)
		result := s.rebuildMetadata(s.c)
		s.startNodes(s.c)
		s.requireNeedsApproval(result)
	})
}

func TestWipedDisksThatARestoredServiceRegistersAreNotHeard(t *testing.T) {
	// Each variant moves the partition, and returns the nodes that hold its last write.
	variants := map[string]func(*scenario) []*sim.Node{
		"through a member": func(s *scenario) []*sim.Node {
			s.killNodes(s.b, s.c)
			s.waitUntil("b and c are replaced", func() bool { return len(s.getWriteSet()) == 2 && !slices.Contains(s.getWriteSet(), s.b) })
			s.Run(quietPeriod)
			s.writeKey()
			return s.getWriteSet()
		},
		"by a relocation": func(s *scenario) []*sim.Node {
			s.relocatePartition()
			return s.listNodesExcept(s.a, s.b, s.c)
		},
	}
	options := quickReplacement
	options.Nodes = 12 // Two unheard nodes are fewer than the relocation quorum.
	runVariants(t, options, variants, func(s *scenario, movePartition func(*scenario) []*sim.Node) {
		s.waitForRelocationQuorum(3)
		variant := restoreVariant{isWiped: s.seed%2 == 0}
		length := s.backUpMetadata(variant)
		s.setRebuild(api.RebuildChange{Paused: new(false)}) // Every node sees this entry.
		s.Run(time.Second)
		wiped := movePartition(s)
		s.DeposeLeader(0)
		for _, node := range wiped {
			node.Wipe()
		}
		s.restoreMetadata(variant, length, wiped...)
		s.haltMetadata(variant)
		s.requireNeedsApproval(s.rebuildMetadata())
	})
}

func TestGoneNodeWithHigherTermsReturnsAsAStaleCopy(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		s.DeposeLeader(0)
		s.killNodes(s.Nodes...)
		s.electLeaders(4)
		s.startNodes(s.c)
		s.waitForReader(s.c)
		s.loseMetadata(s.c)
		s.requireNeedsApproval(s.rebuildMetadata(s.c))
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntilHealthy()
		writes := s.writeKeys(3)

		if s.seed%2 == 0 {
			s.startNodes(s.c)
		} else {
			s.loseMetadata() // The second rebuild finds the record of c as it was before the first.
			require.Empty(s.t, s.rebuildMetadata().Unproven)
		}
		s.Run(3 * time.Second)
		require.Empty(s.t, s.GetState().Rollback)
		s.waitUntilHealthy()
		s.requireValues(writes...)
	})
}

func TestRebuildNeedsNoRecordOfANewCopy(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		spare := s.listNodesExcept(s.a, s.b, s.c)[0]
		s.Block(sim.Meta, spare.Address())
		s.decommissionNode(s.c)
		s.waitUntil("the spare node has a copy", func() bool { return s.GetRecord(0).FindCopy(spare.ID) != nil })
		s.waitForIdleDisks()
		s.DeposeLeader(0)
		require.Nil(s.t, spare.GetReplica(0))
		s.cutPower(spare)
		s.Heal()
		s.loseMetadata()
		require.Empty(s.t, s.rebuildMetadata().Unproven)
		s.verifyLosslessRecovery()
	})
}
