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

// poll is the outcome of one handshake with each peer.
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

func isDiskValid(answer handshake) bool { return answer.Disk == diskValid }

func hasJoined(answer handshake) bool { return answer.HasJoined }

// pollPeers retries a handshake with each peer. It returns when all have answered, after pollTimeout,
// or majorityTimeout after the valid disks that answered form a majority with this member.
func (m *Member) pollPeers(ctx context.Context, majorityTimeout time.Duration) poll {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	result := poll{answers: map[string]handshake{}, failures: map[string]error{}}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, peer := range m.peers {
		group.Go(func() {
			retryUntil(ctx, urgentRetryDelay, func() bool {
				stream, answer, err := m.dialPeer(ctx, peer, false)
				mutex.Lock()
				defer mutex.Unlock()
				if err != nil {
					// The end of the poll explains nothing, and no failure withdraws errCopy.
					if last := result.failures[peer]; errors.Is(err, errCopy) || last == nil || ctx.Err() == nil && !errors.Is(last, errCopy) {
						result.failures[peer] = err
					}
					return false
				}
				stream.Close()
				result.answers[peer] = answer
				delete(result.failures, peer)
				if result.countAnswers(isDiskValid)+1 >= m.quorumSize {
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
	if len(m.peers) == 0 && m.isBelowFloor() {
		// The library would elect a sole member without any RPC that this package could refuse.
		m.config.Logger.Error("no metadata leader: the only member has lost committed entries; rebuild the metadata",
			"last_index", m.log.getLast().Index, "required_index", m.state.getSaved().Floor.Index)
		<-m.ctx.Done()
		return false
	}
	var previous poll
	// refusingPeers holds the peers that have taken this run for a copy, and have not accepted it since.
	refusingPeers := map[string]bool{}
	start := time.Now()
	return retryUntil(m.ctx, urgentRetryDelay, func() bool {
		var current poll
		var reason string
		if m.state.getSaved().Disk != diskValid {
			current = m.pollPeers(m.ctx, pollTimeout)
			reason = m.validateDisk(previous, current)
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
			if len(refusingPeers) > 0 {
				reason = "another process runs as this member"
			} else if m.isForked.Load() {
				reason = forkAdvice
			} else if m.hasAddressChanged() && len(current.answers) < len(m.peers) {
				reason = fmt.Sprintf("this member's address has changed from %s to %s, so every other member must reach it there",
					m.state.getSaved().Address, m.config.Address)
			} else if current.countAnswers(isDiskValid)+1 >= m.quorumSize && m.markJoined() {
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

// markJoined sets hasJoined unless a handshake has found the disk to be stale. It first stores the
// configured members, so a disk that has exchanged Raft RPCs in a grown group never returns to the smaller one.
func (m *Member) markJoined() bool {
	if m.state.update(func(state *memberState) { state.Members, state.Address = m.config.Members, m.config.Address }) != nil {
		return false
	}
	m.state.writeMutex.Lock()
	defer m.state.writeMutex.Unlock()
	m.hasJoined.Store(m.ctx.Err() == nil && m.state.getSaved().Disk == diskValid && !m.isForked.Load())
	return m.hasJoined.Load()
}

// validateDisk makes any other disk valid if two consecutive polls allow it, and otherwise
// returns the reason why not.
//
// The member may have voted for any peer, or acknowledged an entry to any peer, so every peer must
// answer. A quorum of them must have joined: it then shares a member with every quorum that counted
// this one. The same runs must have answered the previous poll, so that a peer that has lost its state
// too had stopped before any of the current answers.
func (m *Member) validateDisk(previous, current poll) string {
	if len(current.answers) < len(m.peers) {
		return "this member's disk is empty, stale or incomplete, so every other member must be reachable"
	}
	groupIDs := current.listGroupIDs()
	if len(groupIDs) > 1 {
		return "the other members' disks belong to different groups"
	}
	isGroupEmpty := current.countAnswers(func(answer handshake) bool { return answer.Disk == diskEmpty }) == len(m.peers)
	isRepeated := maps.EqualFunc(previous.answers, current.answers, func(a, b handshake) bool { return a.Run == b.Run })
	isRecoverable := isRepeated && current.countAnswers(hasJoined) >= m.quorumSize
	if isRecoverable && current.countAnswers(func(answer handshake) bool { return answer.HasJoined && m.hasOtherHistory(answer.peerStatus) }) > 0 {
		// The disk has taken part in a second group, whose terms and indexes may equal those of this one.
		if m.snapshots.getPosition() != initialPosition {
			return "this member's snapshot may be from another history than the group's; move its data directory away"
		}
		m.log.reset(initialPosition)
		if err := m.log.write(m.log.rewriteFile); err != nil {
			return err.Error()
		}
	}
	err := m.state.update(func(state *memberState) {
		switch {
		case state.Disk == diskEmpty && isGroupEmpty:
			// Members that create the group at the same time compute the same identifier.
			state.Disk, state.GroupID = diskValid, state.DiskID
			for peer, answer := range current.answers {
				state.PeerRuns[peer], state.GroupID = answer.Run, state.GroupID+answer.DiskID
			}
		case state.Disk != diskValid && isRecoverable:
			boundLostState(state, current)
			state.GroupID = groupIDs[0]
			m.state.term.Store(state.Term)
			m.state.rebuild.Store(&position{})
		}
	})
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("fewer than %d other members have valid disks, so committed entries may be missing from all of them; "+
		"restore a member's current disk, or move the data directory of every member away and rebuild the metadata", m.quorumSize)
}

// boundLostState assumes that the member has voted in the highest term of any peer and has acknowledged
// the most recent log. It starts a history of runs above every peer's record.
func boundLostState(state *memberState, current poll) {
	sequence := state.getRun().Sequence
	for _, answer := range current.answers {
		state.Term = max(state.Term, answer.Term)
		sequence = max(sequence, answer.recordedRun.Sequence)
	}
	state.VoteTerm, state.Vote = state.Term, ""
	state.Floor, state.LogEnd = getLaterPosition(state.Floor, current.getLatestLog()), position{}
	state.Committed, state.Rebuild = position{}, position{}
	state.Disk, state.IsCatchingUp, state.Runs = diskValid, true, []run{newRun(sequence)}
	clear(state.AnnouncedRuns)
}

func (m *Member) describePoll(current poll) string {
	descriptions := make([]string, len(m.peers))
	for index, peer := range m.peers {
		descriptions[index] = fmt.Sprintf("%s: unreachable (%v)", peer, current.failures[peer])
		if answer, ok := current.answers[peer]; ok {
			descriptions[index] = fmt.Sprintf("%s: disk %s, last index %d", peer, answer.Disk, answer.Last.Index)
		}
	}
	return strings.Join(descriptions, "; ")
}
