package confirmation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// A holder is replaced after slowTimeout plus slowLatencyFactor times the mean wait for an answer, and at most half a
	// quorum in each slowTimeout. In an overload every holder is slow, and further copies would add to it.
	slowTimeout       = 100 * time.Millisecond
	slowLatencyFactor = 8
	// latencySampleCount is the number of answers over which that mean decays.
	latencySampleCount = 32
	// stallTimeout is the wait after which a holder is unusable. A shorter one would stop writes on disks that are all slow.
	stallTimeout = 6 * time.Second
	// retryInterval is the wait after which a request is repeated.
	retryInterval = time.Second
	// maxRequestSize bounds the entries of one request, unless it has only one.
	maxRequestSize = 1 << 20
)

type holderState uint8

const (
	// holderIdle has answered every request.
	holderIdle holderState = iota
	holderAwaited
	// holderSlow is selected only for lack of others, until its next answer.
	holderSlow
	// holderFailed is unusable until it answers a repeated request.
	holderFailed
)

// holder is the leader's view of one node of the roster.
type holder struct {
	name string
	// The other fields describe run.
	run   model.RunID
	state holderState
	// failure is set for holderFailed.
	failure string
	// awaitedSince is the time of the last answer, or of the first request after holderIdle.
	awaitedSince, retryAt time.Duration
	// The run has synced each entry of the tail up to synced, and has been sent each up to sent.
	synced, sent model.Revision
	// syncedOffset and sentOffset are the same for the bytes of the snapshot.
	syncedOffset, sentOffset uint64
}

func (h *holder) noteAnswer(now time.Duration, tail *Tail) {
	h.state, h.failure, h.awaitedSince, h.retryAt = holderIdle, "", now, now+retryInterval
	if h.sent.IsAfter(h.synced) && !tail.IsConfirmed(h.sent) || h.sentOffset > h.syncedOffset {
		h.state = holderAwaited
	}
}

// SetRoster takes the newest committed roster. Its nodes are preferred in an order that cycles through the racks and that
// every leader derives, so the same few nodes reserve the space for the log.
func (t *Tracker) SetRoster(roster *model.Roster) {
	previous, rackSizes, ranks := t.byName, make(map[string]int), make(map[*holder]int)
	t.roster, t.holders, t.selected, t.byName = roster, nil, nil, make(map[string]*holder)
	for _, set := range roster.ListSets() {
		for _, node := range set.Nodes {
			if t.byName[node.Name] == nil {
				added := cmp.Or(previous[node.Name], &holder{name: node.Name})
				t.holders, t.byName[node.Name], ranks[added] = append(t.holders, added), added, rackSizes[node.Rack]
				rackSizes[node.Rack]++
			}
		}
	}
	slices.SortStableFunc(t.holders, func(a, b *holder) int { return cmp.Compare(ranks[a], ranks[b]) })
}

// isUsable reports whether h is alive and has not failed. It forgets a run that another has replaced.
func (t *Tracker) isUsable(h *holder) bool {
	run := t.host.GetLiveRun(h.name)
	if run != 0 && run != h.run {
		*h = holder{name: h.name, run: run}
	}
	return run != 0 && h.state != holderFailed
}

// selectHolders selects one and a half quorums of each set, and reports whether they confirm. If not, it has selected every
// usable node of a set.
func (t *Tracker) selectHolders() (hasQuorum bool) {
	t.selected, hasQuorum = t.selected[:0], true
	for _, set := range t.roster.ListSets() {
		var names []string
		isComplete := false
		for _, takesSlow := range []bool{false, true} {
			for _, candidate := range t.holders {
				if isComplete {
					break
				}
				if !t.isUsable(candidate) || (candidate.state == holderSlow) != takesSlow {
					continue
				}
				if _, isMember := set.FindRack(candidate.name); isMember {
					if names = append(names, candidate.name); !slices.Contains(t.selected, candidate) {
						t.selected = append(t.selected, candidate)
					}
					isComplete = 2*len(names) >= 3*set.Quorum && set.GetWeight(names) >= set.Quorum
				}
			}
		}
		hasQuorum = hasQuorum && (isComplete || set.GetWeight(names) >= set.Quorum)
	}
	return hasQuorum
}

// checkHolders applies the timeouts.
func (t *Tracker) checkHolders() {
	if t.now < t.nextCheckAt {
		return
	}
	t.nextCheckAt = t.now + slowTimeout
	replaceableCount := t.roster.Current.Quorum / 2
	for _, h := range t.holders {
		if h.state == holderIdle || t.host.GetLiveRun(h.name) != h.run {
			continue
		}
		switch wait := t.now - h.awaitedSince; {
		case h.state == holderFailed:
		case wait >= stallTimeout || wait >= retryInterval && t.host.IsDiskUnusable(h.name):
			h.state, h.failure = holderFailed, fmt.Sprintf("no answer for %v", wait.Truncate(time.Second))
		case h.state == holderAwaited && wait >= slowTimeout+slowLatencyFactor*t.meanLatency && replaceableCount > 0:
			h.state, replaceableCount = holderSlow, replaceableCount-1
		}
		if t.now >= h.retryAt {
			t.repeatRequests(h)
		}
	}
}

// HandleReconnect repeats the requests that the named node's previous connection may have lost.
func (t *Tracker) HandleReconnect(now time.Duration, name string) {
	if found := t.byName[name]; found != nil && found.state != holderIdle && t.host.GetLiveRun(name) == found.run {
		t.now, found.awaitedSince = now, now
		t.repeatRequests(found)
	}
}

// repeatRequests sends h what it has not acknowledged, or else an empty request.
func (t *Tracker) repeatRequests(h *holder) {
	h.sent, h.sentOffset, h.retryAt = h.synced, h.syncedOffset, t.now+retryInterval
	if t.isOverflowing() || !t.sendMissingData(h) {
		t.sendRequest(h, nil, nil)
	}
}

// sendMissingData reports whether it has sent anything.
func (t *Tracker) sendMissingData(h *holder) (hasSent bool) {
	for entries := t.tail.listEntriesAfter(model.GetLaterRevision(h.sent, h.synced)); len(entries) > 0; hasSent = true {
		count, size := 1, getEntrySize(&entries[0])
		for ; count < len(entries) && size+getEntrySize(&entries[count]) <= maxRequestSize; count++ {
			size += getEntrySize(&entries[count])
		}
		t.sendRequest(h, slices.Clone(entries[:count]), nil)
		h.sent, entries = entries[count-1].Revision, entries[count:]
	}
	takeChunk := func() *model.SnapshotChunk { return t.snapshot.takeChunk(h, t.now, t.tail.hasGap()) }
	for chunk := takeChunk(); chunk != nil; chunk, hasSent = takeChunk(), true {
		t.sendRequest(h, nil, chunk)
	}
	return hasSent
}

func (t *Tracker) sendRequest(h *holder, entries []model.HeldEntry, chunk *model.SnapshotChunk) {
	if h.state == holderIdle {
		h.state, h.awaitedSince, h.retryAt = holderAwaited, t.now, t.now+retryInterval
	}
	t.host.SendRequest(h.name, &wire.HoldRequest{
		Run: h.run, Committed: t.tail.committed, Confirmed: t.tail.confirmed, Base: t.snapshot.base, Entries: entries, Chunk: chunk,
	})
}
