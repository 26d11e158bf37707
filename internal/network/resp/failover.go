package resp

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// leasesPerFailover covers the slowest failover: a primary that receives nothing is found after one lease, and has
// been granted another meanwhile.
const leasesPerFailover = 3

// SetLease takes the cluster's stored lease. A long one lengthens the request timeout.
func (s *Server) SetLease(lease time.Duration) { s.lease.Store(int64(lease)) }

// getRequestTimeout returns a timeout that outlasts a failover, so that a single fault causes no UNKNOWN.
func (s *Server) getRequestTimeout() time.Duration {
	return max(s.limits.requestTimeout, leasesPerFailover*time.Duration(s.lease.Load()))
}

// ListSilentNodes returns the nodes that have answered no forwarded request for longer than the failover of a dead
// node takes.
func (s *Server) ListSilentNodes() []model.NodeID {
	return s.router.ListSilentNodes(min(time.Duration(s.lease.Load())*3/2, time.Second))
}
