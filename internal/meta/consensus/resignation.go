package consensus

import (
	"context"
	"errors"
	"time"

	"github.com/hashicorp/raft"

	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

// The library keeps a leader whose heartbeats arrive, also if it can commit nothing or reaches no client.

const (
	// stallTimeout bounds one append of a leader. It doubles with each resignation, so disks that are all slow get a leader.
	stallTimeout          = 5 * time.Second
	maxStallDoublingCount = 4
	// stallMemoryPeriod is how long a resignation counts toward that doubling.
	stallMemoryPeriod  = 10 * time.Minute
	stallCheckInterval = 250 * time.Millisecond
	// probeDiskTag marks an append that asks for a rewrite of the state file, which is what a vote costs.
	probeDiskTag = "probe disk"
)

var errResigned = errors.New("the leader has resigned")

// watchDisk ends l once an append has stalled, if the other members can elect a successor or no longer follow l.
func (i *instance) watchDisk(l *leadership) {
	if resignedAt := i.resignedAt.Load(); resignedAt != nil && time.Since(*resignedAt) > stallMemoryPeriod {
		i.resignationCount.Store(0)
	}
	timeout := stallTimeout << min(i.resignationCount.Load(), maxStallDoublingCount)
	var previous uint64
	var stall time.Duration // It counts checks, so a pause of the process adds nothing.
	for sleep.ForDuration(l.ctx, stallCheckInterval) == nil {
		if stall += stallCheckInterval; previous != i.log.appendSequence.Load() || previous%2 == 0 {
			previous, stall = i.log.appendSequence.Load(), 0
		}
		// The library checks its quorum only between appends. It stops its heartbeats to a peer that has a later term.
		if stall >= stallTimeout && !i.hasQuorumWith(i.isPeerLive) {
			i.config.Logger.Error("giving up leadership: the disk has stalled, and no quorum follows this member", "term", l.term)
			i.resignLeadership(l)
			return
		}
		if stall >= timeout && i.getConfiguration().hasQuorum(i.isPeerLive) {
			// An election among slower disks would end every lease, and might never succeed.
			if stall < stallTimeout<<maxStallDoublingCount && !i.hasWritingQuorum(l) {
				i.warnings.Do(func() {
					i.config.Logger.Warn("keeping the leadership: the disks of the other members have stalled too")
				})
				stall += rpcTimeout
				continue
			}
			i.config.Logger.Error("giving up leadership: the disk has stalled", "timeout", timeout, "term", l.term)
			i.resignationCount.Add(1)
			i.resignedAt.Store(new(time.Now()))
			i.resignLeadership(l)
			return
		}
	}
}

// resignLeadership ends l at once, and returns when the library has completed its append and stepped down.
func (i *instance) resignLeadership(l *leadership) {
	i.resignedTerm.Store(l.term) // The library's heartbeats need no disk.
	i.machine.endLeadership()
	_, _ = i.deliverHeartbeat(i.ctx, newHeartbeat("", l.term)) // fails only if the instance stops
}

// hasWritingQuorum reports whether a quorum of peers complete a write within rpcTimeout. If not, it takes that long.
func (i *instance) hasWritingQuorum(l *leadership) bool {
	ctx, cancel := context.WithTimeout(l.ctx, rpcTimeout)
	defer cancel()
	voters := i.listOtherVoters()
	completed := make(chan struct{}, len(voters))
	for _, peer := range voters {
		i.goroutines.Go(func() {
			if _, err := i.sendTaggedAppend(peer, probeDiskTag, l.term, i.log.getFirst()); err == nil {
				completed <- struct{}{}
			}
		})
	}
	for range i.getConfiguration().getQuorumSize() {
		select {
		case <-completed:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (m *Member) isPeerLive(id string) bool {
	return time.Since(m.getContact(id).HeardAt) < electionTimeout
}

// FindBestConnectedPeer returns the joined voter with the highest Config.CountClients, or "" if none has a client.
func (m *Member) FindBestConnectedPeer() (name string, clientCount int) {
	current := m.pollPeers(m.ctx, handoverTimeout)
	for _, peer := range m.listOtherVoters() {
		if answer := current.answers[peer.ID]; answer.HasJoined && answer.ClientCount > clientCount {
			name, clientCount = peer.getName(), answer.ClientCount
		}
	}
	return name, clientCount
}

// ResignToQuorum ends this member's leadership of term if the other live members that isEligible accepts by name are a quorum.
// It needs no new connection, but this member may win the election.
func (m *Member) ResignToQuorum(term uint64, isEligible func(name string) bool) (hasResigned bool) {
	active := m.machine.active.Load()
	if active == nil || active.term != term ||
		!m.getConfiguration().hasQuorum(func(id string) bool { return m.isPeerLive(id) && isEligible(getServerName(id)) }) {
		return false
	}
	active.membership.resignLeadership(active)
	return true
}

// TransferLeadership asks successor to campaign at once, if this member still leads term.
func (m *Member) TransferLeadership(term uint64, successor string) {
	if active := m.machine.active.Load(); active != nil && active.term == term {
		ctx, cancel := context.WithTimeout(m.ctx, rpcTimeout)
		defer cancel()
		if peer, _ := m.getConfiguration().findMember(successor); peer.IsVoter {
			m.requestCampaign(ctx, peer)
		}
	}
}

func (m *Member) requestCampaign(ctx context.Context, successor server) {
	request := &raft.TimeoutNowRequest{RPCHeader: newHeader(m.getServerID())}
	if err := m.newNetwork(ctx, nil).TimeoutNow("", m.getTarget(successor), request, &raft.TimeoutNowResponse{}); err != nil {
		m.config.Logger.Debug("leadership handover failed", "successor", successor.ID, "error", err)
	}
}
