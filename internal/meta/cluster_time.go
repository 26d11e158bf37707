package meta

import (
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/clustertime"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	clockUpdateInterval = 100 * time.Millisecond
	// timeCommitInterval is the least time between two commits of the cluster time.
	timeCommitInterval = 20 * time.Millisecond
	// maxClockError is the error of a wall clock that raises an alarm. No delay of a heartbeat explains it.
	maxClockError = time.Minute
	// maxElectionRewind bounds how far an election sets the cluster time back.
	maxElectionRewind = time.Second
	// maxReadingDelay bounds how far late readings put the cluster time behind, and so how early a relative expiry passes.
	maxReadingDelay = 750 * time.Millisecond
)

// sentRenewals holds the latest renewals of one node, indexed by their sequence modulo its length.
type sentRenewals [4]struct {
	sequence uint64
	sentAt   time.Duration
}

func (r *sentRenewals) noteRenewal(sequence uint64, now time.Duration) {
	if renewal := &r[sequence%uint64(len(r))]; sequence != 0 {
		renewal.sequence, renewal.sentAt = sequence, now
	}
}

// isRecent reports whether a heartbeat that acknowledges the renewal sequence was certainly sent within maxReadingDelay.
func (r *sentRenewals) isRecent(sequence uint64, now time.Duration) bool {
	renewal := &r[sequence%uint64(len(r))]
	return sequence != 0 && renewal.sequence == sequence && now-renewal.sentAt <= maxReadingDelay
}

// timeState commits the cluster time when a node needs a later one, so a cluster without a due expiry stores nothing.
type timeState struct {
	clock clustertime.Clock
	// readings holds each node's last reported wall clock, and offsets the last one that was certainly not late. An offset
	// is a vote, so it ends when its node is down or a later reading contradicts it.
	readings, offsets map[model.NodeID]clustertime.Offset
	// memberReadings is indexed by name. needsMemberClocks is set while the racks' votes are not decisive.
	memberReadings    map[string]memberReading
	needsMemberClocks bool
	// latest is the upper median of the last votes, or that of the members' clocks if it is later. The leader's own clock joins a single vote.
	latest clustertime.Offset
	// awaited is the lowest expiry that one of waiting needs the committed time to pass, or 0.
	awaited                    model.ClusterTime
	waiting                    []*session
	nextUpdateAt, nextCommitAt time.Duration
}

func (l *Leader) startClusterTime() {
	l.time.offsets = make(map[model.NodeID]clustertime.Offset)
	l.time.readings = make(map[model.NodeID]clustertime.Offset)
	l.time.memberReadings = make(map[string]memberReading)
	l.handleTimeCommitted()
}

func (l *Leader) handleTimeReport(session *session, report wire.TimeReport, isRecent bool) {
	state := &l.time
	if report.WallTime != 0 {
		state.readings[session.node] = time.Duration(report.WallTime) - l.now
	}
	if report.WallTime != 0 && isRecent {
		state.offsets[session.node] = state.readings[session.node]
	} else if (state.readings[session.node] - state.offsets[session.node]).Abs() > clustertime.Tolerance {
		delete(state.offsets, session.node)
	}
	switch {
	case report.Awaited == 0:
	case l.state.Time.HasPassed(report.Awaited):
		l.scheduleAssignment(session)
	default:
		if state.awaited == 0 || report.Awaited < state.awaited {
			state.awaited = report.Awaited
		}
		if !slices.Contains(state.waiting, session) {
			state.waiting = append(state.waiting, session)
		}
	}
}

