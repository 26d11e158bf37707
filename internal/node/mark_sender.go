package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A node's replicas learn that a record is durable only once every mark holder has stored a mark at or above it. The
// marks then show, after a power cut, whether the log has lost a record that was acknowledged (journal/remote-marks.md).

const (
	// minOverdueTickCount is the least number of ticks at which a holder must be found to owe the same mark to be suspected.
	minOverdueTickCount = 4
	// holderSyncCount is the number of the node's own sync waits that a holder gets in addition. It finishes its running group commit
	// before the one with the mark, and equally loaded disks differ from one sync to the next.
	holderSyncCount = 6
	// syncWaitDecay is the fall of markSender.peakSyncWait at each tick.
	syncWaitDecay = TickInterval / 16
	// holderFailureDelay is how long a node outlives a broken connection before it suspects the holder. Nodes that fail
	// together keep their holders.
	holderFailureDelay = 50 * time.Millisecond
)

// holderState is a node's opinion of one of its holders. It only ever rises.
type holderState uint8

const (
	holderWorking holderState = iota
	// holderSuspected is to be dropped. Its confirmations still count.
	holderSuspected
	// holderUnshared is to be dropped, and its confirmations do not count. It shares no write set with the node, so the
	// fault model lets both lie.
	holderUnshared
)

// holderProgress is a node's view of one of its holders.
type holderProgress struct {
	model.MarkHolder
	state           holderState
	sent, confirmed wal.LSN
	// owedTickCount counts the ticks since the last confirmation at which only this holder's was missing, and not the sync.
	owedTickCount int
	// shared is a replica whose write set has the node and the holder.
	shared *replica.Replica
}

type markSender struct {
	holders []*holderProgress
	// required is the last record of a replica. Other records need no mark.
	required wal.LSN
	// synced is the last record that an honest disk keeps in a power cut, and released the last that the replicas know to be durable.
	synced, released wal.LSN
	// peakSyncWait is the longest recent wait of one of the node's own records for its sync.
	peakSyncWait time.Duration
	// overloadedUntil follows the last tick at which most holders were late.
	overloadedUntil time.Duration
}

// applyMarkHolders makes the awaited holders the recorded ones. It follows the records of the same assignment.
func (n *Node) applyMarkHolders(recorded []model.MarkHolder) {
	marks := &n.marks
	marks.holders = slices.DeleteFunc(marks.holders, func(holder *holderProgress) bool { return !slices.Contains(recorded, holder.MarkHolder) })
	for _, grant := range recorded {
		holder := marks.findHolder(grant.Grant)
		if holder == nil {
			holder = &holderProgress{MarkHolder: grant}
			marks.holders = append(marks.holders, holder)
			n.sendMark(holder)
		}
		n.checkSharedWriteSet(holder)
	}
	n.releaseRecords()
}

func (s *markSender) findHolder(grant model.GrantID) *holderProgress {
	if index := slices.IndexFunc(s.holders, func(holder *holderProgress) bool { return holder.Grant == grant }); index >= 0 {
		return s.holders[index]
	}
	return nil
}

func (n *Node) checkSharedWriteSet(holder *holderProgress) {
	self := model.Member{Node: n.env.Node, Generation: n.identity.current.Generation}
	isShared := func(r *replica.Replica) bool {
		record := r.GetRecord()
		return record != nil && slices.Contains(record.WriteSet, self) && slices.Contains(record.WriteSet, holder.Member)
	}
	if holder.shared != nil && isShared(holder.shared) {
		return
	}
	if index := slices.IndexFunc(n.replicas, isShared); index >= 0 {
		holder.shared = n.replicas[index]
	} else {
		n.raiseHolderState(holder, holderUnshared)
	}
}

func (n *Node) raiseHolderState(holder *holderProgress, state holderState) {
	if state > holder.state {
		holder.state, n.lease.reportDue = state, true
	}
}

// sendMarks follows a sync of the log.
func (n *Node) sendMarks() {
	marks := &n.marks
	marks.synced = n.log.GetSynced()
	for _, holder := range marks.holders {
		if holder.sent < min(marks.required, marks.synced) {
			n.sendMark(holder)
		}
	}
}

