package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/admission"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// logRetryInterval is the pause after a reclamation or preallocation that failed.
	logRetryInterval = time.Second
	// tableSpaceRetryInterval is how long the disk counts as full after a table found no space.
	tableSpaceRetryInterval = 5 * time.Second
	// A slow disk is stalled after stalledCommitCount times its last group commit, of which maxSlowCommitDuration counts.
	stalledCommitCount    = 3
	maxSlowCommitDuration = 30 * time.Second
)

// syncWaiter is a callback that awaits a log record.
type syncWaiter struct {
	lsn      wal.LSN
	callback func()
}

// logState is the shared log and what waits for it.
type logState struct {
	*wal.Log
	// appended is the last record, awaited the last that needs a group commit now, requested the last that the driver
	// was told of, durable the last that is prepared, and released the last that the replicas know to be durable.
	appended, awaited, requested, durable, released wal.LSN
	// commitDueAt is when the running or next group commit became due, while durable is below requested.
	commitDueAt time.Duration
	// commitWait is the time from commitDueAt to the end of the last group commit.
	commitWait time.Duration
	limit      admission.LogLimit
	// awaiting lists the replicas with markAwaitsSync.
	awaiting []*replica.Replica
	// waiters is in LSN order.
	waiters []syncWaiter
	// identity is the newest LogHeader.Run, or the zero Identity.
	identity model.Identity
	// damaged is set while the log's files have a bad sector. Rewriting them from memory repairs it.
	damaged bool
	// isOutOfSpace is set while group commits find no disk space. Each tick repeats them.
	isOutOfSpace bool
	// tablesFullUntil is nonzero after a table found no space.
	tablesFullUntil time.Duration
	// stalledTickCount counts the ticks since a group commit with work last finished.
	stalledTickCount int

	reclaiming, preallocating bool
	reclaimAt, preallocateAt  time.Duration
	headerBuffer              []byte
}

func (h replicaHost) Append(r *replica.Replica, header *model.LogHeader, payload []byte) wal.LSN {
	lsn := h.appendRecord(header, payload)
	if header.Committed != nil { // Nothing awaits a committed point, so it needs no mark.
		return lsn
	}
	enqueueReplica(&h.log.awaiting, r, markAwaitsSync)
	h.marks.RequireMark(lsn)
	if header.Entry != nil && r.GetRole() == model.RolePrimary {
		h.addKeyToMarks(header.Entry)
	}
	h.log.limit.AddRecord(lsn, int64(len(payload)))
	return lsn
}

func (n *Node) appendRecord(header *model.LogHeader, payload []byte) wal.LSN {
	log := &n.log
	log.headerBuffer = model.Append(log.headerBuffer[:0], header)
	log.appended = log.Append(log.headerBuffer, payload)
	if !n.deferral.isAppendingLazily || header.Entry != nil {
		log.awaited = log.appended
	}
	n.health.report.LoggedBytes += int64(len(payload))
	if header.Entry != nil && len(payload) >= wire.LargePacketSize {
		n.health.probes.unpaddedUntil = n.driver.Now() + largeProbeInterval
	}
	return log.appended
}

// HasSpace reports whether the disk has room for entries and for their tables.
func (n *Node) HasSpace() bool {
	if n.log.tablesFullUntil != 0 && n.driver.Now() >= n.log.tablesFullUntil {
		n.log.tablesFullUntil = 0
	}
	return n.log.tablesFullUntil == 0 && !n.files.lacksReserve && n.log.HasSpace()
}

func (h replicaHost) IsLogOutOfSpace() bool { return h.log.isOutOfSpace }

// isDiskUnusable reports whether the disk is full or stalled, or has a local error.
func (n *Node) isDiskUnusable() bool {
	return !n.HasSpace() || n.log.isOutOfSpace || n.isDiskStalled() || n.getLocalError() != nil
}

