package resp

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// ioredis forgets a node whose connection closes, sends its keys to random others, and asks for the slots again only
// after MOVED. Without one, a rolling restart would leave it with a single node (journal/cluster-clients.md). Its
// standalone client, for which MOVED is an error, sends the same commands, so only the keys tell the two apart.

const (
	// requiredEvidenceBits bounds the probability of mistaking a standalone client, for each change of the slots, to 2^-40.
	requiredEvidenceBits = 40
	// maxOwnedShare is the share of the slots above which a node collects no evidence.
	maxOwnedShare = 0.75
	// slotCheckInterval separates a connection's readings of its node's slots, and also its redirections.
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
	owned         []slotRange
	nextCheckAt   time.Duration
	hasRedirected bool
	// awaited is the redirected command until its resend arrives, or nil.
	awaited *redirection
	// seenSlots holds the distinct slots of slotUseUnknown.
	seenSlots []int
}

// redirection identifies a command that was answered with MOVED.
type redirection struct {
	slot   int
	digest uint64
}

func (c *command) computeDigest() uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "%s %x %v", c.spec.name, c.arguments, c.options))
}

func (t *slotTracker) setOwnedSlots(owned []slotRange, now time.Duration) {
	if t.use != slotUseProven && !slices.Equal(owned, t.owned) {
		t.use, t.seenSlots = slotUseUnknown, nil
	}
	t.owned, t.nextCheckAt, t.hasRedirected, t.awaited = owned, now+slotCheckInterval, false, nil
}

// noteCommand reports whether command, whose first key has slot, must be redirected. Only one that has arrived alone starts a
// redirection, since ioredis does not resend a part of a pipeline. Later commands of its slot must not overtake its resend.
func (t *slotTracker) noteCommand(command *command, slot int, isAlone bool) (mustRedirect bool) {
	switch {
	case t.awaited != nil && t.awaited.slot == slot:
		if command.computeDigest() != t.awaited.digest {
			return true
		}
		t.awaited = nil
	case t.noteSlot(slot) && isAlone && !t.hasRedirected:
		t.nextCheckAt, t.hasRedirected, t.awaited = command.arrivalTime+slotCheckInterval, true, &redirection{slot, command.computeDigest()}
		return true
	}
	return false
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

// checkSlot returns the redirection, to this same node, that makes ioredis ask for the slots, or nil.
func (c *connection) checkSlot(command *command) error {
	if command.spec.handle != nil || !c.isIORedis() {
		return nil
	}
	if command.arrivalTime >= c.slots.nextCheckAt {
		c.slots.setOwnedSlots(c.server.listOwnedSlots(command.arrivalTime), command.arrivalTime)
	}
	isAlone := !command.arrivedWithPrevious && c.parser.reader.Buffered() == 0
	if slot := computeSlot(command.arguments[0]); c.slots.noteCommand(command, slot, isAlone) {
		return fmt.Errorf("MOVED %d %s", slot, c.server.getClientAddress())
	}
	return nil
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
