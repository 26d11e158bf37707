// Package engine is the event loop's interface to a node's tables. It runs reads, flushes and compactions on workers.
// Package transfer supplies the blocks that they find missing or bad.
//
// An Engine is a deterministic state machine, like the transfer.Manager that it embeds.
package engine

import (
	"math"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/mergequeue"
	"github.com/pinecrest-freight/salvor/internal/storage/scrub"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
)

// Engine runs the table operations of one node.
type Engine struct {
	*transfer.Manager
	// Merges admits and paces compactions. The node's primaries report their writes and backlogs to it.
	Merges     mergequeue.Queue
	partitions map[model.PartitionID]*partitionState
	// Each kind of work has its own pool, so that none waits behind a slower kind.
	readPool, scanPool, buildPool, compactionPool transfer.WorkerPool
	space                                         spaceState
}

type partitionState struct {
	id model.PartitionID
	// flushInputs holds the files that the running build merges, and compactionInputs those of the last
	// compaction, which the caller may still apply.
	flushInputs, compactionInputs []model.TableFile
}

// New returns the Engine of store.
func New(host transfer.Host, store *table.Store) *Engine {
	e := &Engine{partitions: map[model.PartitionID]*partitionState{}, space: spaceState{slackSize: math.MaxInt64}}
	e.Manager = transfer.NewManager(host, store, func(id model.PartitionID, getManifest func(model.PartitionID) *model.Manifest, done func()) {
		e.Scrub(getManifest, []model.PartitionID{id}, false, done)
	})
	e.readPool, e.scanPool = e.NewWorkerPool(32), e.NewWorkerPool(maxRunningScanCount)
	e.buildPool, e.compactionPool = e.NewWorkerPool(8), e.NewWorkerPool(compactionWorkerCount)
	return e
}

// Scrub is scrub.Start on the node's tables.
func (e *Engine) Scrub(getManifest func(model.PartitionID) *model.Manifest, ids []model.PartitionID, throttled bool, done func()) *scrub.Pass {
	return scrub.Start(e.Manager, getManifest, ids, throttled, done)
}

func (e *Engine) getPartition(id model.PartitionID) *partitionState {
	if e.partitions[id] == nil {
		e.partitions[id] = &partitionState{id: id}
	}
	return e.partitions[id]
}
