package incident

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

var largeNodeCount = flag.Int("large-cluster-nodes", 40, "number of nodes of the large cluster; 400 take several minutes")

// runRebuild runs `salvor meta rebuild`, which must succeed.
func (s *scenario) runRebuild(request api.MetaRebuildRequest) api.MetaRebuild {
	s.t.Helper()
	result, err := s.RunMetaRebuild(request)
	require.NoError(s.t, err)
	return result
}

func TestProvenRebuildKeepsRecordsAndHistory(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9}, func(s *scenario) {
		s.dropReplica(s.c)
		writes := s.writeKeys(3)
		s.Run(time.Second)
		expected := s.GetState().Partitions[0]
		s.loseMetadata(s.c)
		result := s.runRebuild(api.MetaRebuildRequest{})
		require.Equal(s.t, api.MetaRebuild{
			Proven: true, Complete: 1, MaxUnheardCount: 1,
			Unheard: getNames(s.c), Causes: []api.UnheardNode{{Name: getName(s.c), Cause: api.UnheardNoAnswer}},
		}, result)
		s.waitForWriteSet(s.a, s.b)
		s.requireValues(writes...)
		require.Subset(s.t, s.GetState().Partitions[0].GetEvents(), expected.GetEvents())
		require.Less(s.t, s.GetRecord(0).DecreeLimit, expected.Record.DecreeLimit+model.MaxProjectedDecreeLead)
	})
}

func TestRefusedRebuildAndDryRunFenceNobody(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		write := s.writeKey()
		s.Run(time.Second)
		s.DeposeLeader(0)
		original := s.SnapshotMeta()
		s.loseMetadata(s.c)
		_, err := s.RunMetaRebuild(api.MetaRebuildRequest{})
		require.ErrorIs(s.t, err, api.ErrNoProof)
		require.ErrorContains(s.t, err, getName(s.c)+" did not answer")
		require.Equal(s.t, 1, s.runRebuild(api.MetaRebuildRequest{Force: true, DryRun: true}).Incomplete)
		s.switchMetadata(original, s.Nodes...)
		s.waitUntilHealthy()
		s.requireValues(write)
	})
}

func TestRebuildKeepsTheGenerationsOfNodesThatRestartedWithoutAService(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write, generation := s.writeKey(), s.getGeneration(s.a)
		for range 3 {
			s.loseMetadata()
		}
		require.True(s.t, s.runRebuild(api.MetaRebuildRequest{}).Proven)
		s.waitUntilHealthy()
		require.Equal(s.t, generation, s.getGeneration(s.a))
		s.requireValues(write)
	})
}

func TestRebuildDoesNotHearANodeThatMayLackAnEntry(t *testing.T) {
	changeReplies := func(s *scenario, change func(wire.Message)) {
		s.loseMetadata()
		s.Filter = func(from, _ sim.Address, message wire.Message) sim.Fate {
			if from == s.Nodes[0].Address() {
				change(message)
			}
			return sim.Deliver
		}
	}
	variants := map[string]func(*scenario) api.UnheardCause{
		"image of an earlier run": func(s *scenario) api.UnheardCause {
			node := s.Nodes[0]
			s.stopNodes(node)
			image := node.Disk.Snapshot()
			s.startNodes(node)
			s.waitUntilHealthy()
			s.loseMetadata(node)
			node.Restore(image)
			node.Start()
			return api.UnheardOtherDisk
		},
		"lost entries": func(s *scenario) api.UnheardCause {
			changeReplies(s, func(message wire.Message) {
				if reply, isReply := message.(*wire.HeldLogReply); isReply && reply.Listing != nil {
					reply.Listing.Loss = "a bad sector"
				}
			})
			return api.UnheardDiskFault
		},
		"epoch not synced": func(s *scenario) api.UnheardCause {
			epoch := s.GetState().Applied.Epoch
			changeReplies(s, func(message wire.Message) {
				if reply, isReply := message.(*wire.TaskReply); isReply && reply.Dump != nil {
					reply.Dump.Disk.Epoch = epoch
				}
			})
			return api.UnheardDiskFault
		},
	}
	runVariants(t, sim.Options{}, variants, func(s *scenario, loseMetadata func(*scenario) api.UnheardCause) {
		expected := []api.UnheardNode{{Name: getName(s.Nodes[0]), Cause: loseMetadata(s)}}
		result := s.runRebuild(api.MetaRebuildRequest{Force: true})
		require.Equal(s.t, api.ProblemUnheardNodes, result.Problem)
		require.Equal(s.t, expected, result.Causes)
	})
}

