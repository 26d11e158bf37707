package state

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// The partitions share totalHistorySize equally, within the two limits for one partition. A failover adds
	// about 400 bytes.
	totalHistorySize = 80 << 20
	minHistorySize   = 1 << 10
	maxHistorySize   = 32 << 10
	// maxLeadershipCount bounds State.Leaderships.
	maxLeadershipCount = 16384
)

// compactPartition applies the bounds on a partition's seals and history. Every member gets the same result.
func (s *State) compactPartition(partition *Partition) {
	partition.History.limitSize(min(max(totalHistorySize/len(s.Partitions), minHistorySize), maxHistorySize))
	if partition.Record.Sealed && s.Definition.HasVersion(model.UnprunedSealsVersion) {
		return // Its assembly may need every seal.
	}
	if seals := pruneSeals(partition.Record.Seals); len(seals) < len(partition.Record.Seals) {
		record := *partition.Record
		record.Seals, partition.Record = seals, &record
	}
}

// Compact applies every bound to a state that was decoded, since format version 1 had none.
func (s *State) Compact() {
	for index := range s.Partitions {
		s.compactPartition(&s.Partitions[index])
	}
	s.compactLeaderships()
}

// compactLeaderships removes the oldest leaderships beyond maxLeadershipCount.
func (s *State) compactLeaderships() {
	if excessCount := len(s.Leaderships) - maxLeadershipCount; excessCount > 0 {
		s.Leaderships = slices.Clone(s.Leaderships[excessCount:])
	}
}

// precedesLeaderships reports whether term is older than every leadership that the state still holds, which leaves
// no means to check a revision of that term.
func (s *State) precedesLeaderships(term uint64) bool {
	return len(s.Leaderships) >= maxLeadershipCount && term < s.Leaderships[0].Term
}
