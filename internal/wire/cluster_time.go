package wire

import "github.com/pinecrest-freight/salvor/internal/model"

//msgp:vartuple TimeReport TimeAssignment

// TimeReport is the part of a Heartbeat that concerns the cluster time.
type TimeReport struct {
	// WallTime is the node's wall clock in Unix nanoseconds.
	WallTime int64
	// Awaited is the lowest expiry that the node needs the committed time to pass, or 0.
	Awaited                         model.ClusterTime
	FormerTrusted, FormerTrustedAge model.RetiredNumber
	// Trusted continues the run's TimeAssignment.Trusted of the highest rank, or is nil.
	Trusted *model.TrustedTime
}

// TimeAssignment is the part of an Assignment that concerns the cluster time.
type TimeAssignment struct {
	// Committed is the time that is stored at the Assignment's revision.
	Committed model.ClusterTime
	// Current is the time by the wall clocks, which is at least what the leader would commit now, or 0 while too few wall clocks agree.
	Current model.ClusterTime
	// Lead is the milliseconds by which Current is ahead of the median wall clock.
	Lead model.ClusterTime
	// Provisional is the median of all wall clocks so far, while Current is 0, for a node whose own they contradict. Otherwise it is 0.
	Provisional model.ClusterTime
	// Latest is the latest time that the wall clocks leave possible, while Current is 0, for a node whose own is behind it. Otherwise it is 0.
	Latest model.ClusterTime
	// Lag is the milliseconds by which Current is behind the upper median of the wall clocks, at most 2 s, or behind the time before a jump
	// back. A time to live starts that much later.
	Lag           model.ClusterTime
	FormerTrusted model.RetiredNumber
	// RefusesTimeToLive is set while such a jump could lengthen a time to live by too much, or shorten it.
	RefusesTimeToLive bool
	// Disputed is the milliseconds by which such a jump puts Current ahead of what the leader would commit. While Current is 0, it is the most
	// by which one may put the node's entries ahead.
	Disputed model.ClusterTime
	// Trusted is the time without unconfirmed jumps of the wall clocks, or nil until the leader has the node's own.
	Trusted *model.TrustedTime
}
