package main

import (
	"log"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// unfinished is the duration of what had not ended with the records.
var unfinished = math.Inf(1)

// getQuantile returns the least value that share of the values do not exceed, or NaN if there is none.
func getQuantile(values []float64, share float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	return slices.Sorted(slices.Values(values))[max(int(math.Ceil(share*float64(len(values))))-1, 0)]
}

// results answers questions about the records of one run.
type results struct {
	*plan
	records map[string][]record
	// statuses holds the records with a Status. The last is at endSeconds.
	statuses   []record
	endSeconds float64
	bare       map[string]bareLimits
	// stalls has an End of unfinished for those that never ended.
	stalls map[int][]stall
}

func newResults(plan *plan, records map[string][]record) *results {
	r := &results{plan: plan, records: records, bare: map[string]bareLimits{}, stalls: map[int][]stall{}}
	for _, machine := range plan.Machines {
		if len(records[machine.Name]) == 0 {
			log.Fatalf("machine %s has no records", machine.Name)
		}
		for _, current := range records[machine.Name] {
			switch {
			case current.Bare != nil:
				r.bare[machine.Name] = *current.Bare
			case current.Status != nil:
				r.statuses, r.endSeconds = append(r.statuses, current), current.Time
			case current.Stall != nil:
				added := *current.Stall
				if added.End == 0 {
					added.End = unfinished
				}
				earlier := slices.DeleteFunc(r.stalls[added.Partition], func(other stall) bool { return other.Start == added.Start })
				r.stalls[added.Partition] = append(earlier, added)
			}
		}
	}
	if r.endSeconds == 0 {
		log.Fatal("the operator has recorded no status: the run has not reached its load")
	}
	return r
}

func (r *results) listBareLimits(getField func(bareLimits) float64) (values []float64) {
	for limits := range maps.Values(r.bare) {
		values = append(values, getField(limits))
	}
	return values
}

// getWriteLimit returns the seconds of two round trips and a sync.
func (r *results) getWriteLimit() float64 {
	return getQuantile(r.listBareLimits(func(limits bareLimits) float64 { return 2*limits.RoundTrip + limits.Sync }), 0.5)
}

// getStatus returns the last sample up to seconds, or else the first.
func (r *results) getStatus(seconds float64) *statusSample {
	index := sort.Search(len(r.statuses), func(index int) bool { return r.statuses[index].Time > seconds })
	return r.statuses[max(index-1, 0)].Status
}

// getPartitionSize returns the mean bytes of one copy before the fault.
func (r *results) getPartitionSize() float64 {
	return float64(r.getStatus(r.Schedule.Fault).TableBytes) / float64(model.ReplicaCount*r.PartitionCount)
}

// getPartitions returns the listing from a second before an event.
func (r *results) getPartitions(event float64) []api.Partition {
	for _, current := range r.records[string(roleOperator)] {
		if current.Partitions != nil && current.Time >= event-1 {
			return current.Partitions
		}
	}
	return nil
}

// transfer describes the copies that one node sent or received in a period.
type transfer struct {
	bytes float64
	// firstSeconds and lastSeconds count from the start of the period until 1% and 99% of the bytes had moved.
	firstSeconds, lastSeconds float64
}

func (r *results) getTransfer(name string, isSource bool, start, end float64) (moved transfer) {
	index := r.findMachine(name)
	getBytes := func(sample *statusSample) int64 {
		if isSource {
			return sample.SentBytes[index]
		}
		return sample.ReceivedBytes[index]
	}
	var times, totals []float64
	previous := getBytes(r.getStatus(start))
	for _, current := range r.statuses {
		if current.Time > start && current.Time <= end {
			moved.bytes += float64(max(getBytes(current.Status)-previous, 0)) // A restart resets the counter.
			times, totals, previous = append(times, current.Time-start), append(totals, moved.bytes), getBytes(current.Status)
		}
	}
	if moved.bytes > 0 {
		moved.firstSeconds, moved.lastSeconds = times[sort.SearchFloat64s(totals, 0.01*moved.bytes)], times[sort.SearchFloat64s(totals, 0.99*moved.bytes)]
	}
	return moved
}

// getRate returns the mean increase per second of one of a machine's counters, or NaN without two samples in the period.
func (r *results) getRate(name string, start, end float64, getCounter func(*counters) float64) float64 {
	var increase, seconds float64
	var previous record
	for _, current := range r.records[name] {
		if current.Counters != nil && current.Time > start-0.5 && current.Time < end+0.5 {
			if previous.Counters != nil {
				increase, seconds = increase+max(getCounter(current.Counters)-getCounter(previous.Counters), 0), seconds+current.Time-previous.Time
			}
			previous = current
		}
	}
	return increase / seconds
}

// writeSummary describes the intervals of all loaders that lie within a period.
type writeSummary struct {
	goodput float64
	// p50s and p99s have the milliseconds of each interval of each loader.
	p50s, p99s []float64
	errors     map[string]int
}

func (r *results) summarizeWrites(start, end float64) writeSummary {
	summary, margin := writeSummary{errors: map[string]int{}}, r.Schedule.LoadInterval/4
	for _, name := range r.listNames(roleLoader) {
		for _, current := range r.records[name] {
			if interval := current.Load; interval != nil && current.Time-interval.Duration > start-margin && current.Time < end+margin {
				summary.goodput += interval.Goodput
				summary.p50s, summary.p99s = append(summary.p50s, interval.Writes.P50), append(summary.p99s, interval.Writes.P99)
				for prefix, count := range interval.Errors {
					summary.errors[prefix] += count
				}
			}
		}
	}
	summary.goodput *= float64(r.LoaderCount) / float64(len(summary.p50s))
	return summary
}
