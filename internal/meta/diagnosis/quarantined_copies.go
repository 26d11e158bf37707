package diagnosis

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/quarantine"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// mayHaveQuarantinedBlocks reports whether the loss of listed is one of blocks, and an earlier loss may have left checkpoints in quarantine.
func (s *Surveyor) mayHaveQuarantinedBlocks(listed *api.PartitionDiagnosis) bool {
	record := s.GetRecord(listed.ID)
	return listed.Loss.LastDecreeSource == recovery.SourceBlock && (record.LostThrough != 0 || len(record.Contradictions) > 0)
}

// addQuarantinedCopies names the quarantine items of each partition of diagnosis that an approval would restart empty, or whose
// lost blocks they may repair, and then calls done. partition is that of the request, or nil.
func (s *Surveyor) addQuarantinedCopies(diagnosis *api.Diagnosis, partition *model.PartitionID, done func(error)) {
	reports := map[model.PartitionID]*api.PartitionDiagnosis{}
	for index := range diagnosis.Partitions {
		if listed := &diagnosis.Partitions[index]; listed.Loss != nil && (listed.Loss.RestartsEmpty() || s.mayHaveQuarantinedBlocks(listed)) {
			reports[listed.ID] = listed
		}
	}
	var live, unread []model.NodeID
	for _, session := range s.nodes.ListSessions() {
		if session.IsLive() {
			live = append(live, session.GetNode())
		}
	}
	if len(reports) == 0 || len(live) == 0 {
		done(nil)
		return
	}
	task := &wire.Task{ID: s.operations.NewReplyID(), Kind: wire.TaskListQuarantine}
	if partition != nil {
		task.Name = quarantine.GetNamePrefix(*partition)
	}
	lastDecrees := map[model.PartitionID]model.Decree{}
	s.operations.AskNodes(task.ID, live, func(model.NodeID) wire.Message { return task }, SurveyTimeout, func(node model.NodeID, message wire.Message) {
		reply, isTaskReply := message.(*wire.TaskReply)
		if !isTaskReply || reply.Error != "" {
			unread = append(unread, node)
		}
		if !isTaskReply {
			return
		}
		for _, item := range reply.Items {
			listed := reports[item.Partition]
			switch {
			case listed == nil:
			case !listed.Loss.RestartsEmpty():
				// The primary asks only the nodes of the record for a block.
				if item.TableBytes > 0 && s.GetRecord(item.Partition).FindCopy(node) == nil {
					listed.Quarantined = append(listed.Quarantined, s.GetNodeName(node))
					s.scheduler.NoteUnlistedCopy(item.Partition, node)
				}
			default:
				listed.Quarantined = append(listed.Quarantined, s.GetNodeName(node))
				lastDecrees[item.Partition] = max(lastDecrees[item.Partition], item.LastDecree, item.CheckpointDecree)
			}
		}
	}, func(silent []model.NodeID, err error) {
		unreadNames := strings.Join(s.GetNodeNames(slices.Sorted(slices.Values(slices.Concat(unread, silent)))), ", ")
		for _, listed := range reports {
			if listed.Quarantined = slices.Compact(slices.Sorted(slices.Values(listed.Quarantined))); len(listed.Quarantined) > 0 && !listed.Loss.RestartsEmpty() {
				listed.Reason += "; the quarantine of " + strings.Join(listed.Quarantined, ", ") + " has tables of the partition, which the primary is about to ask for: " +
					"diagnose again, and read them with `salvor quarantine export` if the report remains"
			} else if len(listed.Quarantined) > 0 {
				listed.Reason += fmt.Sprintf("; the quarantine of %s has data of the partition up to decree %d, which an approval neither uses nor deletes: "+
					"`salvor quarantine export` reads it", strings.Join(listed.Quarantined, ", "), lastDecrees[listed.ID])
			}
			if unreadNames != "" {
				listed.Reason += "; the quarantine of " + unreadNames + " was not read, and may hold a copy"
			}
		}
		done(err)
	})
}
