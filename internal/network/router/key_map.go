package router

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
)

// GetKeyMap returns the cluster's stored mapping. Until a metadata member has sent that, it returns the cluster file's.
func (r *Router) GetKeyMap() (keyMap model.KeyMap, isStored bool) {
	if stored := r.keyMap.Load(); stored != nil {
		return *stored, true
	}
	return r.cluster.GetKeyMap(), false
}

// FindPartition returns the partition that holds key.
func (r *Router) FindPartition(key []byte) model.PartitionID {
	keyMap, _ := r.GetKeyMap()
	return keyMap.FindPartition(key)
}

// PresumeKeyHash replaces the cluster file's hash with the one in a node's definition, unless a member has already sent one.
func (r *Router) PresumeKeyHash(hash model.KeyHash) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.keyMap.Load() == nil {
		r.adoptKeyHash(hash, clock.Now())
	}
}

// adoptKeyHash moves the pending calls to their partitions under the stored hash. That differs from the previous one after a restore,
// or if the cluster file is wrong. A write that may have an effect stays, since only its former partition knows its outcome.
func (r *Router) adoptKeyHash(hash model.KeyHash, now time.Duration) {
	previous, _ := r.GetKeyMap()
	if r.keyMap.Store(&model.KeyMap{Hash: hash, PartitionCount: previous.PartitionCount}); hash == previous.Hash {
		return
	}
	for _, element := range slices.Clone(r.timers) {
		if call := element.call; call.hasKey() && !call.attempts.MayHaveEffect() {
			r.routes[call.request.Partition].calls.remove(&call.routeElement)
			call.request.Partition = r.FindPartition(call.request.Key)
			r.routes[call.request.Partition].addCall(call)
			r.redispatchCall(call, now)
		}
	}
}
