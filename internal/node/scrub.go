package node

import (
	"errors"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/replica"
	"github.com/pinecrest-freight/salvor/internal/transfer"
)

const (
	// scrubDelay keeps the scrub that follows a recovery out of that recovery's way.
	scrubDelay = 30 * time.Second
	// scrubInterval is the period of the scrub of the whole node.
	scrubInterval = 7 * 24 * time.Hour
)

// backgroundScrub is the throttled scrub, and the reads that the retirement of a copy awaits.
type backgroundScrub struct {
	// queue lists the replicas with markScrub. Their scrub starts at startAt.
	queue   []*replica.Replica
	startAt time.Duration
	running bool
	// nextFullScrubAt is 0 until the first tick.
	nextFullScrubAt time.Duration
	verifier        verifier
}

func (n *Node) scheduleScrub(r *replica.Replica) {
	state := &n.tasks.scrub
	if len(state.queue) == 0 {
		state.startAt = n.driver.Now() + scrubDelay
	}
	enqueueReplica(&state.queue, r, markScrub)
}

func (n *Node) tickScrub(now time.Duration) {
	n.advanceVerifications()
	state := &n.tasks.scrub
	if now >= state.nextFullScrubAt {
		if state.nextFullScrubAt != 0 {
			for _, r := range n.replicas {
				n.scheduleScrub(r)
			}
			n.scrubNodeFiles(func(_ proto.ScrubCounts, err error) {
				if err != nil {
					n.options.Logger.Warn("failed to scrub the node's files", "error", err)
				}
			})
		}
		state.nextFullScrubAt = now + scrubInterval
	}
	if state.running || len(state.queue) == 0 || now < state.startAt {
		return
	}
	for _, r := range state.queue {
		r.Marks &^= markScrub
	}
	n.scrubTables(state.queue, true, func() { state.running = false })
	state.queue, state.running = nil, true
}

func (n *Node) scrubTables(replicas []*replica.Replica, throttled bool, done func()) *transfer.Scrub {
	partitions := make([]proto.PartitionID, len(replicas))
	for index, r := range replicas {
		partitions[index] = r.GetPartition()
	}
	return n.env.Tables.Scrub(func(partition proto.PartitionID) *proto.Manifest {
		// A copy without a role may be stale, and no peer keeps the tables of a stale manifest.
		if r := n.byPartition[partition]; r != nil && r.GetRole() != proto.RoleNone {
			return r.GetScrubManifest()
		}
		return nil
	}, partitions, throttled, done)
}

// startScrub verifies everything on the node at full speed. It finishes when the repairs are durable.
func (n *Node) startScrub(started *task) {
	var fileCounts proto.ScrubCounts
	var fileErr error
	runningCount := 2
	tables := n.scrubTables(n.replicas, false, func() { runningCount-- })
	n.scrubNodeFiles(func(counts proto.ScrubCounts, err error) {
		fileCounts, fileErr = counts, err
		runningCount--
	})
	started.poll = func() {
		counts := tables.GetCounts()
		started.reply.Scrub = proto.ScrubCounts{
			Total: counts.Total + fileCounts.Total, Checked: counts.Checked + fileCounts.Checked,
			Repaired: counts.Repaired + fileCounts.Repaired, Unrepairable: counts.Unrepairable + fileCounts.Unrepairable,
		}
		if runningCount == 0 && !n.log.damaged && !n.log.reclaiming && !n.identity.writing {
			for _, r := range n.replicas {
				started.reply.Scrub.Unrepairable += int64(r.CountDamagedEntries())
			}
			started.finish(errors.Join(fileErr, tables.GetError()))
		}
	}
}
