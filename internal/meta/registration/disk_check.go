package registration

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The service halts only on evidence that its log lacks a committed entry. findRollback decides that, and nothing else does:
//
//   - A disk has an entry outside the log that is known to be confirmed, or that is not of an earlier epoch. A forced rebuild whose
//     reports cover its branch excuses it, unless its epoch is higher.
//   - The entries of a forced rebuild above the log's epoch count only if they are known to be confirmed. The revision that the rebuild
//     has continued counts in their place.
//   - A log without a roster cannot raise its epoch, and is empty or precedes model.LineageVersion. Any higher epoch counts.
//
// Any other higher epoch only disputes the log (promises.go). An entry that this leader has committed and not applied is in the log.
// A disk of another bootstrap is refused, and not compared.

// diskCheck compares the log with a disk that has revisions outside the lineage.
type diskCheck struct {
	connection uint64
	disk       model.DiskRevisions
	taskID     uint64
	// foreign is nil until the disk has answered.
	foreign *foreignDisk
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

// checkDisk reports whether the leader may use disk, which the process at connection holds. It halts the leader if the disk
// contradicts the log. If the answer needs the disk's lineage, it asks for that and later calls repeatMessage.
func (r *Registrar) checkDisk(connection leadership.Connection, disk model.DiskRevisions, repeatMessage func()) bool {
	lineage := &r.State.Lineage
	if r.commits.IsPending(disk.Confirmed) { // A holder can learn of a confirmation before the leader applies the entry.
		disk.Confirmed = model.Revision{}
	}
	if r.commits.IsPending(disk.Held) {
		disk.Held = model.Revision{}
	}
	accepted := disk.Epoch
	disk.Epoch = disk.GetEntryEpoch()
	if r.IsHalted() {
		return false
	} else if found := r.findRollback(disk, accepted, nil); found != nil {
		r.haltService(connection.Name, found)
		return false
	} else if lineage.IsEmpty() || lineage.ContainsDisk(disk) {
		if disk.LineageEnd.Epoch == lineage.GetEpoch() {
			delete(r.diskChecks, connection.Name)
		}
		return r.notePromise(connection.Name, accepted, disk.Epoch)
	}
	return r.requestDump(connection, disk, repeatMessage) && r.notePromise(connection.Name, accepted, disk.Epoch)
}

// requestDump reports whether the dump of disk has passed its check. Otherwise it asks for that, and later calls repeatMessage.
func (r *Registrar) requestDump(connection leadership.Connection, disk model.DiskRevisions, repeatMessage func()) (hasPassed bool) {
	check := r.diskChecks[connection.Name]
	if check == nil || check.disk != disk || check.connection != connection.ID {
		check = &diskCheck{connection: connection.ID, disk: disk, taskID: r.operations.NewReplyID()}
		r.diskChecks[connection.Name] = check
	} else if check.repeatMessage == nil {
		return true
	}
	check.repeatMessage = repeatMessage
	r.Driver.SendNode(connection.ID, &wire.Task{ID: check.taskID, Kind: wire.TaskDumpRecords, Name: wire.DumpWithLineage})
	return false
}

// findRollback returns the evidence on disk that the log lacks an entry, or nil. accepted is the highest epoch that its node has accepted.
// Without diskLineage, it omits the evidence that needs that.
func (r *Registrar) findRollback(disk model.DiskRevisions, accepted model.ServiceEpoch, diskLineage *model.Lineage) *model.LogContradiction {
	switch lineage := &r.State.Lineage; {
	case disk.Epoch.IsAfter(lineage.GetEpoch()) && (r.State.Roster == nil || disk.Confirmed.Epoch.IsAfter(lineage.GetEpoch())):
		return &model.LogContradiction{HigherEpoch: disk.Epoch}
	case lineage.IsEmpty() && !accepted.IsZero():
		return &model.LogContradiction{HigherEpoch: accepted}
	case lineage.IsEmpty() && !r.State.Contains(disk.Newest):
		return &model.LogContradiction{Missing: disk.Newest}
	case diskLineage == nil:
		return nil
	default:
		return lineage.FindContradiction(omitUnconfirmedEpoch(disk, diskLineage, lineage.GetEpoch()), diskLineage)
	}
}

// FinishDiskCheck takes a reply that has a dump.
func (r *Registrar) FinishDiskCheck(connection leadership.Connection, reply *wire.TaskReply) {
	check := r.diskChecks[connection.Name]
	if r.IsHalted() || check == nil || check.taskID != reply.ID || check.repeatMessage == nil {
		return
	}
	if reply.Dump.Lineage.GetEpoch() != check.disk.LineageEnd.Epoch {
		return // The message is outdated: the node has since replaced the lineage that showed its fork.
	}
	if found := r.findRollback(check.disk, check.disk.Epoch, &reply.Dump.Lineage); found != nil {
		r.haltService(connection.Name, found)
		return
	}
	repeatMessage := check.repeatMessage
	check.repeatMessage, check.foreign = nil, newForeignDisk(reply.Dump, &r.State.Lineage)
	repeatMessage()
}

// haltService stores that the disk of the named node contradicts the log. A deposed leader also finds such disks, but cannot
// commit the finding.
func (r *Registrar) haltService(name string, found *model.LogContradiction) {
	r.MarkHalted()
	r.proposals.Next = metastate.Command{Rollback: fmt.Sprintf("node %s has seen %v", name, found)}
	r.Logger.Error("the metadata service was rolled back, or this leader is deposed", "evidence", r.proposals.Next.Rollback)
}

// foreignRunRefusal ends a run that hasForeignRun accepts.
const foreignRunRefusal = "the node has run under a metadata service that a rebuild has replaced; restart it"

// hasForeignRun reports whether the registered run of node has applied a revision outside the lineage. Its roles and its
// generation then rest on another branch.
func (r *Registrar) hasForeignRun(node model.NodeID, disk model.DiskRevisions) bool {
	registeredWith := r.State.GetNode(node).ForeignRevision
	return !r.State.Contains(disk.Newest) && (registeredWith == nil || *registeredWith != disk.Newest)
}

// markForeignDisk makes request start a new generation if its disk has applied a revision outside the lineage, and that entry may
// have removed or replaced a copy.
func (r *Registrar) markForeignDisk(request *wire.Register, disk model.DiskRevisions) {
	if r.State.Contains(disk.Newest) {
		return
	}
	if request.ForeignRevision = &disk.Newest; !r.continueRegisteredRun(request, disk) {
		request.LastRun, request.FollowsStop = 0, false
	}
}

// EmptyOmittedEvidence empties the evidence of each copy with entries that a forced rebuild has omitted. The suspended record
// lacks the seals that would clip them, and an approval sends the copy to quarantine.
func (r *Registrar) EmptyOmittedEvidence(evidence []model.Evidence) {
	for index := range evidence {
		held := &evidence[index]
		if int(held.Partition) >= len(r.State.Partitions) {
			continue
		}
		if record := r.GetRecord(held.Partition); record.Rebuilt && len(record.OmittedBallots) > 0 && held.GetPrepared().Ballot > record.Ballot {
			*held = model.Evidence{Partition: held.Partition, Epoch: held.Epoch, Member: held.Member, Promised: held.Promised, Run: held.Run, Tail: model.TailUnbounded}
		}
	}
}
