package damage

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/operator/inspect"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// requireReadOnlyRun requires that target starts, names its loss, is no witness, and changes no file but its identity.
func (c *testCluster) requireReadOnlyRun(target *sim.Node, inspection *node.Inspection) {
	readData := func() map[fault.Sector][]byte {
		readable := &sim.Node{Disk: fault.NewDisk(c.Now)}
		readable.Disk.Restore(target.Disk.Snapshot())
		data := make(map[fault.Sector][]byte)
		for _, sector := range c.listSectors(readable) {
			if !strings.HasPrefix(sector.File, "identity") {
				data[sector] = c.readSector(readable, sector, 0)
			}
		}
		return data
	}
	before, answers := readData(), make(map[[2]int]model.Evidence)
	c.recordEvidence(answers)
	c.ElectLeader()
	target.Start()
	c.waitUntil("the node has a lease", target.HasLease)
	c.Run(5 * time.Second)
	require.Contains(c.t, strings.Join(c.GetLeader().GetStatus().Alarms, "\n"), inspection.Log.Loss.Error())
	for _, replica := range inspection.Replicas {
		partition := replica.Evidence.Partition
		for _, survivor := range c.diagnose(partition).Survivors {
			require.False(c.t, survivor.Node == target.Address().String() && survivor.Witness)
		}
		require.Equal(c.t, model.TailUnbounded, answers[[2]int{int(target.ID), int(partition)}].Tail)
	}
	require.Equal(c.t, before, readData())
}

// recordEvidence stores each node's later answers about each partition in evidence.
func (c *testCluster) recordEvidence(evidence map[[2]int]model.Evidence) {
	c.Filter = func(from, _ sim.Address, message wire.Message) sim.Fate {
		if reply, isEvidence := message.(*wire.FenceReply); isEvidence {
			for _, item := range reply.Evidence {
				evidence[[2]int{int(from), int(item.Partition)}] = item
			}
		}
		return sim.Deliver
	}
}

func (c *testCluster) hasMissedMark(name string) bool {
	return slices.ContainsFunc(c.Nodes, func(node *sim.Node) bool {
		return node.Address().String() == name && slices.ContainsFunc(c.GetLeader().GetStatus().Alarms, node.HasMarkAlarm)
	})
}

// Manual recovery keeps the restarted nodes as they start, so that a diagnosis sees the same disks.
func TestInspectionMatchesTheStartedNodes(t *testing.T) {
	runSweep(t, 1000, 40, func(t *testing.T, index int) string {
		c := startCluster(t, sim.Options{Seed: uint64(index), Partitions: 2, Manual: true})
		c.putKeys(0, 16)
		c.runTask(wire.TaskCheckpoint)
		c.putKeys(8, 16+c.random.IntN(8))
		for key := range 4 {
			c.Send(c.getPrimary(model.KeyMap{PartitionCount: 2}.FindPartition([]byte(formatKey(key)))).ID, wire.OperationSet, formatKey(key))
		}
		c.Run(time.Duration(c.random.IntN(2000)) * time.Microsecond)
		c.DeposeLeader(0)
		var inputs []inspect.Input
		for _, target := range c.Nodes {
			c.stopNode(target, restartKinds[1+c.random.IntN(3)])
			_, err := target.Disk.Corrupt(fault.Corruption{
				Sectors: 1 << c.random.IntN(5), Mode: fault.Modes[c.random.IntN(3)], Files: "log", Seed: c.random.Uint64(),
			})
			require.NoError(t, err)
			inspection := c.inspectNode(target)
			if loss := inspection.Log.Loss; loss != nil && loss.MayBeBadSectors {
				c.requireReadOnlyRun(target, inspection)
				return "read-only run"
			}
			// A segment without any valid sector looks overwritten.
			if loss := inspection.Log.Loss; loss != nil && strings.Contains(loss.Error(), "has none of its content") {
				target.Start()
				require.ErrorContains(t, target.ExitErr, loss.Error())
				return "refused start"
			}
			inputs = append(inputs, inspect.Input{Path: fmt.Sprint(target.ID), Inspection: inspection})
		}

		answers := make(map[[2]int]model.Evidence)
		c.recordEvidence(answers)
		c.ElectLeader()
		c.Run(2 * time.Second)
		c.startAll()
		report, err := inspect.BuildReport(inputs, c.Config)
		require.NoError(t, err)
		outcome := "proven"
		for _, provisional := range report.Partitions {
			diagnosis := c.diagnose(provisional.ID)
			for nodeIndex, input := range inputs {
				for _, replica := range input.Replicas {
					if answer := answers[[2]int{nodeIndex, int(provisional.ID)}]; replica.Evidence.Partition == provisional.ID {
						answer.Epoch, answer.Member.Node, answer.Run, answer.Tables = 0, 0, 0, nil
						require.Equal(t, model.Append(nil, &replica.Evidence),
							model.Append(nil, &answer), "n%d: %+v, %+v", nodeIndex, replica.Evidence, answer)
					}
				}
			}
			// A log that has lost records may have lost a whole replica, or its record.
			if slices.ContainsFunc(inputs, func(input inspect.Input) bool { return input.Log.UnidentifiedLoss }) {
				outcome = "unidentified loss"
				continue
			}
			// A bad sector may have cost a frame that was marked and not yet prepared. Only the leader compares remote marks.
			for index, survivor := range provisional.Survivors {
				if c.hasMissedMark(survivor.Node) {
					provisional.Survivors[index].TailVerified = false
				}
			}
			require.Equal(t, diagnosis.Survivors, provisional.Survivors)
			require.Equal(t, []any{diagnosis.Verdict, diagnosis.Rule, diagnosis.RecoveryPoint}, []any{
				provisional.Verdict, provisional.Rule, provisional.RecoveryPoint,
			})
			if diagnosis.Loss != nil {
				require.Equal(t, diagnosis.Loss.Token, provisional.Loss.Token)
				outcome = diagnosis.Verdict
			}
		}
		return outcome
	})
}

