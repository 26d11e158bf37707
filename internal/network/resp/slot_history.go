package resp

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const (
	// slotPollInterval is the longest time between two readings of the slots on a node with a cluster port.
	slotPollInterval = time.Second
	// maxSlotTableAge bounds the age of the reading on which a redirection, a scan or a WATCH is based.
	maxSlotTableAge = 10 * time.Millisecond
	// The times of slotTimes before the first reading and after the last.
	distantPast, distantFuture time.Duration = math.MinInt64 / 2, math.MaxInt64
)

// slotTable is a reading of the slots by routedConnectivity, with what the earlier readings have shown. It is immutable.
type slotTable struct {
	*topology
	*slotTimes
	readAt time.Duration
	// proxyAdvertisedUntil is the first reading after the last one whose advertisedPort was proxyPort.
	proxyAdvertisedUntil time.Duration
}

// slotTimes holds, for each slot, the first reading after an event.
type slotTimes struct {
	// movedAt follows the last change of the owner.
	movedAt [model.SlotCount]time.Duration
	// ownedUntil follows the last time at which this node owned the slot, other than as the substitute for a missing server.
	ownedUntil [model.SlotCount]time.Duration
	// leftAt follows the last time at which any node ceased to be such an owner.
	leftAt [model.SlotCount]time.Duration
}

// newSlotTable returns the successor of previous, which may be nil. With isRestart, any slot may have left its owner before the
// first reading.
func newSlotTable(previous *slotTable, current *topology, now time.Duration, isRestart bool) *slotTable {
	next := &slotTable{topology: current, readAt: now, proxyAdvertisedUntil: distantPast}
	if current.advertisedPort == proxyPort {
		next.proxyAdvertisedUntil = distantFuture
	} else if previous != nil {
		next.proxyAdvertisedUntil = min(previous.proxyAdvertisedUntil, now)
	}
	if previous != nil && current.hasSameInputs(previous.topology) {
		next.slotTimes = previous.slotTimes
		return next
	}
	next.slotTimes = &slotTimes{}
	for slot, owner := range current.owners {
		movedAt, ownedUntil, leftAt := distantPast, distantPast, distantPast
		if previous != nil {
			if movedAt, ownedUntil = previous.movedAt[slot], min(previous.ownedUntil[slot], now); previous.owners[slot] != owner {
				movedAt = now
			}
			if leftAt = previous.leftAt[slot]; movedAt == now && !previous.isSubstitute(slot) {
				leftAt = now
			}
		} else if isRestart {
			leftAt = now
		}
		if owner == current.self && !current.isSubstitute(slot) {
			ownedUntil = distantFuture
		}
		next.movedAt[slot], next.ownedUntil[slot], next.leftAt[slot] = movedAt, ownedUntil, leftAt
	}
	return next
}

// isSubstitute reports whether no partition of slot has a server. It is false under model.KeyHashCRC32.
func (t *topology) isSubstitute(slot int) bool {
	for partition := range t.keyMap.ListSlotShares(slot) {
		if t.servers[partition] >= 0 {
			return false
		}
	}
	return t.keyMap.Hash == model.KeyHashSlot
}

// slotHistory holds the newest slotTable.
type slotHistory struct {
	// table is nil until a node has served. It outlasts a time in which none serves.
	table atomic.Pointer[slotTable]
	// mutex serializes the readings.
	mutex sync.Mutex
	// isRestart is set by NoteRestart.
	isRestart atomic.Bool
}

// NoteRestart tells that an earlier run of the node may have owned slots. It precedes StartRouting.
func (s *Server) NoteRestart() { s.slotHistory.isRestart.Store(true) }

// readSlotTable returns a table that is at most maxSlotTableAge old, or nil if no node serves.
func (s *Server) readSlotTable() *slotTable {
	history := &s.slotHistory
	history.mutex.Lock()
	defer history.mutex.Unlock()
	table, now := history.table.Load(), s.readClock()
	var current *topology
	switch {
	case table == nil:
		current = s.readTopology(routedConnectivity)
	case now-table.readAt < maxSlotTableAge:
		return table
	default:
		current = s.updateTopology(table.topology, routedConnectivity)
	}
	if current == nil {
		return nil
	}
	table = newSlotTable(table, current, now, history.isRestart.Load())
	history.table.Store(table)
	return table
}

// waitForSlotTable is readSlotTable after a wait for the first routes.
func (s *Server) waitForSlotTable() (*slotTable, error) {
	if err := s.router.WaitForRoutes(s.socketCtx); err != nil {
		return nil, err
	}
	return s.readSlotTable(), nil
}

// followSlotOwners dates the moves of slots until the server closes.
func (s *Server) followSlotOwners() {
	for sleep.ForDuration(s.readCtx, slotPollInterval) == nil {
		s.readSlotTable()
	}
}
