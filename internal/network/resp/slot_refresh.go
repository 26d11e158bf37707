package resp

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"time"
)

// ioredis forgets a node whose connection closes, sends its keys to random others, and asks for the slots again only
// after MOVED. Without one, a rolling restart would leave it with a single node (journal/cluster-clients.md). Its
// standalone client, for which MOVED is an error, can send the same commands, so only the keys tell the two apart.
//
// Invariant: after MOVED, no command on one of its keys runs on that connection. ioredis resends the redirected command
// on a new connection, so such a command would overtake it. A second MOVED would be no safer: new commands overtake its resend.

var errRedirectedKey = errors.New(
	"TRYAGAIN: request not applied: an earlier command on the key got MOVED, and only a new connection may use the key")

const (
	// requiredEvidenceBits bounds the probability of mistaking a standalone client, for each change of the slots, to 2^-40.
	requiredEvidenceBits = 40
	// maxOwnedShare is the share of the slots above which a node collects no evidence.
	maxOwnedShare = 0.75
	// slotCheckInterval separates a connection's readings of its node's slots.
	slotCheckInterval = time.Second
)

// slotUse is what a connection's keys have shown.
type slotUse uint8

const (
	// slotUseUnknown: every key since the node's slots last changed was in them.
	slotUseUnknown slotUse = iota
	// slotUseIgnored: one was not. The next change of the slots restores slotUseUnknown.
	slotUseIgnored
	// slotUseProven is final.
	slotUseProven
)

// slotTracker follows the keys of one connection.
type slotTracker struct {
	use slotUse
	// owned is the node's slots, until nextCheckAt.
	owned       []slotRange
	nextCheckAt time.Duration
	// redirectedKeys holds the keys of the connection's only command that got MOVED, or is nil.
	redirectedKeys map[string]bool
	// seenSlots holds the distinct slots of slotUseUnknown.
	seenSlots []int
}

func (t *slotTracker) setOwnedSlots(owned []slotRange, now time.Duration) {
	if t.use != slotUseProven && !slices.Equal(owned, t.owned) {
		t.use, t.seenSlots = slotUseUnknown, nil
	}
	t.owned, t.nextCheckAt = owned, now+slotCheckInterval
}

// noteSlot reports whether the client routes by slots that are out of date.
func (t *slotTracker) noteSlot(slot int) (isOutdated bool) {
	isOwned, ownedShare := false, 0.0
	for _, slots := range t.owned {
		isOwned, ownedShare = isOwned || slots.first <= slot && slot <= slots.last, ownedShare+float64(slots.last-slots.first+1)/slotCount
	}
	switch {
	case t.use == slotUseProven:
		return !isOwned
	case !isOwned:
		t.use, t.seenSlots = slotUseIgnored, nil
	case t.use == slotUseUnknown && ownedShare <= maxOwnedShare && !slices.Contains(t.seenSlots, slot):
		if t.seenSlots = append(t.seenSlots, slot); -math.Log2(ownedShare)*float64(len(t.seenSlots)) >= requiredEvidenceBits {
			t.use, t.seenSlots = slotUseProven, nil
		}
	}
	return false
}

// checkSlot returns the redirection, to this same node, that makes ioredis ask for the slots, errRedirectedKey, or nil.
func (c *connection) checkSlot(command *command) error {
	if command.spec.handle != nil || !c.isIORedis() {
		return nil
	}
	if redirected := c.slots.redirectedKeys; redirected != nil {
		if slices.ContainsFunc(command.getKeys(), func(key []byte) bool { return redirected[string(key)] }) {
			return errRedirectedKey
		}
		return nil
	}
	if command.arrivalTime >= c.slots.nextCheckAt {
		c.slots.setOwnedSlots(c.server.listOwnedSlots(command.arrivalTime), command.arrivalTime)
	}
	// A redirection inside a pipeline would make its later commands on the key fail.
	isAlone := !command.arrivedWithPrevious && c.parser.reader.Buffered() == 0
	slot := computeSlot(command.arguments[0])
	if !c.slots.noteSlot(slot) || !isAlone || !c.reconnectsAfterRedirection() {
		return nil
	}
	c.slots.redirectedKeys = make(map[string]bool)
	for _, key := range command.getKeys() {
		c.slots.redirectedKeys[string(key)] = true
	}
	// An IPv6 host has no brackets, as in CLUSTER SLOTS. Otherwise ioredis takes it for another node, and keeps this connection.
	host, port, _ := net.SplitHostPort(c.server.getClientAddress()) // A valid cluster file supplied the address.
	return fmt.Errorf("MOVED %d %s:%s", slot, host, port)
}

// reconnectsAfterRedirection reports whether an ioredis connection may be that of a cluster client of version 6.2 or later, which
// replaces it after a MOVED to the same node. Only the standalone client asks for notifications.
func (s *session) reconnectsAfterRedirection() bool {
	var major, minor int
	_, _ = fmt.Sscanf(s.labels.libraryVersion, "%d.%d", &major, &minor)
	return !s.hasRequestedNotifications && (major > 6 || major == 6 && minor >= 2)
}

// computeSlot is CRC-16/XMODEM of key, or of its hash tag: the text in its first pair of braces, unless that is empty.
func computeSlot(key []byte) int {
	if _, rest, hasOpening := bytes.Cut(key, []byte("{")); hasOpening {
		if length := bytes.IndexByte(rest, '}'); length > 0 {
			key = rest[:length]
		}
	}
	var checksum uint16
	for _, character := range key {
		checksum ^= uint16(character) << 8
		for range 8 {
			checksum = checksum<<1 ^ checksum>>15*0x1021
		}
	}
	return int(checksum) % slotCount
}
