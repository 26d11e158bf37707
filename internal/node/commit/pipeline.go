// Package commit is a node's commit pipeline. It tracks each record of the shared log through these stages:
//
//	appended   the log has buffered it
//	requested  the driver was asked for a group commit that covers it
//	durable    a group commit has synced it
//	released   the Barrier has passed it, so a replica may acknowledge it
//
// The pipeline has no goroutine and does no I/O. Its node calls every method from one event loop.
package commit

import (
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/admission"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// Log buffers records for its next group commit.
type Log interface {
	Append(header, payload []byte) wal.LSN
	// HasSpare reports whether an empty segment can follow the active one.
	HasSpare() bool
}

// Callbacks are the calls from a Pipeline to its node.
type Callbacks struct {
	// RequestSync starts group commits, and has Pipeline.HandleSynced called with each result.
	RequestSync func()
	// Release reports that the records through lsn may be acknowledged. lsn increases with each call.
	Release func(lsn wal.LSN)
}

// Barrier is the optional stage between the sync of a record and its release. It calls Pipeline.ReleaseRecords after each
// event, other than a sync, that may have raised its limit.
type Barrier interface {
	// AddRecord notes that a replica awaits the release of the record lsn.
	AddRecord(lsn wal.LSN)
	// HandleSynced follows each increase of Pipeline.GetDurableLSN.
	HandleSynced()
	// GetReleaseLimit returns the last record that may be released once it is durable.
	GetReleaseLimit() wal.LSN
}

// SyncMode tells whether a record starts a group commit.
type SyncMode uint8

const (
	// SyncNow requests a group commit after the current batch of events.
	SyncNow SyncMode = iota
	// SyncLazily shares the group commit of a later record.
	SyncLazily
)

// waiter is a callback that awaits the sync of the record lsn.
type waiter struct {
	lsn      wal.LSN
	callback func()
}

// Pipeline owns the watermarks of a node's log.
type Pipeline struct {
	log       Log
	callbacks Callbacks
	barrier   Barrier

	// Each watermark is the last record of its stage, and never decreases. awaited is the last record that needs a group commit now.
	// A group commit takes all that the log has buffered, so durable may pass awaited and requested.
	// Invariant: released <= durable <= appended, awaited <= appended, and requested <= appended.
	appended, awaited, requested, durable, released wal.LSN
	// waiters is in LSN order.
	waiters []waiter

	// syncDueAt is when the running or next group commit became due, while durable is below requested.
	syncDueAt time.Duration
	// lastSyncWait is the time from syncDueAt to the end of the last group commit.
	lastSyncWait time.Duration
	// stallDuration sums the ticks at which a sync was awaited, since the last group commit.
	stallDuration time.Duration
	backlog       admission.LogLimit

	headerBuffer []byte
}

// NewPipeline returns the pipeline of an empty log. It has no Barrier.
func NewPipeline(log Log, callbacks Callbacks) *Pipeline {
	return &Pipeline{log: log, callbacks: callbacks}
}

// SetBarrier precedes the first append.
func (p *Pipeline) SetBarrier(barrier Barrier) { p.barrier = barrier }

// FinishReplay precedes the first append. The log ends with the record lastLSN.
func (p *Pipeline) FinishReplay(lastLSN wal.LSN) {
	p.appended, p.awaited, p.requested, p.durable, p.released = lastLSN, lastLSN, lastLSN, lastLSN, lastLSN
}

// GetAppendedLSN returns the last record.
func (p *Pipeline) GetAppendedLSN() wal.LSN { return p.appended }

// GetDurableLSN returns the last synced record.
func (p *Pipeline) GetDurableLSN() wal.LSN { return p.durable }

// Append adds a record to the log. It retains neither header nor payload.
func (p *Pipeline) Append(header *model.LogHeader, payload []byte, mode SyncMode) wal.LSN {
	p.headerBuffer = model.Append(p.headerBuffer[:0], header)
	p.appended = p.log.Append(p.headerBuffer, payload)
	if mode == SyncNow {
		p.SyncAll()
	}
	return p.appended
}

// AwaitRelease notes that a replica awaits the release of the last record, whose payload has payloadSize bytes.
func (p *Pipeline) AwaitRelease(payloadSize int) {
	p.backlog.AddRecord(p.appended, int64(payloadSize))
	if p.barrier != nil {
		p.barrier.AddRecord(p.appended)
	}
}

// SyncAll has the next Flush request a group commit of every record appended so far.
func (p *Pipeline) SyncAll() { p.awaited = p.appended }

// EndsWithLazyRecord reports whether the last record was appended with SyncLazily, and no SyncAll has followed it.
func (p *Pipeline) EndsWithLazyRecord() bool { return p.awaited < p.appended }

// RunWhenDurable calls callback, at once or later, when every record appended so far is durable.
func (p *Pipeline) RunWhenDurable(mode SyncMode, callback func()) {
	if p.appended <= p.durable {
		callback()
		return
	}
	if mode == SyncNow {
		p.SyncAll()
	}
	p.waiters = append(p.waiters, waiter{p.appended, callback})
}

// Flush requests a group commit if the last batch of events needs one.
func (p *Pipeline) Flush(now time.Duration) {
	if p.requested >= p.awaited {
		return
	}
	if p.durable >= p.requested {
		p.syncDueAt = now
	}
	p.requested = p.appended
	p.assertOrder()
	p.callbacks.RequestSync()
}

// HandleSynced takes the result of a group commit, which has made the records through lsn durable. lsn must exceed GetDurableLSN.
func (p *Pipeline) HandleSynced(lsn wal.LSN, now time.Duration) {
	if lsn <= p.durable {
		panic(fmt.Sprintf("violated invariant: synced LSN %d exceeds durable LSN %d", lsn, p.durable))
	}
	if p.durable < p.requested {
		p.lastSyncWait, p.syncDueAt = now-p.syncDueAt, now
	}
	p.durable, p.stallDuration = lsn, 0
	p.assertOrder()
	p.backlog.CommitRecords(lsn, p.lastSyncWait, now)
	if p.barrier != nil {
		p.barrier.HandleSynced()
	}
	p.ReleaseRecords()
	for len(p.waiters) > 0 && p.waiters[0].lsn <= lsn {
		callback := p.waiters[0].callback
		p.waiters = p.waiters[1:]
		callback()
	}
}

// ReleaseRecords releases the durable records that the Barrier has passed since the last call.
func (p *Pipeline) ReleaseRecords() {
	limit := p.durable
	if p.barrier != nil {
		limit = min(limit, p.barrier.GetReleaseLimit())
	}
	if limit > p.released {
		p.released = limit
		p.assertOrder()
		p.callbacks.Release(limit)
	}
}

// Tick follows its last call by interval. It reports whether a sync is awaited.
func (p *Pipeline) Tick(interval time.Duration) (isSyncAwaited bool) {
	if p.durable < p.awaited {
		p.stallDuration += interval
	}
	return p.durable < p.awaited
}

// GetStallDuration returns how long a sync has been awaited since the last group commit, in whole ticks. A pause of the
// process adds nothing to it.
func (p *Pipeline) GetStallDuration() time.Duration { return p.stallDuration }

// GetLastSyncWait returns the time from the request of the last group commit, or the end of its predecessor, to its end.
func (p *Pipeline) GetLastSyncWait() time.Duration { return p.lastSyncWait }

// AdmitWrite reports whether the log would sync a further write within its client's timeout.
func (p *Pipeline) AdmitWrite(timeout, now time.Duration) bool {
	var syncWait time.Duration
	if p.durable < p.requested {
		syncWait = now - p.syncDueAt
	}
	return p.backlog.AdmitWrite(timeout, syncWait, now, p.log.HasSpare)
}

func (p *Pipeline) assertOrder() {
	if p.released > p.durable || max(p.durable, p.awaited, p.requested) > p.appended {
		panic(fmt.Sprintf("violated invariant: the log's watermarks are in order: appended %d, awaited %d, requested %d, durable %d, released %d",
			p.appended, p.awaited, p.requested, p.durable, p.released))
	}
}
