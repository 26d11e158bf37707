package traffic

import "time"

// bucketBounds holds the inclusive upper bound of each bucket but the last.
var bucketBounds = [...]time.Duration{
	25 * time.Microsecond, 100 * time.Microsecond, 250 * time.Microsecond, 500 * time.Microsecond,
	time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond,
	100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond, time.Second, 2500 * time.Millisecond, 5 * time.Second,
}

// Histogram counts latencies.
type Histogram struct {
	counts [len(bucketBounds) + 1]uint64
	// sum is in nanoseconds. At 48,000 pending requests an integer would overflow in two days.
	sum float64
}

func (h *Histogram) addLatency(latency time.Duration) {
	index := 0
	for index < len(bucketBounds) && latency > bucketBounds[index] {
		index++
	}
	h.counts[index]++
	h.sum += float64(latency)
}

// ComputeCumulative returns the form of Prometheus: the count, the sum in seconds, and the count up to each bound in seconds.
func (h *Histogram) ComputeCumulative() (count uint64, sum float64, buckets map[float64]uint64) {
	buckets = make(map[float64]uint64, len(bucketBounds))
	for index, bound := range bucketBounds {
		count += h.counts[index]
		buckets[bound.Seconds()] = count
	}
	return count + h.counts[len(bucketBounds)], h.sum / float64(time.Second), buckets
}
