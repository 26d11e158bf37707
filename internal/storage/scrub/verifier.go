package scrub

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
)

const (
	// maxVerifierPassCount is the number of tables in progress. It exceeds the number of workers, so that the device stays busy
	// while repairs wait for holders that are down.
	maxVerifierPassCount = 16
	// Without a further request, a partition's reads pause after requestTimeout, and its results expire after resultTimeout.
	requestTimeout = 1500 * time.Millisecond
	resultTimeout  = 10 * time.Second
	// verifierRetryInterval is the pause after a local error.
	verifierRetryInterval = time.Second
)

// Verifier reads each table of the requested partitions once, unthrottled, so that their lost blocks are all known. It
// finishes one partition after the other. A sector can go bad at any time, so each key lookup has a further verification of its own.
type Verifier struct {
	manager     *transfer.Manager
	getManifest func(model.PartitionID) *model.Manifest
	// queue is in the order of reading, and byPartition indexes it. A partition's first verification is that of its loss report.
	queue       []*verification
	byPartition map[model.PartitionID][]*verification
	passCount   int
}

// verification covers the tables that a partition had at its first request. A later table was verified when it was
// written or fetched.
type verification struct {
	partition model.PartitionID
	// lookupID is 0 for the verification of a loss report.
	lookupID uint64
	// pending lists the tables that have not been read completely, and running those of them that a pass is reading.
	pending, running []model.TableFile
	totalBytes       int64
	// idleTime is the argument of AddIdleTime, summed since the last request.
	idleTime time.Duration
}

// NewVerifier returns a Verifier without requests. getManifest is as for Start.
func NewVerifier(manager *transfer.Manager, getManifest func(model.PartitionID) *model.Manifest) *Verifier {
	return &Verifier{manager: manager, getManifest: getManifest, byPartition: map[model.PartitionID][]*verification{}}
}

// RequestPartitions starts or continues the verification of partitions. isUrgent moves them to the head of the queue. lookupID is
// that of a key lookup, or 0.
func (v *Verifier) RequestPartitions(partitions []model.PartitionID, isUrgent bool, lookupID uint64) {
	for _, partition := range partitions {
		if v.renewVerification(partition, 0, isUrgent); lookupID != 0 {
			v.renewVerification(partition, lookupID, isUrgent)
		}
	}
	v.startPasses()
}

func (v *Verifier) renewVerification(partition model.PartitionID, lookupID uint64, isUrgent bool) {
	index := slices.IndexFunc(v.byPartition[partition], func(known *verification) bool { return known.lookupID == lookupID })
	if index < 0 {
		manifest := transfer.ReplaceNil(v.getManifest(partition))
		added := &verification{partition: partition, lookupID: lookupID, pending: slices.Clone(manifest.Files), totalBytes: manifest.GetSize()}
		index, v.queue, v.byPartition[partition] = len(v.byPartition[partition]), append(v.queue, added), append(v.byPartition[partition], added)
	}
	requested := v.byPartition[partition][index]
	if requested.idleTime = 0; isUrgent {
		index := slices.Index(v.queue, requested)
		v.queue = slices.Insert(slices.Delete(v.queue, index, index+1), 0, requested)
	}
}

// AddIdleTime counts elapsed toward the timeouts. The caller omits the time in which no request could arrive.
func (v *Verifier) AddIdleTime(elapsed time.Duration) {
	v.queue = slices.DeleteFunc(v.queue, func(queued *verification) bool {
		if queued.idleTime += elapsed; queued.idleTime < resultTimeout {
			return false
		}
		if queued.lookupID == 0 { // Each request renews it, so those of the lookups have expired too.
			delete(v.byPartition, queued.partition)
		} else if known, isFound := v.byPartition[queued.partition]; isFound {
			v.byPartition[queued.partition] = slices.DeleteFunc(known, func(other *verification) bool { return other == queued })
		}
		return true
	})
}

// IsRequested reports whether the verification of partition was requested, and has not expired.
func (v *Verifier) IsRequested(partition model.PartitionID) bool {
	return v.byPartition[partition] != nil
}

// GetProgress returns the progress of partition, whether or not it was requested.
func (v *Verifier) GetProgress(partition model.PartitionID) *model.TableVerification {
	known := v.byPartition[partition]
	if known == nil {
		return &model.TableVerification{TotalBytes: transfer.ReplaceNil(v.getManifest(partition)).GetSize()}
	}
	pending := model.Manifest{Files: known[0].pending}
	progress := &model.TableVerification{TotalBytes: known[0].totalBytes, VerifiedBytes: known[0].totalBytes - pending.GetSize()}
	for _, lookup := range known[1:] {
		if len(lookup.pending) == 0 {
			progress.FinishedLookups = append(progress.FinishedLookups, lookup.lookupID)
		}
	}
	return progress
}

// MarkVerified records that a pass has read all of file. That counts for no lookup, which may have begun during the pass.
func (v *Verifier) MarkVerified(partition model.PartitionID, file model.TableFile) {
	if known := v.byPartition[partition]; known != nil {
		known[0].pending = removeFile(known[0].pending, file)
	}
}

func (v *Verifier) startPasses() {
	for _, queued := range v.queue {
		for _, file := range queued.pending {
			if v.passCount == maxVerifierPassCount {
				return
			}
			isRunning := slices.ContainsFunc(v.byPartition[queued.partition], func(known *verification) bool { return slices.Contains(known.running, file) })
			if queued.idleTime < requestTimeout && !isRunning {
				v.startPass(queued, file)
			}
		}
	}
}

// startPass reads file for queued, and for the other verifications that its partition has by now.
func (v *Verifier) startPass(queued *verification, file model.TableFile) {
	v.passCount++
	served := slices.Clone(v.byPartition[queued.partition])
	finishFile := func(partition model.PartitionID, _ model.TableFile) {
		for _, known := range served {
			known.pending = removeFile(known.pending, file)
		}
		v.MarkVerified(partition, file)
	}
	queued.running = append(queued.running, file)
	manifest := &model.Manifest{Files: []model.TableFile{file}}
	getManifest := func(model.PartitionID) *model.Manifest {
		if !slices.Contains(transfer.ReplaceNil(v.getManifest(queued.partition)).Files, file) {
			manifest = nil
		}
		return manifest
	}
	releasePass := func() {
		v.passCount--
		queued.running = removeFile(queued.running, file)
		v.startPasses()
	}
	Start(v.manager, getManifest, []model.PartitionID{queued.partition}, false, func() {
		if manifest == nil {
			finishFile(queued.partition, file) // No read needs the table any more.
		}
		if slices.Contains(queued.pending, file) {
			v.manager.Host.RunAfter(verifierRetryInterval, releasePass)
		} else {
			releasePass()
		}
	}).SetFileCallback(finishFile)
}

func removeFile(files []model.TableFile, removed model.TableFile) []model.TableFile {
	return slices.DeleteFunc(files, func(file model.TableFile) bool { return file == removed })
}
