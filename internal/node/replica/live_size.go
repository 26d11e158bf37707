package replica

import "github.com/pinecrest-freight/salvor/internal/storage/table"

// EstimateLiveSize returns the size of the tables after a full merge, and at least 1. It counts the flushes that the primary has not
// sampled as overwrites. A node whose garbage is in its reserve would otherwise count as full after each start.
func (r *Replica) EstimateLiveSize() int64 {
	if r.primary != nil {
		if size, isSampled := r.primary.checkpoints.GetSampledLiveSize(); isSampled {
			return max(size, 1)
		}
	} else if r.follower != nil && r.follower.liveSize > 0 {
		return r.follower.liveSize
	}
	return max(r.log.manifest.GetSize()-table.GetNewerSize(r.log.manifest), 1)
}
