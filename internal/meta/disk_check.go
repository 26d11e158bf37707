package meta

import (
	"fmt"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// diskCheck compares the log with a disk that has revisions outside the lineage.
type diskCheck struct {
	connection uint64
	disk       model.DiskRevisions
	taskID     uint64
	// repeatMessage handles the message that awaits the disk's lineage. It is nil once the disk has passed.
	repeatMessage func()
}

// getDiskRevisions returns reported, or else the revisions of a disk without a service epoch, whose newest revision is newest.
func getDiskRevisions(reported *model.DiskRevisions, newest model.Revision) model.DiskRevisions {
	if reported != nil {
		return *reported
	}
	return model.DiskRevisions{Newest: newest}
}

// checkDisk reports whether disk, which the process at connection holds, is known not to contradict the log. It halts the
// leader if it does. If the answer needs the disk's lineage, it asks for that and later calls repeatMessage.
func (l *Leader) checkDisk(connection Connection, disk model.DiskRevisions, repeatMessage func()) bool {
	lineage := &l.state.Lineage
	if l.isPending(disk.Held) {
		disk.Held = model.Revision{}
	}
	switch {
	case l.halted:
		return false
	case disk.Epoch.IsAfter(lineage.GetEpoch()):
		l.haltService(connection.Name, &model.LogContradiction{HigherEpoch: disk.Epoch})
		return false
	case disk.Held.Epoch.IsAfter(lineage.GetEpoch()):
		l.haltService(connection.Name, &model.LogContradiction{HigherEpoch: disk.Held.Epoch})
		return false
	case lineage.IsEmpty() && !l.state.Contains(disk.Newest):
		l.haltService(connection.Name, &model.LogContradiction{Missing: disk.Newest})
		return false
	case lineage.IsEmpty() || lineage.ContainsDisk(disk):
		return true
	}
	check := l.diskChecks[connection.Name]
	if check == nil || check.disk != disk || check.connection != connection.ID {
		check = &diskCheck{connection: connection.ID, disk: disk, taskID: l.newReplyID()}
		l.diskChecks[connection.Name] = check
	} else if check.repeatMessage == nil {
		return true
	}
	check.repeatMessage = repeatMessage
	l.driver.SendNode(connection.ID, &wire.Task{ID: check.taskID, Kind: wire.TaskReadLineage})
	return false
}

// finishDiskCheck takes the answer to a wire.TaskReadLineage.
func (l *Leader) finishDiskCheck(connection Connection, reply *wire.TaskReply) {
	check := l.diskChecks[connection.Name]
	if l.halted || check == nil || check.taskID != reply.ID || check.repeatMessage == nil {
		return
	}
	if reply.Lineage.GetEpoch() != check.disk.LineageEnd.Epoch {
		return // The message is outdated: the node has since replaced the lineage that showed its fork.
	}
	if found := l.state.Lineage.FindContradiction(check.disk, reply.Lineage); found != nil {
		l.haltService(connection.Name, found)
		return
	}
	repeatMessage := check.repeatMessage
	check.repeatMessage = nil
	repeatMessage()
}

// haltService stores that the disk of the named node contradicts the log. A deposed leader also finds such disks, but cannot
// commit the finding.
func (l *Leader) haltService(name string, found *model.LogContradiction) {
	l.halted = true
	l.command = metastate.Command{Rollback: fmt.Sprintf("node %s has seen %v", name, found)}
	l.logger.Error("the metadata service was rolled back, or this leader is deposed", "evidence", l.command.Rollback)
}

// foreignRunRefusal ends a run that hasForeignRun accepts.
const foreignRunRefusal = "the node has run under a metadata service that a rebuild has replaced; restart it"

// hasForeignRun reports whether the registered run of node has applied a revision outside the lineage. Its roles and its
// generation then rest on another branch.
func (l *Leader) hasForeignRun(node model.NodeID, disk model.DiskRevisions) bool {
	registeredWith := l.state.GetNode(node).ForeignRevision
	return !l.state.Contains(disk.Newest) && (registeredWith == nil || *registeredWith != disk.Newest)
}

// markForeignDisk makes request start a new generation if its disk has applied a revision outside the lineage. That entry may have
// removed or replaced any copy.
func (l *Leader) markForeignDisk(request *wire.Register, disk model.DiskRevisions) {
	if !l.state.Contains(disk.Newest) {
		request.LastRun, request.FollowsStop, request.ForeignRevision = 0, false, &disk.Newest
	}
}

// emptyOmittedEvidence empties the evidence of each copy with entries that a forced rebuild has omitted. The suspended record
// lacks the seals that would clip them, and an approval sends the copy to quarantine.
func (l *Leader) emptyOmittedEvidence(evidence []model.Evidence) {
	for index := range evidence {
		held := &evidence[index]
		if int(held.Partition) >= len(l.state.Partitions) {
			continue
		}
		if record := l.getRecord(held.Partition); record.Rebuilt && len(record.OmittedBallots) > 0 && held.GetPrepared().Ballot > record.Ballot {
			*held = model.Evidence{Partition: held.Partition, Epoch: held.Epoch, Member: held.Member, Promised: held.Promised, Run: held.Run, Tail: model.TailUnbounded}
		}
	}
}
