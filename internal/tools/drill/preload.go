package drill

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/tools/load"
)

const (
	preloadValueSize = 16 << 10
	maxSizeSigma     = 2
)

// preloadStep writes PartitionSize bytes to each partition on average, outside the history.
type preloadStep struct {
	PartitionSize config.ByteSize `yaml:"partition_size"`
	// Sigma is the standard deviation of the sizes' natural logarithm.
	Sigma float64 `yaml:"sigma,omitempty"`
}

func (s *preloadStep) validate() error {
	if !(s.Sigma >= 0 && s.Sigma <= maxSizeSigma) {
		return fmt.Errorf("sigma is %v, expected 0 to %d", s.Sigma, maxSizeSigma)
	}
	return checkAtLeast("partition_size", s.PartitionSize, preloadValueSize)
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
		valueCount := weight / totalWeight * float64(partitionCount) * float64(s.PartitionSize) / preloadValueSize
		sizes[index] = int64(math.Round(valueCount)) * preloadValueSize
	}
	return sizes
}

func (d *drill) preloadData(ctx context.Context, preload *preloadStep) error {
	workload := load.DefaultWorkload()
	workload.ValueSize = preloadValueSize
	session, err := load.Open(ctx, d.cluster.GetClusterFile(), load.Options{Workload: workload, Keyspace: "preload"})
	if err != nil {
		return err
	}
	d.partitionSize, d.preloadedSizes = int64(preload.PartitionSize), preload.drawSizes(d.random, d.cluster.Config.Partitions)
	return errors.Join(session.WriteKeys(ctx, listPreloadKeys(d.preloadedSizes, session.FormatKey), d.scenario.Timeout), session.Close())
}

// listPreloadKeys returns keys whose values give each partition its element of sizes.
func listPreloadKeys(sizes []int64, formatKey func(index int) string) (keys []string) {
	var totalSize int64
	for _, size := range sizes {
		totalSize += size
	}
	filledSizes := make([]int64, len(sizes))
	for index := 0; int64(len(keys))*preloadValueSize < totalSize; index++ {
		key := formatKey(index)
		if partition := model.PartitionForKey([]byte(key), len(sizes)); filledSizes[partition] < sizes[partition] {
			filledSizes[partition] += preloadValueSize
			keys = append(keys, key)
		}
	}
	return keys
}
