package resp

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

// By default, the cluster clients of go-redis, ioredis and redis-py act on no notification. Their standalone clients send the same
// handshake, so only a slotTracker tells the two apart (journal/slots-lead-to-primaries.md).
//
// redis-py asks for the slots again after a lost connection, and go-redis after READONLY. Their standalone clients just retry.
// ioredis would resend a lost command 100 ms later, after newer ones, so it gets MOVED. Asynchronous redis-py would resend
// commands that other nodes have answered, so only an isolated node disconnects it (journal/disconnection-repeats-pipeline.md).
//
// Invariant: after MOVED, no command on one of its keys runs on that connection. ioredis resends the redirected command
// on a new connection, so such a command would overtake it. A second MOVED would be no safer: new commands overtake its resend.

var (
	errRedirectedKey = errors.New(
		"TRYAGAIN: request not applied: an earlier command on the key got MOVED, and only a new connection may use the key")
	errOutdatedSlots = errors.New("READONLY request not applied: the key's slot has moved to another node")
	// errDisconnection ends a connection without a reply.
	errDisconnection = errors.New("the client routes by outdated slots")
)

// maxPipelineGap is the time after a write from which a command is taken to belong to another pipeline.
const maxPipelineGap = 5 * time.Second

// slotRetryDelay is about the time from a crash to the change of the routes.
const slotRetryDelay = 200 * time.Millisecond

// paceSlotRequests delays a host that repeats its request for the slots. After a crash, redis-py uses up its three retries
// without a pause.
func (c *connection) paceSlotRequests() {
	if !c.isRedisPy() {
		return
	}
	host, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	deadline := &c.server.slotRetryDeadlines[uint8(xxh3.HashString(host))]
	if int64(c.server.readClock()) < deadline.Load() {
		_ = sleep.ForDuration(c.server.readCtx, slotRetryDelay)
	}
	deadline.Store(int64(c.server.readClock() + slotRetryDelay))
}

// slotRefreshState belongs to one connection.
type slotRefreshState struct {
	tracker slotTracker
	// redirectedKeys holds the keys of the connection's only command that got MOVED, or is nil.
	redirectedKeys map[string]bool
	// hasPipelined means that a command has arrived before the reply to the previous one.
	hasPipelined bool
	// hasScanned means that the keys may come from SCAN, which returns them in the order of their slots.
	hasScanned bool
	// writeGapEndsAt is maxPipelineGap after the last write.
	writeGapEndsAt time.Duration
}

// checkSlot returns the error that makes a cluster client ask for the slots, errRedirectedKey, or nil.
func (c *connection) checkSlot(command *command) error {
	if command.spec.shared == nil || command.spec.shared.KeyCount == 0 {
		c.slots.hasScanned = c.slots.hasScanned || command.spec.name == "SCAN"
		return nil
	}
	isInTransaction := c.transaction.phase != multiNone || c.transaction.Watches != nil
	switch isAlone := !command.arrivedWithPrevious && c.parser.reader.Buffered() == 0 && !isInTransaction; {
	case c.isIORedis() && !c.hasRequestedNotifications: // Only the standalone client asks for those.
		return c.checkRedirection(command, isAlone)
	case c.isRedisPy() && c.needsNewConnection(command, isAlone) && c.slots.tracker.moves.isIsolated && !c.slots.hasPipelined:
		return errDisconnection
	case strings.HasPrefix(c.labels.libraryName, "go-redis") && c.needsNewConnection(command, isAlone) && isAlone: // A pipeline would only be resent.
		c.quitting, command.resendRule = true, resendsSafely
		return errOutdatedSlots
	}
	return nil
}

func (c *connection) noteFirstKey(command *command) (slot int, finding slotFinding) {
	slot = model.ComputeSlot(command.arguments[0])
	return slot, c.slots.tracker.noteSlot(slot, c.server.getSlotMoves(command.arrivalTime), command.arrivalTime)
}

// needsNewConnection reports whether the slot of command has left this node. It is false within a pipeline that may have written,
// since the library would send all of that again.
func (c *connection) needsNewConnection(command *command, isAlone bool) bool {
	state := &c.slots
	state.hasPipelined = state.hasPipelined || !isAlone || c.pipeline.hasCommands()
	mayRepeatWrite := state.hasPipelined && command.arrivalTime < state.writeGapEndsAt
	if command.spec.operation.IsWrite() {
		state.writeGapEndsAt = command.arrivalTime + maxPipelineGap
	}
	_, finding := c.noteFirstKey(command)
	return finding == slotLost && (!mayRepeatWrite || state.tracker.moves.isIsolated)
}

// checkRedirection redirects to this same node. A redirection inside a pipeline would make its later commands on the key fail.
func (c *connection) checkRedirection(command *command, isAlone bool) error {
	if redirected := c.slots.redirectedKeys; redirected != nil {
		for _, key := range command.iterateKeys() {
			if redirected[string(key)] {
				return errRedirectedKey
			}
		}
		return nil
	}
	slot, finding := c.noteFirstKey(command)
	if finding == slotUnremarkable || c.slots.hasScanned && !c.slots.tracker.moves.isIsolated || !isAlone || !c.reconnectsAfterRedirection() {
		return nil
	}
	c.slots.redirectedKeys = make(map[string]bool)
	for _, key := range command.iterateKeys() {
		c.slots.redirectedKeys[string(key)] = true
	}
	// An IPv6 host has no brackets, as in CLUSTER SLOTS. Otherwise ioredis takes it for another node, and keeps this connection.
	host, port, _ := net.SplitHostPort(c.server.getClientAddress()) // A valid cluster file supplied the address.
	return fmt.Errorf("MOVED %d %s:%s", slot, host, port)
}

// reconnectsAfterRedirection reports whether ioredis has version 6.2 or later, which replaces a connection after a MOVED to the same node.
func (s *session) reconnectsAfterRedirection() bool { return s.hasLibraryVersion(6, 2) }
