package replay

import (
	"bytes"
	"context"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// keyCursor reads writes in key order, one page at a time. The zero keyCursor is at its end.
type keyCursor struct {
	// writes is the rest of the last page.
	writes []api.QuarantinedWrite
	// readPage is nil after the last page.
	readPage func(context.Context) (writes []api.QuarantinedWrite, hasMore bool, err error)
}

func newKeyCursor[Key string | []byte](sortedKeys []Key) *keyCursor {
	cursor := &keyCursor{}
	for _, key := range sortedKeys {
		cursor.writes = append(cursor.writes, api.QuarantinedWrite{Key: api.Text(key)})
	}
	return cursor
}

// newPartitionCursor reads the present keys of the partition.
func (r *lossReplay) newPartitionCursor() *keyCursor {
	position := router.Cursor{Partition: r.Partition}
	return &keyCursor{readPage: func(ctx context.Context) ([]api.QuarantinedWrite, bool, error) {
		page, err := r.Store.ScanPartition(ctx, position, wire.MaxScanLimit)
		if err != nil {
			return nil, false, err
		}
		position.Key = page.Value
		return newKeyCursor(page.Keys).writes, page.Found, nil
	}}
}

// newCheckpointCursor reads the records of the users' keys in c, and extends c.omitted.
func (r *lossReplay) newCheckpointCursor(c *lostCheckpoint) *keyCursor {
	position := []byte{wire.CursorTables}
	return &keyCursor{readPage: func(ctx context.Context) ([]api.QuarantinedWrite, bool, error) {
		page, err := r.readPage(ctx, c.QuarantineItem, position)
		if err != nil {
			return nil, false, err
		}
		position, c.omitted = page.Cursor, api.MergeKeyRanges(c.omitted, page.Omitted)
		writes := slices.DeleteFunc(slices.Clone(page.Writes), func(write api.QuarantinedWrite) bool { return write.IsOwnedRecord() })
		return writes, len(position) > 0 && position[0] == wire.CursorTables, nil
	}}
}

// findNextKey returns the lowest key that one of cursors has yet to take.
func findNextKey(ctx context.Context, cursors []*keyCursor) (key []byte, isFound bool, err error) {
	for _, cursor := range cursors {
		for len(cursor.writes) == 0 && cursor.readPage != nil {
			var hasMore bool
			if cursor.writes, hasMore, err = cursor.readPage(ctx); err != nil {
				return nil, false, err
			} else if !hasMore {
				cursor.readPage = nil
			}
		}
		if len(cursor.writes) > 0 && (!isFound || bytes.Compare(cursor.writes[0].Key, key) < 0) {
			key, isFound = cursor.writes[0].Key, true
		}
	}
	return key, isFound, nil
}

// takeKey returns and passes the next write if that has key, which is the result of findNextKey.
func (c *keyCursor) takeKey(key []byte) (write api.QuarantinedWrite, isFound bool) {
	if isFound = len(c.writes) > 0 && bytes.Equal(c.writes[0].Key, key); isFound {
		write, c.writes = c.writes[0], c.writes[1:]
	}
	return write, isFound
}
