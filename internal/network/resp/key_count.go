package resp

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidwall/redcon"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// handleKeyCount is DBSIZE: the keys of the partitions that this node serves. No count is stored, so it scans them.
// Clients add up the counts of all nodes, so it fails while a partition has no server.
func handleKeyCount(c *connection, _ [][]byte) ([]byte, error) {
	c.pipeline.waitForOperations()
	server := c.server
	ctx, cancel := context.WithTimeout(server.socketCtx, server.getRequestTimeout())
	defer cancel()
	if err := server.router.WaitForRoutes(ctx); err != nil {
		return nil, err
	}
	nodes, servers := server.router.ListNodes()
	if partition := slices.Index(servers, router.ServerNone); partition >= 0 {
		return nil, fmt.Errorf("UNAVAILABLE no node can count the keys of partition %d", partition)
	} else if partition = slices.Index(servers, router.ServerPending); partition >= 0 {
		return nil, fmt.Errorf("TRYAGAIN no node can count the keys of partition %d until it has a new primary", partition)
	}
	keyCount := 0
	for partition, node := range servers {
		for cursor, hasMore := (router.Cursor{Partition: model.PartitionID(partition)}), node >= 0 && nodes[node].Name == server.nodeName; hasMore; {
			page, err := server.router.ScanPage(ctx, cursor, router.ScanOptions{Count: wire.MaxScanLimit, Limits: c.limits, Timeout: server.getRequestTimeout()})
			if ctx.Err() != nil {
				return nil, fmt.Errorf("ERR DBSIZE scans this node's keys, and stopped at %d after the timeout of %v", keyCount, server.getRequestTimeout())
			} else if err != nil {
				return nil, err
			}
			keyCount, cursor.Key, hasMore = keyCount+len(page.Keys), slices.Clone(page.Value), page.Found
		}
	}
	return redcon.AppendInt(nil, int64(keyCount)), nil
}
