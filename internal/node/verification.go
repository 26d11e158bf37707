package node

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/ioscheduler"
	"github.com/pinecrest-freight/salvor/internal/storage/scrub"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

const (
	// verificationRate is the bytes per second at which tables are read while the write latency permits.
	verificationRate = 128 << 20
	// verificationDeadline is the time for one batch. It sets the floor of the rate, except during a rebuild.
	verificationDeadline = 6 * time.Hour
	// verificationRetryInterval is the pause after a read that has failed or has found damage.
	verificationRetryInterval = time.Second
)

// verifier reads the replicas with a pending replica.Verification from the device, in batches: the log, which they
// share, and then their tables, one at a time.
type verifier struct {
	// batch holds the replicas whose tables are left to read.
	batch []*replica.Replica
	// floorRate is the bytes per second that finish the batch within verificationDeadline.
	floorRate int64
	isReading bool
	readyAt   time.Duration
}

// advanceVerifications starts the next read, unless one is running or its pause has not ended.
func (n *Node) advanceVerifications() {
	state := &n.tasks.scrub.verifier
	if state.isReading || !n.isActive() || n.driver.Now() < state.readyAt {
		return
	}
	for ; len(state.batch) > 0; state.batch = state.batch[1:] {
		r := state.batch[0]
		if r.GetPendingVerification() == nil {
			continue
		}
		if files := r.ListUnverifiedFiles(); len(files) > 0 {
			n.verifyTable(r, files[0])
			return
		}
	}
	var needsLog []*replica.Verification
	var batchBytes int64
	for _, r := range n.replicas {
		if verification := r.GetPendingVerification(); verification != nil {
			state.batch = append(state.batch, r)
			batchBytes += (&model.Manifest{Files: r.ListUnverifiedFiles()}).GetSize()
			if !verification.IsLogVerified {
				needsLog = append(needsLog, verification)
			}
		}
	}
	state.floorRate = max(batchBytes/int64(verificationDeadline.Seconds()), scrub.MinRate)
	if len(needsLog) > 0 {
		n.verifyLog(needsLog)
	}
}

// startVerificationRead returns the function that ends the read. If the read has passed, that reports the progress of
// replicas, and otherwise it moves the first of the batch to the next batch.
func (n *Node) startVerificationRead(replicas ...*replica.Replica) (finish func(isVerified bool)) {
	state := &n.tasks.scrub.verifier
	state.isReading = true
	return func(isVerified bool) {
		state.isReading = false
		if !isVerified {
			state.batch, state.readyAt = state.batch[1:], n.driver.Now()+verificationRetryInterval
		}
		for _, r := range replicas {
			if r.GetPendingVerification() == nil {
				n.env.ScheduleChanges(r)
			}
		}
		n.advanceVerifications()
	}
}

// verifyLog passes only a log that needs no repair, so the pass after a repair reads what that has written.
func (n *Node) verifyLog(verifications []*replica.Verification) {
	finish := n.startVerificationRead(n.tasks.scrub.verifier.batch...)
	floorRate := n.tasks.scrub.verifier.floorRate
	pace := ioscheduler.WorkStep{Kind: ioscheduler.VerificationWork, Rate: max(verificationRate, floorRate), Floor: floorRate}
	n.verifyLogInSteps(n.log.NewVerification(), pace, func(_ *wal.Verification, err error) {
		if err != nil {
			n.options.Logger.Warn("failed to verify the log", "error", err)
		}
		isVerified := err == nil && !n.log.damaged
		for _, verification := range verifications {
			verification.IsLogVerified = isVerified
		}
		finish(isVerified)
	})
}

// verifyTable passes only a table that needs no repair, like verifyLog.
func (n *Node) verifyTable(r *replica.Replica, file model.TableFile) {
	finish, verification := n.startVerificationRead(r), r.GetPendingVerification()
	manifest := &model.Manifest{Files: []model.TableFile{file}}
	var pass *scrub.Pass
	pass = n.env.Tables.Scrub(func(model.PartitionID) *model.Manifest {
		if !slices.Contains(r.GetManifest().Files, file) {
			manifest = nil
		}
		return manifest
	}, []model.PartitionID{r.GetPartition()}, true, func() {
		counts := pass.GetCounts()
		isVerified := pass.GetError() == nil && counts.Repaired+counts.Unrepairable == 0
		if isVerified && manifest != nil {
			verification.Files[file.ID] = true
		}
		finish(isVerified)
	})
	floorRate := n.tasks.scrub.verifier.floorRate
	pass.SetPace(ioscheduler.VerificationWork, max(verificationRate, floorRate), floorRate)
}
