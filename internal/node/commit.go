package node

import (
	"errors"
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/commit"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// This file connects the commit pipeline to the replicas and to the driver.

func (n *Node) newPipeline() *commit.Pipeline {
	return commit.NewPipeline(&n.log, commit.Callbacks{RequestSync: func() { n.driver.RequestSync() }, Release: n.releaseRecords})
}

func (h replicaHost) Append(r *replica.Replica, header *model.LogHeader, payload []byte) wal.LSN {
	lsn := h.appendRecord(header, payload)
	if header.Committed != nil { // Nothing awaits the release of a committed point.
		return lsn
	}
	enqueueReplica(&h.releaseQueue, r, queuedForRelease)
	h.pipeline.AwaitRelease(len(payload))
	if header.Entry != nil && r.GetRole() == model.RolePrimary {
		h.addKeyToMarks(header.Entry)
	}
	return lsn
}

func (n *Node) appendRecord(header *model.LogHeader, payload []byte) wal.LSN {
	mode := commit.SyncNow
	if n.deferral.isAppendingLazily && header.Entry == nil {
		mode = commit.SyncLazily
	}
	n.health.report.LoggedBytes += int64(len(payload))
	if header.Entry != nil && len(payload) >= wire.LargePacketSize {
		n.health.probes.unpaddedUntil = n.driver.Now() + largeProbeInterval
	}
	return n.pipeline.Append(header, payload, mode)
}

// runWhenDurable syncs every record appended so far, and then calls callback. That may be at once.
func (n *Node) runWhenDurable(callback func()) { n.pipeline.RunWhenDurable(commit.SyncNow, callback) }

// SyncLog runs one group commit, off the event loop. It returns the last durable record, and whether
// another call has work.
func (n *Node) SyncLog() (durable wal.LSN, hasMore bool, err error) {
	durable, err = n.log.Sync()
	return durable, err == nil && n.log.HasPending(), err
}

// HandleSynced takes a result of SyncLog.
func (n *Node) HandleSynced(durable wal.LSN, err error) {
	n.log.isOutOfSpace = errors.Is(err, wal.ErrNoSpace)
	if n.log.isOutOfSpace {
		n.noteWriteError(err)
	} else if err != nil {
		n.exitRun(fmt.Errorf("the log failed, so the disk is out of service: %w", err))
	}
	if n.exited || durable <= n.pipeline.GetDurableLSN() {
		return
	}
	// The high-water mark precedes every acknowledgement of these records.
	n.storeHighWaterMark(durable)
	n.env.LastCommitDuration, n.files.stalledTickCount = min(n.pipeline.GetStallDuration(), maxSlowCommitDuration), 0
	n.pipeline.HandleSynced(durable, n.driver.Now())
	if n.isActive() {
		n.maintainLog(n.driver.Now())
	}
}

// releaseRecords tells the replicas that they may acknowledge the records through lsn.
func (n *Node) releaseRecords(lsn wal.LSN) {
	queue := n.releaseQueue
	n.releaseQueue = make([]*replica.Replica, 0, len(queue))
	for _, r := range queue {
		r.QueueFlags &^= queuedForRelease
		if r.HandleReleased(lsn) {
			enqueueReplica(&n.releaseQueue, r, queuedForRelease)
		}
	}
}

func (n *Node) storeHighWaterMark(lsn wal.LSN) {
	if current := &n.identity.current; !n.IsReadOnly() { // Such a run does not know where its log ends.
		n.options.HighWaterMark.Store(current.LogID, current.Run, lsn)
	}
}

func (n *Node) tickCommit() {
	n.writeLatency.tick()
	if isSyncAwaited := n.pipeline.Tick(TickInterval); !isSyncAwaited {
		n.env.LastCommitDuration = max(n.env.LastCommitDuration-TickInterval/replica.SyncDecayDivisor, 0)
	}
	if n.log.isOutOfSpace {
		n.driver.RequestSync()
	}
}
