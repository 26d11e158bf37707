package sim

import "time"

// StopMonotonicClock takes duration from the monotonic clock of a node that was paused for that long, as a hypervisor does that
// stops the clocks of its guest. That is outside the fault model.
func (n *Node) StopMonotonicClock(duration time.Duration) {
	n.cluster.countFault("stopped monotonic clock", n.Address())
	n.run.startedAt += duration
}

// StopLeaderMonotonicClock pauses the metadata leader with its monotonic clock, and returns once it has resumed.
func (c *Cluster) StopLeaderMonotonicClock(duration time.Duration) {
	c.PauseLeader(duration)
	c.Run(duration - time.Microsecond)
	c.meta.leader.startedAt += duration - time.Microsecond
	c.Run(time.Microsecond)
}
