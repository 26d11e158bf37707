// Package confirmation copies the metadata leader's committed entries to storage nodes, their holders.
//
// An entry is confirmed once its predecessor is, and a quorum of the roster has synced it. A snapshot that a quorum has
// synced confirms every entry up to its revision. The leader applies an entry once it is released: confirmed or, while the
// usable nodes are no quorum, synced by all of those.
//
// The newest committed roster judges every unconfirmed entry. That is safe because a roster entry is proposed only once the
// previous one is confirmed, and a joint roster includes its predecessor and its successor.
//
// The package has no goroutine, clock or I/O of its own.
package confirmation

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxDegradedEntryCount bounds the entries that nodes store while they are no quorum, and so can delete none.
const maxDegradedEntryCount = 4096

// Host is the leader. No method blocks or calls back into the Tracker.
type Host interface {
	// GetLiveRun returns the named node's run whose registration is the last committed one, or 0 unless that run is alive.
	GetLiveRun(name string) model.RunID
	// IsDiskUnusable reports whether the node has found its disk to be full or stalled.
	IsDiskUnusable(name string) bool
	// SendRequest sends to the result of GetLiveRun. It may lose the request.
	SendRequest(name string, request *wire.HoldRequest)
	// EncodeSnapshot later calls done with the state at a committed revision that is not before minRevision.
	EncodeSnapshot(minRevision model.Revision, done func(model.HeldSnapshot, []byte))
}

// Tracker confirms a Tail for one leadership.
type Tracker struct {
	host Host
	tail *Tail
	// now is the time of the current call.
	now time.Duration

	// roster is nil before the first epoch.
	roster *model.Roster
	// holders has the roster's nodes in the order of preference, and byName indexes them.
	holders []*holder
	byName  map[string]*holder
	// selected lists the holders that are sent new data.
	selected                 []*holder
	nextCheckAt, meanLatency time.Duration

	// released is the last entry that was released without a quorum.
	released model.Revision
	snapshot snapshotTransfer
}

// NewTracker returns a Tracker without a roster.
func NewTracker(host Host, tail *Tail) *Tracker { return &Tracker{host: host, tail: tail} }

// IsReleased reports whether the leader may apply the committed entry at revision.
func (t *Tracker) IsReleased(revision model.Revision) bool {
	return t.tail.IsConfirmed(revision) || !revision.IsAfter(t.released)
}

// MayAssign reports whether the named node may learn of the state at revision. Before an unconfirmed state it syncs the
// entries if it can, so that a rebuild that hears the node keeps what the node has served.
func (t *Tracker) MayAssign(name string, revision model.Revision) bool {
	if t.tail.IsConfirmed(revision) {
		return true
	}
	found := t.byName[name]
	return t.IsReleased(revision) && (found == nil || t.isOverflowing() || !t.isUsable(found) || t.holdsThrough(found, revision))
}

// ListHolders returns the nodes that are known to have synced the unconfirmed entries through revision.
func (t *Tracker) ListHolders(revision model.Revision) []string {
	return listNames(t.holders, func(h *holder) bool { return t.holdsThrough(h, revision) })
}

// IsEpochHeld reports whether a node is known to have a snapshot of the current epoch. A rebuild omits an epoch without one.
func (t *Tracker) IsEpochHeld() bool {
	return t.tail.confirmed != model.Revision{} || slices.ContainsFunc(t.holders, t.snapshot.isHeldBy)
}

// Advance sends what the selected holders lack, and releases the entries that await nothing else.
func (t *Tracker) Advance(now time.Duration) {
	if t.now = now; t.roster == nil {
		return
	}
	t.checkHolders()
	if t.tail.IsConfirmed(t.tail.committed) && t.snapshot.phase == snapshotIdle {
		return
	}
	hasQuorum := t.selectHolders()
	if !hasQuorum && t.isOverflowing() {
		t.released = t.tail.committed
		return
	}
	t.advanceSnapshot()
	for _, selected := range t.selected {
		t.sendMissingData(selected)
	}
	if !hasQuorum {
		t.releaseWithoutQuorum()
	}
}

func (t *Tracker) isOverflowing() bool { return len(t.tail.entries) > maxDegradedEntryCount }

