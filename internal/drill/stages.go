package drill

import (
	"slices"
	"time"
)

// Stage is the duration of one stage of the recovery, in seconds, over the restarted nodes or the dead partitions.
type Stage struct {
	Name string  `json:"name"`
	P50  float64 `json:"p50_seconds"`
	P99  float64 `json:"p99_seconds"`
}

// stageSamples collects durations in nanoseconds, and keeps the stages in the order of their first sample.
type stageSamples struct {
	names     []string
	durations map[string][]int64
}

func (s *stageSamples) add(name string, start, end int64) {
	if s.durations[name] == nil {
		s.names = append(s.names, name)
	}
	s.durations[name] = append(s.durations[name], max(0, end-start))
}

func (d *drill) summarizeStages() (stages []Stage, floor float64) {
	m := d.measurement
	if m.timings == nil {
		return nil, 0
	}
	samples, begin := stageSamples{durations: map[string][]int64{}}, m.beginTime.UnixNano()
	for _, node := range m.timings.Nodes {
		if launched := d.startTimes[node.Name]; launched.After(m.beginTime) && node.Registered > begin {
			floor = max(floor, time.Duration(node.Replayed-begin).Seconds())
			samples.add("process start", launched.UnixNano(), node.Started)
			samples.add("log replay", node.Started, node.Replayed)
			samples.add("registration", node.Replayed, node.Registered)
		}
	}
	for _, current := range m.prober.probes {
		// A partition that was sealed before the measurement skips the first stages.
		timing := m.timings.Partitions[current.partition]
		if timing.Sealed > begin && timing.Opened > timing.Sealed && current.isWritable() {
			samples.add("fence", timing.Fenced, timing.Decided)
			samples.add("decide", 0, timing.DecideTime)
			samples.add("seal", timing.Decided, timing.Sealed)
			samples.add("assemble", timing.Sealed, timing.Assembled)
			samples.add("open", timing.Assembled, timing.Opened)
			samples.add("routing update and client retry", timing.Opened, current.writeTime.Load().UnixNano())
		}
	}
	for _, name := range samples.names {
		sorted := slices.Sorted(slices.Values(samples.durations[name]))
		stages = append(stages, Stage{
			name, time.Duration(sorted[len(sorted)/2]).Seconds(), time.Duration(sorted[len(sorted)*99/100]).Seconds(),
		})
	}
	return stages, floor
}
