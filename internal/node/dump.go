package node

import (
	"cmp"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// createDump answers a wire.TaskDumpRecords.
func (n *Node) createDump() *wire.RecordDump {
	dump, stored, current := n.dumpRecords(), &n.identity.stored, &n.identity.current
	dump.Disk, dump.Newest = *cmp.Or(n.getDiskRevisions(), &model.DiskRevisions{}), n.getNewestRevision()
	dump.Lineage, dump.HighestBallot = *n.lineage.Get(), n.getHighestBallot()
	dump.StoredLastRun, dump.StoredLastRunEnd, dump.Marks = stored.LastRun, stored.LastRunEnd, n.heldMarks.ListUsableMarks()
	if !n.mayLackRecords() {
		dump.Runs, dump.EpochRuns, dump.RunEnds = current.ListRuns(), current.EpochRuns, current.RunEnds
	}
	return dump
}
