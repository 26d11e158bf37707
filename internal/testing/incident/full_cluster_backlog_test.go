package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// fillClusterWithoutC leaves one run on full disks, which the absent node c pins. It returns the number of keys.
func (s *scenario) fillClusterWithoutC() int {
	keyCount := s.fillCluster()
	s.RouteRequest(wire.OperationDelete, formatFillingKey(0))
	s.Run(waitTimeout)
	s.dropReplica(s.c)
	return keyCount
}

func TestDeletesFreeAFullClusterWhileANodeIsDown(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		keyCount := s.fillClusterWithoutC()
		fullSize := s.getManifest().GetSize()
		for index := range keyCount * 15 / 100 {
			s.pollUntil(time.Minute, "the key is deleted", func() bool { return s.RouteRequest(wire.OperationDelete, formatFillingKey(index)).IsOK() })
		}
		s.pollUntil(time.Minute, "a merge has freed space", func() bool { return s.getManifest().GetSize() < fullSize*95/100 })
		s.waitUntilValueIsAccepted()
	})
}

func TestExpiriesFreeAFullClusterWhileANodeIsDown(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		const timeToLive = 2 * time.Minute
		for index := range s.fillClusterWithoutC() / 4 {
			s.pollUntil(time.Minute, "the expiry is set", func() bool {
				return s.requestWith(history.Arguments{TTL: timeToLive}, wire.OperationExpire, formatFillingKey(index)).IsOK()
			})
		}
		s.Run(timeToLive)
		s.waitUntilValueIsAccepted()
	})
}

// A lost block keeps the oldest run from being merged while the disks fill. Its merge must still fit once that block is approved.
func TestDelayedMergeKeepsItsSpace(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		s.writeTable(400)
		s.loseBlock(0)
		keyCount := s.fillCluster()
		freeBytes, err := s.a.Disk.FS().GetFreeBytes()
		require.NoError(s.t, err)
		require.Greater(s.t, freeBytes, table.GetNewerSize(s.getManifest()))

		s.approveLostBlocks()
		s.pollUntil(time.Minute, "the merge has made room for values", func() bool { return s.Put(formatFillingKey(keyCount)).IsOK() })
	})
}

// The followers get no output of the first large merge. Only the disk of the primary is small, so no node refuses values for its reserve.
func TestValuesWaitForAMergeThatWouldLoseItsSpace(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		s.SetValueSize(fillingValueSize)
		interceptMessages(s, s.a.Address(), anyAddress, sim.Drop, func(reply *wire.BlockReply) bool { return reply.Background })
		s.a.Disk.SetFreeBytes(new(int64(2 * smallDiskSize)))
		var refusal *sim.Call
		for index := 0; refusal == nil; index++ {
			require.Less(s.t, index, 2*maxFillingKeyCount)
			if call := s.Request(s.a.ID, wire.OperationSet, formatFillingKey(index)); !call.IsOK() {
				refusal = call
			}
		}
		require.Contains(s.t, refusal.Response.Detail, "its merges lag")
		freeBytes, err := s.a.Disk.FS().GetFreeBytes()
		require.NoError(s.t, err)
		require.Greater(s.t, freeBytes, table.GetNewerSize(s.getManifest()))
		s.restoreNetwork()
		s.waitUntilValueIsAccepted()
	})
}

// The free space has fallen below the size of the newer runs, as it does if a fast writer overshoots the reserve.
func TestDeletesOnDisksWithoutRoomForTheNewerRuns(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		s.writeTable(400)
		s.loseBlock(0)
		keyCount := s.fillCluster()
		for _, node := range s.Nodes {
			node.Disk.SetFreeBytes(new(table.GetNewerSize(s.getManifest()) / 2))
		}
		s.approveLostBlocks()
		fullSize := s.getManifest().GetSize()
		for index := range keyCount * 15 / 100 {
			s.pollUntil(time.Minute, "the key is deleted", func() bool { return s.RouteRequest(wire.OperationDelete, formatFillingKey(index)).IsOK() })
		}
		s.Run(waitTimeout)
		require.LessOrEqual(s.t, s.getManifest().GetSize(), fullSize*95/100)
	})
}

// fillBackupsUntilRefused writes until a value waits for a merge, and returns the number of keys. Only the backups' disks are small, and the
// leader's list of full nodes does not arrive, as it comes too late for a fast writer.
func (s *scenario) fillBackupsUntilRefused() (keyCount int) {
	s.SetValueSize(fillingValueSize)
	interceptMessages(s, anyAddress, anyAddress, sim.Deliver, func(assignment *wire.Assignment) bool {
		assignment.FullNodes = nil
		return false
	})
	s.b.Disk.SetFreeBytes(new(int64(2 * smallDiskSize)))
	s.c.Disk.SetFreeBytes(new(int64(2 * smallDiskSize)))
	for ; ; keyCount++ {
		require.Less(s.t, keyCount, 2*maxFillingKeyCount)
		if call := s.Request(s.a.ID, wire.OperationSet, formatFillingKey(keyCount)); !call.IsOK() {
			require.Contains(s.t, call.Response.Detail, "its merges lag")
			return keyCount
		}
	}
}

func TestValuesWaitForAMergeThatWouldLoseTheSpaceOfTheBackups(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		keyCount := s.fillBackupsUntilRefused()
		freeBytes, err := s.b.Disk.FS().GetFreeBytes()
		require.NoError(s.t, err)
		require.Greater(s.t, freeBytes, table.GetNewerSize(s.getManifest()))
		s.restoreNetwork()
		for index := range keyCount * 3 / 10 {
			s.pollUntil(time.Minute, "the key is deleted", func() bool { return s.RouteRequest(wire.OperationDelete, formatFillingKey(index)).IsOK() })
		}
		s.waitUntilValueIsAccepted()
	})
}

// No entry is sent while values are refused, so no acknowledgement would report the new space.
func TestPrimaryLearnsOfSpaceThatItsIdleBackupsGain(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		s.writeTable(400)
		report := interceptMessages(s, anyAddress, s.a.Address(), sim.Deliver, func(batch *wire.Replication) bool {
			for index := range batch.Acks {
				batch.Acks[index].FreeBytes = 1
			}
			return len(batch.Acks) > 0
		})
		s.writeKey()
		s.Run(time.Second)
		require.NotEmpty(s.t, report.matches)
		s.restoreNetwork()
		require.Contains(s.t, s.Request(s.a.ID, wire.OperationSet, "new").Response.Detail, "its merges lag")
		s.pollUntil(2*time.Second, "a value is accepted", func() bool { return s.Request(s.a.ID, wire.OperationSet, "new").IsOK() })
	})
}
