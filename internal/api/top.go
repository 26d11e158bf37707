package api

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// PathTop is on the first port of a node. It takes TopRequest, and returns Top once that has lasted its Duration.
const PathTop = "/v1/top"

// Limits of a TopRequest.
const (
	MinTopDuration, MaxTopDuration = 10 * time.Millisecond, 10 * time.Second
	MaxTopLimit                    = 1000
)

// TopRequest asks for the Limit busiest partitions and keys of the next Duration.
type TopRequest struct {
	Duration time.Duration `json:"duration"`
	Limit    int           `json:"limit"`
}

// Validate returns an error that names the first field that is out of range.
func (r TopRequest) Validate() error {
	if r.Duration < MinTopDuration || r.Duration > MaxTopDuration {
		return fmt.Errorf("duration %s is outside %s to %s", r.Duration, MinTopDuration, MaxTopDuration)
	}
	if r.Limit < 1 || r.Limit > MaxTopLimit {
		return fmt.Errorf("limit %d is outside 1 to %d", r.Limit, MaxTopLimit)
	}
	return nil
}

// Top has the rates of partitions and keys, busiest first.
type Top struct {
	Partitions []PartitionRate `json:"partitions"`
	Keys       []KeyRate       `json:"keys"`
	// ReadsPerSecond and WritesPerSecond include the partitions beyond the limit.
	ReadsPerSecond  float64 `json:"reads_per_second"`
	WritesPerSecond float64 `json:"writes_per_second"`
	// HidesKeys is set for a credential that may not read keys.
	HidesKeys bool `json:"keys_hidden"`
	// Missing lists the nodes whose requests are not counted.
	Missing []MissingNode `json:"missing_nodes"`
}

// PartitionRate is the load of one partition. Node has answered most of it.
type PartitionRate struct {
	ID              model.PartitionID `json:"id"`
	ReadsPerSecond  float64           `json:"reads_per_second"`
	WritesPerSecond float64           `json:"writes_per_second"`
	Node            string            `json:"node"`
}

// GetTotal returns the operations per second.
func (r PartitionRate) GetTotal() float64 { return r.ReadsPerSecond + r.WritesPerSecond }

// KeyRate is the load of one key.
type KeyRate struct {
	Key                 Text              `json:"key"`
	Partition           model.PartitionID `json:"partition"`
	OperationsPerSecond float64           `json:"operations_per_second"`
}

// MissingNode is a node that has returned no Top.
type MissingNode struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
}

// Rank adds up the rates of each partition and key, which a change of the primary spreads over nodes. It computes the totals,
// and keeps the busiest partitionLimit partitions and keyLimit keys.
func (t *Top) Rank(partitionLimit, keyLimit int) {
	comparePartitions := func(a, b PartitionRate) int {
		return cmp.Or(cmp.Compare(b.GetTotal(), a.GetTotal()), cmp.Compare(a.ID, b.ID))
	}
	slices.SortFunc(t.Partitions, comparePartitions)
	partitions, keys := make(map[model.PartitionID]PartitionRate), make(map[string]KeyRate)
	t.ReadsPerSecond, t.WritesPerSecond = 0, 0
	for _, rate := range t.Partitions {
		t.ReadsPerSecond += rate.ReadsPerSecond
		t.WritesPerSecond += rate.WritesPerSecond
		sum := partitions[rate.ID]
		partitions[rate.ID] = PartitionRate{
			rate.ID, sum.ReadsPerSecond + rate.ReadsPerSecond, sum.WritesPerSecond + rate.WritesPerSecond, cmp.Or(sum.Node, rate.Node),
		}
	}
	for _, rate := range t.Keys {
		rate.OperationsPerSecond += keys[string(rate.Key)].OperationsPerSecond
		keys[string(rate.Key)] = rate
	}
	t.Partitions = selectFirst(partitions, partitionLimit, comparePartitions)
	t.Keys = selectFirst(keys, keyLimit, func(a, b KeyRate) int {
		return cmp.Or(cmp.Compare(b.OperationsPerSecond, a.OperationsPerSecond), slices.Compare(a.Key, b.Key))
	})
}

// selectFirst returns the least limit values in order. The result is not nil, so that it encodes as a list.
func selectFirst[Key comparable, Value any](values map[Key]Value, limit int, compare func(a, b Value) int) []Value {
	return append([]Value{}, slices.SortedFunc(maps.Values(values), compare)[:min(len(values), limit)]...)
}