// advanceClusterTime follows the wall clocks, and proposes the time once it has passed an awaited expiry.
func (l *Leader) advanceClusterTime() {
	state := &l.time
	if len(state.readings) > 0 && l.now >= state.nextUpdateAt {
		maps.DeleteFunc(state.offsets, func(node model.NodeID, _ clustertime.Offset) bool { return !l.getSession(node).isLive() })
		own := l.getOwnOffset()
		votes := l.listClockVotes(own)
		state.clock.Update(votes, own)
		if len(votes) < 2 {
			votes = append(votes, own)
		}
		_, state.latest = clustertime.GetMedians(votes)
		if members := l.listMemberClocks(math.MaxInt64); len(members) > 0 { // A late reading is still a lower bound.
			_, upper := clustertime.GetMedians(members)
			state.latest = max(state.latest, upper)
		}
		state.nextUpdateAt = l.now + clockUpdateInterval
	}
	current := state.clock.GetTime(l.now)
	// The next leader can derive a time that is ahead of the wall clocks only from the last commit.
	isUnrecoverable := state.clock.IsAgreed() && min(state.clock.GetLead(l.now), l.now-state.nextCommitAt) > maxElectionRewind
	if (current.HasPassed(state.awaited) || isUnrecoverable) && l.now >= state.nextCommitAt && !l.halted {
		l.command.Time, state.awaited, state.nextCommitAt = max(l.command.Time, current), 0, l.now+timeCommitInterval
		state.clock.NoteCommitted(current, l.now)
	}
}

// handleTimeCommitted sends the time to the nodes that have asked. One that needs a later time asks again.
func (l *Leader) handleTimeCommitted() {
	if l.state.Time > l.time.clock.GetTime(l.now) { // It is that of an earlier leader, or of a restored archive.
		l.time.clock.NoteCommitted(l.state.Time, l.now)
	}
	for _, session := range l.time.waiting {
		l.scheduleAssignment(session)
	}
	l.time.waiting = l.time.waiting[:0]
}

func (l *Leader) getTimeAssignment(node model.NodeID) wire.TimeAssignment {
	assignment := wire.TimeAssignment{Committed: l.state.Time}
	if l.time.clock.IsAgreed() {
		assignment.Current, assignment.Lead = l.time.clock.GetTime(l.now), model.ClusterTime(l.time.clock.GetLead(l.now).Milliseconds())
		assignment.Lag = model.ClusterTime(l.time.clock.GetLag(l.now).Milliseconds())
	} else {
		assignment.Provisional = l.getProvisionalTime(node)
		if reading, isKnown := l.time.readings[node]; isKnown && l.time.latest-reading > clustertime.Tolerance {
			assignment.Latest = model.ClusterTime((l.now + l.time.latest).Milliseconds())
		}
	}
	return assignment
}

// getProvisionalTime returns wire.TimeAssignment.Provisional. It only dates entries, so it counts clocks that may not be independent.
func (l *Leader) getProvisionalTime(node model.NodeID) model.ClusterTime {
	reading, isKnown := l.time.readings[node]
	if !isKnown {
		return 0
	}
	own := l.getOwnOffset()
	offsets := []clustertime.Offset{own}
	if (reading - own).Abs() <= clustertime.Tolerance {
		if !l.time.isOutvoted(reading) {
			return 0
		}
		offsets = nil // The leader may share the node's clock.
	}
	lower, upper := clustertime.GetMedians(slices.AppendSeq(offsets, maps.Values(l.time.readings)))
	if median := min(max(own, lower), upper); (reading - median).Abs() > clustertime.Tolerance {
		return model.ClusterTime((l.now + median).Milliseconds())
	}
	return 0
}

// isOutvoted reports whether most readings differ from reading by more than their delay explains.
func (s *timeState) isOutvoted(reading clustertime.Offset) bool {
	agreeingCount := 0
	for _, other := range s.readings {
		if other-reading <= clustertime.Tolerance && reading-other <= maxClockError {
			agreeingCount++
		}
	}
	return 2*agreeingCount < len(s.readings)
}

// getCorrectedWallTime replaces the leader's wrong wall clock by the median one, as a node does for its entries. The times of
// seals, events and loss reports are compared with those of entries.
func (l *Leader) getCorrectedWallTime() int64 {
	state, wallTime := &l.time, l.driver.GetWallTime()
	own := time.Duration(wallTime) - l.driver.Now()
	var clockError time.Duration
	if state.clock.IsAgreed() {
		clockError = state.clock.GetError(own)
	} else if state.isOutvoted(own) {
		lower, upper := clustertime.GetMedians(slices.AppendSeq([]clustertime.Offset{own}, maps.Values(state.readings)))
		clockError = own - min(max(own, lower), upper)
	}
	if clockError.Abs() > clustertime.Tolerance {
		return wallTime - int64(clockError)
	}
	return wallTime
}

