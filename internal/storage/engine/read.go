package engine

import (
	"errors"
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
)

// maxRunningScanCount keeps scans from taking the cores and the workers of lookups.
const maxRunningScanCount = 4

// ErrOverloaded means that too many reads are waiting for the disk.
var ErrOverloaded = errors.New("too many table reads are queued")

// ErrScansOverloaded is the ErrOverloaded of a scan. It says nothing about the node's capacity for other requests.
var ErrScansOverloaded = fmt.Errorf("%w for scans", ErrOverloaded)

// maxQueueTime bounds the wait of a client's read for a worker. A bound on the queue's length alone would let a slow disk
// work only on requests that have timed out.
const maxQueueTime = time.Second

// limitQueueTime returns work, except that its first call fails with refusal once maxQueueTime has passed.
func (e *Engine) limitQueueTime(refusal error, work func() error) func() error {
	deadline, hasStarted := e.Host.Now()+maxQueueTime, false
	return func() error {
		if !hasStarted && e.Host.Now() > deadline {
			return refusal
		}
		hasStarted = true
		return work()
	}
}

// Lookup finds key in manifest, and repairs the bad blocks that it meets. It fails with table.ErrDamaged if the
// answer depends on a lost block.
func (e *Engine) Lookup(partition model.PartitionID, manifest *model.Manifest, key []byte, done func(table.Version, error)) {
	e.runLookup(partition, manifest, key, func(work func() error) func() error { return work }, done)
}

// LookupForClient is Lookup for a request with a timeout. It fails with ErrOverloaded after maxQueueTime without a worker.
func (e *Engine) LookupForClient(partition model.PartitionID, manifest *model.Manifest, key []byte, done func(table.Version, error)) {
	e.runLookup(partition, manifest, key, func(work func() error) func() error { return e.limitQueueTime(ErrOverloaded, work) }, done)
}

func (e *Engine) runLookup(
	partition model.PartitionID, manifest *model.Manifest, key []byte, wrapWork func(func() error) func() error, done func(table.Version, error),
) {
	manifest = transfer.ReplaceNil(manifest)
	var version table.Version
	e.runRead(&e.readPool, partition, manifest, wrapWork(func() (err error) {
		version, err = e.Store.Lookup(partition, manifest, key)
		return err
	}), func(err error) { done(version, err) })
}

// ReadForClient runs read, which reads only manifest, on a worker. It repeats read after each repair, and fails like LookupForClient.
// A large read shares the few workers of scans.
func (e *Engine) ReadForClient(partition model.PartitionID, manifest *model.Manifest, isLarge bool, read func() error, done func(error)) {
	if isLarge {
		e.runRead(&e.scanPool, partition, manifest, e.limitQueueTime(ErrScansOverloaded, read), done)
	} else {
		e.runRead(&e.readPool, partition, manifest, e.limitQueueTime(ErrOverloaded, read), done)
	}
}

// Scan returns the live keys from start on, in order. It returns fewer than limit only at the end, and
// fails like Lookup.
func (e *Engine) Scan(
	partition model.PartitionID, manifest *model.Manifest, start []byte,
	limit int, withValues bool, done func(pairs []table.Pair, err error),
) {
	manifest = transfer.ReplaceNil(manifest)
	var pairs []table.Pair
	e.runRead(&e.scanPool, partition, manifest, func() (err error) {
		pairs, err = e.Store.Scan(partition, manifest, start, limit, withValues)
		return err
	}, func(err error) { done(pairs, err) })
}

// ExportKeys is table.Store.ExportKeys. It fails like Lookup.
func (e *Engine) ExportKeys(
	partition model.PartitionID, manifest *model.Manifest, later []model.Entry, keys model.KeyRange, done func([]model.Entry, []byte, error),
) {
	var entries []model.Entry
	var next []byte
	e.runRead(&e.scanPool, partition, manifest, func() (err error) {
		entries, next, err = e.Store.ExportKeys(partition, manifest, later, keys)
		return err
	}, func(err error) { done(entries, next, err) })
}

// ListKeys returns one page of the live keys of manifest and the later entries, which must not change. It fails like Lookup.
func (e *Engine) ListKeys(
	partition model.PartitionID, manifest *model.Manifest, entries []model.Entry, query table.KeyQuery, done func(table.KeyPage, error),
) {
	var page table.KeyPage
	e.runRead(&e.scanPool, partition, manifest, e.limitQueueTime(ErrScansOverloaded, func() (err error) {
		page, err = e.Store.ListKeys(partition, manifest, entries, query)
		return err
	}), func(err error) { done(page, err) })
}

func (e *Engine) runRead(pool *transfer.WorkerPool, partition model.PartitionID, manifest *model.Manifest, work func() error, done func(error)) {
	if pool.IsFull() {
		e.RunLater(func() { done(ErrOverloaded) })
		return
	}
	unpin := e.PinManifest(partition, manifest)
	e.RunWithRepair(pool, work, func(err error) {
		done(err)
		unpin()
	})
}
