package partitions

import (
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The saved committed points lag by seconds, so they expose no witness that was restored from within that time. The leader
// therefore keeps the primaries' newer reports in memory, and saves them when a node fails.
//
// Invariant: no seal without an approval ends below a commit that the deciding leader has heard of.

func (t *Table) HandleCommitReport(report *wire.CommitReport) {
	for _, progress := range report.Progress {
		if int(progress.Partition) >= t.GetCount() || t.IsHalted() {
			continue
		}
		known := &t.GetEntry(progress.Partition).Reported
		if progress.Ballot > known.Ballot || progress.Ballot == known.Ballot && progress.Committed > known.Committed {
			*known = progress
		}
	}
}

// SaveReportedCommits stores the reported committed points of the partitions on session's node, so that a later leader
// decides with the same floor.
func (t *Table) SaveReportedCommits(session *liveness.Session) {
	for _, partition := range session.ListPartitions() {
		state, stored := t.GetEntry(partition), &t.State.Partitions[partition]
		if !t.IsHalted() && state.GetKnownCommitted(stored) > stored.Committed {
			t.proposals.Next.Progress = append(t.proposals.Next.Progress, state.Reported)
		}
	}
}

// QueueProgress keeps the committed points of a heartbeat for MaybeSaveProgress.
func (t *Table) QueueProgress(reported []wire.Progress) {
	for _, progress := range reported {
		if int(progress.Partition) < t.GetCount() && progress.Committed > t.State.Partitions[progress.Partition].Committed {
			t.progress = append(t.progress, progress)
		}
	}
}

// MaybeSaveProgress proposes the queued committed points, and reports true, five times in each progress interval.
func (t *Table) MaybeSaveProgress() bool {
	if t.Now() < t.nextProgressAt || t.IsHalted() {
		return false
	}
	t.proposals.Next.Progress, t.progress = append(t.proposals.Next.Progress, t.progress...), nil
	t.nextProgressAt = t.Now() + t.GetDefinition().Settings.ProgressInterval/5
	return true
}
