package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// loseBlock steers a schedule toward salvages and missed approvals, which independent faults rarely reach. While
// former is down or receives no tables, one block goes bad on every other node. An operator may approve it, and the
// other nodes may then fail.
func (s *schedule) loseBlock(former *Node) {
	s.countFault("lost block", former.Address())
	if s.random.IntN(2) == 0 {
		former.Kill()
		s.runDuringFaults(s.drawDuration(0, 7*time.Second), former.Start)
	} else {
		s.withholdTables(former, s.now+s.drawDuration(time.Second, 8*time.Second))
	}
	s.runDuringFaults(s.drawDuration(0, 200*time.Millisecond), func() {
		for partition := range model.PartitionID(s.Config.Partitions) {
			if r := s.Nodes[s.clients.routes[partition].Node].GetReplica(partition); r != nil && s.random.IntN(3) != 0 {
				r.RequestCheckpoint()
			}
		}
	})
	s.runDuringFaults(s.drawDuration(200*time.Millisecond, 500*time.Millisecond), func() {
		s.damageSharedBlocks(former, fault.ModeFlip)
		if s.random.IntN(4) != 0 {
			s.startScrub()
		}
		if s.random.IntN(3) != 0 {
			s.approveRepeatedly(former, s.random.IntN(12))
		}
	})
}

// withholdTables drops the blocks that node sends or is sent until end.
func (s *schedule) withholdTables(node *Node, end time.Duration) {
	s.Filter = func(from, to Address, message wire.Message) Fate {
		if _, isBlock := message.(*wire.BlockReply); isBlock && s.now < end && (from == node.Address() || to == node.Address()) {
			return Drop
		}
		return Deliver
	}
}

// damageSharedBlocks damages one block of each partition's checkpoint on every node but spared.
func (s *schedule) damageSharedBlocks(spared *Node, mode string) {
	for partition := range model.PartitionID(s.Config.Partitions) {
		r := s.Nodes[s.clients.routes[partition].Node].GetReplica(partition)
		if r == nil || len(r.GetManifest().Files) == 0 {
			continue
		}
		file := r.GetManifest().Files[s.random.IntN(len(r.GetManifest().Files))]
		sector := fault.Sector{
			File: table.GetKey(partition, &file).GetPath(true), Offset: s.random.Int64N(file.DataSize/vfs.SectorSize+1) * vfs.SectorSize,
		}
		for _, node := range s.Nodes {
			if before := node.Disk.Snapshot(); node != spared && fault.DamageSector(node.Disk.FS(), sector, mode, s.random.Uint64()) == nil {
				s.machines[node.ID].hasDamagedTables = true
				s.recordBadSectors(before, sector)
			}
		}
	}
}

// approveRepeatedly reads every key and approves what is reported, count more times. Once former has missed a deletion,
// it may kill or wipe the other nodes.
func (s *schedule) approveRepeatedly(former *Node, count int) {
	s.runDuringFaults(s.drawDuration(100*time.Millisecond, 700*time.Millisecond), func() {
		for index := range s.keyCount {
			key := fmt.Sprintf("key%d", index)
			s.Send(s.clients.routes[s.Config.GetKeyMap().FindPartition([]byte(key))].Node, wire.OperationGet, key)
		}
		s.approveLoss(former)
		if s.hasMissedDeletion(former) && s.random.IntN(2) == 0 {
			s.Coverage["missed approval"]++
			fail := [...]func(*Node){s.killNode, s.wipeNode}[s.random.IntN(2)]
			s.runDuringFaults(20*time.Millisecond, func() {
				for _, node := range s.Nodes {
					if node != former {
						fail(node)
					}
				}
			})
		}
		if count > 0 {
			s.approveRepeatedly(former, count-1)
		}
	})
}

// hasMissedDeletion reports whether a record has a deletion, and node is down or its checkpoint lacks that.
func (s *schedule) hasMissedDeletion(node *Node) bool {
	for partition := range model.PartitionID(s.Config.Partitions) {
		record, r := s.GetRecord(partition), node.GetReplica(partition)
		if record != nil && len(record.Deletions) > 0 && (r == nil || r.GetManifest().DeletionSequence+1 < record.GetNextDeletionSequence()) {
			return true
		}
	}
	return false
}

func (s *schedule) startScrub() {
	id := s.random.Uint64()
	StartCommand(s.Cluster, func(leader *meta.Leader, done func(api.TaskState, error)) {
		leader.PollTask(wire.TaskScrub, id, done)
	}, func(api.TaskState, error) {})
}

// isApplyingApproval reports whether the partition's server has an approved lost block, or lacks a deletion. A cache may
// answer the reads of such keys for a while.
func (s *schedule) isApplyingApproval(partition model.PartitionID) bool {
	record := s.GetRecord(partition)
	server := record.FindServer()
	if server == nil || s.Nodes[server.Node].GetReplica(partition) == nil {
		return false
	}
	r := s.Nodes[server.Node].GetReplica(partition)
	return r.GetManifest().DeletionSequence+1 < record.GetNextDeletionSequence() ||
		slices.ContainsFunc(r.GetEvidence(0, model.Member{}).LostBlocks, record.IsAccepted)
}
