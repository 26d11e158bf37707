package consensus

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	pollTimeout = 2 * time.Second
	// contradictionTimeout is how long a starting member that has reached a majority waits for the other
	// members, any of which might know that its disk is old.
	contradictionTimeout = 250 * time.Millisecond
)

// poll is the outcome of one handshake with each peer, by server ID.
type poll struct {
	answers  map[string]handshake
	failures map[string]error
}

func (p poll) countAnswers(matches func(handshake) bool) int {
	count := 0
	for _, answer := range p.answers {
		if matches(answer) {
			count++
		}
	}
	return count
}

func (p poll) getLatestLog() (latest position) {
	for _, answer := range p.answers {
		latest = getLaterPosition(latest, answer.Last)
	}
	return latest
}

// listGroupIDs returns the distinct groups that the peers' disks belong to.
func (p poll) listGroupIDs() (groupIDs []uint64) {
	for _, answer := range p.answers {
		if answer.GroupID != 0 && !slices.Contains(groupIDs, answer.GroupID) {
			groupIDs = append(groupIDs, answer.GroupID)
		}
	}
	return groupIDs
}

// updateRefusingPeers adds the peers that failed with errCopy to refusingPeers, and removes those that answered.
func (p poll) updateRefusingPeers(refusingPeers map[string]bool) {
	for peer, err := range p.failures {
		if errors.Is(err, errCopy) {
			refusingPeers[peer] = true
		}
	}
	for peer := range p.answers {
		delete(refusingPeers, peer)
	}
}

// hasValidQuorum reports whether this member and the valid disks that answered are a quorum of its own log, or of a more recent one.
func (m *Member) hasValidQuorum(current poll) bool {
	ownID := m.getServerID()
	isValid := func(id string) bool { return id == ownID || current.answers[id].Disk == diskValid }
	return m.getConfiguration().hasQuorum(isValid) || m.getPeerConfiguration().hasQuorum(isValid)
}

func (m *Member) hasEveryVoter(current poll) bool {
	return !slices.ContainsFunc(m.listOtherVoters(), func(voter server) bool { return current.answers[voter.ID].serverID == "" })
}

func hasJoined(answer handshake) bool { return answer.HasJoined }

func hasStoredConfiguration(answer handshake) bool { return answer.configuration.isStored() }

// pollPeers retries a handshake with each peer. It returns when all have answered, after pollTimeout,
// at an admission, or majorityTimeout after the valid disks that answered form a majority with this member.
func (m *Member) pollPeers(ctx context.Context, majorityTimeout time.Duration) poll {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	result := poll{answers: map[string]handshake{}, failures: map[string]error{}}
	var mutex sync.Mutex
	var group sync.WaitGroup
	// An admission that a peer shows meanwhile outdates the earlier answers.
	isOfferAccepted := func() bool { return m.getPeerConfiguration().hasServer(m.getOfferedID()) }
	wasOfferAccepted := isOfferAccepted()
	for _, target := range m.getKnownServers().Servers {
		peer := target.ID
		group.Go(func() {
			retryUntil(ctx, urgentRetryDelay, func() bool {
				stream, answer, err := m.dialPeer(ctx, target, purposeRaft)
				mutex.Lock()
				defer mutex.Unlock()
				if err != nil {
					// The end of the poll explains nothing, and no failure withdraws errCopy.
					if last := result.failures[peer]; errors.Is(err, errCopy) || last == nil || ctx.Err() == nil && !errors.Is(last, errCopy) {
						result.failures[peer] = err
					}
					if !wasOfferAccepted && isOfferAccepted() {
						cancel()
					}
					return false
				}
				stream.Close()
				result.answers[peer] = answer
				delete(result.failures, peer)
				if m.isAdmittedBy(answer) {
					cancel()
				} else if m.hasValidQuorum(result) {
					time.AfterFunc(majorityTimeout, cancel)
				}
				return true
			})
		})
	}
	group.Wait()
	return result
}

