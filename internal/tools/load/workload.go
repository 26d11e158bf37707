// Package load sends a parcel-tracking workload to a cluster, measures it, and records its history.
//
// The load is open-loop: each operation has a scheduled time that does not depend on any response, and
// its latency counts from that time. A value is text that identifies its put and verifies itself:
//
//	0        16         32     40
//	+--------+----------+------+---------------------------------------+
//	| writer | sequence | size | filler that the first 40 bytes select |    numbers are hexadecimal
//	+--------+----------+------+---------------------------------------+
package load

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

// Limits of a Workload.
const (
	maxRate           = 100_000_000
	maxKeyCount       = 1 << 30
	maxKeyspaceLength = 256
	maxBurstFactor    = 1000
	// maxEventSize lets one transaction read a whole parcel.
	maxEventSize = model.MaxTransactionReadSize / scansPerParcel / 2
)

// zipfOffset is v in P(rank) ~ (v + rank)^-skew. At the default skew, the busiest key of a million gets 2%.
const zipfOffset = 8

// Workload describes the operations to send.
type Workload struct {
	// Rate is in operations per second.
	Rate     int `yaml:"rate"`
	KeyCount int `yaml:"keys"`
	// Skew is the Zipf exponent, above 1, or 0 for uniform keys.
	Skew float64 `yaml:"skew"`
	// HotShare is the share of operations that go to one key, in addition to its Zipf share.
	HotShare float64 `yaml:"hot_share"`
	// ReadShare and DeleteShare are shares of all operations. The rest are puts.
	ReadShare   float64 `yaml:"read_share"`
	DeleteShare float64 `yaml:"delete_share"`
	ValueSize   int     `yaml:"value_size"`
	// ConditionalShare is the share of operations that exercise conditions and expiry, on keys of their own. The other
	// shares apply to the rest.
	ConditionalShare float64 `yaml:"conditional_share"`
	// ParcelShare is the share of operations that are transactions on parcels and counters, which have keys of their own. ReadShare
	// and the sizes apply to them too.
	ParcelShare float64 `yaml:"parcel_share"`
	// LargeShare is the share of puts whose value has LargeValueSize bytes instead.
	LargeShare     float64 `yaml:"large_share"`
	LargeValueSize int     `yaml:"large_value_size"`
	// BurstFactor, if above 1, makes the rate of the first tenth of each second that many times the rate of the rest.
	BurstFactor float64 `yaml:"burst_factor"`
	// Timeout bounds each operation.
	Timeout time.Duration `yaml:"timeout"`
}

// DefaultWorkload returns the workload of a command or scenario that sets no parameter.
func DefaultWorkload() Workload {
	return Workload{Rate: 5000, KeyCount: 100_000, Skew: 1.1, ReadShare: 0.3, DeleteShare: 0.02, ValueSize: 256, Timeout: 5 * time.Second}
}

// Validate returns an error that names each parameter outside its range.
func (w Workload) Validate() error {
	var failures []error
	check := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			failures = append(failures, fmt.Errorf(format, arguments...))
		}
	}
	check(w.Rate >= 1 && w.Rate <= maxRate, "rate is %d, expected 1 to %d", w.Rate, maxRate)
	check(w.KeyCount >= 1 && w.KeyCount <= maxKeyCount, "key count is %d, expected 1 to %d", w.KeyCount, maxKeyCount)
	check(w.Skew == 0 || w.Skew > 1 && w.Skew <= 10, "skew is %v, expected 0, or above 1 and at most 10", w.Skew)
	check(w.HotShare >= 0 && w.HotShare <= 1, "hot share is %v, expected 0 to 1", w.HotShare)
	check(w.ConditionalShare >= 0 && w.ConditionalShare <= 1, "conditional share is %v, expected 0 to 1", w.ConditionalShare)
	check(w.ParcelShare >= 0 && w.ParcelShare <= 1, "parcel share is %v, expected 0 to 1", w.ParcelShare)
	check(w.ParcelShare == 0 || w.ValueSize <= maxEventSize && (w.LargeShare == 0 || w.LargeValueSize <= maxEventSize),
		"value size is %d and large value size is %d, expected at most %d with a parcel share", w.ValueSize, w.LargeValueSize, maxEventSize)
	check(w.ReadShare >= 0 && w.DeleteShare >= 0 && w.ReadShare+w.DeleteShare <= 1,
		"read share is %v and delete share is %v, expected each at least 0 and their sum at most 1", w.ReadShare, w.DeleteShare)
	check(w.ValueSize >= valueHeaderSize && w.ValueSize <= model.MaxValueSize,
		"value size is %d, expected %d to %d", w.ValueSize, valueHeaderSize, model.MaxValueSize)
	check(w.LargeShare >= 0 && w.LargeShare <= 1, "large share is %v, expected 0 to 1", w.LargeShare)
	check(w.LargeShare == 0 || w.LargeValueSize >= valueHeaderSize && w.LargeValueSize <= model.MaxValueSize,
		"large value size is %d, expected %d to %d", w.LargeValueSize, valueHeaderSize, model.MaxValueSize)
	check(w.BurstFactor == 0 || w.BurstFactor >= 1 && w.BurstFactor <= maxBurstFactor,
		"burst factor is %v, expected 0, or 1 to %d", w.BurstFactor, maxBurstFactor)
	check(w.Timeout > 0, "timeout is %v, expected a positive duration", w.Timeout)
	return errors.Join(failures...)
}

// GetMeanValueSize returns the mean bytes of a put's value.
func (w Workload) GetMeanValueSize() int {
	return w.ValueSize + int(w.LargeShare*float64(w.LargeValueSize-w.ValueSize))
}

// getValueSize returns the size of the value of the session's put with the given number.
func (w Workload) getValueSize(number uint64) int {
	if w.LargeShare > 0 && rand.New(rand.NewPCG(number, number)).Float64() < w.LargeShare {
		return w.LargeValueSize
	}
	return w.ValueSize
}

// getScheduleOffset returns the nanoseconds from the start of the schedule to the operation at index.
func (w Workload) getScheduleOffset(index int) int64 {
	const burstSeconds = 0.1
	factor := max(w.BurstFactor, 1)
	// Stretched by factor, a burst has the rate of the rest of its second.
	stretched := float64(index%w.Rate) / float64(w.Rate) * (1 + (factor-1)*burstSeconds)
	return int64(index/w.Rate)*1e9 + int64(1e9*max(stretched/factor, stretched-(factor-1)*burstSeconds))
}

// picker draws operations from a workload.
type picker struct {
	workload Workload
	random   *rand.Rand
	// zipf is nil for uniform keys.
	zipf         *rand.Zipf
	recentWrites []retainedWrite
}

func newPicker(workload Workload, seed, stream uint64) picker {
	random := rand.New(rand.NewPCG(seed, stream))
	return picker{workload, random, rand.NewZipf(random, workload.Skew, zipfOffset, uint64(workload.KeyCount-1)), make([]retainedWrite, recentWriteCount)}
}

func (p picker) pickKeyIndex() int {
	switch {
	case p.random.Float64() < p.workload.HotShare:
		return 0
	case p.zipf == nil:
		return p.random.IntN(p.workload.KeyCount)
	}
	return int(p.zipf.Uint64())
}

func (p picker) pickKind() history.Kind {
	switch draw := p.random.Float64(); {
	case draw < p.workload.ReadShare:
		return history.Get
	case draw < p.workload.ReadShare+p.workload.DeleteShare:
		return history.Delete
	}
	return history.Put
}
