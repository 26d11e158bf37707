// Package assignment sends the nodes their records, renewals and fences.
package assignment

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/routing"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Outbox collects what each node is to be sent, so that one flush sends it at most one assignment and one fence.
type Outbox struct {
	*leadership.View
	routes *routing.Publisher
	nodes  *liveness.Tracker

	// destinations is indexed by node.
	destinations []*destination
	// outgoing lists the destinations that have something to send.
	outgoing []*destination
}

func NewOutbox(view *leadership.View, routes *routing.Publisher, nodes *liveness.Tracker) *Outbox {
	return &Outbox{View: view, routes: routes, nodes: nodes}
}

// destination is what one node has been sent, and what the next flush sends it.
type destination struct {
	node model.NodeID
	// sent is the revision index that the run has been sent.
	sent uint64
	// sentOwnIndex is the argument of ListOwnAddresses.
	sentOwnIndex uint64
	lineage      lineageCursor
	// sentListsID is the liveness.NodeLists.ID that the run has been sent, or 0.
	sentListsID uint64

	// The next flush sends these, if queued is set.
	queued        bool
	assignmentDue bool
	renewal       uint64
	probe         bool
	fences        []wire.FenceItem
	// changed lists the partitions whose records are to be sent. Unless isCurrent is set, every record newer
	// than sent is too.
	changed   []model.PartitionID
	isCurrent bool
}

func (o *Outbox) getDestination(node model.NodeID) *destination {
	for int(node) >= len(o.destinations) {
		o.destinations = append(o.destinations, &destination{node: model.NodeID(len(o.destinations))})
	}
	return o.destinations[node]
}

func (o *Outbox) queueDestination(node model.NodeID) *destination {
	target := o.getDestination(node)
	if !target.queued {
		target.queued, o.outgoing = true, append(o.outgoing, target)
	}
	return target
}

func (o *Outbox) ScheduleAssignment(node model.NodeID) { o.queueDestination(node).assignmentDue = true }

func (o *Outbox) ScheduleRenewal(node model.NodeID, sequence uint64) {
	o.getDestination(node).renewal = sequence
	o.ScheduleAssignment(node)
}

// ScheduleProbe asks node for a heartbeat now.
func (o *Outbox) ScheduleProbe(node model.NodeID) {
	o.getDestination(node).probe = true
	o.ScheduleAssignment(node)
}

func (o *Outbox) ScheduleFence(node model.NodeID, fence wire.FenceItem) {
	target := o.queueDestination(node)
	target.fences = append(target.fences, fence)
}

// ScheduleRecord has partition's record sent to a node.
func (o *Outbox) ScheduleRecord(session *liveness.Session, partition model.PartitionID) {
	target := o.getDestination(session.GetNode())
	if !session.IsLive() {
		target.isCurrent = false
		return
	}
	target.changed = append(target.changed, partition)
	o.ScheduleAssignment(session.GetNode())
}

// NoteApplied follows a heartbeat of session's run. If isResumed is set, the run is sent again all that it has not applied.
func (o *Outbox) NoteApplied(session *liveness.Session, isResumed bool) {
	target := o.getDestination(session.GetNode())
	target.sent = max(target.sent, session.GetAppliedIndex())
	if isResumed {
		target.sent, target.sentOwnIndex, target.sentListsID, target.isCurrent = session.GetAppliedIndex(), 0, 0, false
		o.ScheduleAssignment(session.GetNode())
	}
}

// ResetLineage takes what the disk of node has of the lineage.
func (o *Outbox) ResetLineage(node model.NodeID, disk model.DiskRevisions) {
	o.getDestination(node).lineage = newLineageCursor(disk)
}

// ResetRun follows the registration of node's next run.
func (o *Outbox) ResetRun(node model.NodeID) {
	target := o.getDestination(node)
	target.sent, target.renewal, target.fences, target.isCurrent, target.changed = 0, 0, nil, false, nil
	target.sentListsID = 0
}

