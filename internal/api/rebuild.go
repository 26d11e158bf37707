package api

import (
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Limits of a RebuildChange.
const (
	minDeadline, maxDeadline = time.Second, 30 * 24 * time.Hour
	maxLatencyFactor         = 1000
	minFixedRate             = 16 << 10
	// MaxFixedRate is a rate in bytes per second that no link reaches.
	MaxFixedRate = 1 << 40
)

// RebuildChange changes the rebuild's settings. A nil field keeps its value.
type RebuildChange struct {
	Paused        *bool          `json:"paused,omitempty"`
	Deadline      *time.Duration `json:"deadline_nanoseconds,omitempty"`
	LatencyFactor *float64       `json:"latency_factor,omitempty"`
	// FixedRate is each node's bytes per second, or 0 to let the controller find the rate.
	FixedRate *int64 `json:"fixed_rate,omitempty"`
}

// Validate returns an error that names a field outside its range.
func (c RebuildChange) Validate() error {
	switch {
	case c.Deadline != nil && (*c.Deadline < minDeadline || *c.Deadline > maxDeadline):
		return fmt.Errorf("the deadline is %v, expected %v to %v", *c.Deadline, minDeadline, maxDeadline)
	case c.LatencyFactor != nil && !(*c.LatencyFactor > 1 && *c.LatencyFactor <= maxLatencyFactor):
		return fmt.Errorf("the latency factor is %v, expected above 1 and at most %d", *c.LatencyFactor, maxLatencyFactor)
	case c.FixedRate != nil && *c.FixedRate != 0 && (*c.FixedRate < minFixedRate || *c.FixedRate > MaxFixedRate):
		return fmt.Errorf("the rate is %d bytes/s, expected %d to %d", *c.FixedRate, minFixedRate, MaxFixedRate)
	default:
		return nil
	}
}

// RebuildEstimate is the work of restoring three copies of every partition without some nodes.
type RebuildEstimate struct {
	Bytes           int64 `json:"bytes"`
	CopyCount       int   `json:"copies"`
	SingleCopyCount int   `json:"single_copy_partitions"`
	// Dead lists the partitions that would have no copy left. UnplacedCount copies have no node with room.
	Dead          []model.PartitionID `json:"dead_partitions"`
	UnplacedCount int                 `json:"unplaced_copies"`
	// LimitingNode has to send or receive the most: LimitingBytes.
	LimitingNode  string `json:"limiting_node"`
	LimitingBytes int64  `json:"limiting_node_bytes"`
	// Rate is the bytes per second of one node that Seconds assumes. RateSource is "fixed", "measured" (in the
	// last rebuild), "deadline" (the floor, so Seconds is an upper bound) or "given".
	Rate       int64   `json:"rate"`
	RateSource string  `json:"rate_source"`
	Seconds    float64 `json:"seconds"`
}

// SetRate makes the estimate assume rate, which is positive.
func (e *RebuildEstimate) SetRate(rate int64, source string) {
	e.Rate, e.RateSource, e.Seconds = rate, source, float64(e.LimitingBytes)/float64(rate)
}
