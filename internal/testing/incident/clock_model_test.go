package incident

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// clockModel draws faults of each machine's wall clock and of the processes. From the true time alone, it knows when the cluster can
// keep every key, and when it needs no operator.
type clockModel struct {
	clockFaults
	// errors has the error of each node's wall clock, and then that of the metadata leader's.
	errors []time.Duration
	// originError is the error of the clocks at the last start of all processes, less their jumps since the last confirmation.
	originError time.Duration
	// After a start with clocks that the stored time contradicts, hasFloor is set, and floorError is the least error of that time.
	hasFloor   bool
	floorError time.Duration
	// isWitness is set for each node that has run since it heard of the last origin.
	isWitness []bool
	cutNode   *sim.Node
}

// maxStoredTimeAge exceeds the age of the time that the metadata stores, and the tolerance of a comparison with it.
const maxStoredTimeAge = 70 * time.Second

func (m *clockModel) getWallError() time.Duration {
	return slices.Sorted(slices.Values(m.errors[:len(m.Nodes)]))[len(m.Nodes)/2]
}

func (m *clockModel) recordStep(format string, arguments ...any) {
	m.description += "\n" + fmt.Sprintf(format, arguments...)
}

// drawErrors gives all clocks, or a random subset, one error. No clock gets ahead while the origin is, since no time would then be a lower bound.
func (m *clockModel) drawErrors() []time.Duration {
	clockError, isShared := m.drawClockError(0, 0, 20*time.Second, 10*time.Minute, 2*time.Hour, 24*time.Hour, year), m.random.IntN(3) > 0
	if m.originError > 0 {
		clockError = min(clockError, 0)
	}
	errors := slices.Clone(m.errors)
	for index := range errors {
		if isShared || m.random.IntN(2) == 0 {
			errors[index] = clockError
		}
	}
	return errors
}

func (m *clockModel) setErrors(errors []time.Duration) {
	for index, node := range m.Nodes {
		node.ShiftWallClock(errors[index] - m.errors[index])
	}
	m.ShiftLeaderWallClock(errors[len(m.Nodes)] - m.errors[len(m.Nodes)])
	m.errors = errors
}

func (m *clockModel) electLeader() {
	m.ElectLeader()
	m.ShiftLeaderWallClock(m.errors[len(m.Nodes)])
	m.Run(2 * observationPeriod)
}

func (m *clockModel) startStoppedNodes() {
	for index, node := range m.Nodes {
		if !node.IsRunning() {
			node.Start()
			node.ShiftWallClock(m.errors[index])
			m.isWitness[index] = false
		}
	}
}

// connectAllNodes gives every node the leader's time.
func (m *clockModel) connectAllNodes() {
	m.Heal()
	m.cutNode = nil
	m.waitUntilHealthy()
	m.Run(2 * observationPeriod)
	m.isWitness = slices.Repeat([]bool{true}, len(m.Nodes))
}

func (m *clockModel) stepClocks() {
	errors, hasLeader := m.drawErrors(), m.random.IntN(3) > 0
	m.recordStep("clock errors %v, with a leader: %t", errors, hasLeader)
	if !hasLeader {
		m.DeposeLeader(0)
	}
	if m.setErrors(errors); !hasLeader {
		m.electLeader()
	}
	m.Run(2 * observationPeriod)
}

func (m *clockModel) toggleCut() {
	if m.cutNode != nil {
		m.recordStep("the cut ends")
		m.connectAllNodes()
		return
	}
	m.cutNode = m.Nodes[m.random.IntN(len(m.Nodes))]
	m.recordStep("node %d is cut off", m.cutNode.ID)
	m.cutFromMeta(m.cutNode)
	m.Run(observationPeriod)
}

// restartAllButOne restarts the leader and the other nodes with any clocks. The remaining node may miss some leaders.
func (m *clockModel) restartAllButOne() {
	if m.cutNode == nil {
		m.toggleCut()
	}
	errors, missedCount := m.errors, m.random.IntN(3)
	if m.isWitness[m.cutNode.ID] {
		errors = m.drawErrors()
	} else if slices.Max(errors) != slices.Min(errors) {
		return // The leader has not seen the median that the next one would start with.
	}
	m.recordStep("all but node %d restart with %v, and it misses %d leaders", m.cutNode.ID, errors, missedCount)
	m.DeposeLeader(0)
	m.cutPower(slices.DeleteFunc(slices.Clone(m.Nodes), func(node *sim.Node) bool { return node == m.cutNode })...)
	m.setErrors(errors)
	m.startStoppedNodes()
	for range missedCount {
		m.electLeader()
	}
	m.Heal()
	m.electLeader()
	m.connectAllNodes()
}

