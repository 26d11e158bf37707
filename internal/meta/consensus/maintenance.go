package consensus

import (
	"errors"
	"time"

	"github.com/hashicorp/raft"
)

const (
	// A snapshot is taken when the log file is as large as the state, within these limits. The file holds each command
	// twice, so they bound the commands in memory to 16 and 64 MiB.
	minSnapshotLogSize = 32 << 20
	maxSnapshotLogSize = 128 << 20
	// busyLogGrowth is the growth in one maintenanceInterval from which a snapshot waits for maxSnapshotLogSize. It would
	// otherwise compete with a mass recovery for the disk.
	busyLogGrowth = 256 << 10
	// maxCompactSnapshotSize is the size above which a received snapshot may predate the bounds on the state, and is
	// replaced once the state machine has restored it.
	maxCompactSnapshotSize = 256 << 20

	maintenanceInterval   = time.Second
	snapshotRetryInterval = 5 * time.Second
	firstScrubDelay       = 30 * time.Second
	scrubInterval         = time.Hour
)

// maintainStorage takes snapshots and scrubs the files until the instance stops.
func (i *instance) maintainStorage() {
	ticker, scrubTimer := time.NewTicker(maintenanceInterval), time.NewTimer(firstScrubDelay)
	defer ticker.Stop()
	defer scrubTimer.Stop()
	var snapshotFailedAt time.Time
	var logSize int64
	for {
		select {
		case <-ticker.C:
			i.checkFloor()
			i.reportRemoval()
			i.progress.advanceRequiredIndex()
			applied := i.machine.getApplied()
			_ = i.state.saveProgress(applied, applied) // the next tick repeats it
			previousLogSize := logSize
			logSize = i.log.getFileSize()
			if !i.needsSnapshot(logSize, logSize-previousLogSize) || time.Since(snapshotFailedAt) < snapshotRetryInterval {
				continue
			}
			if err := i.raft.Snapshot().Error(); err != nil && !errors.Is(err, raft.ErrNothingNewToSnapshot) && i.ctx.Err() == nil {
				snapshotFailedAt = time.Now()
				i.warnings.Do(func() { i.config.Logger.Warn("Raft snapshot failed", "error", err) })
			}
		case <-scrubTimer.C:
			delay := scrubInterval
			if err := i.scrubFiles(); err != nil {
				i.config.Logger.Warn("the Raft files could not be scrubbed", "error", err)
				delay = firstScrubDelay
			}
			scrubTimer.Reset(delay)
		case <-i.ctx.Done():
			return
		}
	}
}

func (i *instance) needsSnapshot(logSize, growth int64) bool {
	maxLogSize := min(max(i.snapshots.size.Load(), minSnapshotLogSize), maxSnapshotLogSize)
	if growth >= busyLogGrowth {
		maxLogSize = maxSnapshotLogSize
	}
	hasAppliedEntries := i.machine.getApplied().Index > i.snapshots.getPosition().Index
	return logSize >= maxLogSize && hasAppliedEntries || i.snapshots.needsReplacement.Load()
}

// scrubFiles reads the files from the device, and has each one that lacks a copy written again from memory.
func (m *Member) scrubFiles() error {
	var snapshotErr error
	if m.snapshots.position.Load() != nil {
		var isIntact bool
		isIntact, snapshotErr = verifyFrameFile(m.config.FS, snapshotFileName, m.state.getSaved().DiskID)
		if snapshotErr == nil && !isIntact {
			m.config.Logger.Warn("replacing a Raft file that is missing or has a bad sector", "file", snapshotFileName)
			m.snapshots.needsReplacement.Store(true)
		}
	}
	isRewritten, logErr := m.log.scrubFile()
	if isRewritten {
		m.config.Logger.Warn("replaced a Raft file that was missing or had a bad sector", "file", logFileName)
	}
	return errors.Join(snapshotErr, logErr, m.state.rewriteFile())
}

// reportRemoval explains why a server that the newest known configuration lacks is idle.
func (i *instance) reportRemoval() {
	newest := i.getPeerConfiguration()
	if !newest.isStored() {
		newest = i.getConfiguration()
	}
	if !newest.hasServer(i.getServerID()) && !i.isBelowFloor() {
		i.warnings.Do(func() {
			i.config.Logger.Warn("this member was removed from the metadata group; stop it, or admit it with `salvor meta add`", "server", i.getServerID())
		})
	}
}

// checkFloor clears a floor that the log has reached, and reports one that blocks an election.
func (i *instance) checkFloor() {
	floor := i.state.getSaved().Floor
	switch {
	case floor.Index == 0:
	case !i.isBelowFloor():
		i.config.Logger.Info("caught up with the metadata group", "index", floor.Index)
		_ = i.state.update(func(state *memberState) { // the next call repeats it after a failure
			state.Floor, state.IsCatchingUp, state.LogEnd = position{}, false, getLaterPosition(state.LogEnd, i.machine.getApplied())
		})
	case i.GetLeader() == "":
		i.warnings.Do(func() {
			i.config.Logger.Warn(
				"no metadata leader: this member has lost entries that may be committed, and waits for a member that holds them",
				"last_index", i.log.getLast().Index, "required_term", floor.Term, "required_index", floor.Index)
		})
	}
}