func TestInspectionListsBadBlocksAndMissingTables(t *testing.T) {
	c, file := startLayeredCluster(t, 0)
	c.Run(time.Second) // Each copy stores that it has installed the table.
	c.cutPowerOfAll()
	root := c.listBlockSectors(file, file.PayloadSize/file.BlockSize+1)
	c.damageSectors(c.Nodes[0], append(c.listBlockSectors(file, 2), root[1]))
	require.NoError(t, c.Nodes[1].Disk.FS().Remove(root[0].File))
	rootBlock := root[0].Offset / vfs.SectorSize

	for range 2 { // The first inspection must not restore the mirror.
		bad := c.inspectNode(c.Nodes[0]).Replicas[0].BadTables
		require.Len(t, bad, 1)
		require.Equal(t, []any{root[0].File, []int64{2}, []int64{rootBlock}}, []any{bad[0].File, bad[0].BadBlocks, bad[0].DegradedBlocks})
	}
	require.Equal(t, []int64{rootBlock}, c.inspectNode(c.Nodes[1]).Replicas[0].BadTables[0].BadBlocks)
	require.Empty(t, c.inspectNode(c.Nodes[2]).Replicas[0].BadTables)
}

func TestInspectionDecidesOnTheNewestRecord(t *testing.T) {
	c := startCluster(t, sim.Options{})
	c.putKeys(0, 3)
	stale := c.listBackups(0)[0]
	stale.Kill()
	last := c.putKeys(3, 6)[2]
	c.cutPowerOfAll()
	decide := func(nodes ...*sim.Node) inspect.Partition {
		var inputs []inspect.Input
		for _, target := range nodes {
			inputs = append(inputs, inspect.Input{Path: fmt.Sprint(target.ID), Inspection: c.inspectNode(target)})
		}
		report, err := inspect.BuildReport(inputs, nil)
		require.NoError(t, err)
		return report.Partitions[0]
	}
	all := decide(slices.SortedFunc(slices.Values(c.Nodes), func(a, b *sim.Node) int { return cmp.Compare(b.ID, a.ID) })...)
	require.Equal(t, all, decide(c.Nodes...))
	require.Equal(t, "two_witnesses", all.Rule)
	require.Equal(t, last.Response.Decree, all.RecoveryPoint.Decree)

	partial := decide(stale, c.getPrimary(0))
	require.Equal(t, "unproven", partial.Verdict)
	require.Equal(t, []string{fmt.Sprintf("n%d", c.listBackups(0)[1].ID)}, partial.WaitingFor)
}
