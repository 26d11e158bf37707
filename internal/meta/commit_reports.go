package meta

import (
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The saved committed points lag by seconds, so they expose no witness that was restored from within that time. The leader
// therefore keeps the primaries' newer reports in memory, and saves them when a node fails.
//
// Invariant: no seal without an approval ends below a commit that the deciding leader has heard of.

func (l *Leader) handleCommitReport(report *wire.CommitReport) {
	for _, progress := range report.Progress {
		if int(progress.Partition) >= len(l.partitions) || l.halted {
			continue
		}
		known := &l.partitions[progress.Partition].Reported
		if progress.Ballot > known.Ballot || progress.Ballot == known.Ballot && progress.Committed > known.Committed {
			*known = progress
		}
	}
}

// saveReportedCommits stores the reported committed points of the partitions on session's node, so that a later leader
// decides with the same floor.
func (l *Leader) saveReportedCommits(session *session) {
	for _, partition := range session.partitions {
		state, stored := &l.partitions[partition], &l.state.Partitions[partition]
		if !l.halted && state.GetKnownCommitted(stored) > stored.Committed {
			l.command.Progress = append(l.command.Progress, state.Reported)
		}
	}
}
