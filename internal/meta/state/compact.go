package state

import (
	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// The partitions share totalHistorySize equally, within the two limits for one partition. A failover adds
	// about 400 bytes.
	totalHistorySize = 80 << 20
	minHistorySize   = 1 << 10
	maxHistorySize   = 32 << 10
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
