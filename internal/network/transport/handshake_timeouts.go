package transport

import (
	"cmp"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	maxHandshakeTimeout = 8 * handshakeTimeout
	trackedPeerCount    = 4096
)

// The constructor fails only for a capacity below 1.
var (
	// extendedTimeouts has an element for each peer whose last handshake was slow or timed out.
	extendedTimeouts, _ = lru.New[string, time.Duration](trackedPeerCount)
	// dialWarningTimes has the time of the last warning about each address that has not been reached since.
	dialWarningTimes, _ = lru.New[string, time.Time](trackedPeerCount)
)

// startHandshakeTimer calls onTimeout unless stop is called first, which it then reports. Each timeout doubles the next one of
// peer, so a slow link or an overloaded process delays a connection, and does not prevent it.
func startHandshakeTimer(peer string, onTimeout func()) (stop func() bool) {
	extended, _ := extendedTimeouts.Get(peer)
	timeout, start := cmp.Or(extended, handshakeTimeout), time.Now()
	timer := time.AfterFunc(timeout, onTimeout)
	return func() bool {
		// The peer's own timeout may have ended the handshake first.
		if next := 2 * time.Since(start); next > handshakeTimeout {
			extendedTimeouts.Add(peer, min(next, maxHandshakeTimeout))
		} else if extended != 0 {
			extendedTimeouts.Remove(peer)
		}
		return timer.Stop()
	}
}
