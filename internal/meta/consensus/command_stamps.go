package consensus

import (
	"slices"
	"sort"

	"github.com/hashicorp/raft"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A snapshot leaves no entries to compare. But each command carries the random stamp of the leadership that proposed it,
// and a snapshot lists the indexes of each stamp. One leadership proposes one command for an index, so a history holds a
// peer's last committed command, and all before it, exactly if it has that stamp at that index.

// snapshotPrefixSize bounds the argument of Config.DecodeLeaderships.
const snapshotPrefixSize = 1 << 20

// commandID identifies a command in every history. Stamp is 0 if the command is unknown.
type commandID struct {
	Index uint64
	Stamp uint64
}

// snapshotStamps holds the results of Config.DecodeLeaderships for the snapshot at endIndex.
type snapshotStamps struct {
	leaderships []model.Revision
	lastCommand commandID
	endIndex    uint64
}

// storeStamps must be called with the first bytes of a durable snapshot, before the log is compacted up to endIndex.
func (s *snapshotStore) storeStamps(endIndex uint64, data []byte) {
	if s.decodeLeaderships != nil {
		leaderships, applied := s.decodeLeaderships(data[:min(len(data), snapshotPrefixSize)])
		s.stamps.Store(&snapshotStamps{leaderships, commandID{applied.Index, applied.Stamp}, endIndex})
	}
}

// lacksCommand requires other.Index <= s.endIndex. It returns false for an index that precedes s.leaderships.
func (s *snapshotStamps) lacksCommand(other commandID) bool {
	count := sort.Search(len(s.leaderships), func(index int) bool { return s.leaderships[index].Index > other.Index })
	return count > 0 && (other.Index > s.lastCommand.Index || s.leaderships[count-1].Stamp != other.Stamp)
}

// findLastCommand returns the last command up to both end and maxIndex, or nil if the log lacks end or such a command.
func (s *logStore) findLastCommand(end position, maxIndex uint64) *raft.Log {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, entry := range slices.Backward(s.entries[1:][:s.countEntriesThrough(end)]) {
		if entry.Index <= maxIndex && isCommand(entry) {
			return entry
		}
	}
	return nil
}

// findLastCommandID returns the last known command up to committed, which is a result of getCommitted.
func (m *Member) findLastCommandID(committed position) commandID {
	if entry := m.log.findLastCommand(committed, committed.Index); entry != nil {
		return commandID{entry.Index, m.config.DecodeStamp(entry.Data)}
	} else if stamps := m.snapshots.stamps.Load(); stamps != nil && stamps.lastCommand.Index <= committed.Index {
		return stamps.lastCommand
	}
	return commandID{}
}

// contradictsCommand reports whether this member has committed another entry at the index of other, a committed command.
func (m *Member) contradictsCommand(other commandID) bool {
	// A snapshot counts only up to committed, because a rebuild beyond that may not be recorded yet.
	committed := m.getCommitted().Position
	if other.Stamp == 0 || other.Index > committed.Index {
		return false
	}
	if stamps := m.snapshots.stamps.Load(); stamps != nil && other.Index <= stamps.endIndex {
		return stamps.lacksCommand(other)
	}
	entry := m.log.findLastCommand(committed, other.Index)
	return entry != nil && (entry.Index != other.Index || !slices.Contains([]uint64{0, other.Stamp}, m.config.DecodeStamp(entry.Data)))
}