// join returns true when the member may exchange Raft RPCs, and false if it has been stopped.
func (m *Member) join() bool {
	var previous poll
	// refusingPeers holds the peers that have taken this run for a copy, and have not accepted it since.
	refusingPeers := map[string]bool{}
	start := time.Now()
	return retryUntil(m.ctx, urgentRetryDelay, func() bool {
		var current poll
		var reason string
		if m.state.getSaved().Disk != diskValid {
			current = m.pollPeers(m.ctx, pollTimeout)
			if isAdmitted, err := m.acceptAdmission(current); err != nil {
				reason = err.Error()
			} else if !isAdmitted {
				reason = m.validateDisk(previous, current)
			}
			previous = current
		}
		if m.state.getSaved().Disk == diskValid {
			majorityTimeout := contradictionTimeout
			if m.hasAddressChanged() {
				majorityTimeout = pollTimeout
			}
			current = m.pollPeers(m.ctx, majorityTimeout)
			reason = "a majority of members with valid disks is not reachable"
			current.updateRefusingPeers(refusingPeers)
			// Peers with different addresses for this member could each form a majority with one of its processes.
			if isAdmitted, err := m.acceptAdmission(current); err != nil {
				reason = err.Error()
			} else if isAdmitted {
				clear(refusingPeers)
			} else if m.isSoleVoterBelowFloor() {
				reason = "no metadata leader: the only member has lost committed entries; rebuild the metadata"
			} else if len(refusingPeers) > 0 {
				reason = "another process runs as this member"
			} else if m.isForked.Load() {
				reason = forkAdvice
			} else if m.hasAddressChanged() && !m.hasEveryVoter(current) {
				reason = fmt.Sprintf("this member's address has changed from %s to %s, so it needs `salvor meta add`, or every other member must reach it there",
					m.state.getSaved().Address, m.config.Address)
			} else if m.hasValidQuorum(current) && m.markJoined(current) {
				m.joinedAt, m.latestLog = time.Now(), current.getLatestLog()
				return true
			}
		}
		if time.Since(start) > pollTimeout/2 && m.ctx.Err() == nil {
			m.warnings.Do(func() {
				m.config.Logger.Warn("cannot join the metadata group: "+reason,
					"disk", m.state.getSaved().Disk, "peers", m.describePoll(current))
			})
		}
		return false
	})
}

// hasAddressChanged reports whether the disk last joined at another address, where its original may still run.
func (m *Member) hasAddressChanged() bool {
	address := m.state.getSaved().Address
	return address != "" && address != m.config.Address
}

// markJoined sets hasJoined unless a handshake has found the disk to be stale. It first stores the address, but not on
// a stale disk: after its admission, RelocatedAt would hide the address of its predecessor, which may lead.
func (m *Member) markJoined(current poll) bool {
	if m.state.update(func(state *memberState) {
		if state.Disk != diskValid {
			return
		}
		if m.hasAddressChanged() {
			state.RelocatedAt = max(m.log.getLast().Index, current.getLatestLog().Index)
		}
		state.Address = m.config.Address
	}) != nil {
		return false
	}
	m.state.writeMutex.Lock()
	defer m.state.writeMutex.Unlock()
	m.hasJoined.Store(m.ctx.Err() == nil && m.state.getSaved().Disk == diskValid && !m.isForked.Load())
	return m.hasJoined.Load()
}

