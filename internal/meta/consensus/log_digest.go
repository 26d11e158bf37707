package consensus

import (
	"bytes"
	"encoding/binary"

	"github.com/hashicorp/raft"
	"github.com/zeebo/xxh3"
)

// In one history, two logs that have an entry with the same position are equal up to it. Two histories can reuse a
// position, even for equal entries such as those of an election. A logDigest tests the earlier entries too. It is computed
// from the entries alone, so it is not stored, and does not depend on the program that wrote them.

// logDigestTag precedes an encoded logDigest in the Leader field of an append. No member's name has a space.
const logDigestTag = "log digest "

// logDigest describes the entries of a log up to End. The zero value matches every log.
type logDigest struct {
	End position
	// Ranges hold 1, 2, 4, ... entries, and lastly all that are not compacted, since the receiver may have compacted more.
	Ranges []rangeChecksum
}

// rangeChecksum is the sum of hashEntry over the EntryCount entries that end at logDigest.End.
type rangeChecksum struct {
	EntryCount uint64
	Checksum   uint64
}

func hashEntry(entry *raft.Log) uint64 {
	return xxh3.HashSeed(entry.Data, xxh3.HashSeed(entry.Extensions, entry.Term<<40^entry.Index))
}

// countEntriesThrough returns the number of entries after the first and up to end, or 0 if the log lacks end. The caller
// holds s.mutex.
func (s *logStore) countEntriesThrough(end position) uint64 {
	first := s.entries[0].Index
	if end.Index < first || end.Index-first >= uint64(len(s.entries)) || s.entries[end.Index-first].Term != end.Term {
		return 0
	}
	return end.Index - first
}

// computeDigest returns a digest without ranges if the log lacks end.
func (s *logStore) computeDigest(end position) logDigest {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	digest, total := logDigest{End: end}, s.countEntriesThrough(end)
	for count := uint64(0); count < total; {
		count = min(max(2*count, 1), total)
		digest.Ranges = append(digest.Ranges, rangeChecksum{count, s.prefixSums[total] - s.prefixSums[total-count]})
	}
	return digest
}

// contradictsDigest reports whether the log holds digest.End, and differs from the digest's log at or before it.
func (s *logStore) contradictsDigest(digest logDigest) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	total := s.countEntriesThrough(digest.End)
	for _, other := range digest.Ranges {
		if other.EntryCount <= total && other.Checksum != s.prefixSums[total]-s.prefixSums[total-other.EntryCount] {
			return true
		}
	}
	return false
}

func getPreviousPosition(request *raft.AppendEntriesRequest) position {
	return position{Term: request.PrevLogTerm, Index: request.PrevLogEntry}
}

// attachDigest adds the digest of the entries that precede those of request. An older program ignores it.
func (s *logStore) attachDigest(request *raft.AppendEntriesRequest) {
	encoded := []byte(logDigestTag)
	for _, element := range s.computeDigest(getPreviousPosition(request)).Ranges {
		encoded = binary.LittleEndian.AppendUint64(encoded, element.EntryCount)
		encoded = binary.LittleEndian.AppendUint64(encoded, element.Checksum)
	}
	request.Leader = encoded //nolint:staticcheck // See sendTaggedAppend.
}

// getAttachedDigest returns a digest without ranges if request has none.
func getAttachedDigest(request *raft.AppendEntriesRequest) logDigest {
	digest := logDigest{End: getPreviousPosition(request)}
	encoded, hasDigest := bytes.CutPrefix(request.Leader, []byte(logDigestTag)) //nolint:staticcheck // See sendTaggedAppend.
	for ; hasDigest && len(encoded) >= 16; encoded = encoded[16:] {
		digest.Ranges = append(digest.Ranges, rangeChecksum{binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[8:])})
	}
	return digest
}
