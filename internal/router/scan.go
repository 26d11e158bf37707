package router

import (
	"context"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

const (
	// maxScanWidth bounds the partitions that a scan reads at once.
	maxScanWidth = 128
	// maxScanPartitions is the number of partitions after which Scan returns, even without a key.
	maxScanPartitions = 4096
)

// Cursor is the position of a scan: the next key to consider. The zero Cursor is the first position.
type Cursor struct {
	// Partition equals the partition count after the last key.
	Partition proto.PartitionID
	Key       []byte
}

type scanPage struct {
	response *proto.Response
	err      error
}

// Scan returns about count keys from cursor on, in partition and key order, and the cursor that follows
// them. It may return no keys before the end. It never passes a partition that it cannot read.
func (r *Router) Scan(ctx context.Context, cursor Cursor, count int) ([][]byte, Cursor, error) {
	count = min(count, proto.MaxScanLimit)
	first := cursor.Partition
	var keys [][]byte
	// The width doubles while partitions hold too few keys, and the limits of one round add up to count.
	for width := 1; cursor.Partition-first < maxScanPartitions; width = min(2*width, maxScanWidth) {
		width = min(width, r.cluster.Partitions-int(cursor.Partition))
		if width <= 0 {
			break
		}
		for _, page := range r.readPages(ctx, cursor, width, max((count-len(keys))/width, 1)) {
			switch {
			case page.err != nil && cursor.Partition == first:
				return nil, cursor, page.err
			case page.err != nil:
				return keys, cursor, nil
			}
			keys = append(keys, page.response.Keys...)
			if page.response.Found {
				cursor.Key = append([]byte(nil), page.response.Value...)
				return keys, cursor, nil
			}
			cursor = Cursor{Partition: cursor.Partition + 1}
			if len(keys) >= count {
				return keys, cursor, nil
			}
		}
	}
	return keys, cursor, nil
}

// readPages reads up to limit keys from each of width partitions, concurrently.
func (r *Router) readPages(ctx context.Context, cursor Cursor, width, limit int) []scanPage {
	pages := make([]scanPage, width)
	var group sync.WaitGroup
	for index := range pages {
		request := Request{
			Operation: proto.OperationScan, Key: cursor.Key, scanPartition: cursor.Partition, scanLimit: limit,
		}
		group.Go(func() { pages[index].response, pages[index].err = r.Execute(ctx, request) })
		cursor = Cursor{Partition: cursor.Partition + 1}
	}
	group.Wait()
	return pages
}