// Flush sends what is due to the nodes for which MayAssign holds. complete adds the other components' parts to an assignment.
func (o *Outbox) Flush(mayAssign func(*liveness.Session) bool, complete func(model.NodeID, *wire.Assignment)) {
	withheld := o.outgoing[:0]
	for _, target := range o.outgoing {
		if session := o.nodes.GetSession(target.node); mayAssign(session) {
			o.flushSession(session, target, complete)
		} else {
			withheld = append(withheld, target)
		}
	}
	o.outgoing = withheld
}

// takeChanged returns the partitions whose records a node lacks.
func (o *Outbox) takeChanged(session *liveness.Session, target *destination) []model.PartitionID {
	changed := target.changed
	if !target.isCurrent {
		for _, partition := range session.ListPartitions() {
			if o.GetRecord(partition).Revision.Index > target.sent {
				changed = append(changed, partition)
			}
		}
	}
	target.changed, target.isCurrent = changed[:0], true
	slices.Sort(changed)
	return slices.Compact(changed)
}

// flushSession sends a node its changed records, and then its fences.
func (o *Outbox) flushSession(session *liveness.Session, target *destination, complete func(model.NodeID, *wire.Assignment)) {
	run := o.GetRun(session.GetNode())
	isExpelled := run == o.State.GetNode(session.GetNode()).ExpelledRun
	if len(target.fences) > 0 && target.lineage.end.Epoch != o.State.Applied.Epoch {
		target.assignmentDue = true // The node ignores a fence until it has the lineage of its epoch.
	}
	if (session.IsLive() || target.renewal != 0) && !o.IsHalted() && target.assignmentDue && !isExpelled {
		definition := o.State.Definition
		assignment := &wire.Assignment{
			Run: run, After: target.sent, Revision: o.State.Applied, Renewal: target.renewal, Probe: target.probe,
			Lease: definition.Settings.Lease, IsolationTimeout: definition.Settings.IsolationTimeout,
		}
		complete(session.GetNode(), assignment)
		o.addNodeLists(target, assignment)
		if assignment.Renewal != 0 {
			session.CountSentRenewal()
		}
		if session.GetConnection() != 0 {
			assignment.Lineage = target.lineage.takeUpdate(&o.State.Lineage)
		}
		if target.sent < definition.Revision.Index {
			assignment.Definition = definition
		}
		assignment.Nodes = o.routes.ListOwnAddresses(target.sent, &target.sentOwnIndex)
		for _, partition := range o.takeChanged(session, target) {
			assignment.Records = append(assignment.Records, o.GetRecord(partition))
		}
		target.sent = o.State.Applied.Index
		o.Driver.SendNode(session.GetConnection(), assignment)
	}
	if session.IsLive() && !o.IsHalted() && len(target.fences) > 0 {
		o.Driver.SendNode(session.GetConnection(), &wire.Fence{Run: run, Items: target.fences, Epoch: o.State.Applied.Epoch})
	}
	target.queued, target.assignmentDue, target.renewal, target.probe = false, false, 0, false
	target.fences = nil
}

// addNodeLists adds the lists of down and full nodes, unless target has been sent them.
func (o *Outbox) addNodeLists(target *destination, assignment *wire.Assignment) {
	switch lists := o.nodes.GetNodeLists(); {
	case !o.State.Definition.HasVersion(model.NodeListsVersion):
		assignment.DownNodes, assignment.FullNodes, assignment.LoneFullNodes = lists.DownNodes, lists.FullNodes, lists.LoneFullNodes
	case target.sentListsID == lists.ID:
		assignment.NodeListsID, assignment.OmitsNodeLists = lists.ID, true
	default:
		assignment.DownNodeBitmap, assignment.FullNodes, assignment.LoneFullNodes = lists.DownNodeBitmap, lists.FullNodes, lists.LoneFullNodes
		assignment.NodeListsID, target.sentListsID = lists.ID, lists.ID
	}
}

func (o *Outbox) ScheduleLiveNodes() {
	for _, session := range o.nodes.ListSessions() {
		if session.IsLive() {
			o.ScheduleAssignment(session.GetNode())
		}
	}
}
