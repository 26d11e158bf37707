package confirmation

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// chunkWindow bounds the bytes of a snapshot in flight to one holder, behind which an entry may have to wait.
	chunkSize   = 512 << 10
	chunkWindow = 2 * chunkSize
	// backgroundSnapshotRate bounds the bytes per second, to all holders together, of a snapshot that no entry awaits. A burst
	// would fill the leader's link ahead of the lease renewals.
	backgroundSnapshotRate = 32 << 20
	// snapshotInterval is the least time between the starts of two snapshots that no entry awaits.
	snapshotInterval = time.Second
	// maxSnapshotDelay bounds how long a busy leader defers such a snapshot.
	maxSnapshotDelay = 30 * time.Second
)

type snapshotPhase uint8

const (
	snapshotIdle snapshotPhase = iota
	snapshotEncoding
	snapshotSending
)

// snapshotTransfer is the state of the leadership's one snapshot at a time.
type snapshotTransfer struct {
	phase snapshotPhase
	// id and data are set in snapshotSending.
	id   model.HeldSnapshot
	data []byte
	// base is the revision of the newest snapshot that a quorum is known to hold.
	base model.Revision
	// isRequested is set if a holder has asked for a later base.
	isRequested bool
	// currentAt is the last time at which no snapshot was due.
	currentAt, nextStartAt time.Duration
	// pacedUntil is when the chunks so far will have been sent at backgroundSnapshotRate.
	pacedUntil time.Duration
}

func (s *snapshotTransfer) isHeldBy(h *holder) bool {
	return s.phase == snapshotSending && h.syncedOffset == s.id.Size
}

func (s *snapshotTransfer) isHeldByQuorum() bool { return !s.id.Revision.IsAfter(s.base) }

// takeChunk returns the next chunk to send to h, or nil. isAwaited is set if an entry awaits the snapshot.
func (s *snapshotTransfer) takeChunk(h *holder, now time.Duration, isAwaited bool) *model.SnapshotChunk {
	offset := max(h.sentOffset, h.syncedOffset)
	if s.phase != snapshotSending || offset == 0 && s.isHeldByQuorum() || offset >= min(s.id.Size, h.syncedOffset+chunkWindow) {
		return nil
	}
	if !isAwaited && s.pacedUntil > now+chunkSize*time.Second/backgroundSnapshotRate {
		return nil
	}
	if h.sentOffset = min(offset+chunkSize, s.id.Size); !isAwaited {
		s.pacedUntil = max(s.pacedUntil, now) + time.Duration(h.sentOffset-offset)*time.Second/backgroundSnapshotRate
	}
	return &model.SnapshotChunk{Snapshot: s.id, Offset: offset, Data: s.data[offset:h.sentOffset]}
}

// handleReply reports whether an earlier chunk, or its answer, was lost.
func (s *snapshotTransfer) handleReply(h *holder, reply *wire.HoldReply, tail *Tail) (followsLoss bool) {
	if s.phase == snapshotSending && reply.Snapshot == s.id {
		if followsLoss = reply.ChunkOffset > h.syncedOffset; !followsLoss {
			h.syncedOffset = max(h.syncedOffset, min(reply.ChunkEnd, s.id.Size))
		}
	}
	if reply.Base.Epoch == tail.committed.Epoch && tail.IsConfirmed(reply.Base) {
		s.raiseBase(reply.Base)
	}
	s.isRequested = s.isRequested || reply.NeedsSnapshot && reply.Base == s.base
	return followsLoss
}

func (s *snapshotTransfer) raiseBase(base model.Revision) {
	if base.IsAfter(s.base) {
		s.base, s.isRequested = base, false
	}
}

// StartSnapshotIfDue starts a snapshot if a holder has asked for one, or if the last one precedes minRevision.
func (t *Tracker) StartSnapshotIfDue(now time.Duration, minRevision model.Revision, isBusy bool) {
	transfer := &t.snapshot
	isDue := transfer.isRequested && t.tail.confirmed.IsAfter(transfer.base) || minRevision.IsAfter(transfer.base)
	if !isDue {
		transfer.currentAt = now
	}
	isDeferred := isBusy && now < transfer.currentAt+maxSnapshotDelay
	if t.now = now; isDue && !isDeferred && transfer.phase == snapshotIdle && now >= transfer.nextStartAt && t.selectHolders() {
		t.startSnapshot(minRevision)
	}
}

// ProbeHolder sends the base to the named node, whose answer tells whether it needs a later one.
func (t *Tracker) ProbeHolder(now time.Duration, name string) {
	if found := t.byName[name]; found != nil && t.isUsable(found) && found.state == holderIdle {
		t.now = now
		t.sendRequest(found, nil, nil)
	}
}

func (t *Tracker) startSnapshot(minRevision model.Revision) {
	t.snapshot.phase, t.snapshot.nextStartAt = snapshotEncoding, t.now+snapshotInterval
	t.host.EncodeSnapshot(minRevision, func(id model.HeldSnapshot, data []byte) {
		t.snapshot.phase, t.snapshot.id, t.snapshot.data = snapshotSending, id, data
	})
}

// advanceSnapshot ends a transfer that is complete or of no use, and starts one for a gap in the tail.
func (t *Tracker) advanceSnapshot() {
	transfer := &t.snapshot
	if transfer.phase == snapshotSending {
		isAwaited := func(h *holder) bool { return h.state != holderSlow && h.sentOffset > 0 && !transfer.isHeldBy(h) }
		isComplete := transfer.isHeldByQuorum() && !slices.ContainsFunc(t.selected, isAwaited)
		if isComplete || t.tail.hasGap() && t.tail.getStart().IsAfter(transfer.id.Revision) {
			transfer.phase, transfer.id, transfer.data = snapshotIdle, model.HeldSnapshot{}, nil
			for _, h := range t.holders {
				h.syncedOffset, h.sentOffset = 0, 0
			}
		}
	}
	if transfer.phase == snapshotIdle && t.tail.hasGap() && len(t.selected) > 0 {
		t.startSnapshot(t.tail.getStart())
	}
}

func (t *Tracker) confirmSnapshot() {
	if transfer := &t.snapshot; !transfer.isHeldByQuorum() && t.roster.IsConfirmedBy(listNames(t.holders, transfer.isHeldBy)) {
		t.tail.MarkConfirmed(transfer.id.Revision)
		transfer.raiseBase(transfer.id.Revision)
	}
}
