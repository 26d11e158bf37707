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
// connection's commands on that slot get the same MOVED, or an error. None runs, and none goes to another node. Between two commands that
// each arrive alone, that lasts only for soloRedirectionLifetime.

const (
	// redirectionDelay is the time after a slot's move for which its former owner forwards its keys, so that no two nodes redirect to
	// each other. Every node forwards pipelines for as long: those of ioredis follow no MOVED, and rely on a refresh every 5 s.
	redirectionDelay = 6 * time.Second
	// redirectionLifetime is the longest time that a pipeline is assumed to take between two commands on one key.
	redirectionLifetime = 20 * time.Second
	// soloRedirectionLifetime is the longest time that a client without a pipeline is assumed to take until it reads a MOVED.
	soloRedirectionLifetime = 2 * time.Second
	// noRedirection is no index of a node.
	noRedirection = -1
)

// errRedirectedSlot has a colon, with which no library resends it.
var errRedirectedSlot = errors.New("TRYAGAIN: request not applied: it would overtake a command that got MOVED before the slot moved again")

// findRedirection returns the node to which a command on slot is redirected at now, or noRedirection. The receiver may be nil.
func (t *slotTable) findRedirection(slot int, now time.Duration, isPipelined bool) int {
	switch {
	case t == nil || t.owners[slot] == t.self:
		return noRedirection
	case t.isIsolated:
	case t.isSubstitute(slot): // The slot is about to move again.
		return noRedirection
	case now-redirectionDelay < t.ownedUntil[slot], isPipelined && now-redirectionDelay < t.movedAt[slot]:
		return noRedirection
	}
	return t.owners[slot]
}

// redirectionSet holds the last MOVED of each slot on one connection.
type redirectionSet struct {
	bySlot map[int]redirection
	// expiresAt is that of the newest element.
	expiresAt time.Duration
}

type redirection struct {
	target int
	// soloExpiresAt replaces expiresAt for a command that arrives alone.
	expiresAt, soloExpiresAt time.Duration
}

// findTarget returns the node of the redirection of slot that command could overtake, or noRedirection.
func (s *redirectionSet) findTarget(slot int, command *command) int {
	if command.arrivalTime >= s.expiresAt {
		s.bySlot = nil
	}
	earlier, exists := s.bySlot[slot]
	if !exists || command.arrivalTime >= earlier.expiresAt || !command.mayHaveSuccessor && command.arrivalTime >= earlier.soloExpiresAt {
		delete(s.bySlot, slot)
		return noRedirection
	}
	return earlier.target
}

func (s *redirectionSet) addTarget(slot, target int, command *command) {
	if s.expiresAt = command.arrivalTime + redirectionLifetime; s.bySlot == nil {
		s.bySlot = make(map[int]redirection)
	}
	soloExpiresAt := max(command.arrivalTime+soloRedirectionLifetime, s.bySlot[slot].soloExpiresAt)
	if command.mayHaveSuccessor {
		soloExpiresAt = s.expiresAt
	}
	s.bySlot[slot] = redirection{target, s.expiresAt, soloExpiresAt}
}

// checkSlot returns MOVED, errRedirectedSlot or nil for command. Like a library, it takes only the first key.
func (c *connection) checkSlot(command *command, key []byte) error {
	if c.port != clusterPort || c.transaction.Watches != nil {
		return nil
	}
	slot, now, table := model.ComputeSlot(key), command.arrivalTime, c.server.slotHistory.table.Load()
	earlierTarget := c.redirections.findTarget(slot, command)
	isPipelined := command.mayHaveSuccessor && earlierTarget == noRedirection
	if table == nil || table.findRedirection(slot, now, isPipelined) != noRedirection {
		table = c.server.readSlotTable()
	}
	target := table.findRedirection(slot, now, isPipelined)
	switch {
	case earlierTarget != noRedirection && earlierTarget != target:
		return errRedirectedSlot
	case target == noRedirection, earlierTarget == noRedirection && !table.isIsolated && !c.probeOwner(table, target):
		return nil
	}
	c.redirections.addTarget(slot, target, command)
	// An IPv6 host has no brackets, as in CLUSTER SLOTS.
	host, port, _ := net.SplitHostPort(table.getAddress(target, table.advertisedPort)) // A valid cluster file supplied the address.
	return fmt.Errorf("MOVED %d %s:%s", slot, host, port)
}
