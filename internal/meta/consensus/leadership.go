package consensus

import (
	"context"
	"errors"
	"sync"
	"time"
)

const maxQueuedProposals = 16384

var errProposalOverflow = errors.New("the proposal queue is full")

// leadership is one term in which this member leads.
//
// The library's VerifyLeader counts replies to heartbeats that were sent before the call, so a leader
// that was paused can pass it after its successor's election. confirmTerm sends its own heartbeats.
type leadership struct {
	term       uint64
	ctx        context.Context
	cancel     context.CancelCauseFunc
	proposals  chan []byte
	barrier    *commitBarrier
	membership *membership

	mutex   sync.Mutex
	changed *sync.Cond
	// requestCount counts the calls of confirmTerm.
	requestCount uint64
	// acknowledged holds, by server ID, requestCount as it was before the peer's last accepted
	// heartbeat was sent.
	acknowledged map[string]uint64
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
		term: i.raft.CurrentTerm(), proposals: make(chan []byte, maxQueuedProposals), acknowledged: map[string]uint64{},
	}
	l.ctx, l.cancel = context.WithCancelCause(i.ctx)
	l.changed = sync.NewCond(&l.mutex)
	context.AfterFunc(l.ctx, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.changed.Broadcast()
	})
	l.barrier = i.startCommitBarrier(l)
	l.membership = &membership{instance: i, leadership: l, startedAt: time.Now(), semaphore: make(chan struct{}, 1), followed: map[string]bool{}}
	l.membership.followServers()
	i.machine.elected.Store(l)
	i.goroutines.Go(func() { i.submitProposals(l) })
	i.goroutines.Go(func() { i.watchDisk(l) })
	i.goroutines.Go(func() { i.watchLargePackets(l) })
	i.goroutines.Go(l.membership.maintainMembers)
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

// confirmTerm blocks until the peers that have accepted a heartbeat sent after the call satisfy isQuorum, or the term ends.
func (l *leadership) confirmTerm(isQuorum func(matches func(id string) bool) bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.requestCount++
	request := l.requestCount
	l.changed.Broadcast()
	for ; l.ctx.Err() == nil; l.changed.Wait() {
		if isQuorum(func(id string) bool { return l.acknowledged[id] >= request }) {
			return true
		}
	}
	return false
}

// confirmWithPeer keeps at most one heartbeat in flight, however many calls of confirmTerm wait.
func (i *instance) confirmWithPeer(l *leadership, id string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.ctx.Err() == nil {
		request := l.requestCount
		if l.acknowledged[id] == request {
			l.changed.Wait()
			continue
		}
		l.mutex.Unlock()
		isAccepted := retryUntil(l.ctx, backgroundRetryDelay, func() bool {
			peer, found := i.getConfiguration().findServer(id)
			if !found {
				return false
			}
			response, err := i.sendHeartbeat(peer, l.term)
			return err == nil && response.Success && response.Term == l.term
		})
		l.mutex.Lock()
		if isAccepted {
			l.acknowledged[id] = request
			l.changed.Broadcast()
		}
	}
}
