package sim

import (
	"errors"
	"io"
	"path"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/node/archiver"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// ArchiveURL names a cluster's ObjectStore in the setting archive.
const ArchiveURL model.ArchiveURL = "s3://simulated"

// StoreFate is what happens to one request to the object store.
type StoreFate string

// Fates. A read or a listing fails with any but the first two.
const (
	StoreSucceeds StoreFate = ""
	// StoreIsSlow delays the answer.
	StoreIsSlow StoreFate = "slow"
	StoreFails  StoreFate = "failed"
	// StoreLoses confirms a change, and does not make it.
	StoreLoses StoreFate = "lost"
	// StoreIsLate reports a failure, and makes the change after the delay.
	StoreIsLate StoreFate = "late"
	// StoreDuplicates reports a failure, and makes the change at once and again after the delay.
	StoreDuplicates StoreFate = "duplicated"
	// StoreCorrupts confirms an upload, and stores other bytes.
	StoreCorrupts StoreFate = "corrupt"
)

// StoreOperation is a method of archive.Store.
type StoreOperation string

// Operations. StoreRead includes listings.
const (
	StorePut    StoreOperation = "upload"
	StoreRead   StoreOperation = "read"
	StoreDelete StoreOperation = "deletion"
)

// StoreRequest is one request of a node. Name is its first object, or its directory.
type StoreRequest struct {
	Node      *Node
	Operation StoreOperation
	Name      string
}

var errStoreFailed = errors.New("the simulated store failed")

// ObjectStore is the simulated store. Its embedded methods have no faults.
type ObjectStore struct {
	*archive.MemoryStore
	// Filter, if not nil, decides the fate of each request of a node, and the delay of that fate.
	Filter func(StoreRequest) (StoreFate, time.Duration)
	// ClockError is how far the store's clock is ahead.
	ClockError time.Duration
	// LocalStores replaces the store for the later runs of a node, as a missing mount does.
	LocalStores map[*Node]archive.Store

	// slownessEnd, unless it is 0, ends the delays of slow requests, which add up within one job.
	slownessEnd time.Duration
	monitor     archiveMonitor
	// corruptTables lists the names that explain a lost block of a restored copy.
	corruptTables []string
}

// storeClient is the archive.Store of one run.
type storeClient struct{ *nodeRun }

func (r *nodeRun) newArchiveAccess() node.ArchiveAccess {
	return node.ArchiveAccess{
		OpenStore: func(model.ArchiveURL) archive.Store {
			if local := r.cluster.Store.LocalStores[r.machine]; local != nil {
				return local
			}
			return storeClient{r}
		},
		Options: archiver.Options{
			Concurrency: 1, MinBufferSize: 2 * int64(r.cluster.Config.Settings.MemoryTableSize),
			Sleep: func(duration time.Duration) { r.storeDelay += duration },
		},
	}
}

// takeStoreDelay returns the time that the last work has waited for the store.
func (r *nodeRun) takeStoreDelay() (delay time.Duration) {
	delay, r.storeDelay = r.storeDelay, 0
	if end := r.cluster.Store.slownessEnd; end != 0 {
		return min(delay, max(end-r.cluster.now, 0))
	}
	return delay
}

func (s storeClient) runRequest(operation StoreOperation, name string, apply func() error) error {
	c := s.cluster
	c.Coverage["store "+string(operation)]++
	if c.Store.Filter == nil {
		return apply()
	}
	fate, delay := c.Store.Filter(StoreRequest{s.machine, operation, name})
	if fate == StoreSucceeds {
		return apply()
	}
	switch c.countFault(string(fate)+" "+string(operation), name); {
	case fate == StoreIsSlow:
		s.storeDelay += delay
		return apply()
	case fate == StoreFails || operation == StoreRead:
		return errStoreFailed
	case fate == StoreLoses:
		return nil
	case fate == StoreCorrupts:
		defer c.CorruptObject(name)
		return apply()
	case fate == StoreDuplicates:
		_ = apply() // Only a read can fail.
	}
	c.After(delay, func() { _ = apply() })
	return errStoreFailed
}

func (s storeClient) Put(name string, content *io.SectionReader) error {
	data, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	return s.runRequest(StorePut, name, func() error {
		s.cluster.tracef("n%d stores %s", s.machine.ID, name)
		s.cluster.Store.SetContent(name, slices.Clone(data))
		s.cluster.scheduleArchiveCheck()
		return nil
	})
}

func (s storeClient) ReadAt(name string, buffer []byte, offset int64) error {
	return s.runRequest(StoreRead, name, func() error { return s.cluster.Store.ReadAt(name, buffer, offset) })
}

func (s storeClient) List(directory string) (objects []archive.Object, err error) {
	err = s.runRequest(StoreRead, directory, func() error {
		objects, err = s.cluster.Store.List(directory)
		return err
	})
	return objects, err
}

func (s storeClient) Delete(names []string) error {
	return s.runRequest(StoreDelete, names[0], func() error {
		s.cluster.tracef("n%d deletes %v", s.machine.ID, names)
		defer s.cluster.watchRetainedPositions()()
		return s.cluster.Store.Delete(names)
	})
}

// CorruptObject flips a bit of the named object, or truncates it, if it exists.
func (c *Cluster) CorruptObject(name string) {
	content := c.Store.GetContent(name)
	if len(content) == 0 {
		return
	}
	if path.Ext(name) == ".table" {
		c.Store.corruptTables = append(c.Store.corruptTables, name)
	}
	if index := c.random.IntN(len(content)); c.random.IntN(4) == 0 {
		c.Store.SetContent(name, content[:index])
	} else {
		content[index] ^= 1 << c.random.IntN(8)
	}
}
