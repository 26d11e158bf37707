package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// defaultLeaseSeconds is the least time in which a silent node's partitions can fail over.
const defaultLeaseSeconds = 0.4

// phase is one step of the recovery. Its durations count from start, and may be unfinished.
type phase struct {
	name      string
	start     float64
	durations []float64
	limit     float64
	// limitMethod tells how limit is counted.
	limitMethod string
	// workers is set if the durations are those of nodes that copy, the slowest first.
	workers  []worker
	isSource bool
	// projection is the extrapolated duration of an unfinished phase.
	projection float64
}

type worker struct {
	name     string
	duration float64
	// copyCount and finishedCount are set for a source.
	copyCount, finishedCount int
}

func (p *phase) setWorkers(workers []worker) {
	slices.SortFunc(workers, func(a, b worker) int {
		return cmp.Or(cmp.Compare(b.duration, a.duration), cmp.Compare(b.copyCount-b.finishedCount, a.copyCount-a.finishedCount), cmp.Compare(a.name, b.name))
	})
	p.workers = workers
	for _, current := range workers {
		p.durations = append(p.durations, current.duration)
	}
}

// isCausedBy reports whether the stall was running at an event. After the fault, one probe may still succeed
// before the last node has frozen, so the next counts too.
func (s stall) isCausedBy(event float64, isFault bool) bool {
	if isFault {
		return s.Start <= event+2*writableProbeSeconds && s.End > event
	}
	return s.Start <= event && s.End > event
}

// listWritablePhases groups the partitions that stalled at an event by the number of their copies that then ran.
func (r *results) listWritablePhases(eventName string, event float64, runningRoles ...role) (phases []phase) {
	runningNames, isFault := r.listNames(runningRoles...), event == r.Schedule.Fault
	var delays [model.ReplicaCount + 1][]float64
	sources := map[string]worker{}
	for _, partition := range r.getPartitions(event) {
		running := slices.DeleteFunc(slices.Clone(partition.Copies), func(name string) bool { return !slices.Contains(runningNames, name) })
		var delay float64
		for _, current := range r.stalls[int(partition.ID)] {
			if current.isCausedBy(event, isFault) {
				delay = max(delay, current.End-event)
			}
		}
		if delay == 0 {
			continue
		}
		count := min(len(running), model.ReplicaCount)
		if delays[count] = append(delays[count], delay); count == 1 {
			source := sources[running[0]]
			source.name, source.duration, source.copyCount = running[0], max(source.duration, delay), source.copyCount+1
			if delay != unfinished {
				source.finishedCount++
			}
			sources[source.name] = source
		}
	}
	for count := model.ReplicaCount; count >= 0; count-- {
		current := phase{name: fmt.Sprintf("%s: partitions with %d running copies are writable", eventName, count), start: event, durations: delays[count]}
		switch {
		case count == 1:
			current.limit, current.limitMethod = r.getSourceLimit(sources), "the busiest source's bytes over its link"
		case count == 0:
			current.limit, current.limitMethod = math.NaN(), "they wait for a node"
		case count == model.ReplicaCount && isFault:
			current.limitMethod = "no member failed; the probes start within 0.2 s"
		case isFault:
			current.limit, current.limitMethod = defaultLeaseSeconds+2*r.getWriteLimit(), "a lease and two writes"
		default:
			current.limit, current.limitMethod = 2*r.getWriteLimit(), "two writes, without the start of the process"
		}
		if phases = append(phases, current); count == 1 {
			current.name, current.durations, current.isSource = eventName+": sources have finished their second copies", nil, true
			current.setWorkers(slices.Collect(maps.Values(sources)))
			for _, source := range current.workers {
				if source.duration == unfinished {
					rate := r.getTransfer(source.name, true, event, r.endSeconds).bytes / (r.endSeconds - event)
					current.projection = max(current.projection, float64(source.copyCount)*r.getPartitionSize()/rate)
				}
			}
			phases = append(phases, current)
		}
	}
	return phases
}

func (r *results) getSourceLimit(sources map[string]worker) (seconds float64) {
	for name, source := range sources {
		seconds = max(seconds, float64(source.copyCount)*r.getPartitionSize()/r.bare[name].SendRate)
	}
	return seconds
}

