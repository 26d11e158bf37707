package sim

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

// expiryTolerance is how early a key may expire: a new leader's first readings of the wall clocks are that old.
const expiryTolerance = 100 * time.Millisecond

// wallClockState follows the jumps of the wall clocks.
type wallClockState struct {
	// offset is the error that all of them share, across restarts.
	offset time.Duration
	// lastShifted is the last process whose own clock has jumped, or nil.
	lastShifted *process
	worst       history.Clocks
	// followers is the argument of SetFollowerClocks.
	followers          []FollowerClock
	isPollingFollowers bool
}

func (p *process) shiftWallClock(offset time.Duration) {
	state := &p.cluster.wallClocks
	p.cluster.countFault("wall clock jump", p.address)
	if last := state.lastShifted; last != nil && last != p {
		state.worst = history.ManyClocksWrong
	}
	p.wallOffset, state.lastShifted, state.worst = p.wallOffset+offset, p, max(state.worst, history.OneClockWrong)
}

// ShiftWallClock makes the running node's wall clock jump.
func (n *Node) ShiftWallClock(offset time.Duration) {
	if n.run != nil {
		n.run.shiftWallClock(offset)
	}
}

// ShiftLeaderWallClock makes the metadata leader's wall clock jump.
func (c *Cluster) ShiftLeaderWallClock(offset time.Duration) {
	if c.meta.leader != nil {
		c.meta.leader.shiftWallClock(offset)
	}
}

// ShiftAllWallClocks makes the wall clock of every present and later process jump.
func (c *Cluster) ShiftAllWallClocks(offset time.Duration) {
	c.countFault("jump of all wall clocks", offset)
	c.wallClocks.offset, c.wallClocks.worst = c.wallClocks.offset+offset, history.ManyClocksWrong
}

// synchronizeWallClocks corrects every clock but a single wrong one of the leader.
func (c *Cluster) synchronizeWallClocks() {
	c.wallClocks.offset = 0
	for _, node := range c.Nodes {
		if node.run != nil {
			node.run.wallOffset = 0
		}
	}
}

// GetTrueWallTime returns what a correct wall clock shows, in Unix nanoseconds.
func (c *Cluster) GetTrueWallTime() int64 { return wallClockOrigin + int64(c.now) }

// isTrueTime reports whether trusted, which may be nil, is right and contradicts no stored time.
func (c *Cluster) isTrueTime(trusted *model.TrustedTime) bool {
	return trusted != nil && !trusted.HasFloor &&
		(time.Duration(trusted.Time)*time.Millisecond-time.Duration(c.GetTrueWallTime())).Abs() <= model.MaxFollowedStep
}

// HasClockJump reports whether the leader's status has api.ConditionClockJumped.
func (c *Cluster) HasClockJump() bool {
	return c.GetLeader() != nil && slices.ContainsFunc(c.GetLeader().GetStatus().Conditions, func(condition api.Condition) bool {
		return condition.Kind == api.ConditionClockJumped
	})
}

// ConfirmClockJump is `salvor clock confirm` on a machine whose clock is wrong by clockError.
func (c *Cluster) ConfirmClockJump(clockError time.Duration) (api.ClockJump, error) {
	return RunCommand(c, c.newClockConfirmation(clockError))
}

func (c *Cluster) newClockConfirmation(clockError time.Duration) func(*meta.Leader, func(api.ClockJump, error)) {
	return func(leader *meta.Leader, done func(api.ClockJump, error)) {
		leader.ConfirmClockJump(time.Unix(0, c.GetTrueWallTime()).Add(clockError), done)
	}
}

// confirmClockJumpsRepeatedly answers the alarm that follows a correction of the clocks, but not while a node runs that has known the
// true time. A new leader raises it only once the clocks have agreed, which may be after the partitions are healthy.
func (c *Cluster) confirmClockJumpsRepeatedly() {
	hasWitness := slices.ContainsFunc(c.Nodes, func(node *Node) bool { return node.run != nil && node.run.isTimeWitness })
	if !hasWitness && c.HasClockJump() {
		StartCommand(c, c.newClockConfirmation(0), func(api.ClockJump, error) {})
	}
	c.After(200*time.Millisecond, c.confirmClockJumpsRepeatedly)
}
