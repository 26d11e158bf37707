package consensus

import (
	"context"
	"errors"
	"sync"
)

const maxQueuedProposals = 16384

var errProposalOverflow = errors.New("the proposal queue is full")

// leadership is one term in which this member leads.
//
// The library's VerifyLeader counts replies to heartbeats that were sent before the call, so a leader
// that was paused can pass it after its successor's election. confirmTerm sends its own heartbeats.
type leadership struct {
	term      uint64
	ctx       context.Context
	cancel    context.CancelCauseFunc
	proposals chan []byte
	barrier   *commitBarrier

	mutex   sync.Mutex
	changed *sync.Cond
	// requestCount counts the calls of confirmTerm.
	requestCount uint64
	// acknowledged holds, for each peer, requestCount as it was before the peer's last accepted
	// heartbeat was sent.
	acknowledged []uint64
}

// watchLeadership turns the library's notifications into leadership objects until the instance stops.
func (i *instance) watchLeadership(notifications <-chan bool) {
	for {
		select {
		case isLeader := <-notifications:
			if isLeader {
				i.startLeadership()
			} else {
				i.machine.endLeadership()
			}
		case <-i.ctx.Done():
			return
		}
	}
}

// startLeadership reads the term after the election. If another member already leads that term, the
// result never becomes active, because no marker of that term names this member.
func (i *instance) startLeadership() {
	l := &leadership{
		term: i.raft.CurrentTerm(), proposals: make(chan []byte, maxQueuedProposals), acknowledged: make([]uint64, len(i.peers)),
	}
	l.ctx, l.cancel = context.WithCancelCause(i.ctx)
	l.changed = sync.NewCond(&l.mutex)
	context.AfterFunc(l.ctx, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.changed.Broadcast()
	})
	l.barrier = i.startCommitBarrier(l)
	i.machine.elected.Store(l)
	i.goroutines.Go(func() { i.submitProposals(l) })
	i.goroutines.Go(func() { i.watchDisk(l) })
	for peerIndex := range i.peers {
		i.goroutines.Go(func() { i.confirmWithPeer(l, peerIndex) })
	}
}

// submitProposals ignores the library's results: it refuses an entry only when the term has ended.
func (i *instance) submitProposals(l *leadership) {
	i.raft.ApplyLog(newLeaderMarker(i.config.Name), 0)
	for l.ctx.Err() == nil {
		select {
		case command := <-l.proposals:
			i.raft.ApplyLog(newProposal(l.term, command), 0)
		case <-l.ctx.Done():
		}
	}
	if errors.Is(context.Cause(l.ctx), errProposalOverflow) {
		i.config.Logger.Error("giving up leadership", "error", errProposalOverflow, "limit", maxQueuedProposals, "term", l.term)
		_, _ = i.deliverHeartbeat(i.ctx, newHeartbeat("", l.term)) // fails only if the instance stops
	}
}

func (l *leadership) propose(command []byte) {
	if l.ctx.Err() != nil {
		return
	}
	select {
	case l.proposals <- command:
	default:
		l.cancel(errProposalOverflow)
	}
}

// confirmTerm blocks until peerCount peers have accepted a heartbeat sent after the call, or the term ends.
func (l *leadership) confirmTerm(peerCount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.requestCount++
	request := l.requestCount
	l.changed.Broadcast()
	for ; l.ctx.Err() == nil; l.changed.Wait() {
		count := 0
		for _, acknowledged := range l.acknowledged {
			if acknowledged >= request {
				count++
			}
		}
		if count >= peerCount {
			return true
		}
	}
	return false
}

// confirmWithPeer keeps at most one heartbeat in flight, however many calls of confirmTerm wait.
func (i *instance) confirmWithPeer(l *leadership, peerIndex int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.ctx.Err() == nil {
		request := l.requestCount
		if l.acknowledged[peerIndex] == request {
			l.changed.Wait()
			continue
		}
		l.mutex.Unlock()
		isAccepted := retryUntil(l.ctx, backgroundRetryDelay, func() bool {
			response, err := i.sendHeartbeat(i.peers[peerIndex], l.term)
			return err == nil && response.Success && response.Term == l.term
		})
		l.mutex.Lock()
		if isAccepted {
			l.acknowledged[peerIndex] = request
			l.changed.Broadcast()
		}
	}
}
