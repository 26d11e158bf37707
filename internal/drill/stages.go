package drill

import (
	"time"
)

// Stage is the duration of one stage of the recovery, in seconds, over the restarted nodes or the dead partitions.
type Stage struct {
	Name string  `json:"name"`
	P50  float64 `json:"p50_seconds"`
	P99  float64 `json:"p99_seconds"`
}

// stageSamples collects durations, and keeps the stages in the order of their first sample.
type stageSamples struct {
	names     []string
	durations map[string][]time.Duration
}

// addSample takes start and end in Unix nanoseconds.
func (s *stageSamples) addSample(name string, start, end int64) {
	if s.durations[name] == nil {
		s.names = append(s.names, name)
	}
	s.durations[name] = append(s.durations[name], time.Duration(max(0, end-start)))
}

func (d *drill) summarizeStages() (stages []Stage, floor float64) {
	m := d.measurement
	if m.timings == nil {
		return nil, 0
	}
	samples, begin := stageSamples{durations: map[string][]time.Duration{}}, m.beginTime.UnixNano()
	for _, node := range m.timings.Nodes {
		if launched := d.startTimes[node.Name]; launched.After(m.beginTime) && node.Registered > begin {
			floor = max(floor, time.Duration(node.Replayed-begin).Seconds())
			samples.addSample("process start", launched.UnixNano(), node.Started)
			samples.addSample("log replay", node.Started, node.Replayed)
			samples.addSample("registration", node.Replayed, node.Registered)
		}
	}
	for _, current := range m.prober.probes {
		// A partition that was sealed before the measurement skips the first stages.
		timing := m.timings.Partitions[current.partition]
		if timing.Sealed > begin && timing.Opened > timing.Sealed && current.isWritable() {
			samples.addSample("fence", timing.Fenced, timing.Decided)
			samples.addSample("decide", 0, timing.DecideTime)
			samples.addSample("seal", timing.Decided, timing.Sealed)
			samples.addSample("assemble", timing.Sealed, timing.Assembled)
			samples.addSample("open", timing.Assembled, timing.Opened)
			samples.addSample("routing update and client retry", timing.Opened, current.writeTime.Load().UnixNano())
		}
	}
	for _, name := range samples.names {
		p50, p99 := computePercentiles(samples.durations[name])
		stages = append(stages, Stage{name, p50, p99})
	}
	return stages, floor
}