// isDiskStalled reports whether the disk has finished no group commit for two stall timeouts, while one or a check of the
// files was pending. A disk that keeps its pace is only slow, and the metadata leader compares it with the others.
func (n *Node) isDiskStalled() bool {
	timeout := max(2*n.env.StallTimeout, stalledCommitCount*n.env.LastCommitDuration)
	return time.Duration(max(n.log.stalledTickCount, n.files.stalledTickCount))*TickInterval > timeout
}

// admitsToLog reports whether the log would commit a further write within its client's timeout.
func (n *Node) admitsToLog(timeout time.Duration) bool {
	log, now := &n.log, n.driver.Now()
	var commitWait time.Duration
	if log.durable < log.requested {
		commitWait = now - log.commitDueAt
	}
	return log.limit.AdmitWrite(timeout, commitWait, now, log.HasSpare)
}

func (n *Node) requestSync() {
	if n.log.requested < n.log.awaited {
		if n.log.durable >= n.log.requested {
			n.log.commitDueAt = n.driver.Now()
		}
		n.log.requested = n.log.appended
		// A node without a definition has logged no entry.
		definition := n.GetDefinition()
		n.log.SetFrameSync(definition != nil && !definition.HasVersion(model.OneSyncCommitVersion))
		n.driver.RequestSync()
	}
}

// SyncLog runs one group commit, off the event loop. It returns the last prepared record, and whether
// another call has work.
func (n *Node) SyncLog() (prepared wal.LSN, more bool, err error) {
	prepared, err = n.log.Sync()
	return prepared, err == nil && n.log.HasPending(), err
}

// HandleSynced takes a result of SyncLog.
func (n *Node) HandleSynced(prepared wal.LSN, err error) {
	log := &n.log
	log.isOutOfSpace = errors.Is(err, wal.ErrNoSpace)
	if log.isOutOfSpace {
		n.noteWriteError(err)
	} else if err != nil {
		n.exitRun(fmt.Errorf("the log failed, so the disk is out of service: %w", err))
	}
	if n.exited || prepared <= log.durable {
		return
	}
	// The mark precedes every acknowledgement of these records.
	n.storeMark(n.identity.current.Run, prepared)
	n.env.LastCommitDuration = min(time.Duration(log.stalledTickCount)*TickInterval, maxSlowCommitDuration)
	if now := n.driver.Now(); log.durable < log.requested {
		log.commitWait, log.commitDueAt = now-log.commitDueAt, now
	}
	log.durable, log.stalledTickCount, n.files.stalledTickCount = prepared, 0, 0
	log.limit.CommitRecords(prepared, log.commitWait, n.driver.Now())
	n.marks.HandleSynced()
	n.releaseRecords()
	for len(log.waiters) > 0 && log.waiters[0].lsn <= prepared {
		callback := log.waiters[0].callback
		log.waiters = log.waiters[1:]
		callback()
	}
	if n.isActive() {
		n.maintainLog(n.driver.Now())
	}
}

// releaseRecords tells the replicas which further records they may acknowledge.
func (n *Node) releaseRecords() {
	log, marked := &n.log, n.marks.GetMarkedLSN()
	if marked <= log.released {
		return
	}
	log.released = marked
	awaiting := log.awaiting
	log.awaiting = make([]*replica.Replica, 0, len(awaiting))
	for _, r := range awaiting {
		r.Marks &^= markAwaitsSync
		if r.HandleDurable(marked) {
			enqueueReplica(&log.awaiting, r, markAwaitsSync)
		}
	}
}

func (n *Node) storeMark(run model.RunID, lsn wal.LSN) {
	if !n.IsReadOnly() { // Such a run does not know where its log ends.
		n.options.Mark.Store(n.identity.current.LogID, run, lsn)
	}
}

// runWhenDurable calls callback, at once or later, when every record appended so far is prepared.
func (n *Node) runWhenDurable(callback func()) {
	if n.log.appended <= n.log.durable {
		callback()
	} else {
		n.log.awaited = n.log.appended
		n.log.addWaiter(callback)
	}
}

// addWaiter has callback called when the last record, which is not prepared yet, is. It starts no group commit.
func (s *logState) addWaiter(callback func()) {
	s.waiters = append(s.waiters, syncWaiter{s.appended, callback})
}

