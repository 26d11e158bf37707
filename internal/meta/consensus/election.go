package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const (
	// deferralTimeout is how long a member suspends its own campaign in favour of another's.
	deferralTimeout = 200 * time.Millisecond
	handoverTimeout = 100 * time.Millisecond
	// writeFailureTimeout is how long a member whose log could not be written leaves elections to the others.
	writeFailureTimeout      = 3 * time.Second
	maxElectionDoublingCount = 4
)

var errNoPreVote = errors.New("the pre-vote was not granted")

// watchLeader makes a follower campaign at start and exactly heartbeatTimeout after the leader's last
// message. The library itself checks only at random intervals of up to twice that timeout, and
// whenever a reloaded configuration lowers the timeout.
func (i *instance) watchLeader() {
	lastLeaderTerm := i.raft.CurrentTerm()
	for {
		term := i.raft.CurrentTerm()
		if i.GetLeader() != "" {
			lastLeaderTerm = term
		}
		i.scaleElectionTimeout(term - lastLeaderTerm)
		delay := time.Until(i.raft.LastContact().Add(heartbeatTimeout))
		if delay <= 0 {
			delay = heartbeatTimeout
			if i.raft.State() == raft.Follower {
				config := i.raft.ReloadableConfig()
				for _, config.HeartbeatTimeout = range []time.Duration{heartbeatTimeout + 1, heartbeatTimeout} {
					_ = i.raft.ReloadConfig(config) // both configurations are valid
				}
			}
		}
		if sleep.ForDuration(i.ctx, delay) != nil {
			return
		}
	}
}

// scaleElectionTimeout doubles the timeout of the next campaign for each term without a leader but the first. Storing
// the votes may take slow disks longer than electionTimeout.
func (i *instance) scaleElectionTimeout(leaderlessTermCount uint64) {
	config := i.raft.ReloadableConfig()
	config.ElectionTimeout = electionTimeout << min(max(leaderlessTermCount, 1)-1, maxElectionDoublingCount)
	_ = i.raft.ReloadConfig(config) // the configuration is valid
}

// mayVoteFor reports whether a log that ends at last holds every entry that this member may have lost.
func (i *instance) mayVoteFor(last position) bool {
	state := i.state.getSaved()
	return !i.isBelowFloor() || !state.IsCatchingUp && comparePositions(last, state.Floor) >= 0
}

// isEligible reports whether this member should campaign. After its start it gives way to a peer with a more recent
// log, whose entries a majority of undetectably restored disks would otherwise overwrite.
func (i *instance) isEligible() bool {
	failedAt := i.log.failedAt.Load()
	return !i.isBelowFloor() && (failedAt == nil || time.Since(*failedAt) > writeFailureTimeout) &&
		(time.Since(i.joinedAt) > electionTimeout || comparePositions(i.log.getLast(), i.latestLog) >= 0)
}

// admitPreVote reports whether the library may grant a pre-vote. It prevents split votes: of two
// candidates with equal logs the one with the lower name proceeds, and the other suspends its campaign.
func (i *instance) admitPreVote(request *raft.RequestPreVoteRequest) bool {
	last := position{Term: request.LastLogTerm, Index: request.LastLogIndex}
	order := comparePositions(last, i.log.getLast())
	isCampaigning := i.raft.State() == raft.Candidate && i.isEligible()
	if !i.mayVoteFor(last) || isCampaigning && order == 0 && i.getServerID() < string(request.ID) && request.Term >= i.state.term.Load() {
		return false
	}
	if order >= 0 && i.GetLeader() == "" {
		i.lastDeferral.Store(new(time.Now()))
	}
	return true
}

// replaceCandidateID makes the library judge a candidate by its log alone. It would refuse one whose promotion this log
// lacks, although the two may be the only quorum that remains. It stores the vote under the header's address.
func (i *instance) replaceCandidateID(header *raft.RPCHeader) {
	header.ID = []byte(i.getConfiguration().listVoters()[0].ID)
}

// voteStore refuses the own vote of a member below its floor. A sole voter, which a member that replays its lost
// entries may be for a moment, would otherwise be elected without any RPC.
type voteStore struct {
	*stateStore
	member *Member
}

func (s voteStore) Set(key, candidate []byte) error {
	if string(candidate) == s.member.getServerID() && s.member.isBelowFloor() {
		return fmt.Errorf("server %s is catching up", candidate)
	}
	return s.stateStore.Set(key, candidate)
}

// RequestPreVote retries until the peer grants the pre-vote or the campaign ends. The peer may be
// starting, or may notice the loss of the leader slightly later.
func (t transport) RequestPreVote(
	id raft.ServerID, _ raft.ServerAddress, request *raft.RequestPreVoteRequest, response *raft.RequestPreVoteResponse,
) error {
	i := t.instance
	<-i.started
	peer := i.getTarget(i.findPeer(id))
	ctx, cancel := context.WithTimeout(i.ctx, 2*electionTimeout)
	defer cancel()
	mayCampaign := func() bool { return i.isEligible() && time.Since(*i.lastDeferral.Load()) > deferralTimeout }
	err := errNoPreVote
	retryUntil(ctx, urgentRetryDelay, func() bool {
		if i.raft.State() != raft.Candidate || i.raft.CurrentTerm() >= request.Term {
			return true
		}
		if mayCampaign() && i.network.RequestPreVote(id, peer, request, response) == nil &&
			(response.Term > request.Term || response.Granted && mayCampaign()) {
			err = nil
		}
		return err == nil
	})
	return err
}

// handOver asks the peer with the most recent log to campaign at once. The instance has stopped, so the
// other members must form a quorum.
func (m *Member) handOver() {
	ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
	defer cancel()
	current := m.pollPeers(ctx, handoverTimeout/4)
	if !m.getConfiguration().hasQuorum(func(id string) bool { return current.answers[id].HasJoined }) {
		return
	}
	successor := slices.MaxFunc(m.listOtherVoters(), func(a, b server) int {
		return comparePositions(current.answers[a.ID].Last, current.answers[b.ID].Last)
	})
	m.requestCampaign(ctx, successor)
}
