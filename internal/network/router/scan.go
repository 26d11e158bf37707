package router

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/wire"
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
	Partition model.PartitionID
	Key       []byte
}

type scanPage struct {
	response *wire.Response
	err      error
}

// ScanResult is one step of a scan.
type ScanResult struct {
	Keys [][]byte
	Next Cursor
	// Skipped lists the partitions that the step has passed without reading them to their end.
	Skipped []model.PartitionID
}

// ScanOptions describes one step of a scan.
type ScanOptions struct {
	Count   int
	MaySkip bool
	// Limits, unless nil, hides the keys that it does not permit.
	Limits *credentials.Limits
	// Type, unless it is model.TypeNone, hides the keys of other types.
	Type model.ValueType
	// End, unless it is 0, is the partition before which Scan stops.
	End model.PartitionID
	// Timeout is the Request.Timeout of each page.
	Timeout time.Duration
}

// Scan returns about Count keys from cursor on, in partition and key order. It may return no keys before the end. It
// passes a partition that it cannot read only if MaySkip is set, and only for ErrUnavailable and ErrDamaged, which last.
func (r *Router) Scan(ctx context.Context, cursor Cursor, options ScanOptions) (ScanResult, error) {
	count := min(options.Count, wire.MaxScanLimit)
	result := ScanResult{Next: cursor}
	// The width doubles while partitions hold too few keys, and the limits of one round add up to count.
	for width := 1; result.Next.Partition-cursor.Partition < maxScanPartitions; width = min(2*width, maxScanWidth) {
		width = min(width, cmp.Or(int(options.End), r.cluster.Partitions)-int(result.Next.Partition))
		if width <= 0 {
			break
		}
		for _, page := range r.readPages(ctx, result.Next, width, max((count-len(result.Keys))/width, 1), options) {
			switch {
			case options.MaySkip && (errors.Is(page.err, ErrUnavailable) || errors.Is(page.err, ErrDamaged)):
				result.Skipped = append(result.Skipped, result.Next.Partition)
			case page.err != nil && result.Next.Partition == cursor.Partition:
				return result, page.err
			case page.err != nil:
				return result, nil
			case page.response.Found:
				result.Keys, result.Next.Key = append(result.Keys, page.response.Keys...), append([]byte(nil), page.response.Value...)
				return result, nil
			default:
				result.Keys = append(result.Keys, page.response.Keys...)
			}
			if result.Next = (Cursor{Partition: result.Next.Partition + 1}); len(result.Keys) >= count {
				return result, nil
			}
		}
	}
	return result, nil
}

// ScanPartition reads up to limit keys of the partition of cursor.
func (r *Router) ScanPartition(ctx context.Context, cursor Cursor, limit int) (*wire.Response, error) {
	return r.ScanPage(ctx, cursor, ScanOptions{Count: limit})
}

// ScanPage is ScanPartition for the keys that options selects.
func (r *Router) ScanPage(ctx context.Context, cursor Cursor, options ScanOptions) (page *wire.Response, err error) {
	var exists bool
	if cursor.Key, exists = options.Limits.SeekKey(cursor.Key); !exists {
		return &wire.Response{}, nil
	}
	request := Request{Operation: wire.OperationScan, Key: cursor.Key, Partition: cursor.Partition, scanLimit: options.Count, Timeout: options.Timeout}
	if options.Type != model.TypeNone {
		request.Value = []byte{byte(options.Type)}
	}
	if page, err = r.Execute(ctx, request); err == nil {
		options.Limits.FilterScanPage(page)
	}
	return page, err
}

// readPages reads up to limit keys from each of width partitions, concurrently.
func (r *Router) readPages(ctx context.Context, cursor Cursor, width, limit int, options ScanOptions) []scanPage {
	options.Count = limit
	pages := make([]scanPage, width)
	var group sync.WaitGroup
	for index := range pages {
		start := cursor
		group.Go(func() { pages[index].response, pages[index].err = r.ScanPage(ctx, start, options) })
		cursor = Cursor{Partition: cursor.Partition + 1}
	}
	group.Wait()
	return pages
}
