package node

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// getServiceEpoch returns the highest epoch that the node has accepted.
func (n *Node) getServiceEpoch() model.ServiceEpoch {
	if followed := n.lineage.Get().GetEpoch(); followed.IsAfter(n.identity.current.ServiceEpoch) {
		return followed
	}
	return n.identity.current.ServiceEpoch
}

// isEpochRefused reports whether the node ignores the metadata service of epoch, because a rebuild has replaced it.
func (n *Node) isEpochRefused(epoch model.ServiceEpoch) bool {
	return n.getServiceEpoch().IsAfter(epoch)
}

// syncServiceEpoch makes the node refuse the epochs below epoch, and calls done once that is durable. The zero epoch stores
// nothing. A run that its full disk could not store keeps its epoch, because the next run would lack the new one.
func (n *Node) syncServiceEpoch(epoch model.ServiceEpoch, done func()) {
	if epoch.IsZero() || n.isEpochRefused(epoch) || n.isRunUnstored() {
		done()
		return
	}
	if previous := n.identity.current.ServiceEpoch; previous != epoch {
		if n.identity.previousEpochs == nil {
			n.identity.previousEpochs = make(map[model.ServiceEpoch]model.ServiceEpoch)
		}
		n.identity.previousEpochs[epoch] = previous
	}
	n.storeServiceEpoch(epoch, func() { n.syncServiceEpoch(epoch, done) }, done)
}

// storeServiceEpoch writes epoch to the identity file, and calls done. If that must wait for the run's identity, it changes no epoch
// and later calls repeat.
func (n *Node) storeServiceEpoch(epoch model.ServiceEpoch, repeat, done func()) {
	state := &n.identity
	switch {
	case state.phase == phaseStoring:
		replicaHost{n}.RunAfter(TickInterval/10, repeat)
	case state.phase != phaseCompleting:
		state.current.ServiceEpoch = epoch
		n.writeIdentity(done)
	case n.IsReadOnly() || state.stored.Version != formatVersion:
		n.storeRegistration()
		repeat()
	default:
		// The file keeps naming the earlier run, whose registration may be unknown to the service that continues. If this run took
		// its place, the disk would no longer show its registered run to that service.
		stored := state.stored
		stored.ServiceEpoch, state.phase = epoch, phaseStoring
		var err error
		n.driver.Go(func() { err = storeIdentity(n.options.FS, &stored, stored.Definition) }, func() {
			if n.exited {
				return
			}
			if state.phase = phaseCompleting; err != nil {
				n.storeRegistration() // It handles a full disk, and ends the run after any other error.
				repeat()
				return
			}
			state.stored.ServiceEpoch, state.current.ServiceEpoch = epoch, epoch
			done()
		})
	}
}

// withdrawServiceEpoch accepts the epoch again that this run had before it synced epoch, unless it has since accepted another one.
// It calls done once that is durable.
func (n *Node) withdrawServiceEpoch(epoch model.ServiceEpoch, done func()) {
	previous, isKnown := n.identity.previousEpochs[epoch]
	if n.identity.phase == phaseStoring { // The promise may be on its way to the disk.
		replicaHost{n}.RunAfter(TickInterval/10, func() { n.withdrawServiceEpoch(epoch, done) })
		return
	}
	if !isKnown || n.identity.current.ServiceEpoch != epoch {
		done()
		return
	}
	n.storeServiceEpoch(previous, func() { n.withdrawServiceEpoch(epoch, done) }, done)
}

// getNewestRevision returns the newest revision that the disk or the run has applied.
func (n *Node) getNewestRevision() model.Revision {
	if n.lease.applied.IsAfter(n.identity.newest) {
		return n.lease.applied
	}
	return n.identity.newest
}

// getDiskRevisions returns what the leader compares with its log, or nil if the disk has no service epoch.
func (n *Node) getDiskRevisions() *model.DiskRevisions {
	disk := &model.DiskRevisions{Epoch: n.getServiceEpoch(), Newest: n.getNewestRevision(), LineageEnd: n.lineage.Get().GetEnd()}
	held := n.heldLog.getSummary()
	disk.Confirmed, disk.Held = model.GetLaterRevision(n.env.Confirmed, held.Confirmed), held.Newest
	if disk.Epoch.IsZero() && disk.Held.Epoch.IsZero() {
		return nil
	}
	disk.LineageLength = n.lineage.Get().GetLength()
	disk.OmitCheckedRevisions()
	return disk
}

