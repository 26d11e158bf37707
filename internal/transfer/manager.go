// Package transfer is the event loop's interface to a node's tables. It runs reads, flushes and compactions
// on workers, and copies blocks between nodes for checkpoints, catch-up, repair and scrub.
//
// A Manager is a deterministic state machine. Its methods and every callback run on the event loop, and
// no callback runs before the method that received it has returned.
//
// Every block that enters the node passes through a pull (pull.go), and every request of a pull is
// admitted by admitRequest (admission.go). A rebuild also waits for the budgets of both ends (budget.go).
package transfer

import (
	"errors"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
)

// ErrDamaged means that an operation needs a block that no reachable copy can supply.
var ErrDamaged = table.ErrDamaged

// ErrOverloaded means that too many reads are waiting for the disk.
var ErrOverloaded = errors.New("too many table reads are queued")

// Host is the node that runs a Manager.
type Host interface {
	Now() time.Duration
	// SendBulk may drop the message, and has encoded it when it returns.
	SendBulk(to proto.NodeID, message proto.Message)
	// Go runs work on another goroutine, and then done on the event loop.
	Go(work func(), done func())
	// RunAfter runs callback on the event loop after delay.
	RunAfter(delay time.Duration, callback func())
	// GetHolders returns the other nodes that may hold the partition's files, stale and dead ones too.
	GetHolders(proto.PartitionID) []proto.NodeID
}

// Stats describes a node's tables and transfers.
type Stats struct {
	// BytesCopied counts the bytes received for catch-up, recovery and repair.
	BytesCopied int64
	// BytesShipped counts the bytes received for checkpoints.
	BytesShipped int64
	// BytesRemaining is what running catch-up and recovery fetches have yet to receive.
	BytesRemaining int64
	// TableBytes is the total size of the complete files.
	TableBytes int64
	// RebuildBytesReceived and RebuildBytesSent count the blocks of new copies.
	RebuildBytesReceived, RebuildBytesSent int64
}

// Manager runs the table operations of one node.
type Manager struct {
	host       Host
	store      *table.Store
	partitions map[proto.PartitionID]*partitionState
	stats      Stats

	// Each kind of work has its own pool, so that none waits behind a slower kind.
	readPool, urgentPool, bulkPool, buildPool, compactionPool, maintenancePool workerPool
	// compactionSlots bounds the compactions that have partial output on the disk.
	compactionSlots semaphore

	// pulls is in order of creation. It may hold finished pulls, and pullsByID does not.
	pulls      []*pull
	pullsByID  map[uint64]*pull
	lastPullID uint64
	peers      map[proto.NodeID]*peer
	// admittedBytes counts the bytes of all admitted requests, by traffic class.
	admittedBytes [classCount]int64
	budget        budget

	fileFetches map[table.FileKey]*fileFetch
	// repairWaiters has an entry for each block that is being repaired.
	repairWaiters map[blockKey][]func(error)
	lostFiles     map[table.FileKey]*lostFile
	timers        []timer
	// scrubTime is when the throttled scrubs have used up the bandwidth granted so far.
	scrubTime time.Duration
	access    accessState
}

type timer struct {
	deadline time.Duration
	callback func()
}

// NewManager returns the Manager of store.
func NewManager(host Host, store *table.Store) *Manager {
	m := &Manager{
		host: host, store: store,
		partitions: map[proto.PartitionID]*partitionState{},

		compactionSlots: semaphore{available: maxCompactionCount},

		pullsByID:     map[uint64]*pull{},
		peers:         map[proto.NodeID]*peer{},
		fileFetches:   map[table.FileKey]*fileFetch{},
		repairWaiters: map[blockKey][]func(error){},
		lostFiles:     map[table.FileKey]*lostFile{},
		access:        accessState{repairing: map[table.FileKey]bool{}},
	}
	m.readPool, m.urgentPool, m.bulkPool = m.newWorkerPool(32), m.newWorkerPool(8), m.newWorkerPool(8)
	m.buildPool, m.compactionPool, m.maintenancePool = m.newWorkerPool(8), m.newWorkerPool(maxCompactionCount), m.newWorkerPool(4)
	return m
}

// HandleMessage handles a *proto.BlockRequest or a *proto.BlockReply.
func (m *Manager) HandleMessage(from proto.NodeID, message proto.Message) {
	switch message := message.(type) {
	case *proto.BlockRequest:
		m.handleRequest(from, message)
	case *proto.BlockReply:
		m.handleReply(from, message)
	}
}

// Tick drives timeouts and retries. The host calls it every 100 ms.
func (m *Manager) Tick() {
	now := m.host.Now()
	m.checkAccess(now)
	if len(m.pulls) == 0 && len(m.timers) == 0 {
		return
	}
	for _, p := range m.pulls {
		m.expireRequests(p, now)
	}
	m.advancePulls()
	var expired []timer
	m.timers = slices.DeleteFunc(m.timers, func(t timer) bool {
		if t.deadline <= now {
			expired = append(expired, t)
		}
		return t.deadline <= now
	})
	for _, t := range expired {
		t.callback()
	}
}

// GetStats returns the node's current figures.
func (m *Manager) GetStats() Stats {
	stats := m.stats
	stats.TableBytes = m.store.GetCompleteBytes()
	for _, f := range m.fileFetches {
		if f.urgency != Checkpoint {
			stats.BytesRemaining += f.getRemainingBytes()
		}
	}
	return stats
}

// runAfter runs callback at the first tick after delay.
func (m *Manager) runAfter(delay time.Duration, callback func()) {
	m.timers = append(m.timers, timer{m.host.Now() + delay, callback})
}

// runLater runs callback on the event loop after the current call has returned.
func (m *Manager) runLater(callback func()) { m.host.Go(func() {}, callback) }

var emptyManifest proto.Manifest

func replaceNil(manifest *proto.Manifest) *proto.Manifest {
	if manifest == nil {
		return &emptyManifest
	}
	return manifest
}
