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
// finishes one partition after the other.
type Verifier struct {
	manager     *transfer.Manager
	getManifest func(model.PartitionID) *model.Manifest
	// queue is in the order of reading, and byPartition indexes it.
	queue       []*verification
	byPartition map[model.PartitionID]*verification
	passCount   int
}

// verification covers the tables that a partition had at its first request. A later table was verified when it was
// written or fetched.
type verification struct {
	partition model.PartitionID
	// pending lists the tables that have not been read completely, and running those of them that are being read.
	pending, running []model.TableFile
	totalBytes       int64
	// idleTime is the argument of AddIdleTime, summed since the last request.
	idleTime time.Duration
}

// NewVerifier returns a Verifier without requests. getManifest is as for Start.
func NewVerifier(manager *transfer.Manager, getManifest func(model.PartitionID) *model.Manifest) *Verifier {
	return &Verifier{manager: manager, getManifest: getManifest, byPartition: map[model.PartitionID]*verification{}}
}

// RequestPartitions starts or continues the verification of partitions. isUrgent moves them to the head of the queue.
func (v *Verifier) RequestPartitions(partitions []model.PartitionID, isUrgent bool) {
	for _, partition := range partitions {
		requested := v.byPartition[partition]
		if requested == nil {
			manifest := transfer.ReplaceNil(v.getManifest(partition))
			requested = &verification{partition: partition, pending: slices.Clone(manifest.Files), totalBytes: manifest.GetSize()}
			v.queue, v.byPartition[partition] = append(v.queue, requested), requested
		}
		requested.idleTime = 0
		if isUrgent {
			index := slices.Index(v.queue, requested)
			v.queue = slices.Insert(slices.Delete(v.queue, index, index+1), 0, requested)
		}
	}
	v.startPasses()
}

// AddIdleTime counts elapsed toward the timeouts. The caller omits the time in which no request could arrive.
func (v *Verifier) AddIdleTime(elapsed time.Duration) {
	v.queue = slices.DeleteFunc(v.queue, func(queued *verification) bool {
		if queued.idleTime += elapsed; queued.idleTime < resultTimeout {
			return false
		}
		delete(v.byPartition, queued.partition)
		return true
	})
}

// IsRequested reports whether the verification of partition was requested, and has not expired.
func (v *Verifier) IsRequested(partition model.PartitionID) bool {
	return v.byPartition[partition] != nil
}

// GetProgress returns the progress of partition, whether or not it was requested.
func (v *Verifier) GetProgress(partition model.PartitionID) *model.TableVerification {
	requested := v.byPartition[partition]
	if requested == nil {
		return &model.TableVerification{TotalBytes: transfer.ReplaceNil(v.getManifest(partition)).GetSize()}
	}
	pending := model.Manifest{Files: requested.pending}
	return &model.TableVerification{TotalBytes: requested.totalBytes, VerifiedBytes: requested.totalBytes - pending.GetSize()}
}

// MarkVerified records that a pass has read all of file.
func (v *Verifier) MarkVerified(partition model.PartitionID, file model.TableFile) {
	if requested := v.byPartition[partition]; requested != nil {
		requested.pending = removeFile(requested.pending, file)
	}
}

func (v *Verifier) startPasses() {
	for _, queued := range v.queue {
		for _, file := range queued.pending {
			if v.passCount == maxVerifierPassCount {
				return
			}
			if queued.idleTime < requestTimeout && !slices.Contains(queued.running, file) {
				v.startPass(queued, file)
			}
		}
	}
}

func (v *Verifier) startPass(queued *verification, file model.TableFile) {
	v.passCount++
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
			queued.pending = removeFile(queued.pending, file) // No read needs the table any more.
		}
		if slices.Contains(queued.pending, file) {
			v.manager.Host.RunAfter(verifierRetryInterval, releasePass)
		} else {
			releasePass()
		}
	}).SetFileCallback(v.MarkVerified)
}

func removeFile(files []model.TableFile, removed model.TableFile) []model.TableFile {
	return slices.DeleteFunc(files, func(file model.TableFile) bool { return file == removed })
}
