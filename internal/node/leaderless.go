package node

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
)

// leaderlessSilenceTimeout is the silence of a backup after which a primary without a lease refuses new requests. They could
// only time out, since no metadata leader is there to drop the backup, and a write would then have an unknown outcome.
const leaderlessSilenceTimeout = 500 * time.Millisecond

// awaitsSilentBackup reports whether r is a primary with a backup that is silent to it, or to the node's probes.
// A backup that answers probes may only be waiting for a mark holder, and then still confirms reads.
func (n *Node) awaitsSilentBackup(r *replica.Replica, isWrite bool) bool {
	probes, cutoff := &n.health.probes, n.driver.Now()-leaderlessSilenceTimeout
	return r.AwaitsFollower(func(follower model.NodeID, advancedAt time.Duration) bool {
		index := probes.findPending(follower)
		return advancedAt < cutoff && isWrite || index >= 0 && probes.pending[index].silentSince < cutoff
	})
}
