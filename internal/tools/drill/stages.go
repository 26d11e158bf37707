package drill

import (
	"slices"
	"time"
)

// Stage is the duration of one stage of the recovery, in seconds, over the restarted nodes or the partitions that passed it.
type Stage struct {
	Name  string  `json:"name"`
	P50   float64 `json:"p50_seconds"`
	P99   float64 `json:"p99_seconds"`
	Count int     `json:"count"`
	// MedianEnd and LastEnd count from the beginning of the measurement.
	MedianEnd float64 `json:"median_end_seconds"`
	LastEnd   float64 `json:"last_end_seconds"`
}

var stageNames = []string{
	"process start", "log replay", "registration", "fence", "decide", "seal", "assemble", "open", "routing update and client retry",
}

// stageSamples holds the durations of each stage, and the times from begin to their ends.
type stageSamples struct {
	begin           int64
	durations, ends map[string][]time.Duration
}

// addSample takes start and end in Unix nanoseconds. It ignores a stage that started before the measurement, or was skipped.
func (s *stageSamples) addSample(name string, start, end int64) {
	if start > s.begin && end != start {
		s.durations[name] = append(s.durations[name], time.Duration(max(0, end-start)))
		s.ends[name] = append(s.ends[name], time.Duration(end-s.begin))
	}
}

func (d *drill) summarizeStages() (stages []Stage, floor float64) {
	m := d.measurement
	if m.timings == nil {
		return nil, 0
	}
	begin := m.beginTime.UnixNano()
	samples := stageSamples{begin, map[string][]time.Duration{}, map[string][]time.Duration{}}
	for _, node := range m.timings.Nodes {
		if launched := d.startTimes[node.Name]; launched.After(m.beginTime) && node.Registered > begin {
			floor = max(floor, time.Duration(node.Replayed-begin).Seconds())
			samples.addSample("process start", launched.UnixNano(), node.Started)
			samples.addSample("log replay", node.Started, node.Replayed)
			samples.addSample("registration", node.Replayed, node.Registered)
		}
	}
	for _, current := range m.prober.probes {
		if timing := m.timings.Partitions[current.partition]; timing.Opened > max(begin, timing.Sealed) && current.isWritable() {
			samples.addSample("fence", timing.Fenced, timing.Decided)
			samples.addSample("decide", timing.Decided, timing.Decided+timing.DecideTime)
			if timing.Sealed > begin && timing.Sealed < timing.Assembled {
				samples.addSample("seal", timing.Decided, timing.Sealed)
				samples.addSample("assemble", timing.Sealed, timing.Assembled)
			}
			samples.addSample("open", timing.Assembled, timing.Opened)
			samples.addSample("routing update and client retry", timing.Opened, current.writeTime.Load().UnixNano())
		}
	}
	for _, name := range stageNames {
		if ends := samples.ends[name]; len(ends) > 0 {
			p50, p99 := computePercentiles(samples.durations[name])
			medianEnd, _ := computePercentiles(ends)
			stages = append(stages, Stage{name, p50, p99, len(ends), medianEnd, slices.Max(ends).Seconds()})
		}
	}
	return stages, floor
}
