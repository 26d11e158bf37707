package node

import (
	"fmt"
	"slices"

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
	if n.identity.phase == phaseCompleting {
		// No service can complete the earlier run's registration now. The new run continues that run, if it was registered.
		n.storeRegistration()
	}
	if n.identity.phase == phaseStoring {
		replicaHost{n}.RunAfter(TickInterval/10, func() { n.syncServiceEpoch(epoch, done) })
		return
	}
	if previous := n.identity.current.ServiceEpoch; previous != epoch {
		n.identity.promises = append(n.identity.promises, epochPromise{epoch, previous})
	}
	n.identity.current.ServiceEpoch = epoch
	n.writeIdentity(done)
}

// epochPromise is a call of syncServiceEpoch that has raised the identity's epoch from previous to epoch.
type epochPromise struct{ epoch, previous model.ServiceEpoch }

// withdrawServiceEpoch accepts the epoch again that this run had before it synced epoch, unless it has since accepted another one.
// It calls done once that is durable.
func (n *Node) withdrawServiceEpoch(epoch model.ServiceEpoch, done func()) {
	index := slices.IndexFunc(n.identity.promises, func(promise epochPromise) bool { return promise.epoch == epoch })
	if index < 0 || n.identity.current.ServiceEpoch != epoch {
		done()
		return
	}
	n.identity.current.ServiceEpoch = n.identity.promises[index].previous
	n.writeIdentity(done)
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
		own := n.getOwnArchive()
		n.driver.Go(func() {
			var err error
			if reply.ArchivedLineages, err = own.ReadLineages(); err != nil {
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
	return record != nil && lineage.GetEpoch().IsAfter(record.Revision.Epoch) && !lineage.Contains(record.Revision)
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
	r.QuarantineForeignCopy()
	return true
}
