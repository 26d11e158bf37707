package resp

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
)

// A cluster client scans each node that has slots. A slot can move from a node that has yet to reach it to one that has passed it, and
// the client may then never ask the former owner. So every node also lists each slot that has left any owner since shortly before its
// scan began, and each partition without a server. A slot that leaves its owner during the scan gets a further pass.

// scanStartSpread is the time within which a cluster client is assumed to start its scans of all nodes.
const scanStartSpread = time.Minute

var errIsolated = errors.New("UNAVAILABLE the slots are unknown: this node reaches no metadata leader and at most a minority of the other nodes")

// scanPass is one pass of a scan on the cluster port over the partitions. It is zero on the proxy port.
type scanPass struct {
	// The pass covers the slots whose slotTimes.leftAt is above leftAfter, and at most startedAt.
	leftAfter, startedAt time.Duration
	// hasOwnSlots adds those of this node.
	hasOwnSlots bool
}

// scanScope is the keys that one call of SCAN may return.
type scanScope struct {
	// table is nil for all keys.
	table *slotTable
	pass  scanPass
}

// getScanScope takes the pass of the cursor, which is zero at the start of a scan. Any other cursor without a pass may be of an
// earlier run, so it covers all slots.
func (c *connection) getScanScope(pass scanPass, isStart bool) (scanScope, error) {
	if c.port != clusterPort {
		return scanScope{}, nil
	}
	table, err := c.server.waitForSlotTable()
	switch {
	case table == nil:
	case table.isIsolated:
		err = errIsolated
	case isStart:
		pass = scanPass{leftAfter: table.readAt - scanStartSpread, startedAt: table.readAt, hasOwnSlots: true}
	case pass == scanPass{}:
		pass = scanPass{leftAfter: distantPast - 1, startedAt: table.readAt}
	}
	return scanScope{table, pass}, err
}

// findNextPass returns the pass over the slots that have left an owner during that of s, or zero if the scan has ended.
func (s scanScope) findNextPass(server *Server) scanPass {
	if s.table == nil {
		return scanPass{}
	}
	newest := cmp.Or(server.readSlotTable(), s.table)
	if slices.Max(newest.leftAt[:]) <= s.pass.startedAt {
		return scanPass{}
	}
	return scanPass{leftAfter: s.pass.startedAt, startedAt: newest.readAt}
}

func (s scanScope) includesSlot(slot int) bool {
	leftAt := s.table.leftAt[slot]
	return s.pass.leftAfter < leftAt && leftAt <= s.pass.startedAt || s.pass.hasOwnSlots && s.table.ownedUntil[slot] == distantFuture
}

func (s scanScope) includesKey(key []byte) bool {
	return s.table == nil || s.includesSlot(model.ComputeSlot(key)) || s.table.servers[s.table.keyMap.FindPartition(key)] < 0
}

func (s scanScope) includesPartition(partition model.PartitionID) bool {
	first, last := s.table.keyMap.GetSlotRange(partition)
	for slot := first; slot <= last; slot++ {
		if s.includesSlot(slot) {
			return true
		}
	}
	return s.table.servers[partition] < 0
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