func (t *Tracker) releaseWithoutQuorum() {
	releaseIfHeld := func(revision model.Revision) bool {
		isHeld := !slices.ContainsFunc(t.selected, func(selected *holder) bool { return !t.holdsThrough(selected, revision) })
		if isHeld {
			t.released = model.GetLaterRevision(t.released, revision)
		}
		return isHeld
	}
	releaseIfHeld(t.tail.getStart())
	for _, entry := range t.tail.listEntriesAfter(t.released) {
		if !releaseIfHeld(entry.Revision) {
			return
		}
	}
}

// holdsThrough reports whether h has synced all that is unconfirmed up to revision.
func (t *Tracker) holdsThrough(h *holder, revision model.Revision) bool {
	start := t.tail.getStart()
	if t.tail.hasGap() && (!t.snapshot.isHeldBy(h) || start.IsAfter(t.snapshot.id.Revision)) {
		return false
	}
	return !revision.IsAfter(start) || !revision.IsAfter(h.synced)
}

// HandleReply takes the answer of the named node.
func (t *Tracker) HandleReply(now time.Duration, name string, reply *wire.HoldReply) {
	sender := t.byName[name]
	if t.now = now; sender == nil || reply.Run != sender.run {
		return
	}
	if reply.Failure != "" {
		sender.state, sender.failure, sender.retryAt = holderFailed, reply.Failure, now+retryInterval
		return
	}
	if sender.state != holderIdle { // The limit keeps one stalled disk from raising the mean much.
		t.meanLatency += (min(now-sender.awaitedSince, slowTimeout+2*t.meanLatency) - t.meanLatency) / latencySampleCount
	}
	followsLoss := t.snapshot.handleReply(sender, reply, t.tail)
	// The node sends its reply to the present leader, so the request may be another leader's.
	if slices.ContainsFunc(t.tail.listEntriesAfter(sender.synced), func(entry model.HeldEntry) bool { return entry.Revision == reply.Through }) {
		if followsLoss = reply.After.IsAfter(model.GetLaterRevision(sender.synced, t.tail.getStart())); !followsLoss {
			sender.synced = reply.Through
		}
	}
	if followsLoss {
		sender.retryAt = now
		return
	}
	sender.noteAnswer(now, t.tail)
	t.confirmSnapshot()
	for len(t.tail.entries) > 0 && !t.tail.hasGap() {
		revision := t.tail.entries[0].Revision
		if !t.roster.IsConfirmedBy(listNames(t.holders, func(h *holder) bool { return !revision.IsAfter(h.synced) })) {
			break
		}
		t.tail.MarkConfirmed(revision)
	}
}

// ForgetRun follows the commit of an entry that replaces the named node's run. A rebuild would not hear the disk of that run.
func (t *Tracker) ForgetRun(name string) {
	if found := t.byName[name]; found != nil {
		*found = holder{name: name}
	}
}

// listUsableNodes returns the names of the roster's nodes that are alive, and whose disks answer.
func (t *Tracker) listUsableNodes() []string { return listNames(t.holders, t.isUsable) }

// GetFailure returns why the named node, which is alive, is not usable, or "".
func (t *Tracker) GetFailure(name string) string {
	if found := t.byName[name]; found != nil && found.run == t.host.GetLiveRun(name) {
		return found.failure
	}
	return ""
}

// ListRequiredNodes returns nodes with which the usable ones would be a quorum. It returns none while they are one.
func (t *Tracker) ListRequiredNodes() (required []string) {
	if t.roster == nil {
		return nil
	}
	usable := t.listUsableNodes()
	for _, set := range t.roster.ListSets() {
		weight := set.GetWeight(usable)
		for _, candidate := range t.holders {
			if weight < set.Quorum && !slices.Contains(usable, candidate.name) && set.GetWeight(append(usable, candidate.name)) > weight {
				usable, required, weight = append(usable, candidate.name), append(required, candidate.name), weight+1
			}
		}
	}
	return required
}

func listNames(holders []*holder, matches func(*holder) bool) (names []string) {
	for _, candidate := range holders {
		if matches(candidate) {
			names = append(names, candidate.name)
		}
	}
	return names
}
