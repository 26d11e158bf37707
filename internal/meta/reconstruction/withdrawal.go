package reconstruction

import (
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// withdrawal ends the fences of a rebuild that is refused after it has sent them. No entry will ever have their epochs, so no proof
// rests on them.
type withdrawal struct {
	id       uint64
	refusal  error
	deadline time.Duration
	// replyCounts has the number of awaited replies, by name.
	replyCounts map[string]int
}

// startWithdrawal asks each connected node to withdraw epochs, which ascend.
func startWithdrawal(network Network, epochs []model.ServiceEpoch, refusal error, now time.Duration) *withdrawal {
	w := &withdrawal{id: network.NewReplyID(), refusal: refusal, deadline: now + connectTimeout, replyCounts: make(map[string]int)}
	connections := network.GetConnections()
	for _, name := range slices.Sorted(maps.Keys(connections)) {
		for _, epoch := range slices.Backward(epochs) {
			if connections[name] != 0 {
				w.replyCounts[name]++
				network.SendNode(connections[name], &wire.Task{ID: w.id, Kind: wire.TaskWithdrawEpoch, Epoch: epoch})
			}
		}
	}
	return w
}

// handleReply reports whether message, from the named node, answers the withdrawal, which may be nil.
func (w *withdrawal) handleReply(name string, message wire.Message) bool {
	reply, isReply := message.(*wire.TaskReply)
	if w == nil || !isReply || reply.ID != w.id {
		return false
	}
	if w.replyCounts[name]--; w.replyCounts[name] <= 0 {
		delete(w.replyCounts, name)
	}
	return true
}

// getRefusal returns nil while a reply is awaited, because the operator may stop the members as soon as the command ends.
func (w *withdrawal) getRefusal(now time.Duration) error {
	if len(w.replyCounts) > 0 && now < w.deadline {
		return nil
	}
	return w.refusal
}