// getLatestWallTime bounds the times of lost writes. The clocks that outvote the leader's may have become slow since those writes.
func (l *Leader) getLatestWallTime() int64 {
	return max(l.driver.GetWallTime(), l.getCorrectedWallTime())
}

func (l *Leader) getOwnOffset() clustertime.Offset {
	return time.Duration(l.driver.GetWallTime()) - l.driver.Now()
}

// listClockVotes returns the median wall clock of the live nodes of each rack, or of each machine in a cluster of one rack.
// If those are not decisive, the members vote too. If all members are on one machine, its clock joins the only possible vote,
// unless a node of that vote is on the same machine.
func (l *Leader) listClockVotes(own clustertime.Offset) (votes []clustertime.Offset) {
	groups, liveGroups := make(map[string][]clustertime.Offset), make(map[string]bool)
	var addresses []string
	for _, session := range l.sessions {
		if !session.mayBeAlive() {
			continue
		}
		address := &l.state.GetNode(session.node).Address
		group := address.Rack
		if !l.hasOtherRack(group) {
			group = getMachine(address.Address)
		}
		liveGroups[group] = true
		if offset, isKnown := l.time.offsets[session.node]; isKnown && session.isLive() {
			groups[group], addresses = append(groups[group], offset), append(addresses, address.Address)
		}
	}
	votes = clustertime.ListVotes(slices.Collect(maps.Values(groups)))
	l.time.needsMemberClocks = !clustertime.IsDecisive(votes) && l.hasMembersOnTwoMachines()
	if isOnlyRack := len(votes) == 1 && len(liveGroups) == 1; l.time.needsMemberClocks {
		votes = l.addMemberVotes(votes, isOnlyRack)
	} else if isOnlyRack && !slices.ContainsFunc(addresses, l.isOnMemberMachine) {
		votes = append(votes, own)
	}
	return votes
}

func (l *Leader) hasOtherRack(rack string) bool {
	return slices.ContainsFunc(l.state.Nodes, func(node metastate.NodeRecord) bool {
		return node.Address.Name != "" && !node.Decommissioned && node.Address.Rack != rack
	})
}

func (l *Leader) isOnMemberMachine(address string) bool {
	return slices.ContainsFunc(l.file.Metas, func(member config.Meta) bool { return getMachine(member.Address) == getMachine(address) })
}

// getMachine returns the host of address. Each process of a local cluster stands for a machine of its own.
func getMachine(address string) string {
	separator := strings.LastIndexByte(address, ':')
	if parsed, _ := netip.ParseAddrPort(address); separator < 0 || parsed.Addr().IsLoopback() {
		return address
	}
	return address[:separator]
}

func (l *Leader) listClockConditions() (conditions []api.Condition) {
	clock := &l.time.clock
	addCondition := func(subject, format string, difference time.Duration) {
		if difference.Abs() > maxClockError {
			conditions = append(conditions, api.NewCondition(api.ConditionClockWrong, subject, fmt.Sprintf(format, difference.Round(time.Second))))
		}
	}
	format := "the wall clock differs by %v from another, and no third one decides; until then, writes with a relative expiry are refused"
	if clock.IsAgreed() {
		format = "the wall clock differs by %v from the others, and is ignored; a second wrong one can make keys expire early"
		addCondition(api.SubjectCluster, "the cluster time is %v ahead of the wall clocks, so absolute expiries pass that much early", clock.GetLead(l.now))
	}
	for _, session := range l.sessions {
		if offset, isKnown := l.time.offsets[session.node]; isKnown && session.isLive() {
			addCondition(l.GetNodeName(session.node), format, clock.GetError(offset))
		}
	}
	return conditions
}
