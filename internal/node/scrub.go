package node

import (
	"errors"
	"math"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/ioscheduler"
	"github.com/pinecrest-freight/salvor/internal/storage/scrub"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// scrubDelay keeps the scrub that follows a start or a recovery out of that recovery's way.
	scrubDelay = 30 * time.Second
	// requestedScrubFloor is the least bytes per second of `salvor scrub`.
	requestedScrubFloor = 4 << 20
	// logScrubRate is the most bytes per second at which the weekly scrub reads the log.
	logScrubRate = 32 << 20
	// scrubSaveInterval is the least time between two writes of the scrubPlan.
	scrubSaveInterval = 10 * time.Second
)

// backgroundScrub is the throttled scrub, and the reads that the retirement of a copy awaits.
type backgroundScrub struct {
	plan      scrubPlan
	planState scrubPlanState
	survey    scrubSurvey
	// savedPlan is the encoding of the plan on the disk.
	savedPlan       []byte
	isRunning       bool
	startAt, saveAt time.Duration
	verifier        verifier
}

func (n *Node) scheduleScrub(r *replica.Replica) {
	state := &n.tasks.scrub
	if len(state.plan.Recovered) == 0 {
		now := n.driver.Now()
		state.startAt, state.saveAt = now+scrubDelay, now+scrubSaveInterval
	}
	state.plan.addRecovered(n.driver.GetWallTime(), r.GetPartition())
	state.survey = scrubSurvey{}
}

func (n *Node) tickScrub(now time.Duration) {
	n.advanceVerifications()
	n.tickTableVerifier()
	n.loadOrSaveScrubPlan(now)
	n.advanceScrub()
}

// advanceScrub starts the scrub of the next partition, if one is due.
func (n *Node) advanceScrub() {
	state, plan := &n.tasks.scrub, &n.tasks.scrub.plan
	if state.isRunning || state.planState < planIdle || n.driver.Now() < state.startAt || !n.isActive() {
		return
	}
	if plan.startPassIfDue(n.driver.GetWallTime()) {
		state.survey = scrubSurvey{}
		n.scrubQuarantinedTables(true, func() {
			if _, err := n.findQuarantineDamage(); err != nil {
				n.options.Logger.Warn("the quarantine is damaged", "error", err)
			}
		})
		n.scrubNodeFiles(ioscheduler.WorkStep{Kind: ioscheduler.ScrubWork, Rate: logScrubRate, Floor: scrub.MinRate}, func(_ wire.ScrubCounts, err error) {
			if err != nil {
				n.options.Logger.Warn("failed to scrub the node's files", "error", err)
			}
		})
	}
	if plan.isFinished() {
		return
	}
	state.survey.prepareStep(plan, n.driver.GetWallTime(), func() []wire.PartitionBytes {
		sizes := make([]wire.PartitionBytes, len(n.replicas))
		for index, r := range n.replicas {
			sizes[index] = wire.PartitionBytes{Partition: r.GetPartition(), Bytes: r.GetManifest().GetSize()}
		}
		return sizes
	})
	rate := state.survey.rate
	if partition, found := plan.startPartition(state.survey.sizes); found && n.byPartition[partition] == nil {
		plan.finishPartition() // The copy has left since the survey.
	} else if found {
		state.isRunning = true
		n.scrubTables([]*replica.Replica{n.byPartition[partition]}, true, func() {
			state.isRunning = false
			plan.finishPartition()
			n.advanceScrub()
		}).SetPace(ioscheduler.ScrubWork, rate, rate)
	}
}

func (n *Node) scrubTables(replicas []*replica.Replica, throttled bool, done func()) *scrub.Pass {
	partitions := make([]model.PartitionID, len(replicas))
	for index, r := range replicas {
		partitions[index] = r.GetPartition()
	}
	return n.env.Tables.Scrub(func(partition model.PartitionID) *model.Manifest {
		if r := n.byPartition[partition]; r != nil && n.mayServeTables(r) {
			return r.GetScrubManifest()
		}
		return nil
	}, partitions, throttled, done)
}

// startScrub verifies everything on the node as fast as the write latency permits. It finishes when the repairs are durable.
func (n *Node) startScrub(started *task) {
	var fileCounts wire.ScrubCounts
	var fileErr error
	runningCount := 3
	quarantined := n.scrubQuarantinedTables(false, func() { runningCount-- })
	tables := n.scrubTables(n.replicas, false, func() { runningCount-- })
	tables.SetPace(ioscheduler.RequestedScrubWork, math.MaxInt64, requestedScrubFloor)
	tables.SetFileCallback(n.getTableVerifier().MarkVerified)
	n.scrubNodeFiles(ioscheduler.WorkStep{Kind: ioscheduler.RequestedScrubWork, Floor: requestedScrubFloor}, func(counts wire.ScrubCounts, err error) {
		fileCounts, fileErr = counts, err
		runningCount--
	})
	started.poll = func() {
		quarantinedCounts := quarantined.GetCounts()
		quarantinedCounts.Unrepairable = 0
		started.reply.Scrub = fileCounts.AddCounts(tables.GetCounts()).AddCounts(quarantinedCounts)
		if runningCount == 0 && !n.log.damaged && !n.log.reclaiming && !n.identity.writing {
			for _, r := range n.replicas {
				started.reply.Scrub.Unrepairable += int64(r.CountDamagedEntries())
			}
			lostCount, damage := n.findQuarantineDamage()
			started.reply.Scrub.Unrepairable += lostCount
			started.finish(errors.Join(fileErr, tables.GetError(), quarantined.GetError(), damage))
			if tables.GetCounts().Unrepairable > 0 {
				n.trackSalvages(started, tables)
			}
		}
	}
}
