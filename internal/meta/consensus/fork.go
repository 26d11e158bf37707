package consensus

import (
	"fmt"

	"github.com/hashicorp/raft"
	"github.com/zeebo/xxh3"
)

// A majority that is restored from images of its current runs has valid disks, and commits new entries at the indexes of
// those that it has lost. Raft would then overwrite or, if the terms coincide, extend the log of an intact member. So each
// member keeps its committed position, and no two members whose committed entries differ exchange an entry. Neither can
// tell which log is the right one, so the whole group stops, unless a rebuild has superseded one log.

const forkAdvice = "members have committed different entries, because a majority was restored from old images; " +
	"stop every member, move its data directory away, and rebuild the metadata"

var errForked = fmt.Errorf("%w: %s", errRefused, forkAdvice)

// entryID identifies an entry even among logs that have reused a term. Checksum is 0 if the payload is unknown.
type entryID struct {
	Position position
	Checksum uint64
}

func getEntryID(entry *raft.Log) entryID {
	return entryID{getPosition(entry), xxh3.Hash(entry.Data) | 1}
}

// findEntryID returns the entry of the log at index.
func (s storage) findEntryID(index uint64) (id entryID, found bool) {
	var entry raft.Log
	if s.log.GetLog(index, &entry) != nil {
		return entryID{}, false
	} else if entry.Type == raft.LogConfiguration { // It may stand for the last entry of a snapshot.
		return entryID{Position: getPosition(&entry)}, true
	}
	return getEntryID(&entry), true
}

// getCommitted returns the last entry of the log that is known to be committed.
func (m *Member) getCommitted() entryID {
	committed := m.machine.getApplied()
	// A damaged log may end in entries that the committed ones had replaced.
	if saved := m.state.getSaved().Committed; m.log.covers(saved) {
		committed = getLaterPosition(committed, saved)
	}
	if id, found := m.findEntryID(committed.Index); found && id.Position == committed {
		return id
	}
	return entryID{Position: committed}
}

// contradictsLog reports whether other, an entry that is committed or in a current leader's log, is from another history
// than this member's. committed is an earlier result of getCommitted.
func (m *Member) contradictsLog(committed position, other entryID) bool {
	own, found := m.findEntryID(other.Position.Index)
	switch {
	case found && own.Position == other.Position:
		return own.Checksum != 0 && other.Checksum != 0 && own.Checksum != other.Checksum
	case other.Position.Index > committed.Index:
		return other.Position.Term < committed.Term
	default:
		return found || other.Position.Term > m.log.getFirst().Term
	}
}

// replacesCommitted reports whether request is from a current leader whose log lacks a committed entry, or
// differs from this one before a position that both hold.
func (m *Member) replacesCommitted(request *raft.AppendEntriesRequest) bool {
	committed := m.getCommitted().Position // It precedes the reading of the term, so no later leader has committed it.
	if request.Term < m.state.term.Load() {
		return false
	}
	for _, entry := range request.Entries {
		if entry.Index <= committed.Index && m.contradictsLog(committed, getEntryID(entry)) {
			return true
		}
	}
	return m.contradictsLog(committed, entryID{Position: getPreviousPosition(request)}) || m.log.contradictsDigest(getAttachedDigest(request))
}

// SetRebuildEntry names the last committed entry that replaced the whole state. The state machine may call it.
func (m *Member) SetRebuildEntry(term, index uint64) {
	entry := position{Term: term, Index: index}
	for known := m.state.rebuild.Load(); comparePositions(entry, *known) > 0; known = m.state.rebuild.Load() {
		m.state.rebuild.CompareAndSwap(known, &entry)
	}
}

// recordUnappliedRebuilds calls SetRebuildEntry for the rebuilds up to committedIndex. Invariant: a rebuild is saved no
// later than its commit, because a restarted member compares histories before it applies its log.
func (m *Member) recordUnappliedRebuilds(committedIndex uint64) {
	var entry raft.Log
	knownIndex := max(m.machine.getApplied().Index, m.state.getSaved().Committed.Index)
	for index := max(knownIndex+1, m.log.getFirst().Index); index <= committedIndex; index++ {
		if m.log.GetLog(index, &entry) == nil && isCommand(&entry) && m.config.IsRebuild(entry.Data) {
			m.SetRebuildEntry(entry.Term, entry.Index)
		}
	}
}

// checkHistory reports whether the committed entries let this member exchange RPCs with peer, whose run must be recorded.
func (m *Member) checkHistory(peer string, status peerStatus) bool {
	isComparable := m.isRecordable(status) && m.state.getSaved().Disk == diskValid
	hasConflict := isComparable && (status.IsForked || m.hasOtherHistory(status))
	order := comparePositions(*m.state.rebuild.Load(), status.Rebuild)
	switch {
	case !hasConflict || order > 0:
	case order < 0:
		m.markSuperseded(peer)
	default:
		m.markForked(peer)
	}
	return !hasConflict && !m.isForked.Load()
}

// markSuperseded makes the disk stale, so that it recovers from its peers.
func (m *Member) markSuperseded(peer string) {
	m.config.Logger.Warn("the metadata was rebuilt without this member, whose data directory is therefore stale", "peer", peer)
	if err := m.state.update(func(state *memberState) { state.Disk = diskStale }); err != nil {
		m.cancel(err)
	} else if m.hasJoined.Load() {
		m.cancel(fmt.Errorf("member %q has a rebuild that this log lacks; restart the member to catch up", peer))
	}
}

func (m *Member) hasOtherHistory(status peerStatus) bool {
	return status.HasOtherHistory || m.contradictsLog(m.getCommitted().Position, status.Committed) ||
		m.log.contradictsDigest(status.CommittedDigest) || m.contradictsCommand(status.LastCommand)
}

// markForked keeps the disk from joining the group again. A member that has joined tells its peers, and stops.
func (m *Member) markForked(peer string) {
	if m.isForked.Swap(true) {
		return
	}
	m.config.Logger.Error("the metadata service was rolled back: "+forkAdvice, "peer", peer)
	if err := m.state.update(func(state *memberState) { state.IsForked = true }); err != nil {
		m.config.Logger.Error("the fork is not stored, and must be found again after a restart", "error", err)
	}
	if m.hasJoined.Load() {
		m.goroutines.Go(func() {
			m.machine.endLeadership()
			m.pollPeers(m.ctx, pollTimeout)
			m.cancel(errForked)
		})
	}
}
