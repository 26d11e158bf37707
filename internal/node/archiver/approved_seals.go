package archiver

import (
	"errors"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// An approved partition may have no server for an isolation timeout. Until the archive has its seal, a restore returns the writes
// that the approval has abandoned. So each copy stores that record itself.

// sealUploadDelay leaves the record to the server of a partition that opens at once.
const sealUploadDelay = 500 * time.Millisecond

// sealUpload is the upload of the record of one partition at ballot.
type sealUpload struct {
	ballot            model.Ballot
	seenAt            time.Duration
	isRunning, isDone bool
	failure           failure
}

// sealUploads has an element for each copy with an approved seal and no server.
type sealUploads struct {
	byPartition  map[model.PartitionID]*sealUpload
	runningCount int
}

func (a *Archiver) uploadApprovedSeals(replicas []*replica.Replica) {
	previous, now := a.seals.byPartition, a.env.Now()
	a.seals.byPartition = nil
	for _, r := range replicas {
		record := r.GetRecord()
		if record == nil || !record.Sealed || !record.LastSeal().Approved || r.GetRole().IsServer() ||
			a.env.Identity.Definition.RestoreSource.HoldsHistory(record) && record.Ballot == a.env.Identity.Definition.RestoreSource.Fence {
			continue
		}
		upload := previous[record.Partition]
		if upload == nil || upload.ballot != record.Ballot {
			upload = &sealUpload{ballot: record.Ballot, seenAt: now}
		}
		if a.seals.byPartition == nil {
			a.seals.byPartition = map[model.PartitionID]*sealUpload{}
		}
		a.seals.byPartition[record.Partition] = upload
		if !upload.isDone && !upload.isRunning && now >= upload.seenAt+sealUploadDelay && upload.failure.isRetryDue(now) &&
			a.seals.runningCount < maxJobCount && a.batches.failure.err == nil && a.env.HasLease() {
			a.startSealUpload(upload, record)
		}
	}
}

func (a *Archiver) startSealUpload(upload *sealUpload, record *model.Record) {
	writer := archive.Writer{
		Ballot: record.Ballot, Node: uint64(a.env.Node), Run: a.env.Identity.Run, FirstSequence: a.batches.sequence, Start: record.LastSeal().Position.Decree,
	}
	lineage, checkBranch := a.getArchivedLineage(), a.newBranchCheck()
	upload.isRunning = true
	a.seals.runningCount++
	a.runRequests(func() error {
		if err := checkBranch(); err != nil {
			return err
		} else if isNeeded, err := a.archive.LacksSeal(record); !isNeeded {
			return err
		} else if err := a.archive.CheckSeals(record, &lineage); err != nil {
			return err
		} else if err := a.archive.PutLineage(lineage); err != nil {
			return err
		}
		return a.archive.PutRecord(writer, record)
	}, func() {}, func(err error) {
		a.seals.runningCount--
		// The partition's next server reports a conflict.
		upload.isRunning, upload.isDone = false, err == nil || errors.Is(err, archive.ErrHigherBallot) || errors.Is(err, archive.ErrCloned)
		upload.failure.setResult(err, a.env.Now())
	})
}
