package archive

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"path"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/tinylib/msgp/msgp"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// cachedHeaderCount exceeds the number of batches that one node has in the store.
const cachedHeaderCount = 1024

// Archive is the objects of one cluster.
type Archive struct {
	store       Store
	cluster     string
	concurrency int
	// batchHeaders is shared by all partitions, as the batches are.
	batchHeaders *lru.Cache[string, *LogHeader]
	headerReads  singleflight.Group
	// usesVoidCheckpoints is set by NewRestoreSource.
	usesVoidCheckpoints bool
}

// New returns the archive of the named cluster. One call makes up to concurrency requests at once. With 1 it starts no goroutine.
func New(store Store, cluster string, concurrency int) *Archive {
	headers, _ := lru.New[string, *LogHeader](cachedHeaderCount) // It fails only for a capacity below 1.
	return &Archive{store: store, cluster: cluster, concurrency: concurrency, batchHeaders: headers}
}

// NewRestoreSource is New, except that a position without any other checkpoint uses one with a write whose loss is approved.
func NewRestoreSource(store Store, cluster string, concurrency int) *Archive {
	source := New(store, cluster, concurrency)
	source.usesVoidCheckpoints = true
	return source
}

// RunEach calls work for each index below count, until one call fails.
func (a *Archive) RunEach(count int, work func(index int) error) error {
	if a.concurrency <= 1 || count == 1 {
		for index := range count {
			if err := work(index); err != nil {
				return err
			}
		}
		return nil
	}
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(a.concurrency)
	for index := 0; index < count && failed.Err() == nil; index++ {
		group.Go(func() error { return work(index) })
	}
	return group.Wait()
}

// wrapError names the operation and the object of err, which may be nil.
func wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s: %w", operation, name, err)
}

func listObjects(store Store, directory string) ([]Object, error) {
	objects, err := store.List(directory)
	slices.SortFunc(objects, func(a, b Object) int { return cmp.Compare(a.Name, b.Name) })
	return objects, wrapError("list", directory, err)
}

func (a *Archive) putObject(name string, data []byte) error {
	return wrapError("upload", name, a.store.Put(name, io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))))
}

func (a *Archive) deleteObjects(names []string) error {
	if len(names) == 0 {
		return nil
	}
	return wrapError("delete from", path.Dir(names[0]), a.store.Delete(names))
}

// listBatches returns the node's batches, sorted by run and sequence. Runs have random identifiers.
func (a *Archive) listBatches(node model.NodeID) ([]keyedObject[batchKey], error) {
	objects, err := listObjects(a.store, a.getBatchDirectory(node))
	if err != nil {
		return nil, err
	}
	batches := selectObjects[batchKey](objects)
	slices.SortStableFunc(batches, func(a, b keyedObject[batchKey]) int {
		return cmp.Or(cmp.Compare(a.key.Run, b.key.Run), cmp.Compare(a.key.Sequence, b.key.Sequence))
	})
	return batches, nil
}

func readRange(store Store, name string, offset, size int64) ([]byte, error) {
	if offset < 0 || size <= 0 || size > maxObjectSize {
		return nil, fmt.Errorf("%w: it has a part of %d bytes at offset %d", ErrCorrupt, size, offset)
	}
	data := make([]byte, size)
	return data, store.ReadAt(name, data, offset)
}

// readEnvelope decodes the first size bytes of an object.
func readEnvelope(store Store, name string, size int64, value msgp.Unmarshaler) error {
	data, err := readRange(store, name, 0, size)
	if err == nil {
		err = decodeEnvelope(data, value)
	}
	return wrapError("read", name, err)
}

func (a *Archive) readBatchHeader(batch keyedObject[batchKey]) (*LogHeader, error) {
	if header, isCached := a.batchHeaders.Get(batch.Name); isCached {
		return header, nil
	}
	header, err, _ := a.headerReads.Do(batch.Name, func() (any, error) {
		header := &LogHeader{}
		err := readEnvelope(a.store, batch.Name, int64(batch.key.HeaderSize), header)
		if err == nil {
			a.batchHeaders.Add(batch.Name, header)
		}
		return header, err
	})
	return header.(*LogHeader), err
}
