package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
)

const slowestWorkerCount, timelineRowCount = 4, 24

// period is a part of the run, and the machines whose use of resources describes it.
type period struct {
	name       string
	start, end float64
	machines   []string
}

// report prints Markdown.
type report struct {
	*results
	output io.Writer
}

func printReport(output io.Writer, plan *plan, records map[string][]record) {
	r := report{newResults(plan, records), output}
	phases := r.listPhases()
	r.printSetup()
	r.printPhases(phases)
	r.printSlowestWorkers(phases)
	periods := r.listPeriods(phases)
	r.printResources(periods)
	r.printWrites(periods)
	r.printTimeline()
	r.printChecks()
}

// formatNumber keeps three significant digits, or all before the decimal point.
func formatNumber(value float64) string {
	switch {
	case math.IsNaN(value):
		return ""
	case math.IsInf(value, 0):
		return "unfinished"
	case math.Abs(value) >= 100:
		return strconv.FormatFloat(value, 'f', 0, 64)
	case math.Abs(value) < 1:
		return strconv.FormatFloat(value, 'f', 2, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}

func (r report) printRow(cells ...any) {
	for _, cell := range cells {
		if number, isNumber := cell.(float64); isNumber {
			cell = formatNumber(number)
		}
		fmt.Fprintf(r.output, "| %v ", cell)
	}
	fmt.Fprintln(r.output, "|")
}

func (r report) printHeader(titles ...any) {
	fmt.Fprintln(r.output)
	r.printRow(titles...)
	fmt.Fprintln(r.output, strings.Repeat("| --- ", len(titles))+"|")
}

func (r report) printSetup() {
	fmt.Fprintf(r.output, "Scenario %s, seed %d: %d nodes, %d partitions of %s MB, %d writes/s. The records end %.0f s after the fault.\n",
		r.Scenario, r.Seed, r.NodeCount, r.PartitionCount, formatNumber(r.getPartitionSize()/1e6), writesPerNode*r.NodeCount,
		r.endSeconds-r.Schedule.Fault)
	if r.DiskSize > 0 {
		fmt.Fprintf(r.output, "The generated tables are EMULATED, on disks of %s GB.\n", formatNumber(float64(r.DiskSize)/1e9))
	}
	if r.IsLocal {
		fmt.Fprintln(r.output, "All ran on ONE machine, so every figure of a machine's cores, link and disk is the sum of all.")
	}
	r.printHeader("Bare limits of the nodes", "Lowest", "Median", "Highest")
	for _, row := range []struct {
		name     string
		getField func(bareLimits) float64
	}{
		{"Round trip p50, ms", func(limits bareLimits) float64 { return limits.RoundTrip * 1000 }},
		{"Round trip p99, ms", func(limits bareLimits) float64 { return limits.RoundTripP99 * 1000 }},
		{"Write and sync of 4 KiB, ms", func(limits bareLimits) float64 { return limits.Sync * 1000 }},
		{"Direct writes, MB/s", func(limits bareLimits) float64 { return limits.DiskWriteRate / 1e6 }},
		{"Direct reads, MB/s", func(limits bareLimits) float64 { return limits.DiskReadRate / 1e6 }},
		{"TCP in and out at once, MB/s", func(limits bareLimits) float64 { return limits.DuplexRate / 1e6 }},
		{"TCP out only, MB/s", func(limits bareLimits) float64 { return limits.SendRate / 1e6 }},
	} {
		values := r.listBareLimits(row.getField)
		r.printRow(row.name, getQuantile(values, 0), getQuantile(values, 0.5), getQuantile(values, 1))
	}
}

func (r report) printPhases(phases []phase) {
	r.printHeader("Phase, in seconds from its event", "Count", "Limit", "How it is counted", "Half", "90%", "Last")
	for _, current := range phases {
		last := formatNumber(getQuantile(current.durations, 1))
		if current.projection > 0 {
			last += "; EXTRAPOLATED " + formatNumber(current.projection)
		}
		r.printRow(current.name, len(current.durations), current.limit, current.limitMethod,
			getQuantile(current.durations, 0.5), getQuantile(current.durations, 0.9), last)
	}
}

func (r report) printSlowestWorkers(phases []phase) {
	for _, current := range phases {
		if current.workers == nil {
			continue
		}
		r.printHeader(current.name+": the last, and the median", "Seconds", "Lone copies finished", "GB", "First 1% after, s", "MB/s", "Bare MB/s", "Idle cores", "Stolen cores")
		shown := slices.Clone(current.workers[:min(slowestWorkerCount, len(current.workers))])
		if median := len(current.workers) / 2; median >= len(shown) {
			shown = append(shown, current.workers[median])
		}
		for _, slow := range shown {
			end := min(current.start+slow.duration, r.endSeconds)
			moved, bareRate, copies := r.getTransfer(slow.name, current.isSource, current.start, end+r.Schedule.LoadInterval/2), r.bare[slow.name].DuplexRate, ""
			if current.isSource {
				bareRate, copies = r.bare[slow.name].SendRate, fmt.Sprintf("%d of %d", slow.finishedCount, slow.copyCount)
			}
			r.printRow(slow.name, slow.duration, copies, moved.bytes/1e9, moved.firstSeconds, moved.bytes/1e6/(end-current.start), bareRate/1e6,
				r.getRate(slow.name, current.start, end, func(c *counters) float64 { return c.IdleCPU }),
				r.getRate(slow.name, current.start, end, func(c *counters) float64 { return c.StolenCPU }))
		}
	}
}

// listPeriods ends the period of a phase when 90% of its nodes have finished.
func (r report) listPeriods(phases []phase) []period {
	schedule, nodes := r.Schedule, r.listNames(roleSurviving, roleLost, roleReturning, roleLate)
	periods := []period{{"Before the fault", schedule.Baseline, schedule.Fault - 1, nodes}}
	if schedule.BareCopy > 0 {
		for step, rate := range bareCopyRates {
			start := schedule.BareCopy + float64(step)*schedule.BareCopyDuration
			periods = append(periods, period{fmt.Sprintf("Beside a bare TCP copy of up to %.0f MB/s", rate), start, start + schedule.BareCopyDuration, nodes})
		}
	}
	for _, current := range phases {
		if current.workers != nil {
			added := period{name: "Until 90%: " + current.name, start: current.start, end: min(current.start+getQuantile(current.durations, 0.9), r.endSeconds)}
			for _, node := range current.workers {
				added.machines = append(added.machines, node.name)
			}
			periods = append(periods, added)
		}
	}
	return periods
}

func (r report) printResources(periods []period) {
	columns := []struct {
		title      string
		getCounter func(*counters) float64
	}{
		{"Cores: server", func(c *counters) float64 { return c.ServerCPU }},
		{"All busy", func(c *counters) float64 { return c.BusyCPU }},
		{"Idle", func(c *counters) float64 { return c.IdleCPU }},
		{"Stolen", func(c *counters) float64 { return c.StolenCPU }},
		{"Link MB/s: out", func(c *counters) float64 { return c.SentBytes / 1e6 }},
		{"In", func(c *counters) float64 { return c.ReceivedBytes / 1e6 }},
		{"Packets/s out", func(c *counters) float64 { return c.SentPackets }},
		{"Disk busy, %", func(c *counters) float64 { return c.DiskBusy * 100 }},
		{"Disk MB/s: read", func(c *counters) float64 { return c.DiskReadBytes / 1e6 }},
		{"Written", func(c *counters) float64 { return c.DiskWrittenBytes / 1e6 }},
	}
	titles := []any{"The median machine"}
	for _, column := range columns {
		titles = append(titles, column.title)
	}
	r.printHeader(append(titles, "Largest server, MB")...)
	schedule := r.Schedule
	for _, current := range slices.Concat(periods, []period{
		{"The leader before the fault", schedule.Baseline, schedule.Fault - 1, []string{r.getStatus(schedule.Fault).Leader}},
		{"The leader in the 15 s after it", schedule.Fault, schedule.Fault + 15, []string{r.getStatus(schedule.Fault).Leader}},
		{"The loaders", schedule.Baseline, r.endSeconds, r.listNames(roleLoader)},
	}) {
		cells := []any{current.name}
		for _, column := range columns {
			var rates []float64
			for _, name := range current.machines {
				rates = append(rates, r.getRate(name, current.start, current.end, column.getCounter))
			}
			cells = append(cells, getQuantile(rates, 0.5))
		}
		var residentBytes float64
		for _, name := range current.machines {
			for _, sample := range r.records[name] {
				if sample.Counters != nil && sample.Time >= current.start && sample.Time <= current.end {
					residentBytes = max(residentBytes, sample.Counters.ServerResidentBytes)
				}
			}
		}
		r.printRow(append(cells, residentBytes/1e6)...)
	}
}

func formatErrors(counts map[string]int) string {
	var parts []string
	for _, prefix := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(prefix, " ", counts[prefix]))
	}
	return strings.Join(parts, ", ")
}

