package sim

import "time"

const followerClockInterval = 200 * time.Millisecond

// FollowerClock is the wall clock of a metadata member that does not lead.
type FollowerClock struct {
	// Error is how far the clock is ahead, and Delay how long each reading takes to reach the leader.
	Error, Delay time.Duration
}

// SetFollowerClocks sets the clocks that answer every leader. The leader is the first member of SetMemberFile, and clocks
// belong to the next ones.
func (c *Cluster) SetFollowerClocks(clocks ...FollowerClock) {
	state := &c.wallClocks
	if state.followers = clocks; !state.isPollingFollowers {
		state.isPollingFollowers = true
		c.pollMemberClocks()
	}
}

func (c *Cluster) pollMemberClocks() {
	c.After(followerClockInterval, c.pollMemberClocks)
	process, leader := c.meta.leader, c.GetLeader()
	if leader == nil || process.paused || !leader.NeedsMemberClocks() {
		return
	}
	members := c.meta.file.Metas
	leader.HandleMemberClock(members[0].Name, process.GetWallTime(), nil, process.Now())
	for index, follower := range c.wallClocks.followers {
		wallTime := wallClockOrigin + int64(c.now+c.wallClocks.offset+follower.Error-follower.Delay)
		leader.HandleMemberClock(members[index+1].Name, wallTime, nil, process.Now()-follower.Delay)
	}
}
