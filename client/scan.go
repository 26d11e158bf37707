package client

import (
	"context"
	"fmt"
	"iter"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Scan yields all keys, by partition and then in byte order. A key that exists throughout the scan is
// yielded exactly once. The scan ends with an error at the first partition that it cannot read.
func (c *Client) Scan(ctx context.Context) iter.Seq2[[]byte, error] { return c.ScanAvailable(ctx, nil) }

// ScanAvailable is Scan, except that it calls onSkip for each partition that fails with ErrUnavailable or ErrDamaged,
// and continues with the next. It may have yielded some keys of that partition. A nil onSkip skips nothing.
func (c *Client) ScanAvailable(ctx context.Context, onSkip func(partition int)) iter.Seq2[[]byte, error] {
	return c.scanKeys(ctx, model.TypeNone, onSkip)
}

// ScanType is ScanAvailable for the keys of one type: "string", "hash", "list", "set" or "zset".
func (c *Client) ScanType(ctx context.Context, typeName string, onSkip func(partition int)) iter.Seq2[[]byte, error] {
	if valueType := model.ParseValueType(typeName); valueType != model.TypeNone {
		return c.scanKeys(ctx, valueType, onSkip)
	}
	return func(yield func([]byte, error) bool) {
		yield(nil, fmt.Errorf("%w: unknown type %q", ErrInvalid, typeName))
	}
}

func (c *Client) scanKeys(ctx context.Context, valueType model.ValueType, onSkip func(partition int)) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for cursor := (router.Cursor{}); int(cursor.Partition) < c.PartitionCount(); {
			page, err := c.router.Scan(ctx, cursor, router.ScanOptions{Count: wire.MaxScanLimit, MaySkip: onSkip != nil, Type: valueType})
			if err != nil {
				yield(nil, err)
				return
			}
			for _, partition := range page.Skipped {
				onSkip(int(partition))
			}
			for _, key := range page.Keys {
				if !yield(key, nil) {
					return
				}
			}
			cursor = page.Next
		}
	}
}
