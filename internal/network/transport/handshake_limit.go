package transport

import (
	"sync"
	"time"
)

const (
	// maxRoutingHandshakeCount bounds the runnable goroutines behind which Raft waits when all clients subscribe at once.
	maxRoutingHandshakeCount = 32
	// handshakeSlotTimeout frees the slot of a handshake that waits for a slow dialer, and not for the CPU.
	handshakeSlotTimeout = 100 * time.Millisecond
)

// handshakeLimit is a semaphore whose waiters proceed in order.
type handshakeLimit chan struct{}

var routingHandshakes = make(handshakeLimit, maxRoutingHandshakeCount)

// acquireSlot waits for a slot, and holds it until release or handshakeSlotTimeout.
func (l handshakeLimit) acquireSlot() (release func()) {
	l <- struct{}{}
	releaseOnce := sync.OnceFunc(func() { <-l })
	timer := time.AfterFunc(handshakeSlotTimeout, releaseOnce)
	return func() {
		timer.Stop()
		releaseOnce()
	}
}
