package incident

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The expiry is in a newer table than the elements.
func TestExpiryOfACollectionFreesAFullCluster(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		const timeToLive = 20 * time.Second
		for _, node := range s.Nodes {
			node.Disk.SetFreeBytes(new(int64(smallDiskSize)))
		}
		random, item := rand.NewChaCha8([32]byte{}), make([]byte, fillingValueSize)
		for acceptedAt := s.Now(); s.Now() < acceptedAt+2*time.Second; s.Run(10 * time.Millisecond) {
			_, _ = random.Read(item)
			push := sim.NewTransaction("RPUSH events")
			push.Commands[0] = append(push.Commands[0], item)
			if s.request(wire.OperationTransaction, push).Response.Status != wire.StatusReadOnly {
				acceptedAt = s.Now()
			}
		}
		s.pollUntil(time.Minute, "the expiry is set", func() bool {
			return s.request(wire.OperationTransaction, sim.NewTransaction(fmt.Sprint("EXPIRE events ", timeToLive.Seconds()))).IsOK()
		})
		s.Run(timeToLive / 2)
		require.Equal(s.t, wire.StatusReadOnly, s.Put("new").Response.Status)
		s.Run(timeToLive / 2)
		s.waitUntilValueIsAccepted()
	})
}

// The delete of a member stores its name twice, so it first takes as much space as it will free.
func TestPopsOfLongMembersWaitForAMergeOnAFullCluster(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		const popCount, membersPerPop = 100, 8
		random := rand.NewChaCha8([32]byte{})
		for range popCount {
			add := sim.NewTransaction("ZADD queue")
			for range membersPerPop {
				member := make([]byte, 1000)
				_, _ = random.Read(member)
				add.Commands[0] = append(add.Commands[0], []byte("1"), member)
			}
			require.True(s.t, s.request(wire.OperationTransaction, add).IsOK())
		}
		s.flushAllEntries()
		s.waitUntil("the cluster is full", func() bool {
			for _, node := range s.Nodes {
				node.Disk.SetFreeBytes(new(int64(1 << 20)))
			}
			return s.a.GetReplica(0).FindFullMember() != ""
		})
		for _, node := range s.Nodes {
			node.Disk.SetFreeBytes(nil) // The primary learns of this only later.
		}
		pop, calls := sim.NewTransaction(fmt.Sprint("ZPOPMIN queue ", membersPerPop)), []*sim.Call{}
		s.WithTransaction(pop, func() {
			for range popCount {
				calls = append(calls, s.Send(s.a.ID, wire.OperationTransaction, "queue"))
			}
		})
		s.Run(time.Second)
		acceptedCount := 0
		for _, call := range calls {
			if call.IsOK() {
				acceptedCount++
			} else {
				require.Contains(s.t, call.Response.Detail, "a merge must first apply the earlier deletes")
			}
		}
		require.Positive(s.t, acceptedCount)
		require.Less(s.t, acceptedCount, popCount/3)
		s.pollUntil(time.Minute, "a further pop is accepted", func() bool { return s.request(wire.OperationTransaction, pop).IsOK() })
	})
}

func TestPopsInManyPartitionsLeaveSpaceOnAFullCluster(t *testing.T) {
	options := smallDiskOptions
	options.Partitions = 16
	runScript(t, options, func(s *scenario) {
		var keys []string
		for partition := range model.PartitionID(options.Partitions) {
			keys = append(keys, s.newKey(partition))
		}
		for _, node := range s.Nodes {
			node.Disk.SetFreeBytes(new(int64(2 * smallDiskSize)))
		}
		// sendToEachKey reports whether one of the transactions was refused with detail.
		sendToEachKey := func(newTransaction func(key string) model.Transaction, detail string) bool {
			var calls []*sim.Call
			for _, key := range keys {
				s.WithTransaction(newTransaction(key), func() { calls = append(calls, s.RouteWrite(wire.OperationTransaction, key, time.Second)) })
			}
			s.Run(200 * time.Millisecond)
			return slices.ContainsFunc(calls, func(call *sim.Call) bool { return strings.Contains(call.Response.Detail, detail) })
		}
		random := rand.NewChaCha8([32]byte{})
		newAdd := func(key string) model.Transaction {
			add := sim.NewTransaction("ZADD " + key)
			for range 16 {
				member := make([]byte, 1000)
				_, _ = random.Read(member)
				add.Commands[0] = append(add.Commands[0], []byte("1"), member)
			}
			return add
		}
		for round := 0; !sendToEachKey(newAdd, "is full; delete keys"); round++ {
			require.Less(s.t, round, 200, "the disks are not full")
		}
		s.Run(2 * time.Second)
		require.True(s.t, s.IsHealthy())
		isExhausted := false
		for round := 0; round < 20 && !isExhausted; round++ {
			isExhausted = sendToEachKey(func(key string) model.Transaction { return sim.NewTransaction("ZPOPMIN " + key + " 50") }, wire.LoneReplicaDetail) ||
				s.GetLeader().GetStatus().Partitions.ReadOnly > 0
		}
		knownbug.AllowSymptom(s.t, 6003, isExhausted, "pops have used up the reserve")
	})
}