// getReplacementStart counts the hour from the loss, and not from the operator's command.
func (r *results) getReplacementStart() float64 {
	if r.Scenario == scenarioHour {
		return r.Schedule.Fault
	}
	return r.Schedule.Replace
}

// listReplacementPhases ends at the late nodes' return, which would complete their partitions without a copy.
// Their projection is at least minProjection.
func (r *results) listReplacementPhases(minProjection float64) []phase {
	start, end := r.getReplacementStart(), min(cmp.Or(r.Schedule.LateReturn, r.endSeconds), r.endSeconds)
	partitions := phase{name: "Partitions have three copies", start: start, limitMethod: "all missing bytes over all links"}
	// Before the fault's verdict, partitions still count as healthy.
	healthyCount := r.getStatus(r.Schedule.Replace).Partitions.Healthy
	missingCounts := r.getStatus(r.Schedule.Replace).Partitions
	for _, current := range r.statuses {
		for ; current.Time > r.Schedule.Replace && current.Time <= end && healthyCount < current.Status.Partitions.Healthy; healthyCount++ {
			partitions.durations = append(partitions.durations, current.Time-start)
		}
	}
	// A dead partition has no source.
	for ; healthyCount < r.PartitionCount-r.getStatus(end).Partitions.Dead; healthyCount++ {
		partitions.durations = append(partitions.durations, unfinished)
	}
	missingBytes, linkRate := float64(missingCounts.Degraded+2*missingCounts.ReadOnly)*r.getPartitionSize(), 0.0
	duration := getQuantile(partitions.durations, 1)
	var targets []worker
	var receivedBytes, lateBytes float64
	for _, name := range r.listNames(roleSurviving, roleReturning) {
		linkRate += r.bare[name].DuplexRate
		if received := r.getTransfer(name, false, start, min(start+duration+r.Schedule.LoadInterval, end)); received.bytes > 0 {
			target := worker{name: name, duration: received.lastSeconds}
			if duration == unfinished {
				target.duration = unfinished
			}
			targets = append(targets, target)
			receivedBytes, lateBytes = receivedBytes+received.bytes, lateBytes+r.getTransfer(name, false, (start+end)/2, end).bytes
		}
	}
	partitions.limit = missingBytes / linkRate
	if duration == unfinished {
		partitions.projection = max(minProjection, (end-start)*(1+(missingBytes-receivedBytes)/lateBytes/2)) // At the rate of the second half.
	}
	nodes := partitions
	nodes.name, nodes.durations = "Targets have received 99% of their copies", nil
	nodes.setWorkers(targets)
	return []phase{partitions, nodes}
}

// listPhases omits the phases without partitions, and those that the run has not reached.
func (r *results) listPhases() []phase {
	schedule := r.Schedule
	phases := r.listWritablePhases("Fault", schedule.Fault, roleSurviving)
	if schedule.Return > 0 {
		phases = append(phases, r.listWritablePhases("Return", schedule.Return, roleSurviving, roleReturning)...)
	}
	var secondCopyProjection float64
	for _, current := range phases {
		if current.start == r.getReplacementStart() {
			secondCopyProjection = max(secondCopyProjection, current.projection)
		}
	}
	phases = append(phases, r.listReplacementPhases(secondCopyProjection)...)
	if schedule.LateReturn > 0 {
		phases = append(phases, r.listWritablePhases("Late return", schedule.LateReturn, roleSurviving, roleReturning, roleLate)...)
	}
	return slices.DeleteFunc(phases, func(current phase) bool { return len(current.durations) == 0 || current.start >= r.endSeconds })
}

// listOtherStalls returns those that no event explains.
func (r *results) listOtherStalls() (others []stall) {
	for _, stalls := range r.stalls {
		for _, current := range stalls {
			if !current.isCausedBy(r.Schedule.Fault, true) {
				others = append(others, current)
			}
		}
	}
	slices.SortFunc(others, func(a, b stall) int { return cmp.Compare(a.Start, b.Start) })
	return others
}
