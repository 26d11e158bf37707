package router

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxInlineResponseCount bounds the callbacks, each of which may write to a socket, by which one batch delays the node's event loop.
const maxInlineResponseCount = 4

// LocalNode is the node in the Router's process.
type LocalNode interface {
	// Connect opens a connection without a socket. send never blocks, and keeps its batch. The node calls handle from its event
	// loop, and reuses the batch afterwards.
	Connect(handle func(*wire.ResponseBatch)) (send func(*wire.RequestBatch))
}

// SetLocalNode makes the calls for the endpoint's own node bypass the network. It precedes the first request.
func (r *Router) SetLocalNode(node LocalNode) { r.localNode = node }

func (l *nodeLink) connectLocally() {
	local := &connection{inFlight: make(map[uint64]*Call)}
	local.sendLocally = l.router.localNode.Connect(func(batch *wire.ResponseBatch) {
		if len(batch.Responses) <= maxInlineResponseCount {
			l.handleResponses(local, batch)
		} else {
			go l.handleResponses(local, &wire.ResponseBatch{Responses: slices.Clone(batch.Responses), Time: batch.Time})
		}
	})
	l.connection, l.dialErr, l.serving.failingSince = local, nil, 0
}

// isLocal accepts a nil receiver.
func (c *connection) isLocal() bool { return c != nil && c.sendLocally != nil }

// sendSubmitted is startFlush for a caller that may lose any queued call. It needs no goroutine for the local node.
func (l *nodeLink) sendSubmitted(now time.Duration) {
	for l.connection.isLocal() && l.hasBatch() {
		l.sendLocalBatch(now)
	}
	if l.startFlush(); len(l.router.failed) > 0 { // The caller may hold a lock that the callbacks take.
		go func() {
			l.router.mutex.Lock()
			l.router.unlockAndNotify()
		}()
	}
}

func (l *nodeLink) sendLocalBatch(now time.Duration) {
	batch := &wire.RequestBatch{Requests: make([]wire.Request, 0, min(l.callCount-l.getInFlightCount(), l.getSendableCount()))}
	l.prepareBatch(l.connection, batch, now)
	l.connection.sendLocally(batch)
}

func (l *nodeLink) isLocal() bool { return l.name != "" && l.name == l.router.endpoint.Name }

// SuccessCounts counts the requests that have succeeded on the Router's own node, and on others.
type SuccessCounts struct{ Local, Forwarded int }

func (c *SuccessCounts) addSuccesses(isLocal bool, count int) {
	if isLocal {
		c.Local += count
	} else {
		c.Forwarded += count
	}
}

// GetSuccessCounts returns the counts since New.
func (r *Router) GetSuccessCounts() SuccessCounts {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.successCounts
}
