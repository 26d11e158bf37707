package resp

import (
	"errors"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
)

// A cluster client scans each node that has slots. A slot can move from a node that has yet to reach it to one that has passed it. So
// a node also lists the slots that it has lost since shortly before its scan began, and every node lists a partition without a server.

// scanStartSpread is the time within which a cluster client is assumed to start its scans of all nodes.
const scanStartSpread = time.Minute

var errIsolated = errors.New("UNAVAILABLE the slots are unknown: this node reaches no metadata leader and at most a minority of the other nodes")

// scanScope is the keys that one call of SCAN may return.
type scanScope struct {
	// table is nil for all keys.
	table *slotTable
	// minOwnedUntil selects the slots by slotTimes.ownedUntil.
	minOwnedUntil time.Duration
}

// getScanScope takes storedCursor.startTime. A cursor without one may be of an earlier run, whose slots are unknown, so it covers all keys.
func (c *connection) getScanScope(startTime time.Duration) (scanScope, error) {
	if c.port != clusterPort || startTime == 0 {
		return scanScope{}, nil
	}
	table, err := c.server.waitForSlotTable()
	if table != nil && table.isIsolated {
		err = errIsolated
	}
	return scanScope{table: table, minOwnedUntil: startTime - scanStartSpread}, err
}

func (s scanScope) includesKey(key []byte) bool {
	return s.table == nil || s.table.ownedUntil[model.ComputeSlot(key)] >= s.minOwnedUntil || s.table.servers[s.table.keyMap.FindPartition(key)] < 0
}

func (s scanScope) includesPartition(partition model.PartitionID) bool {
	first, last := s.table.keyMap.GetSlotRange(partition)
	return s.table.servers[partition] < 0 ||
		slices.ContainsFunc(s.table.ownedUntil[first:last+1], func(ownedUntil time.Duration) bool { return ownedUntil >= s.minOwnedUntil })
}

// findRun returns the first position from cursor on whose partition can have keys of the scope, and the router.ScanOptions.End of
// the run of such partitions.
func (s scanScope) findRun(cursor router.Cursor) (start router.Cursor, end model.PartitionID) {
	if s.table == nil || s.table.keyMap.Hash != model.KeyHashSlot {
		return cursor, 0
	}
	partitionCount := model.PartitionID(len(s.table.servers))
	for start = cursor; start.Partition < partitionCount && !s.includesPartition(start.Partition); {
		start = router.Cursor{Partition: start.Partition + 1}
	}
	for end = start.Partition; end < partitionCount && s.includesPartition(end); {
		end++
	}
	return start, end
}