// validateDisk makes any other disk of a founder valid if two consecutive polls allow it, and otherwise
// returns the reason why not.
//
// The member may have voted for any peer, or acknowledged an entry to any peer, so every peer must
// answer. A quorum of them must have joined: it then shares a member with every quorum that counted
// this one. The same runs must have answered the previous poll, so that a peer that has lost its state
// too had stopped before any of the current answers.
func (m *Member) validateDisk(previous, current poll) string {
	founders := m.getConfiguration()
	if founders.isStored() || !founders.hasServer(m.getServerID()) || current.countAnswers(hasStoredConfiguration) > 0 {
		return "this member's disk is empty, stale or incomplete, so the leader must admit it as a new server; a new name or address needs " +
			"`salvor meta add`; if most voters have lost their disks, move the data directory of every member away and rebuild the metadata"
	} else if !m.hasEveryVoter(current) {
		return "this member's disk is empty, stale or incomplete, so every other member must be reachable; a new member needs `salvor meta add`"
	}
	groupIDs := current.listGroupIDs()
	if len(groupIDs) > 1 {
		return "the other members' disks belong to different groups"
	}
	isGroupEmpty := current.countAnswers(func(answer handshake) bool { return answer.Disk == diskEmpty }) == len(current.answers)
	isRepeated := maps.EqualFunc(previous.answers, current.answers, func(a, b handshake) bool { return a.Run == b.Run })
	isRecoverable := isRepeated && current.countAnswers(hasJoined) >= founders.getQuorumSize()
	if isRecoverable {
		if err := m.discardOtherHistory(current); err != nil {
			return err.Error()
		}
	}
	err := m.state.update(func(state *memberState) {
		switch {
		case state.Disk == diskEmpty && isGroupEmpty:
			// Members that create the group at the same time compute the same identifier.
			state.Disk, state.GroupID, state.Members = diskValid, state.DiskID, m.config.Members
			for peer, answer := range current.answers {
				state.PeerRuns[peer], state.GroupID = answer.Run, state.GroupID+answer.DiskID
			}
		case state.Disk != diskValid && isRecoverable:
			m.boundLostState(state, current)
		}
	})
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("fewer than %d other members have valid disks, so committed entries may be missing from all of them; "+
		"restore a member's current disk, or move the data directory of every member away and rebuild the metadata", founders.getQuorumSize())
}

// discardOtherHistory empties the log if the disk has taken part in a second group, whose terms and indexes may equal
// those of the group that has answered.
func (m *Member) discardOtherHistory(current poll) error {
	if current.countAnswers(func(answer handshake) bool { return answer.HasJoined && m.hasOtherHistory(answer.peerStatus) }) == 0 {
		return nil
	} else if m.snapshots.getPosition() != initialPosition {
		return errors.New("this member's snapshot may be from another history than the group's; move its data directory away")
	}
	m.log.reset(initialPosition)
	return m.log.write(m.log.rewriteFile)
}

// boundLostState assumes that the member has voted in the highest term of any peer and has acknowledged
// the most recent log. It starts a history of runs above every peer's record.
func (m *Member) boundLostState(state *memberState, current poll) {
	sequence := state.getRun().Sequence
	for _, answer := range current.answers {
		state.Term = max(state.Term, answer.Term)
		sequence = max(sequence, answer.recordedRun.Sequence)
	}
	state.VoteTerm, state.Vote = state.Term, ""
	state.Floor, state.LogEnd = getLaterPosition(state.Floor, current.getLatestLog()), position{}
	state.Committed, state.Rebuild = position{}, position{}
	state.GroupID, state.Members = current.listGroupIDs()[0], m.state.listFounders()
	state.Disk, state.IsCatchingUp, state.Runs = diskValid, true, []run{newRun(sequence)}
	clear(state.AnnouncedRuns)
	m.state.term.Store(state.Term)
	m.state.rebuild.Store(&position{})
}

func (m *Member) describePoll(current poll) string {
	peers := m.getKnownServers().Servers
	descriptions := make([]string, len(peers))
	for index := range peers {
		peer := peers[index].ID
		descriptions[index] = fmt.Sprintf("%s: unreachable (%v)", peer, current.failures[peer])
		if answer, ok := current.answers[peer]; ok {
			descriptions[index] = fmt.Sprintf("%s: disk %s, last index %d", peer, answer.Disk, answer.Last.Index)
		}
	}
	return strings.Join(descriptions, "; ")
}
