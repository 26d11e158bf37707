package diagnosis

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/meta/report"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// listPendingBlocks returns the approved blocks that the server of found still lacks, and that are not deleted. No loss report has them.
func (s *Surveyor) listPendingBlocks(found *Evaluation) (blocks []model.LostBlock) {
	if len(found.Record.AcceptedBlocks) == 0 || s.partitions.GetActiveServer(found.Record.Partition) == nil {
		return nil
	}
	pending := found.Record.ListApprovalsWithoutDeletion()
	for _, server := range s.listReadSources(found) {
		blocks = slices.DeleteFunc(slices.Clone(server.LostBlocks), func(block model.LostBlock) bool { return !block.IsIn(pending) })
	}
	return blocks
}

// describePendingApproval completes diagnosis if an approval of blocks is not in effect, and returns the copies that are down and may repair them.
func (s *Surveyor) describePendingApproval(found *Evaluation, diagnosis *api.PartitionDiagnosis) (down []model.NodeID) {
	blocks := s.listPendingBlocks(found)
	if len(blocks) == 0 {
		return nil
	}
	diagnosis.PendingBlocks = report.DescribeBlocks(blocks)
	reason := fmt.Sprintf("the approval of %d lost table blocks is not in effect, so their keys answer DAMAGED; "+
		"a copy that returns before their deletion may still repair them", len(blocks))
	if found.Record.Sealed {
		reason += "; the deletion waits until the partition is writable"
	}
	if !s.GetDefinition().HasVersion(model.MaskVersion) {
		reason += "; " + api.DeletionAwaitsUpgradeMessage
	}
	if found.Decision.Loss != nil {
		diagnosis.Reason += "; " + reason
		return nil
	}
	diagnosis.Verdict, diagnosis.Reason = recovery.VerdictDamaged, reason
	for _, holder := range found.Record.Copies {
		if !s.nodes.GetSession(holder.Node).IsLive() {
			down = append(down, holder.Node)
		}
	}
	return down
}
