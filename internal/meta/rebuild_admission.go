package meta

import (
	"math"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/placement"
	"github.com/pinecrest-freight/salvor/internal/meta/rebuild"
	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// viewLifetime is the period at which the scheduler counts the nodes' copies again.
	viewLifetime = time.Second
	// admissionPausePerStep makes the pause after a pass over the queue about five times as long as the pass.
	admissionPausePerStep = 200 * time.Nanosecond
)

// rebuildState is the leader's view of the rebuild. Nodes report what they hold and lack, so a new leader loses nothing.
type rebuildState struct {
	// queue holds the queued requests, and some withdrawn ones. active lists the partitions whose copies may be running.
	queue    []*rebuild.Request
	isSorted bool
	active   []model.PartitionID
	// hasChanged is set when a pass over the queue may admit a copy. The next one waits until nextAdmissionAt.
	hasChanged      bool
	nextAdmissionAt time.Duration

	view          rebuild.Cluster
	viewExpiresAt time.Duration
	budget        budgetState
	balance       balanceState
}

// admitCopies gives targets to the queued requests for which the links have room, and reports whether there were any.
// During a mass recovery, the leader's time and the links belong to the returning copies.
func (l *Leader) admitCopies() bool {
	state := &l.rebuild
	if !state.hasChanged || len(state.queue) == 0 || l.now < state.nextAdmissionAt || len(l.dirty) > 0 || l.isRecoveringMany() {
		return false
	}
	l.pruneQueue()
	stepCount := len(state.active)
	if !state.isSorted {
		rebuild.SortRequests(state.queue)
		stepCount += 4 * len(state.queue)
	}
	requests := state.queue
	if l.state.Policy.Paused {
		// The nodes pause the tables of these copies. The rest of such a copy costs little, and may be all that it needs.
		requests = slices.DeleteFunc(slices.Clone(requests), func(request *rebuild.Request) bool { return len(request.EmptyHolders) == 0 })
	}
	admissions, searchStepCount := l.refreshView().AdmitCopies(requests, l.now)
	state.hasChanged, state.isSorted = len(admissions) > 0, true
	state.nextAdmissionAt = l.now + time.Duration(stepCount+searchStepCount)*admissionPausePerStep
	for _, admission := range admissions {
		admitted := &l.partitions[admission.Partition].rebuild
		admitted.phase, admitted.source, admitted.target = requestAdmitted, admission.Source, admission.Target
		l.markDirty(admission.Partition)
	}
	return len(admissions) > 0
}

// pruneQueue removes the requests that are no longer queued.
func (l *Leader) pruneQueue() {
	l.rebuild.queue = slices.DeleteFunc(l.rebuild.queue, func(request *rebuild.Request) bool {
		state := &l.partitions[request.Partition].rebuild
		state.isQueued = state.phase == requestQueued
		return !state.isQueued
	})
}

// refreshView returns the scheduler's view of the nodes.
func (l *Leader) refreshView() rebuild.Cluster {
	state := &l.rebuild
	if len(state.view) != len(l.sessions) || l.now >= state.viewExpiresAt {
		state.view, state.viewExpiresAt = l.countCopies(), l.now+viewLifetime
	}
	for index, location := range l.listLocations() {
		node, session := &state.view[index], l.sessions[index]
		node.Location, node.Available = location, l.mayBeTarget(session.node)
		node.Inbound = rebuild.Link{Copies: node.Inbound.Copies[:0], Rate: session.rebuild.receiveRate}
		node.Outbound = rebuild.Link{Copies: node.Outbound.Copies[:0], Rate: session.rebuild.sendRate}
		node.HasStalledCopy = false
	}
	state.view.SetShares(len(l.partitions))
	for _, partition := range state.active {
		for _, progress := range l.partitions[partition].rebuild.copies {
			switch progress.phase {
			case copyFilling:
				state.view.AddRunningCopy(progress.source, progress.node, rebuild.RunningCopy{Rank: progress.rank, RemainingBytes: progress.remainingBytes})
			case copyStalled:
				state.view[progress.node].HasStalledCopy = true
			}
		}
	}
	return state.view
}

// countCopies returns a view with each node's copies, peers and free space.
func (l *Leader) countCopies() rebuild.Cluster {
	view := make(rebuild.Cluster, len(l.sessions))
	var holders []model.NodeID
	for index := range l.partitions {
		record, state := l.getRecord(model.PartitionID(index)), &l.partitions[index].rebuild
		holders = holders[:0]
		for copyIndex := range record.Copies {
			holder := &record.Copies[copyIndex]
			if l.isStaying(holder) && (holder.Role.IsMember() || !slices.Contains(state.surplus, holder.Node)) {
				progress := state.findProgress(holder.Node)
				view[holder.Node].AddCopy(state.size, progress != nil && progress.isNew)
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
	for index, session := range l.sessions {
		if view[index].FreeBytes = math.MaxInt64; session.report != nil {
			view[index].FreeBytes = session.report.FreeBytes
		}
	}
	return view
}

// listLocations returns the location of each node. Zones count only once every live node has one, so that a cluster whose
// nodes get their zones one by one moves no copy twice.
func (l *Leader) listLocations() []placement.Location {
	hasZones := !slices.ContainsFunc(l.sessions, func(session *session) bool {
		return session.isLive() && l.getZone(session.node) == "" && !l.state.GetNode(session.node).Decommissioned
	})
	locations := make([]placement.Location, len(l.sessions))
	for index, session := range l.sessions {
		if locations[index].Rack = l.getRack(session.node); hasZones {
			locations[index].Zone = l.getZone(session.node)
		}
	}
	return locations
}