// getHighestBallot returns wire.RecordDump.HighestBallot.
func (n *Node) getHighestBallot() model.Ballot {
	highest := n.lineage.Get().Last.LastBallot
	for _, r := range n.replicas {
		if highest = max(highest, r.GetPromised()); r.GetRecord() != nil {
			highest = max(highest, r.GetRecord().Ballot)
		}
	}
	return highest
}

// answerLineageTask reports whether task asks for a lineage, or withdraws an epoch.
func (n *Node) answerLineageTask(task *wire.Task) bool {
	reply := &wire.TaskReply{ID: task.ID, Done: true}
	switch {
	case task.Kind == wire.TaskReadLineage:
		reply.Lineage = n.lineage.Get()
	case task.Kind == wire.TaskWithdrawEpoch:
		n.withdrawServiceEpoch(task.Epoch, func() { n.driver.SendMeta(reply) })
		return true
	case task.Kind != wire.TaskReadArchivedLineages:
		return false
	case n.getOwnArchive() != nil:
		own, isDirectory := n.getOwnArchive(), n.archive.url.IsDirectory()
		n.driver.Go(func() {
			var err error
			if reply.ArchivedLineages, err = own.ReadAllLineages(isDirectory); err != nil {
				reply.Error = err.Error()
			}
		}, func() { n.driver.SendMeta(reply) })
		return true
	}
	n.driver.SendMeta(reply)
	return true
}

// followLineage stores the lineage that ends at the revision of assignment. It returns false if the node has missed a part.
// The log has the lineage before any record that depends on it.
func (n *Node) followLineage(assignment *wire.Assignment) bool {
	if assignment.Revision.Epoch.IsZero() {
		return true
	}
	next := *n.lineage.Get()
	if assignment.Lineage != nil && !next.ApplyUpdate(assignment.Lineage) {
		return false
	}
	if next.ExtendTo(assignment.Revision); next.GetEnd() != assignment.Revision {
		return false
	}
	if next.GetEpoch() != n.lineage.Get().GetEpoch() {
		for _, r := range n.replicas {
			r.VoidForeignPromise(&next)
		}
	}
	n.identity.current.ServiceEpoch = next.GetEpoch()
	n.appendLazily(func() {
		n.lineage.Replace(next, func(header *model.LogHeader) wal.LSN { return n.appendRecord(header, nil) })
	})
	return true
}

// isOutsideLineage reports whether the record of r is of a branch that a rebuild has omitted.
func (n *Node) isOutsideLineage(r *replica.Replica) bool {
	record, lineage := r.GetRecord(), n.lineage.Get()
	return record != nil && lineage.GetEpoch().IsAfter(record.Revision.Epoch) && !lineage.ContainsCopy(record)
}

// admitRecord reports whether r may apply record. A foreign copy stays as it is until the loss of a forced rebuild is approved,
// so that another rebuild can still keep it. It goes to quarantine before it applies any other record.
func (n *Node) admitRecord(r *replica.Replica, record *model.Record) bool {
	held := r.GetRecord()
	isAdopted := held != nil && record.Adopted != nil && *record.Adopted == held.Revision
	if held == nil || isAdopted || !n.isOutsideLineage(r) && !record.OmittedBallots.Contains(held.Ballot) {
		return true
	}
	if record.Rebuilt && !record.Sealed {
		r.Resign()
		return false
	}
	if !n.isOutsideLineage(r) && !record.OmittedBallots.Contains(r.GetLastBallot()) {
		return true // The kept record has all its ballots, so the approval may rest on its evidence.
	}
	if last := r.GetLastDecree(); last > 0 {
		replicaHost{n}.RaiseLastingAlarm(record.Partition, fmt.Sprintf(
			"this copy reached decree %d under ballot %d, on a branch that `salvor meta rebuild` did not keep; the copy is in quarantine", last, held.Ballot))
	}
	r.ReportReturnedWrites(func(position model.Position) bool {
		return record.IsVoid(position) || record.OmittedBallots.Contains(position.Ballot) || !n.lineage.Get().MayHaveIssued(position.Ballot)
	})
	r.QuarantineForeignCopy()
	return true
}