func TestRebuildReadsADamagedSnapshotFromAnotherHolder(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9}, func(s *scenario) {
		write, damagedCount := s.writeKey(), 0
		s.loseMetadata()
		s.Filter = func(_, _ sim.Address, message wire.Message) sim.Fate {
			if reply, isReply := message.(*wire.HeldLogReply); isReply && reply.Chunk != nil && damagedCount == 0 {
				reply.Chunk.Data = make([]byte, len(reply.Chunk.Data))
				damagedCount++
			}
			return sim.Deliver
		}
		s.runRebuild(api.MetaRebuildRequest{})
		require.Equal(s.t, 1, damagedCount)
		s.waitUntilHealthy()
		s.requireValues(write)
	})
}

func TestRebuildRepeatsItsDecisionAfterAPowerCutAtAnyMessage(t *testing.T) {
	t.Parallel()
	for _, isForced := range []bool{false, true} {
		for limit, isAnswered := 0, false; !isAnswered; limit++ {
			runScenario(t, sim.Options{Nodes: 4, Seed: uint64(limit)}, func(s *scenario) {
				s.description = fmt.Sprintf("forced=%v, power cut at message %d", isForced, limit)
				var gone []*sim.Node
				if isForced {
					gone = s.listNodesExcept(s.a, s.b, s.c)
				}
				writes, request := s.writeKeys(2), api.MetaRebuildRequest{Gone: getNames(gone...), Force: isForced, WasHalted: true}
				s.loseMetadata(gone...)
				messageCount := 0
				s.Filter = func(_, _ sim.Address, message wire.Message) sim.Fate {
					switch message.(type) {
					case *wire.Task, *wire.TaskReply, *wire.HeldLogRequest, *wire.HeldLogReply, *wire.HoldRequest, *wire.HoldReply:
						messageCount++
					}
					return sim.Deliver
				}
				s.StartMetaRebuild(request, func(_ api.MetaRebuild, err error) { isAnswered = err == nil })
				s.waitUntil("the rebuild has reached the message", func() bool { return isAnswered || messageCount > limit })
				s.cutPower(s.Nodes...)
				if s.DeposeLeader(0); limit%2 == 0 {
					s.RollBack(0)
				}
				s.ElectLeader()
				for _, node := range s.listNodesExcept(gone...) {
					node.Start()
				}
				s.Run(time.Second)
				if result := s.runRebuild(request); isForced {
					s.requireNeedsApproval(result)
					s.approveLoss(0, s.diagnosePartition(0).Loss)
				}
				s.waitUntil("the partition is healthy", func() bool { return s.GetPartitionState(0) == wire.StateHealthy })
				s.requireValues(writes...)
			})
		}
	}
}

func TestLargeClusterNeedsNoApprovalWithoutTheMetadataAndOneRack(t *testing.T) {
	t.Parallel()
	const rackCount, partitionCount = 5, 100
	nodeCount := *largeNodeCount
	runScenario(t, sim.Options{Nodes: nodeCount, Racks: rackCount, Partitions: partitionCount}, func(s *scenario) {
		var writes []*sim.Call
		for partition := model.PartitionID(0); partition < partitionCount; partition += 10 {
			writes = append(writes, s.putKey(s.newKey(partition)))
		}
		rack := slices.DeleteFunc(slices.Clone(s.Nodes), func(node *sim.Node) bool { return node.ID%rackCount != s.a.ID%rackCount })
		s.loseMetadata(rack...)
		result := s.runRebuild(api.MetaRebuildRequest{Gone: getNames(rack...)})
		require.True(s.t, result.Proven)
		require.Len(s.t, result.Unheard, nodeCount/rackCount)
		s.Run(3 * time.Second)
		for partition := range model.PartitionID(partitionCount) {
			require.GreaterOrEqual(s.t, s.GetPartitionState(partition), wire.StateDegraded, "partition %d", partition)
		}
		s.requireValues(writes...)
	})
}
