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

	"github.com/pinecrest-freight/salvor/internal/history"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

// Limits of a Workload.
const (
	maxRate           = 100_000_000
	maxKeyCount       = 1 << 30
	maxKeyspaceLength = 256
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
	check(w.ReadShare >= 0 && w.DeleteShare >= 0 && w.ReadShare+w.DeleteShare <= 1,
		"read share is %v and delete share is %v, expected each at least 0 and their sum at most 1", w.ReadShare, w.DeleteShare)
	check(w.ValueSize >= valueHeaderSize && w.ValueSize <= proto.MaxValueSize,
		"value size is %d, expected %d to %d", w.ValueSize, valueHeaderSize, proto.MaxValueSize)
	check(w.Timeout > 0, "timeout is %v, expected a positive duration", w.Timeout)
	return errors.Join(failures...)
}

// picker draws operations from a workload.
type picker struct {
	workload Workload
	random   *rand.Rand
	// zipf is nil for uniform keys.
	zipf *rand.Zipf
}

func newPicker(workload Workload, seed, stream uint64) picker {
	random := rand.New(rand.NewPCG(seed, stream))
	return picker{workload, random, rand.NewZipf(random, workload.Skew, zipfOffset, uint64(workload.KeyCount-1))}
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
