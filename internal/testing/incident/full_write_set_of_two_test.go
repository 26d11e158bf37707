package incident

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The partition cannot continue without the node that has the small disk, so that node must keep its reserve although the other has space.
func TestOneFullDiskInAWriteSetOfTwoStillAcceptsDeletes(t *testing.T) {
	runVariants(t, smallDiskOptions, map[string]bool{"primary": true, "backup": false}, func(s *scenario, isPrimary bool) {
		small := s.b
		if isPrimary {
			small = s.a
		}
		s.dropReplica(s.c)
		small.Disk.SetFreeBytes(new(int64(smallDiskSize)))
		refusal, keyCount := s.writeUntilRefused(maxFillingKeyCount)
		require.NotNil(s.t, refusal)
		require.Contains(s.t, refusal.Response.Detail, "the disk of "+getName(small)+" is full")
		require.Regexp(s.t, api.ConditionDisksFull, fmt.Sprintf("%#v", s.GetLeader().GetStatus().Conditions))
		for index := range keyCount * 3 / 10 {
			s.pollUntil(time.Minute, "the key is deleted", func() bool { return s.RouteRequest(wire.OperationDelete, formatFillingKey(index)).IsOK() })
		}
		s.waitUntilValueIsAccepted()
	})
}

// isMember reports whether node is in the write set of partition.
func (s *scenario) isMember(partition model.PartitionID, node *sim.Node) bool {
	return slices.ContainsFunc(s.GetRecord(partition).WriteSet, func(member model.Member) bool { return member.Node == node.ID })
}

// Partition 0 needs the small disk. Another one, which has three members, must accept every value and leave that disk its reserve.
func TestWriteSetOfThreeLeavesTheReserveToAWriteSetOfTwo(t *testing.T) {
	options := smallDiskOptions
	options.Nodes, options.Partitions = 4, 4
	runVariants(t, options, map[string]bool{"primary": true, "backup": false}, func(s *scenario, isPrimary bool) {
		require.NoError(s.t, s.SetSettings("replace_after=1h", "replace_lone_after=1h")) // A third copy would end the need.
		var healthy model.PartitionID
		for s.isMember(healthy, s.c) {
			healthy++
		}
		small := s.a
		if (s.GetRecord(healthy).FindServer().Node == s.a.ID) != isPrimary {
			small = s.b
		}
		s.SetValueSize(fillingValueSize)
		small.Disk.SetFreeBytes(new(int64(smallDiskSize)))
		writes := s.writeKeys(maxFillingKeyCount / 4)
		s.dropReplica(s.c)
		for range maxFillingKeyCount {
			key := s.newKey(healthy)
			s.pollUntil(time.Minute, "the value is stored", func() bool {
				call := s.Put(key)
				require.NotEqual(s.t, wire.StatusReadOnly, call.Response.Status, call.Response.Detail)
				return call.IsOK()
			})
			s.Run(10 * time.Millisecond)
			require.True(s.t, s.isMember(0, small))
		}
		require.False(s.t, s.isMember(healthy, small))
		epochSum := s.sumEpochs()
		s.Run(observationPeriod)
		require.Equal(s.t, epochSum, s.sumEpochs(), "the write sets keep changing")

		for _, write := range writes {
			s.pollUntil(time.Minute, "the key is deleted", func() bool { return s.RouteRequest(wire.OperationDelete, write.Key).IsOK() })
		}
		small.Disk.SetFreeBytes(nil)
		s.waitUntil("the node has rejoined", func() bool { return s.isMember(healthy, small) })
		s.waitUntilValueIsAccepted()
	})
}

// The primary has space for the merge that would free the rewritten value, but its backup has none.
func TestExpireWaitsForTheSpaceOfABackup(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		s.SetValueSize(256 << 10)
		writes := s.writeKeys(40)
		s.flushAllEntries()
		s.limitFreeBytes(s.b, 1<<20)
		s.limitFreeBytes(s.c, 1<<20)
		s.waitUntil("values are refused", func() bool { return s.a.GetReplica(0).FindFullMember() != "" })
		require.True(s.t, s.RouteRequest(wire.OperationDelete, writes[1].Key).IsOK())
		s.WithArguments(history.Arguments{TTL: time.Hour}, func() {
			require.Equal(s.t, wire.StatusTryAgain, s.Request(s.a.ID, wire.OperationExpire, writes[0].Key).Response.Status)
		})
	})
}

// A third copy ends the refusal of values, so it does not wait for replace_after.
func TestWriteSetOfTwoWithAFullDiskGetsAThirdCopyAtOnce(t *testing.T) {
	options := smallDiskOptions
	options.Nodes = 4
	runScript(t, options, func(s *scenario) {
		require.NoError(s.t, s.SetSettings("replace_after=1h"))
		s.dropReplica(s.c)
		s.Run(2 * s.Config.Settings.ReplaceLoneAfter)
		s.b.Disk.SetFreeBytes(new(int64(smallDiskSize)))
		s.SetValueSize(fillingValueSize)
		for index := range maxFillingKeyCount {
			s.pollUntil(time.Minute, "the value is stored", func() bool { return s.Put(formatFillingKey(index)).IsOK() })
			s.Run(10 * time.Millisecond)
		}
	})
}
