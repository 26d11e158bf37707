package model

import (
	"fmt"
	"strconv"
)

//msgp:vartuple RemoteMark HeldMark MarkHolder MarkedRun

// GrantID identifies one MarkHolder. It is nonzero, and never used again.
type GrantID uint64

// RemoteMark states that the log of the run that Grant belongs to was synced through LSN. LSN 0 is no mark.
// journal/remote-marks.md has the protocol.
type RemoteMark struct {
	Grant GrantID
	LSN   uint64
}

// HeldMark is another node's mark in the log of its holder.
type HeldMark struct {
	Mark RemoteMark
	// TailEpoch is that of the holder's identity.
	TailEpoch uint64
}

// MarkHolder is one run of a node that stores the marks of one run of another node.
type MarkHolder struct {
	Grant  GrantID
	Member Member
	Run    RunID
}

// MarkedRun is one run of a node with its mark holders. A stored MarkedRun is immutable.
type MarkedRun struct {
	Run        RunID
	Generation Generation
	Holders    []MarkHolder
	// End is the LSN at which the next start found the run's log to end, or 0 before that start has registered.
	End uint64
}

// MaxHolderCount bounds the setting mark_holders.
const MaxHolderCount = 4

// HolderCount is the setting mark_holders. With 3, over 80% of the partitions serve when half of the racks return from a
// site-wide power cut, instead of 50%. The default is 0, because holders raise the write p99 by more than 30%. Set it
// where that outage matters more than the latency (journal/remote-marks.md).
type HolderCount uint8

// String returns the count in decimal.
func (c HolderCount) String() string { return strconv.Itoa(int(c)) }

// MarshalText returns the form of String.
func (c HolderCount) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (c *HolderCount) UnmarshalText(text []byte) error {
	count, err := strconv.Atoi(string(text))
	if err != nil || count < 0 || count > MaxHolderCount {
		return fmt.Errorf("expected a count from 0 to %d, found %q", MaxHolderCount, text)
	}
	*c = HolderCount(count)
	return nil
}
