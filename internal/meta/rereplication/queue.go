package rereplication

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/placement"
	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// viewLifetime is the period at which the scheduler counts the nodes' copies again.
	viewLifetime = time.Second
	// admissionPausePerStep makes the pause after a pass over the queue about five times as long as the pass.
	admissionPausePerStep = 200 * time.Nanosecond
	// A pass that admits second copies is followed by the next after 1/secondCopyPauseDivisor of that.
	secondCopyPauseDivisor = 5
	// A link counts as one of assumedRate until second copies have used it for measurementTime. The rate that a
	// node reports is at most that of the admitted copies, so a low first guess would confirm itself (journal/lone-copies.md).
	assumedRate, measurementTime = 256 << 20, 2 * time.Second
)

// busyPeriod is the last period in which one direction of a node had second copies, without a gap of measurementTime.
type busyPeriod struct{ start, end time.Duration }

func (p *busyPeriod) extendTo(now time.Duration) {
	if p.end == 0 || now-p.end >= measurementTime {
		p.start = now
	}
	p.end = now
}

// getSecondCopyRate returns the bytes per second for which second copies are admitted to a link that has reached peakRate.
func (s *Scheduler) getSecondCopyRate(period busyPeriod, peakRate float64) float64 {
	if period.extendTo(s.leader.Now()); period.end-period.start < measurementTime {
		return max(peakRate, float64(min(cmp.Or(s.state.Policy.FixedRate, assumedRate), assumedRate)))
	}
	return peakRate
}

// AdmitCopies gives targets to the queued requests for which the links have room, and reports whether there were any.
// During a mass recovery it admits only second copies: the leader's time and the links belong to the partitions that refuse writes.
func (s *Scheduler) AdmitCopies() bool {
	if !s.hasChanged || len(s.queue) == 0 || s.leader.Now() < s.nextAdmissionAt || s.table.HasDirtyPartitions() {
		return false
	}
	s.pruneQueue()
	stepCount := len(s.active)
	if !s.isSorted {
		SortRequests(s.queue)
		stepCount += 4 * len(s.queue)
	}
	requests := s.queue
	if index := slices.IndexFunc(requests, func(request *Request) bool { return request.Kind != SecondCopy }); index >= 0 && s.table.IsRecoveringMany() {
		requests = requests[:index]
	}
	if s.isSorted = true; len(requests) == 0 {
		s.hasChanged, s.nextAdmissionAt = false, s.leader.Now()+time.Duration(stepCount)*admissionPausePerStep
		return false
	}
	if s.state.Policy.Paused {
		// The nodes pause the tables of these copies. The rest of such a copy costs little, and may be all that it needs.
		requests = slices.DeleteFunc(slices.Clone(requests), func(request *Request) bool { return len(request.EmptyHolders) == 0 })
	}
	admissions, searchStepCount := s.refreshView().AdmitCopies(requests, s.leader.Now())
	pause := time.Duration(stepCount+searchStepCount) * admissionPausePerStep
	if s.hasChanged = len(admissions) > 0; s.hasChanged && admissions[0].Kind == SecondCopy && !s.table.IsRecoveringMany() {
		pause /= secondCopyPauseDivisor
	}
	s.nextAdmissionAt = s.leader.Now() + pause
	for _, admission := range admissions {
		admitted := &s.partitions[admission.Partition]
		admitted.phase, admitted.source, admitted.target = requestAdmitted, admission.Source, admission.Target
		s.table.MarkDirty(admission.Partition)
	}
	return len(admissions) > 0
}

// pruneQueue removes the requests that are no longer queued.
func (s *Scheduler) pruneQueue() {
	s.queue = slices.DeleteFunc(s.queue, func(request *Request) bool {
		state := &s.partitions[request.Partition]
		state.isQueued = state.phase == requestQueued
		return !state.isQueued
	})
}

// refreshView returns the scheduler's view of the nodes.
func (s *Scheduler) refreshView() Cluster {
	if len(s.view) != len(s.nodes) || s.leader.Now() >= s.viewExpiresAt {
		s.view, s.viewExpiresAt = s.countCopies(), s.leader.Now()+viewLifetime
	}
	for index, location := range s.listLocations() {
		node, known := &s.view[index], s.nodes[index]
		node.Location, node.Available = location, s.runs.MayBeTarget(known.node)
		node.Inbound.reset(known.receiveRate, s.getSecondCopyRate(known.inboundSecondCopies, known.peakReceiveRate))
		node.Outbound.reset(known.sendRate, s.getSecondCopyRate(known.outboundSecondCopies, known.peakSendRate))
		node.HasStalledCopy = false
	}
	s.view.SetShares(len(s.partitions))
	for _, partition := range s.active {
		for _, progress := range s.partitions[partition].copies {
			switch progress.phase {
			case copyFilling:
				s.view.AddRunningCopy(progress.source, progress.node, RunningCopy{Rank: progress.rank, RemainingBytes: progress.remainingBytes})
			case copyStalled:
				s.view[progress.node].HasStalledCopy = true
			}
		}
	}
	return s.view
}

// countCopies returns a view with each node's copies, peers and free space.
func (s *Scheduler) countCopies() Cluster {
	view := make(Cluster, len(s.nodes))
	keyMap := s.leader.GetDefinition().GetKeyMap()
	var holders []model.NodeID
	for index := range s.partitions {
		record, state := s.leader.GetRecord(model.PartitionID(index)), &s.partitions[index]
		holders = holders[:0]
		for copyIndex := range record.Copies {
			holder := &record.Copies[copyIndex]
			if s.isStaying(holder) && (holder.Role.IsMember() || !slices.Contains(state.surplus, holder.Node)) {
				progress := state.findProgress(holder.Node)
				view[holder.Node].AddCopy(state.size, progress != nil && progress.isNew)
				view[holder.Node].addGroup(findSharedGroup(keyMap, record.Partition))
				holders = append(holders, holder.Node)
			} else {
				view[holder.Node].SurplusBytes += state.size
			}
		}
		for _, progress := range state.copies {
			if record.FindCopy(progress.node) == nil { // The record that adds it is in flight.
				view[progress.node].AddCopy(state.size, true)
			}
		}
		view.AddPeers(holders)
	}
	for index, known := range s.nodes {
		view[index].logLimits = newLogLimits(&s.leader.GetDefinition().Settings)
		if view[index].FreeBytes = math.MaxInt64; known.report != nil {
			view[index].FreeBytes, view[index].ReclaimableBytes = known.report.GetAvailableBytes(), known.report.ReclaimableBytes
		}
	}
	return view
}

// listLocations returns the location of each node. Zones count only once every live node has one, so that a cluster whose
// nodes get their zones one by one moves no copy twice.
func (s *Scheduler) listLocations() []placement.Location {
	hasZones := !slices.ContainsFunc(s.nodes, func(known *nodeState) bool {
		return s.runs.GetSession(known.node).IsLive() && s.state.GetNode(known.node).Zone == "" && !s.state.GetNode(known.node).Decommissioned
	})
	locations := make([]placement.Location, len(s.nodes))
	for index, known := range s.nodes {
		if locations[index].Rack = s.state.GetNode(known.node).Address.Rack; hasZones {
			locations[index].Zone = s.state.GetNode(known.node).Zone
		}
	}
	return locations
}
