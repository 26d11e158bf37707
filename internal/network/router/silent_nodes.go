package router

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
)

// ListSilentNodes returns, in no order, the nodes that have had calls and sent no response for at least silence.
func (r *Router) ListSilentNodes(silence time.Duration) (silent []model.NodeID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.timers) == 0 {
		return nil
	}
	now := clock.Now()
	for node, link := range r.links {
		if link.callCount > 0 && now-link.progressTime >= silence {
			silent = append(silent, node)
		}
	}
	return silent
}
