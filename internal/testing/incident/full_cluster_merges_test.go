package incident

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Each delete takes as much space as the record that it deletes, until a merge removes both.
func TestDeletesOfLongKeysWaitForAMergeOnAFullCluster(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		random, key := rand.NewChaCha8([32]byte{}), make([]byte, 4000)
		var deletes []*sim.Call
		for range 300 {
			_, _ = random.Read(key)
			deletes = append(deletes, s.putKey(string(key)))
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
		for index, write := range deletes {
			deletes[index] = s.Send(s.a.ID, wire.OperationDelete, write.Key)
		}
		s.Run(time.Second)
		acceptedCount := 0
		for _, call := range deletes {
			if call.IsOK() {
				acceptedCount++
			} else {
				require.Equal(s.t, wire.StatusTryAgain, call.Response.Status)
			}
		}
		require.Positive(s.t, acceptedCount)
		require.Less(s.t, acceptedCount, len(deletes)/3)
	})
}

// An expiry would take space that no merge could then free. Deletes make the merge's output smaller.
func TestDeletesFreeAFullClusterThatHasNoRoomForAMerge(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		s.SetValueSize(256 << 10)
		writes := s.writeKeys(5)
		s.flushAllEntries()
		runWithFullDisks := func() { s.runWithFreeBytes(1<<20, 3*time.Second) }
		runWithFullDisks()
		tableSize := s.getManifest().GetSize()
		s.WithArguments(history.Arguments{TTL: time.Hour}, func() {
			for _, write := range writes[:2] {
				status := s.Request(s.a.ID, wire.OperationExpire, write.Key).Response.Status
				knownbug.ExpectSymptom(s.t, 180, status == wire.StatusTryAgain, "EXPIRE waits for a merge that has no room")
				runWithFullDisks()
			}
		})
		require.Equal(s.t, tableSize, s.getManifest().GetSize())
		s.runWithFreeBytes(1<<20, 8*time.Second)
		read := s.requestWith(history.Arguments{}, wire.OperationTimeToLive, writes[1].Key)
		require.True(s.t, read.IsOK() && read.Response.Found, "TTL answered %+v", read.Response)
		require.EqualValues(s.t, wire.NoExpiry, read.Response.TimeToLive, "TTL of the key whose EXPIRE was refused")
		require.True(s.t, s.Request(s.a.ID, wire.OperationDelete, "parcel-00001").IsOK(), "the delete of a small value waits forever")

		for _, write := range writes {
			require.True(s.t, s.Request(s.a.ID, wire.OperationDelete, write.Key).IsOK())
		}
		s.runWithFreeBytes(1<<20, 10*time.Second)
		require.Less(s.t, s.getManifest().GetSize(), int64(256<<10))
	})
}

// runWithFreeBytes keeps the free space of every disk at freeBytes for duration.
func (s *scenario) runWithFreeBytes(freeBytes int64, duration time.Duration) {
	for end := s.Now() + duration; s.Now() < end; s.Run(time.Millisecond) {
		for _, node := range s.Nodes {
			node.Disk.SetFreeBytes(new(freeBytes))
		}
	}
}
