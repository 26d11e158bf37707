// Package archiver uploads the committed history of the partitions that one node serves. Nothing waits for it.
//
// An Archiver is a deterministic state machine. Its methods run on the node's event loop, and its requests on workers.
package archiver

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/backlog"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// errorReportDelay is how long a failure lasts before it is reported.
const errorReportDelay = 2 * time.Second

// Options are the limits of an Archiver.
type Options struct {
	// Concurrency is as in archive.New.
	Concurrency int
	// MinBufferSize replaces a smaller memory_table_size as the size of each buffer.
	MinBufferSize int64
	// Sleep blocks a worker.
	Sleep func(time.Duration)
}

// Archiver is the uploads of one run of a node to one store.
type Archiver struct {
	env             *replica.Environment
	options         Options
	store           *countingStore
	archive, reader *archive.Archive
	// lineage is the node's. storedLeadership is the ballot base of the last leadership that the archive is known to have.
	lineage          *model.Lineage
	storedLeadership model.Ballot
	// storedLineage is the lineage of that leadership, or nil. An audit last read its object at lineageCheckedAt, and in the sync checkedGeneration.
	lineageCheckedAt  time.Duration
	storedLineage     *model.Lineage
	checkedGeneration uint64
	// isBranchChecked is set once Archive.CheckBranch has passed, by its worker, since a later request of the job may fail.
	isBranchChecked atomic.Bool
	// streams is sorted by partition.
	streams     []*stream
	byPartition map[model.PartitionID]*stream

	backlog                  *backlog.Backlog
	sendMessage              func(model.NodeID, wire.Message)
	cursorsRequestedAt       time.Duration
	isUploadingUnclaimedItem bool
	spool                    *backlog.Spool
	spoolFailure             failure
	isClosed                 bool

	batches   batchState
	jobs      jobState
	sweeps    sweepState
	seals     sealUploads
	sync      syncState
	tablePool transfer.WorkerPool
}

// Host is the parts of a node that outlive its Archivers.
type Host struct {
	Environment *replica.Environment
	Lineage     *model.Lineage
	Backlog     *backlog.Backlog
	Spool       *backlog.Spool
	Reads       *ReadMonitor
	SendMessage func(model.NodeID, wire.Message)
}

// New returns the Archiver of the named cluster.
func New(host Host, store archive.Store, cluster string, options Options) *Archiver {
	env := host.Environment
	a := &Archiver{env: env, lineage: host.Lineage, options: options, store: &countingStore{Store: store}, byPartition: map[model.PartitionID]*stream{}}
	a.archive, a.tablePool = archive.New(a.store, cluster, options.Concurrency), env.Tables.NewWorkerPool(maxJobCount)
	a.backlog, a.spool, a.sendMessage = host.Backlog, host.Spool, host.SendMessage
	a.reader = archive.New(host.Reads.WrapStore(store), cluster, options.Concurrency)
	// An earlier Archiver of this run has used lower sequences.
	a.batches.sequence = uint64(env.Now() / time.Microsecond)
	a.sweeps.startedAt = env.Now()
	return a
}

// GetArchive returns the archive that receives the uploads. Its requests are not counted, so they starve no job.
func (a *Archiver) GetArchive() *archive.Archive { return a.reader }

// Tick starts the uploads that are due. replicas is sorted by partition.
func (a *Archiver) Tick(replicas []*replica.Replica, clusterTime model.ClusterTime, revision model.Revision) {
	a.batches.clusterTime, a.batches.revision = clusterTime, revision
	a.updateStreams(replicas)
	a.trimBacklog(replicas)
	a.trimFormerStreams()
	a.maybeStartBatch()
	a.maybeUploadUnclaimedItem()
	a.maybeUploadSpool()
	a.uploadApprovedSeals(replicas)
	a.releasePinsIfSpaceIsLow()
	a.startJobs()
}

// Close releases the pinned tables. Running requests still finish.
func (a *Archiver) Close() {
	a.isClosed = true
	a.updateStreams(nil)
}

// GetStats returns the current figures.
func (a *Archiver) GetStats() *wire.ArchiveStats {
	now := a.env.Now()
	stats := &wire.ArchiveStats{
		RequestCount: a.store.requestCount.Load(), UploadedBytes: a.store.uploadedBytes.Load(), WrittenBytes: a.batches.writtenBytes,
		Error: cmp.Or(a.batches.failure.describe(now), a.sweeps.failure.describe(now)),
	}
	for _, s := range a.streams {
		stats.Error = cmp.Or(stats.Error, s.describeFailure(now))
	}
	for _, s := range a.streams {
		stats.Lag = max(stats.Lag, int64(a.getLag(s, stats.Error != "")))
	}
	return stats
}

func (a *Archiver) getSettings() *model.Settings { return &a.env.Identity.Definition.Settings }

// getBufferLimit is half of the bound of the backlog, and of that of the chunks that await their segments.
func (a *Archiver) getBufferLimit() int64 {
	return max(a.env.MemoryTableSize, a.options.MinBufferSize)
}

func (a *Archiver) getRetention() time.Duration {
	return a.getSettings().ArchiveRetention.GetDuration()
}

// failure is the result of the last attempt at one kind of request.
type failure struct {
	err error
	// since is the time of the first of the consecutive failures, and last that of the newest.
	since, last time.Duration
}

func (f *failure) setResult(err error, now time.Duration) {
	if f.err == nil {
		f.since = now
	}
	f.err, f.last = err, now
}

// isRetryDue spaces the attempts by a share of the failure's duration.
func (f *failure) isRetryDue(now time.Duration) bool {
	return f.err == nil || now >= f.last+min(time.Second+(f.last-f.since)/16, maxAuditInterval)
}

func (f *failure) describe(now time.Duration) string {
	if f.err == nil || now < f.since+errorReportDelay {
		return ""
	}
	return f.err.Error()
}