func (n *Node) sendMark(holder *holderProgress) {
	holder.sent = max(n.marks.synced, n.log.durable)
	exchange := &replicaHost{n}.GetOutbox(holder.Member.Node, 0).Marks
	exchange.Mark, exchange.HolderRun = model.RemoteMark{Grant: holder.Grant, LSN: uint64(holder.sent)}, holder.Run
}

func (n *Node) handleMarkExchange(from model.NodeID, exchange *wire.MarkExchange) {
	if exchange.Mark.Grant != 0 && exchange.HolderRun == n.identity.current.Run {
		n.holdMark(from, exchange.Mark)
	}
	if holder := n.marks.findHolder(exchange.Stored.Grant); holder != nil && wal.LSN(exchange.Stored.LSN) > holder.confirmed {
		holder.confirmed, holder.owedTickCount = wal.LSN(exchange.Stored.LSN), 0
		n.releaseRecords()
	}
}

// getMarkedLSN returns the last record that is prepared, and that every holder's mark covers.
func (n *Node) getMarkedLSN() wal.LSN {
	marked := n.log.durable
	for _, holder := range n.marks.holders {
		if holder.state == holderUnshared {
			return 0
		}
		marked = min(marked, holder.confirmed)
	}
	return marked
}

// tickMarks repeats unconfirmed marks, and suspects a holder that has confirmed none for getHolderTimeout.
func (n *Node) tickMarks() {
	now := n.driver.Now()
	syncWait := now - cmp.Or(n.health.timedAt, now)
	n.marks.peakSyncWait = max(n.marks.peakSyncWait-syncWaitDecay, min(syncWait, n.env.StallTimeout), 0)
	timeout := n.getHolderTimeout()
	for _, holder := range n.marks.holders {
		if holder.confirmed >= min(holder.sent, n.log.durable) {
			continue
		}
		if holder.owedTickCount++; holder.owedTickCount > 1 {
			n.sendMark(holder)
		}
		if holder.owedTickCount >= int(timeout/TickInterval) {
			n.raiseHolderState(holder, holderSuspected)
		}
	}
}

// getHolderTimeout allows for a delay that the node's own disk, or most of its holders, have too. A replacement would have it
// as well, so an overload would otherwise remove every holder.
func (n *Node) getHolderTimeout() time.Duration {
	timeout, lateCount := max(minOverdueTickCount*TickInterval, n.options.Settings.Lease/2), 0
	for _, holder := range n.marks.holders {
		if holder.owedTickCount > 1 {
			lateCount++
		}
	}
	if lateCount > max(1, len(n.marks.holders)/2) {
		n.marks.overloadedUntil = n.driver.Now() + n.env.StallTimeout
	}
	if n.driver.Now() < n.marks.overloadedUntil {
		timeout = max(timeout, n.env.StallTimeout)
	}
	return timeout + holderSyncCount*n.marks.peakSyncWait
}

// awaitsSuspectedHolder reports whether the log's records are held up by a holder that is to be dropped.
func (n *Node) awaitsSuspectedHolder() bool {
	return slices.ContainsFunc(n.marks.holders, func(holder *holderProgress) bool {
		return holder.state == holderUnshared || holder.owedTickCount >= minOverdueTickCount
	})
}

func (n *Node) handleHolderFailure(peer model.NodeID) {
	for _, holder := range n.marks.holders {
		if holder.Member.Node == peer {
			replicaHost{n}.RunAfter(holderFailureDelay, func() { n.raiseHolderState(holder, holderSuspected) })
		}
	}
}

// takeMarkReport returns the marks' part of the next heartbeat.
func (n *Node) takeMarkReport() (report wire.MarkReport) {
	report.IsEnabled = !n.options.TrustFsync
	report.Answers, n.heldMarks.answers = n.heldMarks.answers, nil
	for _, holder := range n.marks.holders {
		if holder.state != holderWorking {
			report.Suspects = append(report.Suspects, holder.Grant)
		}
	}
	return report
}

// HasMarkHolders reports whether the node's acknowledgements wait for remote marks.
func (n *Node) HasMarkHolders() bool { return len(n.marks.holders) > 0 }
