package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/tools/load"
)

const (
	defaultPreloadValueSize = 16 << 10
	preloadBatchSize        = 16 << 10
	maxPreloadWriterCount   = 48
	maxSizeSigma            = 2
)

// preloadStep writes PartitionSize bytes to each partition on average, outside the history.
type preloadStep struct {
	PartitionSize config.ByteSize `yaml:"partition_size"`
	// Sigma is the standard deviation of the sizes' natural logarithm.
	Sigma     float64 `yaml:"sigma,omitempty"`
	ValueSize int     `yaml:"value_size,omitempty"`
}

func (s *preloadStep) getValueSize() int64 {
	return int64(cmp.Or(s.ValueSize, defaultPreloadValueSize))
}

func (s *preloadStep) validate() error {
	if !(s.Sigma >= 0 && s.Sigma <= maxSizeSigma) {
		return fmt.Errorf("sigma is %v, expected 0 to %d", s.Sigma, maxSizeSigma)
	}
	return cmp.Or(checkAtLeast("value_size", s.ValueSize, 0), checkAtLeast("partition_size", s.PartitionSize, config.ByteSize(s.getValueSize())))
}

// drawSizes returns a log-normal size for each partition, in whole values.
func (s *preloadStep) drawSizes(random *rand.Rand, partitionCount int) []int64 {
	weights, totalWeight := make([]float64, partitionCount), 0.0
	for index := range weights {
		weights[index] = math.Exp(s.Sigma * random.NormFloat64())
		totalWeight += weights[index]
	}
	sizes := make([]int64, partitionCount)
	for index, weight := range weights {
		valueCount := weight / totalWeight * float64(partitionCount) * float64(s.PartitionSize) / float64(s.getValueSize())
		sizes[index] = int64(math.Round(valueCount)) * s.getValueSize()
	}
	return sizes
}

func (d *drill) preloadData(ctx context.Context, preload *preloadStep) error {
	d.partitionSize, d.preloadedSizes = int64(preload.PartitionSize), preload.drawSizes(d.random, d.cluster.Config.Partitions)
	workload := load.DefaultWorkload()
	workload.ValueSize = int(preload.getValueSize())
	session, err := load.Open(ctx, d.cluster.GetClusterFile(), load.Options{Workload: workload, Keyspace: "preload"})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	// Each writer keeps a fixed number of values in flight.
	group.SetLimit(max(1, min(maxPreloadWriterCount, defaultPreloadValueSize/workload.ValueSize)))
	for keys := range generatePreloadKeys(d.cluster.Config.GetKeyMap(), d.preloadedSizes, preload.getValueSize(), session.FormatKey) {
		group.Go(func() error { return session.WriteKeys(ctx, keys, d.scenario.Timeout) })
		if ctx.Err() != nil {
			break
		}
	}
	return errors.Join(group.Wait(), session.Close())
}

// generatePreloadKeys yields batches of keys whose values give each partition its element of sizes.
func generatePreloadKeys(keyMap model.KeyMap, sizes []int64, valueSize int64, formatKey func(index int) string) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		var remainingSize int64
		for _, size := range sizes {
			remainingSize += size
		}
		var keys []string
		filledSizes := make([]int64, len(sizes))
		for index := 0; remainingSize > 0; index++ {
			key := formatKey(index)
			if partition := keyMap.FindPartition([]byte(key)); filledSizes[partition] < sizes[partition] {
				filledSizes[partition] += valueSize
				keys, remainingSize = append(keys, key), remainingSize-valueSize
			}
			if len(keys) == preloadBatchSize || remainingSize == 0 {
				if !yield(keys) {
					return
				}
				keys = nil
			}
		}
	}
}
