package node

import (
	"cmp"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// createDump answers task, which is a wire.TaskDumpRecords.
func (n *Node) createDump(task *wire.Task) *wire.RecordDump {
	dump := n.dumpRecords()
	if task.Name == wire.DumpWithLineage {
		dump.Disk = *cmp.Or(n.getDiskRevisions(), &model.DiskRevisions{})
		dump.Lineage, dump.HighestBallot = *n.lineage.Get(), n.getHighestBallot()
	} else if task.Name != wire.DumpWithEvidence {
		return dump
	}
	stored, current := &n.identity.stored, &n.identity.current
	dump.Runs = []model.RunID{stored.LoggedRun, stored.LastRun, stored.Run, current.Run}
	dump.EarlierRuns = stored.EarlierRuns
	dump.ForgottenThrough = findForgottenThrough(current.StartRevisions)
	dump.Newest = n.getNewestRevision()
	if current.Definition.HasVersion(3) {
		dump.Leaderships = addLeadership(n.identity.leaderships, dump.Newest)
	}
	for _, record := range dump.Records {
		evidence := n.byPartition[record.Partition].GetEvidence(record.Epoch, model.Member{Node: n.env.Node, Generation: dump.Generation})
		evidence.Keys, evidence.LostBlocks = nil, nil
		dump.Evidence = append(dump.Evidence, evidence)
	}
	return dump
}

// findForgottenThrough returns RecordDump.ForgottenThrough: the first revision that a run which the identity still names has logged.
func findForgottenThrough(startRevisions []model.Revision) model.Revision {
	for _, revision := range startRevisions {
		// The first element of a full list may precede forgotten runs that logged no revision.
		if len(startRevisions) < model.MaxEarlierRunCount || revision != startRevisions[0] {
			return revision
		}
	}
	return model.Revision{}
}
