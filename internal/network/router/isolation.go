package router

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/platform/clock"
)

// isolationPeriod is how long after its last undeliverable call a Router counts as isolated. Further calls then decide anew.
const isolationPeriod = 5 * time.Second

// isolationState holds the outcomes of calls that tell the Router's own isolation from a metadata outage.
type isolationState struct {
	// succeededAt is when a node last completed a call.
	succeededAt time.Duration
	// suspectedUntil is isolationPeriod after the last call that another node did not take while no leader was known.
	suspectedUntil time.Duration
}

// noteUndeliverable follows the failure of call for the lack of a leader.
func (r *Router) noteUndeliverable(call *Call, now time.Duration) {
	if link := r.routes[call.request.Partition].link; link != nil && !call.isRefused && link.name != r.endpoint.Name {
		link.serving.undeliverableAt, r.isolation.suspectedUntil = now, now+isolationPeriod
	}
}

// IsIsolated reports whether the Router knows no leader, completes no call, and has failed to reach most of the other
// serving nodes. The rest of the cluster may then be serving by routes that it cannot learn.
func (r *Router) IsIsolated() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, state := clock.Now(), &r.isolation
	if now >= state.suspectedUntil || now-state.succeededAt < leaderlessTimeout || !r.isLeaderless() {
		return false
	}
	servingCount, unreachableCount := 0, 0
	for _, link := range r.links {
		if link.serving.routeCount > 0 && link.name != r.endpoint.Name {
			if servingCount++; link.serving.undeliverableAt > state.succeededAt {
				unreachableCount++
			}
		}
	}
	return 2*unreachableCount > servingCount
}
