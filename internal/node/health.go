package node

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// healthState collects the observations from which the metadata leader finds impaired nodes.
type healthState struct {
	check wire.HealthCheck
	// report accompanies the next request for a renewal.
	report wire.HealthReport
	probes probeState
	// timedLSN is the newest log record whose sync was timed. timedAt is the start of that, or 0 once it is durable.
	timedLSN wal.LSN
	timedAt  time.Duration
	// isReferenceDue is set from an impaired peer's probe until the next sync is timed.
	isReferenceDue bool
	linkChecks     []*linkCheck
	// readStall is how long one read of a table has been running, once that has reached the stall timeout.
	readStall time.Duration
	// isProbingTables is set while the read of probeTables runs.
	isProbingTables bool
}

func (n *Node) isImpaired() bool { return n.health.check.Impairment != wire.ImpairmentNone }

func (n *Node) applyHealthCheck(check *wire.HealthCheck) {
	if n.health.check = (wire.HealthCheck{}); check != nil {
		n.health.check = *check
	}
}

func (n *Node) tickHealth(now time.Duration) {
	if n.health.readStall = time.Duration(n.GetTableReads().Tick()) * TickInterval; n.health.readStall < n.env.StallTimeout {
		n.health.readStall = 0
	}
	n.sendProbes(now)
	n.tickLinkChecks(now)
	n.timeDisk(now)
	n.health.probes.watched = n.health.probes.watched[:0]
}

// GetTableReads returns the monitor of the reads of the node's tables.
func (n *Node) GetTableReads() *table.ReadMonitor { return &n.env.Tables.Store.Reads }

// needsReference reports whether the log may have hung. The leader can tell that from a general slowness only if idle peers time theirs.
func (n *Node) needsReference() bool {
	return n.pipeline.GetStallDuration() > n.env.StallTimeout
}

// probeTables reads from a table, because a peer's read has stalled. Storage that all nodes share may still sync fast, so only such a
// read shows the leader that the peer is not alone.
func (n *Node) probeTables() {
	if n.health.isProbingTables {
		return
	}
	for _, r := range n.replicas {
		if partition, manifest := r.GetPartition(), r.GetManifest(); r.GetRole().IsMember() && len(manifest.Files) > 0 {
			unpin := n.env.Tables.PinManifest(partition, manifest)
			n.health.isProbingTables = true
			n.driver.Go(func() { n.store.ProbeRead(partition, &manifest.Files[len(manifest.Files)-1]) }, func() {
				n.health.isProbingTables = false
				unpin()
			})
			return
		}
	}
}

// timeDisk measures how long the newest log record takes to become durable. An impaired node appends one for that. So does
// an idle node that it probes, because a delay shows a slow disk only beside the present delays of others.
func (n *Node) timeDisk(now time.Duration) {
	health := &n.health
	if health.timedAt != 0 {
		health.report.DiskDelay = now - health.timedAt
		return
	}
	isIdleReference := health.isReferenceDue && health.timedLSN == n.pipeline.GetAppendedLSN() && !n.IsDeferring() && !n.isDiskUnusable()
	if (n.isImpaired() || isIdleReference) && n.HasSpace() && n.stopDeadline == 0 {
		n.appendRecord(&model.LogHeader{Revision: &n.identity.newest}, nil)
	}
	if health.timedLSN < n.pipeline.GetAppendedLSN() && !n.pipeline.EndsWithLazyRecord() {
		health.timedLSN, health.timedAt, health.isReferenceDue = n.pipeline.GetAppendedLSN(), now, false
		n.runWhenDurable(func() {
			// The record's group commit may have started, or even ended, before now.
			health.timedAt, health.report.DiskDelay = 0, max(n.driver.Now()-now, n.pipeline.GetLastSyncWait(), time.Nanosecond)
		})
	}
}

// takeHealthReport returns the observations since the last call.
func (n *Node) takeHealthReport(now time.Duration) *wire.HealthReport {
	report := n.health.report
	n.health.report = wire.HealthReport{}
	report.Impairment, report.Silences = n.health.check.Impairment, n.health.probes.listSilences(now)
	report.DiskDelay = max(report.DiskDelay, n.health.readStall)
	report.Absences, report.AbsencesAt = n.health.check.Absences, n.health.check.AbsencesAt
	return &report
}
