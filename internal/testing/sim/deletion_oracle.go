package sim

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// During faults a block may be reported and approved while its last intact copy is unreachable. The approval loses nothing before
// the primary requests the deletion, so that request is checked against the copies that were reachable ever since the approval.
// A fault excuses a copy only once the leader has declared its node down.

// blockApproval is one approved block, and the runs that no fault has excused since its approval was stored.
type blockApproval struct {
	partition model.PartitionID
	block     model.LostBlock
	runs      []*nodeRun
	// donors lists those of the initial runs that could repair or salvage block at the approval.
	donors []*nodeRun
}

// recordBlockApprovals starts to track each of blocks that the record previous has not accepted.
func (s *schedule) recordBlockApprovals(previous *model.Record, blocks []model.LostBlock) {
	for _, block := range blocks {
		if previous.IsAccepted(block) {
			continue
		}
		approval := &blockApproval{partition: previous.Partition, block: block}
		for _, node := range s.Nodes {
			if node.run == nil || s.isExcused(node.run, nil) {
				continue
			}
			if approval.runs = append(approval.runs, node.run); s.canSupplyBlock(previous, node.ID, block) {
				approval.donors = append(approval.donors, node.run)
			}
		}
		s.blockApprovals = append(s.blockApprovals, approval)
	}
}

// isExcused reports whether a block may be deleted without run. message may be nil.
func (s *schedule) isExcused(run *nodeRun, message wire.Message) bool {
	machine := run.machine
	if run.ended || s.GetState().GetNode(machine.ID).Address.Run != run.id {
		return true
	}
	assignment, isAssignment := message.(*wire.Assignment)
	return isAssignment && slices.Contains(assignment.ListDownNodes(), machine.ID)
}

// canSupplyBlock reports whether the copy of record on node suffices to repair or salvage block. It is false for a gap.
func (s *schedule) canSupplyBlock(record *model.Record, node model.NodeID, block model.LostBlock) bool {
	holder, name := record.FindCopy(node), block.File.FormatName()
	if holder == nil || s.findTable(record.Partition, name) == nil {
		return false
	}
	reduced := *record
	reduced.Copies = []model.Copy{*holder}
	return !s.isBlockLost(&reduced, api.KeyRange{Start: block.Keys.Start, End: block.Keys.End, File: name, Block: block.Block})
}

// checkDeletionsAreNeeded updates blockApprovals for a message that is sent on l, and checks the deletions that it requests.
func (s *schedule) checkDeletionsAreNeeded(l *link, message wire.Message, _ Fate) {
	for _, approval := range s.blockApprovals {
		approval.runs = slices.DeleteFunc(approval.runs, func(run *nodeRun) bool {
			return s.isExcused(run, message)
		})
	}
	if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat {
		for _, change := range heartbeat.Changes {
			if change.Kind == wire.ChangeDeletion && !change.Deletion.IsRetroactive {
				s.checkDeletionIsNeeded(l.from, change.Partition, change.Deletion)
			}
		}
	}
}

func (s *schedule) checkDeletionIsNeeded(primary *process, partition model.PartitionID, deletion *model.Deletion) {
	for _, approval := range s.blockApprovals {
		if approval.partition != partition || !approval.block.IsIn(deletion.Blocks) ||
			!slices.ContainsFunc(approval.runs, func(run *nodeRun) bool { return run.process == primary }) {
			continue
		}
		s.Coverage["checked deletion request"]++
		for _, donor := range approval.donors {
			if slices.Contains(approval.runs, donor) && s.canSupplyBlock(s.GetRecord(partition), donor.machine.ID, approval.block) {
				s.failf("%v deletes block %d of table %s of partition %d, although %v can supply it and was reachable since the approval",
					primary.address, approval.block.Block, approval.block.File.FormatName(), partition, donor.address)
			}
		}
	}
}
