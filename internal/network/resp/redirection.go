package resp

import (
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// The cluster port answers MOVED for a key of another node's slot. Forwarding is always correct, so it forwards wherever a
// redirection could fail (journal/two-resp-ports.md).
//
// Invariant: a library resends a redirected command after the rest of its pipeline. So for redirectionLifetime after a MOVED, the
// connection's commands on that slot get the same MOVED, or an error. None runs, and none goes to another node.

const (
	// redirectionDelay is the time for which every node forwards the keys of a slot that has moved. All nodes agree on the owner after it.
	// It exceeds the documented refresh interval of ioredis, whose pipelines follow no MOVED.
	redirectionDelay = 6 * time.Second
	// redirectionLifetime is the longest time that a pipeline is assumed to take between two commands on one key.
	redirectionLifetime = 20 * time.Second
	// noRedirection is no index of a node.
	noRedirection = -1
)

// errRedirectedSlot has a colon, with which no library resends it.
var errRedirectedSlot = errors.New("TRYAGAIN: request not applied: it would overtake a command that got MOVED before the slot moved again")

// findRedirection returns the node to which a command on slot is redirected at now, or noRedirection. The receiver may be nil.
func (t *slotTable) findRedirection(slot int, now time.Duration) int {
	if t == nil {
		return noRedirection
	}
	owner := t.owners[slot]
	if owner == t.self || !t.isIsolated && (now < t.movedAt[slot]+redirectionDelay || t.nodes[owner].IsUnreachable) {
		return noRedirection
	}
	return owner
}

// redirectionSet holds the last MOVED of each slot on one connection.
type redirectionSet struct {
	bySlot map[int]redirection
	// expiresAt is that of the newest element.
	expiresAt time.Duration
}

type redirection struct {
	target    int
	expiresAt time.Duration
}

// admitTarget reports whether a command on slot may go to target, which may be noRedirection, and records that it does.
func (s *redirectionSet) admitTarget(slot, target int, now time.Duration) bool {
	if now >= s.expiresAt {
		s.bySlot = nil
	} else if earlier, exists := s.bySlot[slot]; exists && now < earlier.expiresAt && earlier.target != target {
		return false
	}
	if target != noRedirection {
		if s.expiresAt = now + redirectionLifetime; s.bySlot == nil {
			s.bySlot = make(map[int]redirection)
		}
		s.bySlot[slot] = redirection{target, s.expiresAt}
	}
	return true
}

// checkSlot returns MOVED, errRedirectedSlot or nil for a command that has arrived at now. Like a library, it takes only the first key.
func (c *connection) checkSlot(key []byte, now time.Duration) error {
	if c.port != clusterPort || c.transaction.Watches != nil {
		return nil
	}
	slot, table := model.ComputeSlot(key), c.server.slotHistory.table.Load()
	if table == nil || table.findRedirection(slot, now) != noRedirection {
		table = c.server.readSlotTable()
	}
	target := table.findRedirection(slot, now)
	if !c.redirections.admitTarget(slot, target, now) {
		return errRedirectedSlot
	} else if target == noRedirection {
		return nil
	}
	// An IPv6 host has no brackets, as in CLUSTER SLOTS.
	host, port, _ := net.SplitHostPort(table.getAddress(target, table.advertisedPort)) // A valid cluster file supplied the address.
	return fmt.Errorf("MOVED %d %s:%s", slot, host, port)
}
