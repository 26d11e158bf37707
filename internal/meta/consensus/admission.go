package consensus

import (
	"fmt"
	"maps"
)

// getOfferedID returns the ID under which this run can become a new server, or "" once it has joined.
func (m *Member) getOfferedID() string {
	if m.hasJoined.Load() {
		return ""
	}
	return newServerID(m.config.Name, m.state.getSaved().getRun())
}

// needsNewID reports whether the disk may be unable to serve under its own ID.
func (m *Member) needsNewID() bool {
	return !m.hasJoined.Load() && (m.state.getSaved().Disk != diskValid || m.hasAddressChanged() || m.isSoleVoterBelowFloor())
}

// isSoleVoterBelowFloor reports whether the member has lost entries, and knows of no other voter that could supply them.
func (m *Member) isSoleVoterBelowFloor() bool {
	return m.isBelowFloor() && len(m.listOtherVoters()) == 0
}

// isAdmittedBy reports whether answer is from a member of a group whose configuration has this run as a new server.
func (m *Member) isAdmittedBy(answer handshake) bool {
	return answer.HasJoined && answer.configuration.hasServer(m.getOfferedID())
}

// acceptAdmission makes the disk that of a new server if an answer of current admits it. No vote or acknowledgement
// has been given under that ID, so nothing is lost, and no other peer has to answer.
func (m *Member) acceptAdmission(current poll) (isAdmitted bool, err error) {
	id, admitting := m.getOfferedID(), poll{answers: maps.Clone(current.answers)}
	maps.DeleteFunc(admitting.answers, func(_ string, answer handshake) bool { return !m.isAdmittedBy(answer) })
	if len(admitting.answers) == 0 || m.isForked.Load() {
		return false, nil
	}
	if err := m.discardOtherHistory(admitting); err != nil {
		return false, err
	}
	if err := m.state.update(func(state *memberState) {
		state.ServerID, state.Address, state.Floor = id, m.config.Address, position{}
		state.Term = max(state.Term, m.log.getLast().Term)
		m.boundLostState(state, admitting)
	}); err != nil {
		return false, fmt.Errorf("store the server ID %s: %w", id, err)
	}
	m.config.Logger.Info("admitted to the metadata group as a new server", "server", id)
	return true, nil
}
