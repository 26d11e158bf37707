package load

import (
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

// Latency summarizes the successful operations of one kind, in milliseconds from their scheduled times.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// Summary describes the operations that ended in one period.
type Summary struct {
	// Name is set for a phase.
	Name string `json:"name,omitempty"`
	// Start counts from the start of the run.
	Start    float64 `json:"start_seconds"`
	Duration float64 `json:"duration_seconds"`
	// Goodput is the successful operations per second.
	Goodput float64 `json:"goodput"`
	Writes  Latency `json:"writes"`
	Reads   Latency `json:"reads"`
	// Errors counts the other operations by prefix.
	Errors map[string]int `json:"errors"`
}

// Report describes one run.
type Report struct {
	Total Summary `json:"total"`
	// Phases has one element for each call of StartPhase.
	Phases []Summary `json:"phases"`
	Series []Summary `json:"series"`
}

// results holds latencies in microseconds, and error counts by prefix.
type results struct {
	writes, reads *hdrhistogram.Histogram
	errors        map[string]int
}

func newResults() results {
	newHistogram := func() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 2) }
	return results{newHistogram(), newHistogram(), map[string]int{}}
}

// shard holds one generator's results until they are collected.
type shard struct {
	mutex sync.Mutex
	results
}

func (s *shard) addResult(current *call, timeout time.Duration) {
	latency := min(time.Duration(current.Return-current.scheduledTime), time.Hour).Microseconds()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case current.err != nil && current.Return-current.Call >= int64(timeout):
		s.errors[prefixTimeout]++
	case current.err != nil:
		s.errors[classifyError(current.err).prefix]++
	case current.Value == history.CorruptValue:
		s.errors[PrefixCorrupt]++
	case !current.Kind.IsWrite():
		_ = s.reads.RecordValue(latency) // The latency is within the histogram's range.
	default:
		_ = s.writes.RecordValue(latency)
	}
}

func (s *shard) addUnsent(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.errors[prefixUnsent] += count
}

// period is the results since a start time.
type period struct {
	name  string
	start int64
	results
}

// statistics collects the shards into the current interval, the current phase and the total.
type statistics struct {
	shards []*shard

	mutex                  sync.Mutex
	total, interval, phase period
	report                 Report
}

func newStatistics(shardCount int) *statistics {
	s := &statistics{total: period{results: newResults()}, interval: period{results: newResults()}, phase: period{results: newResults()}}
	for range shardCount {
		s.shards = append(s.shards, &shard{results: newResults()})
	}
	return s
}

func (s *statistics) beginRun() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := history.GetTime()
	s.total.start, s.interval.start, s.phase.start = now, now, now
	return now
}

func (s *statistics) endInterval() Summary {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	summary := s.endPeriod(&s.interval)
	s.report.Series = append(s.report.Series, summary)
	return summary
}

func (s *statistics) startPhase(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if summary := s.endPeriod(&s.phase); summary.Name != "" {
		s.report.Phases = append(s.report.Phases, summary)
	}
	s.phase.name = name
}

func (s *statistics) endRun() *Report {
	s.endInterval()
	s.startPhase("")
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report := s.report
	report.Total = s.endPeriod(&s.total)
	return &report
}

// endPeriod summarizes ended, and restarts it empty.
func (s *statistics) endPeriod(ended *period) Summary {
	for _, current := range s.shards {
		empty := newResults()
		current.mutex.Lock()
		collected := current.results
		current.results = empty
		current.mutex.Unlock()
		for _, target := range []results{s.total.results, s.interval.results, s.phase.results} {
			target.writes.Merge(collected.writes)
			target.reads.Merge(collected.reads)
			for prefix, count := range collected.errors {
				target.errors[prefix] += count
			}
		}
	}
	now := history.GetTime()
	seconds := time.Duration(max(1, now-ended.start)).Seconds()
	summary := Summary{
		Name: ended.name, Start: time.Duration(ended.start - s.total.start).Seconds(), Duration: seconds,
		Goodput: float64(ended.writes.TotalCount()+ended.reads.TotalCount()) / seconds,
		Writes:  summarizeLatency(ended.writes), Reads: summarizeLatency(ended.reads), Errors: ended.errors,
	}
	ended.start, ended.results = now, newResults()
	return summary
}

func summarizeLatency(histogram *hdrhistogram.Histogram) Latency {
	getMilliseconds := func(percentile float64) float64 { return float64(histogram.ValueAtPercentile(percentile)) / 1000 }
	return Latency{histogram.TotalCount(), getMilliseconds(50), getMilliseconds(99), getMilliseconds(99.9), getMilliseconds(100)}
}
