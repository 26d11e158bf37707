package resp

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
)

// A library that has lost a node sends its command to any other. That one may have no connection to the owner, and so not know of
// its crash. A redirection would use up the library's attempts, while a forwarded command waits for the failover.

const (
	// probeTimeout is below limits.getLateAge.
	probeTimeout = 250 * time.Millisecond
	// probeSuccessLifetime is below the 100 ms after which ioredis resends. probeFailureLifetime bounds the share of time spent in probes.
	probeSuccessLifetime, probeFailureLifetime = 50 * time.Millisecond, time.Second
)

// probeResult is a value of Server.probeResults.
type probeResult struct {
	isAlive   bool
	expiresAt time.Duration
}

// probeOwner reports whether the node owner of table has just answered a request of this node.
func (c *connection) probeOwner(table *slotTable, owner int) (isAlive bool) {
	server := c.server
	if table.nodes[owner].IsUnreachable {
		return false
	} else if stored, exists := server.probeResults.Load(owner); exists && server.readClock() < stored.(probeResult).expiresAt {
		return stored.(probeResult).isAlive
	}
	c.pipeline.uncorkRequests()
	partition := slices.Index(table.servers, owner)
	_, err := server.router.ScanPage(server.socketCtx, router.Cursor{Partition: model.PartitionID(partition)}, router.ScanOptions{Count: 1, Timeout: probeTimeout})
	_, servers := server.router.ListNodes()
	result := probeResult{isAlive: true, expiresAt: server.readClock() + probeSuccessLifetime}
	if err != nil || servers[partition] != owner { // The answer may be that of a new primary.
		result = probeResult{expiresAt: server.readClock() + probeFailureLifetime}
	}
	server.probeResults.Store(owner, result)
	return result.isAlive
}
