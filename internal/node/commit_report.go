package node

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A node reports its primaries' commits to the metadata leader, and has the members log them. No write waits for that.
// Within the node's rate of reports, each is sent ahead of the receipts that it covers (journal/bugs/row-092-earlier-logs.md).

const (
	// The mean interval of a node's reports is at least minCommitReportInterval, and that of all nodes together at least
	// clusterCommitReportInterval.
	minCommitReportInterval     = 10 * time.Millisecond
	clusterCommitReportInterval = 500 * time.Microsecond
	// commitReportBurst is the number of reports that a quiet node sends without a pause.
	commitReportBurst = 16
)

type commitReporter struct {
	// queue lists the replicas with queuedForCommitReport.
	queue []*replica.Replica
	// nextAt is the earliest time of the next report.
	nextAt     time.Duration
	isTimerSet bool
}

func (h replicaHost) ScheduleCommitReport(r *replica.Replica) {
	if h.identity.current.Definition.TracksCommits() {
		enqueueReplica(&h.commits.queue, r, queuedForCommitReport)
	}
}

// repeatCommitReports gives a new leader what its predecessor had only in memory.
func (n *Node) repeatCommitReports() {
	for _, r := range n.replicas {
		replicaHost{n}.ScheduleCommitReport(r)
	}
}

// flushCommitReport sends the queued committed points, or has a later batch of events do so.
func (n *Node) flushCommitReport() {
	state := &n.commits
	if len(state.queue) == 0 || state.isTimerSet {
		return
	}
	now := n.driver.Now()
	if now < state.nextAt {
		state.isTimerSet = true
		n.driver.RunAfter(state.nextAt-now, func() { state.isTimerSet = false })
		return
	}
	interval := max(minCommitReportInterval, clusterCommitReportInterval*time.Duration(len(n.identity.current.Definition.NodeNames)))
	// A busy node leaves the publication to the next entry or tick. It would cost a packet to most peers with each report.
	isQuiet := now >= state.nextAt+commitReportBurst/2*interval
	report := &wire.CommitReport{Progress: make([]wire.Progress, 0, len(state.queue))}
	for _, r := range state.queue {
		if r.QueueFlags &^= queuedForCommitReport; r.GetRole() == model.RolePrimary {
			report.Progress = append(report.Progress, r.GetProgress())
			if isQuiet {
				r.PublishCommitted()
			}
		}
	}
	if state.queue = state.queue[:0]; len(report.Progress) > 0 {
		state.nextAt = max(state.nextAt, now-commitReportBurst*interval) + interval
		n.driver.SendMeta(report)
	}
}
