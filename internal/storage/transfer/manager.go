// Package transfer keeps a node's tables complete: it copies blocks between nodes for checkpoints, catch-up, rebuilds
// and repairs, records the blocks that no node can supply, and deletes the files that nothing uses.
//
// A Manager is a deterministic state machine. Its methods and every callback run on the event loop, and
// no callback runs before the method that received it has returned.
//
// Every block that enters the node passes through a pull (pull.go), and every request of a pull is
// admitted by grantRequest (grants.go). A rebuild also waits for the ioscheduler.Scheduler of both ends.
package transfer

import (
	"cmp"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/storage/ioscheduler"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Host is the node that runs a Manager.
type Host interface {
	Now() time.Duration
	// SendBulk may drop the message, and may encode it later. It takes over the Buffer of a reply.
	SendBulk(to model.NodeID, message wire.Message)
	// Go runs work on another goroutine, and then done on the event loop.
	Go(work func(), done func())
	// RunAfter runs callback on the event loop after delay.
	RunAfter(delay time.Duration, callback func())
	// GetHolders returns the other nodes that may hold the partition's files, stale and dead ones too.
	GetHolders(model.PartitionID) []model.NodeID
}

// Stats describes a node's tables and transfers.
type Stats struct {
	// BytesCopied counts the bytes received for catch-up, recovery and repair.
	BytesCopied int64
	// RepairedBlockCount counts the bad blocks that a holder or their mirror has replaced.
	RepairedBlockCount int64
	// BytesShipped counts the bytes received for checkpoints.
	BytesShipped int64
	// BytesRemaining is what running catch-up and recovery fetches have yet to receive, and BytesUnshipped what checkpoints have.
	BytesRemaining, BytesUnshipped int64
	// TableBytes is the total size of the complete files, and FetchedFileBytes that of the files being fetched.
	TableBytes, FetchedFileBytes int64
	// IsCopying is set while any of those is not for a checkpoint.
	IsCopying bool
}

// ScrubFunc verifies and repairs the files that getManifest names, for as long as it names them.
type ScrubFunc func(partition model.PartitionID, getManifest func(model.PartitionID) *model.Manifest, done func())

// Manager runs the transfers of one node.
type Manager struct {
	Host       Host
	Store      *table.Store
	Scheduler  *ioscheduler.Scheduler
	partitions map[model.PartitionID]*partitionState
	stats      Stats
	scrubFiles ScrubFunc

	// Each kind of work has its own pool, so that none waits behind a slower kind.
	urgentPool, bulkPool, MaintenancePool WorkerPool
	// completionPool syncs and renames fetched files. Its workers mostly wait for the same commit of the file system's journal.
	completionPool WorkerPool

	// pulls is in order of finishTag, and then of creation. It may hold finished pulls, and pullsByID does not.
	pulls      []*pull
	pullsByID  map[uint64]*pull
	lastPullID uint64
	peers      map[model.NodeID]*peer
	// admittedBytes counts the bytes of all admitted requests, by traffic class.
	admittedBytes [classCount]int64
	budget        budget

	fileFetches map[table.FileKey]*fileFetch
	// repairWaiters has an entry for each block that is being repaired.
	repairWaiters map[blockKey][]func(error)
	// skippedHolders has the downNodes of each running RetryLostBlocks.
	skippedHolders map[model.PartitionID][]model.NodeID
	lostFiles      map[table.FileKey]*LostFile
	access         accessState
	donations      []model.Donation

	// FindArchive returns the archive that may hold a partition's data, or nil.
	FindArchive func(model.PartitionID) *archive.Archive
	// FindRestoreSource returns the archive of another cluster from which a table was restored, or nil.
	FindRestoreSource func(model.FileID) *archive.Archive
	// flushRepairCounts counts the running calls of VerifyAndRepairForFlush.
	flushRepairCounts map[table.FileKey]int
}

// NewManager returns the Manager of store.
func NewManager(host Host, store *table.Store, scrubFiles ScrubFunc) *Manager {
	m := &Manager{
		Host: host, Store: store, Scheduler: ioscheduler.New(host), scrubFiles: scrubFiles,
		FindArchive:       func(model.PartitionID) *archive.Archive { return nil },
		flushRepairCounts: map[table.FileKey]int{},
		FindRestoreSource: func(model.FileID) *archive.Archive { return nil },
		partitions:        map[model.PartitionID]*partitionState{},
		pullsByID:         map[uint64]*pull{},
		peers:             map[model.NodeID]*peer{},
		fileFetches:       map[table.FileKey]*fileFetch{},
		repairWaiters:     map[blockKey][]func(error){},
		lostFiles:         map[table.FileKey]*LostFile{},
		access:            accessState{repairing: map[table.FileKey]bool{}},
	}
	m.urgentPool, m.bulkPool, m.MaintenancePool = m.NewWorkerPool(8), m.NewWorkerPool(8), m.NewWorkerPool(4)
	m.completionPool = m.NewWorkerPool(16)
	return m
}

// HandleMessage handles a *wire.BlockRequest or a *wire.BlockReply.
func (m *Manager) HandleMessage(from model.NodeID, message wire.Message) {
	switch message := message.(type) {
	case *wire.BlockRequest:
		m.handleRequest(from, message)
	case *wire.BlockReply:
		m.handleReply(from, message)
	}
}

// Tick drives timeouts and retries. The host calls it every 100 ms.
func (m *Manager) Tick() {
	now := m.Host.Now()
	m.checkAccess(now)
	for _, p := range m.pulls {
		m.expireRequests(p, now)
	}
	m.advancePulls()
}

// GetStats returns the node's current figures.
func (m *Manager) GetStats() Stats {
	stats := m.stats
	stats.TableBytes = m.Store.GetCompleteBytes()
	for _, f := range m.fileFetches {
		if stats.FetchedFileBytes += f.file.Size; !f.urgency.isShipping() {
			stats.BytesRemaining, stats.IsCopying = stats.BytesRemaining+f.getRemainingBytes(), true
		} else {
			stats.BytesUnshipped += f.getRemainingBytes()
		}
	}
	return stats
}

// RunLater runs callback on the event loop after the current call has returned.
func (m *Manager) RunLater(callback func()) { m.Host.Go(func() {}, callback) }

var emptyManifest model.Manifest

// ReplaceNil returns manifest, or an empty one that must not change.
func ReplaceNil(manifest *model.Manifest) *model.Manifest { return cmp.Or(manifest, &emptyManifest) }
