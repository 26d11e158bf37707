package router

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// isolationPeriod is how long after its last undeliverable call a Router counts as isolated. Further calls then decide anew.
	isolationPeriod = 5 * time.Second
	// While calls to its own node fail for the lack of a leader, a Router probes up to probedNodeCount others in each nodeProbeInterval.
	probedNodeCount, nodeProbeInterval = 8, time.Second
)

// isolationState holds the outcomes of calls that tell the Router's own isolation from a metadata outage.
type isolationState struct {
	// succeededAt is when a node last completed a call.
	succeededAt time.Duration
	// suspectedUntil is isolationPeriod after the last call that another node did not take while no leader was known.
	suspectedUntil time.Duration
	// refusedAt is when another node last refused such a call, and so was reachable.
	refusedAt   time.Duration
	nextProbeAt time.Duration
}

// noteUndeliverable follows the failure of call for the lack of a leader.
func (r *Router) noteUndeliverable(call *Call, now time.Duration) {
	switch link, state := r.routes[call.request.Partition].link, &r.isolation; {
	case link == nil || link.isLocal():
		if now >= state.nextProbeAt {
			state.nextProbeAt = now + nodeProbeInterval
			go r.probeNodes()
		}
	case call.isRefused:
		state.refusedAt = now
	default:
		link.serving.undeliverableAt, state.suspectedUntil = now, now+isolationPeriod
	}
}

// probeNodes sends a read to each of the next serving nodes. A node that has only cluster clients forwards nothing else.
func (r *Router) probeNodes() {
	nodes, servers := r.ListNodes()
	self := slices.IndexFunc(nodes, func(node NodeState) bool { return node.Name == r.endpoint.Name })
	for offset, probeCount := 1, 0; self >= 0 && offset < len(nodes) && probeCount < probedNodeCount; offset++ {
		if node := (self + offset) % len(nodes); nodes[node].IsServing {
			probeCount++
			request := Request{Operation: wire.OperationScan, Timeout: nodeProbeInterval, scanLimit: 1}
			request.Partition = model.PartitionID(slices.Index(servers, node))
			_, _ = r.Submit(request, func(*wire.Response, error) {})
		}
	}
}

// IsIsolated reports whether the Router knows no leader, completes no call, and has failed to reach most of the other
// serving nodes, or as many as it probes and reaches none. The rest of the cluster may then be serving by routes that it cannot learn.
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
	return 2*unreachableCount > servingCount || unreachableCount >= probedNodeCount && now-state.refusedAt >= isolationPeriod
}
