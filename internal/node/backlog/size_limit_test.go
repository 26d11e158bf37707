package backlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestArchivedEntriesDoNotCountTowardTheSizeLimit(t *testing.T) {
	var released replica.ReleasedEntries
	for index := range 10 {
		entry := model.Entry{Ballot: 1, Decree: model.Decree(index + 1), Value: make([]byte, 1000)}
		released.Entries, released.Size = append(released.Entries, entry), released.Size+int64(entry.GetSize())
	}
	var backlog Backlog
	backlog.AddEntries(released, 0)
	backlog.ApplyCursor(wire.ArchiveCursor{Stored: released.Entries[8].Position()}, 0)
	isServed := func(model.PartitionID) bool { return true }
	backlog.LimitSize(released.Size/10, isServed)
	require.Len(t, backlog.ListItems(), 1)
	require.Equal(t, released.Entries[9:], backlog.ListItems()[0].Entries)
	backlog.LimitSize(released.Size/10-1, isServed)
	require.Empty(t, backlog.ListItems())
}