func (r report) printWrites(periods []period) {
	r.printHeader(fmt.Sprintf("Writes, in ms, over each loader's intervals of %v s. The limit is %s: two round trips and a sync", r.Schedule.LoadInterval, formatNumber(1000*r.getWriteLimit())),
		"Successful a second", "Median p50", "Median p99", "90th percentile of the p99", "Highest p99", "Errors")
	for _, current := range periods {
		writes := r.summarizeWrites(current.start, current.end)
		r.printRow(current.name, writes.goodput, getQuantile(writes.p50s, 0.5), getQuantile(writes.p99s, 0.5), getQuantile(writes.p99s, 0.9),
			getQuantile(writes.p99s, 1), formatErrors(writes.errors))
	}
}

func (r report) printTimeline() {
	r.printHeader("Seconds from the fault", "Healthy; degraded; read-only; dead", "Received MB/s of the median node", "Highest sent", "Estimate of status, s", "Write p50", "p99", "Errors", "Conditions")
	schedule := r.Schedule
	step := schedule.LoadInterval * math.Ceil(max(r.endSeconds-schedule.Fault, 1)/timelineRowCount/schedule.LoadInterval)
	for start := schedule.Fault - step; start+schedule.LoadInterval <= r.endSeconds; start += step {
		end := min(start+step, r.endSeconds)
		var receivedRates, sentRates []float64
		for _, name := range r.listNames(roleSurviving, roleReturning) {
			receivedRates = append(receivedRates, r.getTransfer(name, false, start, end).bytes/1e6/(end-start))
			sentRates = append(sentRates, r.getTransfer(name, true, start, end).bytes/1e6/(end-start))
		}
		status, writes := r.getStatus(end), r.summarizeWrites(max(start, schedule.Baseline), end)
		counts := status.Partitions
		r.printRow(end-schedule.Fault, fmt.Sprintf("%d; %d; %d; %d", counts.Healthy, counts.Degraded, counts.ReadOnly, counts.Dead),
			getQuantile(receivedRates, 0.5), getQuantile(sentRates, 1), status.Rebuild.EstimatedSeconds,
			getQuantile(writes.p50s, 0.5), getQuantile(writes.p99s, 0.5), formatErrors(writes.errors), strings.Join(status.Conditions, " "))
	}
}

func (r report) printChecks() {
	others := r.listOtherStalls()
	refusals := slices.DeleteFunc(slices.Clone(others), func(current stall) bool { return current.Error == "" })
	fmt.Fprintf(r.output, "\nApart from the fault, %d probes failed, and %d others took over %v s.\n", len(refusals), len(others)-len(refusals), minStallSeconds)
	for _, refusal := range refusals[:min(len(refusals), slowestWorkerCount)] {
		fmt.Fprintf(r.output, "- Partition %d at %.1f s, for %s s: %s\n", refusal.Partition, refusal.Start-r.Schedule.Fault, formatNumber(refusal.End-refusal.Start), refusal.Error)
	}
	check := "NOT CHECKED yet"
	for _, current := range r.records[string(roleOperator)] {
		check = cmp.Or(current.Check, check)
	}
	fmt.Fprintln(r.output, "\nThe history:", strings.TrimSpace(check))
}
