package restore

import (
	"cmp"
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/operation"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func getLastDecree(evidence *model.Evidence) model.Decree {
	end := evidence.Checkpoint.Decree
	for _, span := range evidence.Spans {
		end = max(end, span.Last.Decree)
	}
	return end
}

// checkCopiesUnwritten calls done with nil if a repeated restore may report its result: no partition has had a write since. The live
// members of its write set answer for each that is not sealed at its restored position.
func (a *ArchiveRestorer) checkCopiesUnwritten(done func(error)) {
	items := make([][]wire.FenceItem, len(a.nodes.ListSessions()))
	var nodes []model.NodeID
	for _, partition := range a.State.Partitions {
		record := partition.Record
		if a.State.Definition.RestoreSource.HoldsHistory(record) {
			continue
		}
		count := 0
		for _, member := range record.WriteSet {
			if a.nodes.GetSession(member.Node).IsLive() && a.State.HasGeneration(member) {
				if items[member.Node] = append(items[member.Node], wire.FenceItem{Partition: record.Partition, Epoch: record.Epoch}); len(items[member.Node]) == 1 {
					nodes = append(nodes, member.Node)
				}
				count++
			}
		}
		if count == 0 && (!record.Sealed || record.LastSeal().Position.Decree > 0) {
			done(leadership.WaitError(fmt.Sprintf("no copy of partition %d is live, so it is unknown whether that has had writes since its restore", record.Partition)))
			return
		}
	}
	var refusal error
	id := a.operations.NewReplyID()
	a.operations.AskNodes(id, nodes, func(node model.NodeID) wire.Message {
		return a.operations.NewSurvey(node, id, items[node])
	}, operation.TaskTimeout, func(_ model.NodeID, message wire.Message) {
		if reply, isEvidence := message.(*wire.FenceReply); isEvidence {
			for index := range reply.Evidence {
				refusal = cmp.Or(refusal, a.checkUnwritten(&reply.Evidence[index]))
			}
		}
	}, func(silent []model.NodeID, err error) {
		if refusal == nil && len(silent) > 0 {
			refusal = leadership.WaitError(fmt.Sprintf("%v did not tell whether the cluster has had writes since its restore", a.GetNodeNames(silent)))
		}
		done(cmp.Or(err, refusal))
	})
}

func (a *ArchiveRestorer) checkUnwritten(evidence *model.Evidence) error {
	if evidence.HasOnlyRestoredWrites || getLastDecree(evidence) <= a.getRestoredPosition(evidence.Partition).Decree {
		return nil
	}
	return fmt.Errorf("nothing was changed: partition %d was already restored with these options, and has had writes since. `salvor status` shows "+
		"whether other partitions are still being restored; another restore needs a new cluster", evidence.Partition)
}
