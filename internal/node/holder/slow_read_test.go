package holder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// openCounter counts the files that are opened, each of which costs a slow disk several requests.
type openCounter struct {
	vfs.FS
	count int
}

func (c *openCounter) Open(name string) (vfs.File, error) {
	c.count++
	return c.FS.Open(name)
}

func TestEntriesCostOneReadForEachSegment(t *testing.T) {
	f := newFixture(t)
	var expected, actual []model.HeldEntry
	var revisions []model.Revision
	for range 40 {
		entry, _ := f.sendEntry(10)
		expected, revisions = append(expected, entry), append(revisions, entry.Revision)
	}
	f.listLog()
	counter := &openCounter{FS: f.store.fileSystem}
	for f.store.fileSystem = counter; len(actual) < len(expected); {
		entries := f.readLog(wire.HeldLogRequest{Entries: revisions[len(actual):]}).Entries
		require.NotEmpty(t, entries)
		actual = append(actual, entries...)
	}
	require.Equal(t, expected, actual)
	require.Equal(t, len(f.store.catalog.Segments), counter.count)
}

func TestRepeatedReadIsAnsweredOnceWhileItWaits(t *testing.T) {
	f := newFixture(t)
	for _, id := range []uint64{1, 1, 2, 1, 2} {
		f.HandleReadRequest(&wire.HeldLogRequest{ID: id})
	}
	f.finishWork()
	require.Len(t, f.replies, 2)
	f.readLog(wire.HeldLogRequest{ID: 1})
	require.Len(t, f.replies, 3)
}
