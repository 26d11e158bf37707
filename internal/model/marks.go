package model

import (
	"cmp"
	"fmt"
	"strconv"
	"time"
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
	Content   MarkContent
}

// MarkHolder is one run of a node that stores the marks of one run of another node.
type MarkHolder struct {
	Grant  GrantID
	Member Member
	Run    RunID
	// IsPinged is set if the holder counts towards LostHolderCount.
	IsPinged bool
}

// A run that gets no renewals pings its holders. Without a lease or a renewal in the last HolderPingTimeout, it confirms no read
// while LostHolderCount holders have echoed no ping of that period. So the fences of as many holders end the reads, like the
// writes, of a run that the metadata leader cannot reach (journal/holder-pings.md).
const (
	LostHolderCount   = 2
	HolderPingTimeout = 5 * time.Second
)

// MarkedRun is one run of a node with its mark holders. A stored MarkedRun is immutable.
type MarkedRun struct {
	Run        RunID
	Generation Generation
	Holders    []MarkHolder
	// End is the LSN at which the next start found the run's log to end, or 0 before that start has registered.
	End uint64
	// PeerRuns lists the runs that were in a write set with this one when it had ended.
	PeerRuns []RunID
	// ReadOnlyRun is the last of the read-only runs that have followed Run. They leave its log unchanged, so their successor
	// finds End.
	ReadOnlyRun RunID
}

// HolderCount is the setting mark_holders: the most holders that a node takes. Within it, a node takes as many as its
// cluster's racks and zones require (journal/mark-holder-choice.md). 0 turns remote marks off.
type HolderCount uint8

const (
	// MaxHolderCount bounds the setting, and DefaultHolderCount is that of a new cluster.
	MaxHolderCount     = 6
	DefaultHolderCount = MaxHolderCount
	// zeroHolderOverride stands for 0 in the argument of Settings.ApplyOverrides.
	zeroHolderOverride = MaxHolderCount + 1
)

// ToOverride returns the value with which Settings.ApplyOverrides assigns c, also if that is 0.
func (c HolderCount) ToOverride() HolderCount { return cmp.Or(c, zeroHolderOverride) }

// IsZero makes the YAML encoder omit the default, instead of 0.
func (c HolderCount) IsZero() bool { return c == DefaultHolderCount }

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