// restartAll cuts the power. The clocks keep their error, or all get another.
func (m *clockModel) restartAll() {
	m.connectAllNodes()
	outage, former := [...]time.Duration{time.Second, 5 * time.Minute}[m.random.IntN(2)], m.getWallError()
	errors := slices.Repeat([]time.Duration{former}, len(m.errors))
	if drawn := m.drawErrors()[0]; m.random.IntN(3) > 0 && (drawn-former+outage).Abs() > maxStoredTimeAge {
		errors = slices.Repeat([]time.Duration{drawn}, len(m.errors))
	}
	m.recordStep("an outage of %v, and a start with %v", outage, errors)
	m.DeposeLeader(0)
	m.cutPower(m.Nodes...)
	m.Run(outage)
	if change := errors[0] - former; change+outage < 0 {
		floorError := max(m.originError, former)
		if m.hasFloor {
			floorError = max(floorError, m.floorError)
		}
		m.hasFloor, m.floorError, m.originError = true, floorError-outage-maxStoredTimeAge, m.originError-outage
	} else {
		m.originError, m.floorError = m.originError+change, m.floorError+change
	}
	m.errors = errors
	m.startStoppedNodes()
	m.electLeader()
	m.connectAllNodes()
}

// correctClocks requires that right clocks end the dispute, unless those of the origin were wrong. An operator may then confirm them.
func (m *clockModel) correctClocks(mustConfirm bool) {
	m.recordStep("the clocks are corrected")
	m.setErrors(make([]time.Duration, len(m.errors)))
	m.Run(2 * observationPeriod)
	switch {
	case m.originError == 0 && !m.hasFloor:
		require.False(m.t, m.HasClockJump(), "every clock is right, and no operator is needed")
	case !m.HasClockJump():
	case mustConfirm || m.random.IntN(2) == 0:
		m.recordStep("an operator confirms them")
		m.confirmClockJump(0)
		if m.originError, m.hasFloor = 0, false; m.cutNode != nil {
			m.isWitness[m.cutNode.ID] = false
		}
		return
	default:
		return
	}
	m.originError, m.hasFloor = 0, false
}

// checkKeysWithinBounds makes the requests for which a time that the cluster knows is a bound of the true one, or for which it knows that none is.
func (m *clockModel) checkKeysWithinBounds() {
	if m.cutNode != nil {
		return
	}
	wallError := m.getWallError()
	if m.hasFloor && wallError < m.floorError || wallError >= 0 || !m.hasFloor && m.originError >= 0 {
		m.writeTimedKey()
	}
	if min(wallError, m.originError) <= 0 {
		m.checkKeys()
	}
}

func TestRandomClockFaultsExpireNoKeyEarlyAndNeedNoNeedlessOperator(t *testing.T) {
	const historyCount, stepCount = 6, 12
	histories := map[string]uint64{}
	for stream := range uint64(historyCount) {
		histories[fmt.Sprint(stream)] = stream
	}
	runVariants(t, sim.Options{}, histories, func(s *scenario, stream uint64) {
		m := &clockModel{clockFaults: clockFaults{scenario: s, random: rand.New(rand.NewPCG(s.seed, stream))}, errors: make([]time.Duration, len(s.Nodes)+1)}
		m.storeTrustedTime()
		m.connectAllNodes()
		steps := []func(){
			m.stepClocks, m.toggleCut, m.restartAllButOne, m.restartAll, func() { m.correctClocks(false) },
			func() {
				m.recordStep("an election")
				m.electLeader()
			},
		}
		for range stepCount {
			m.checkKeysWithinBounds()
			steps[m.random.IntN(len(steps))]()
		}
		m.connectAllNodes()
		m.correctClocks(true)
		m.checkKeys()
		short := s.writeExpiringKey(time.Second)
		s.Run(5 * time.Second)
		s.requireAbsent(short)
		for _, key := range m.keys {
			require.True(s.t, s.RouteRequest(wire.OperationGet, key.write.Key).IsOK())
		}
	})
}
