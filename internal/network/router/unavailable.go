package router

import (
	"cmp"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxRetainedValueSize is the largest value that a write keeps for a retry while its partition is unavailable.
const maxRetainedValueSize = 4 << 10

// Observer learns that a write may wait long for its outcome.
type Observer interface {
	// HandleUnavailable is called at most once, when the partition of a write that has been sent becomes unavailable. The
	// Router no longer holds a large value then. The call may follow the write's callback, and must not block.
	HandleUnavailable()
}

// suspendWrite keeps a write that was sent to an unavailable partition from holding the memory of other requests.
// Without its value, it only asks for its outcome.
func (r *Router) suspendWrite(call *Call) {
	if size := call.getSize() - len(call.request.Key); size > maxRetainedValueSize {
		call.request.Options = nil
		call.request.Value, call.stopCause = nil, cmp.Or(call.stopCause, errNoReplica)
		r.pendingBytes -= size
		if call.connection != nil {
			call.connection.inFlightBytes -= size
		}
	}
	if call.observer != nil {
		r.observers, call.observer = append(r.observers, call.observer), nil
	}
}

// CheckAvailable returns an ErrUnavailable if the partition of key is known to have no proven replica.
func (r *Router) CheckAvailable(key []byte) error {
	partition := r.FindPartition(key)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.routes != nil && r.routes[partition].state == wire.RouteUnavailable {
		return &requestError{class: ErrUnavailable, partition: partition}
	}
	return nil
}
