package meta

// RecoveryCounts counts partitions for monitoring.
type RecoveryCounts struct {
	// Recovering partitions lack a primary and can progress. Recovered ones were reopened by this leader.
	Recovering, Recovered int
	// LostBlocks counts the partitions with a current report of a block that no copy supplies.
	LostBlocks int
}

// CountRecoveries asks no node.
func (l *Leader) CountRecoveries() RecoveryCounts {
	counts := RecoveryCounts{Recovering: l.advancingCount}
	for index := range l.partitions {
		if l.partitions[index].stages.openedAt != 0 {
			counts.Recovered++
		}
		if l.partitions[index].lostBlocksUntil > l.now {
			counts.LostBlocks++
		}
	}
	return counts
}