// maintainLog starts a preallocation or a reclamation when the log needs one.
func (n *Node) maintainLog(now time.Duration) {
	log := &n.log
	// A reclamation can end a full disk. A pause after that would let entries use up the reserve unnoticed.
	isDeferred := n.DefersMaintenance() && log.HasSpare()
	if !log.preallocating && !isDeferred && (now >= log.preallocateAt || log.HasSpace()) && log.NeedsPreallocation() {
		log.preallocating = true
		var err error
		n.driver.Go(func() { err = log.Preallocate() }, func() {
			log.preallocating = false
			n.delayAfterFailure(&log.preallocateAt, "preallocate the log", err)
		})
	}
	// A quarantine item that is not stored yet exists only in the records that a reclamation deletes.
	if log.reclaiming || now < log.reclaimAt || len(n.quarantine.queue) > 0 {
		return
	}
	if n.mayLackRecords() {
		return // Only the hole in the log tells a later run so.
	}
	if log.damaged {
		log.damaged = false
		n.reclaimLog(log.Rotate(), true)
	} else if cut, needed := log.GetReclaimCut(); needed {
		n.reclaimLog(cut, false)
	}
}

// reclaimLog moves what the replicas still need from below cut to a side file. It needs no primary, so a
// dead or idle partition never pins the log.
func (n *Node) reclaimLog(cut wal.LSN, isRepair bool) {
	log := &n.log
	log.reclaiming = true
	live := []wal.Record{{Header: model.Append(nil, n.newRevisionHeader())}}
	if log.identity.Version != 0 {
		live = append(live, wal.Record{Header: model.Append(nil, &model.LogHeader{Run: &log.identity})})
	}
	live = n.heldMarks.AppendRecords(live)
	live = n.lineage.AppendRecords(live)
	live = n.appendFeedStart(live)
	captures := make([]func([]wal.Record) []wal.Record, len(n.replicas))
	for index, r := range n.replicas {
		live, captures[index] = r.AppendStateRecords(live), r.CaptureEntries(cut)
	}
	captures = append(captures, n.captureBacklog())
	captures = append(captures, n.captureFeedRetention())
	n.runWhenDurable(func() {
		var err error
		n.driver.Go(func() {
			parts := [][]wal.Record{live}
			for _, appendEntries := range captures {
				parts = append(parts, appendEntries(nil))
			}
			err = log.Reclaim(cut, slices.Concat(parts...))
		}, func() {
			log.reclaiming, log.damaged = false, log.damaged || isRepair && err != nil
			n.delayAfterFailure(&log.reclaimAt, "reclaim the log", err)
		})
	})
}

func (n *Node) delayAfterFailure(retryAt *time.Duration, description string, err error) {
	if err != nil {
		*retryAt = n.driver.Now() + logRetryInterval
		n.options.Logger.Warn("failed to "+description, "error", err)
		n.noteWriteError(fmt.Errorf("%s: %w", description, err))
	}
}

// limitMemory asks the largest replicas for checkpoints while the entries exceed the memory table size.
func (n *Node) limitMemory() {
	var total int64
	for _, r := range n.replicas {
		total += r.GetMemorySize()
	}
	n.log.SetLiveSize(total)
	limit := n.fitToFreeSpace(total)
	n.clients.replicaSizeLimit = 0
	if total <= limit {
		return
	}
	if total > 2*limit {
		n.clients.replicaSizeLimit = total / int64(len(n.replicas))
	}
	largest := slices.DeleteFunc(slices.Clone(n.replicas), func(r *replica.Replica) bool { return !r.GetRole().IsMember() })
	slices.SortStableFunc(largest, func(a, b *replica.Replica) int { return cmp.Compare(b.GetMemorySize(), a.GetMemorySize()) })
	for _, r := range largest {
		if total <= limit && (n.clients.replicaSizeLimit == 0 || r.GetMemorySize() < n.clients.replicaSizeLimit) {
			break
		}
		total -= r.GetMemorySize()
		r.RequestCheckpoint()
	}
}
