// Package definition changes the cluster's definition: its nodes, settings and version.
package definition

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/assignment"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/partitions"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/proposal"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Editor proposes every change of the definition.
type Editor struct {
	*leadership.View
	proposals  *proposal.Queue
	nodes      *liveness.Tracker
	outbox     *assignment.Outbox
	partitions *partitions.Table

	// newest is the last definition that this leader proposed, or else the stored one. It is nil before a bootstrap.
	newest *model.Definition
	// changedAt is when the stored definition was applied, or when the leadership began.
	changedAt time.Duration
	// retainedIndex is the applied entry at the last check of Definition.Retained.
	retainedIndex uint64
}

func NewEditor(
	view *leadership.View, proposals *proposal.Queue, nodes *liveness.Tracker, outbox *assignment.Outbox, partitions *partitions.Table,
) *Editor {
	return &Editor{View: view, proposals: proposals, nodes: nodes, outbox: outbox, partitions: partitions}
}

func (e *Editor) GetNewest() *model.Definition { return e.newest }

// StartDefinition begins a leadership.
func (e *Editor) StartDefinition() {
	e.newest, e.changedAt = e.State.Definition, e.Now()
	e.maybeProposeMigration()
	if stored := e.State.Definition; stored != nil {
		for _, difference := range e.File.DescribeDifferences(config.ListSettings(stored.Recovery, stored.Settings)) {
			e.Logger.Warn("the stored setting applies", "difference", difference)
		}
	}
}

// ProposeDefinition stores a copy of next, and returns a function that reports whether that is done.
func (e *Editor) ProposeDefinition(next *model.Definition) (isStored func() bool) {
	if e.proposals.Next.Definition == nil {
		e.proposals.Next.Definition = &model.Definition{}
	}
	e.proposeFirstEpoch(next)
	proposed := e.proposals.Next.Definition
	*proposed = *next
	proposed.Revision, e.newest = model.Revision{}, proposed
	return func() bool { return proposed.Revision.Index != 0 }
}

// HandleDefinitionChanged follows a stored definition.
func (e *Editor) HandleDefinitionChanged() {
	e.changedAt = e.Now()
	for node := range e.GetDefinition().NodeNames {
		session := e.nodes.GetSession(model.NodeID(node))
		e.nodes.ExtendExpiry(session)
		e.partitions.MarkNodeDirty(session)
	}
	e.outbox.ScheduleLiveNodes()
}

// AddNode gives the next ID to a node that the definition lacks.
func (e *Editor) AddNode(address wire.NodeAddress) {
	next := *e.newest
	if _, isProposed := next.FindNode(address.Name); isProposed {
		return
	}
	unusedCount := max(0, len(e.nodes.ListSessions())-len(next.NodeNames)) // A record of format version 1 may refer to such an ID.
	next.NodeNames = slices.Concat(next.NodeNames, make([]string, unusedCount), []string{address.Name})
	address.Node, address.Run = model.NodeID(len(next.NodeNames)-1), 0
	e.proposals.Next.Addresses = append(e.proposals.Next.Addresses, address)
	e.ProposeDefinition(&next)
}

// ProposeClusterClientPort stores the port that node has for cluster clients, if that has changed.
func (e *Editor) ProposeClusterClientPort(node model.NodeID, port uint16) {
	if !e.newest.HasVersion(model.ClusterPortVersion) || e.newest.GetClusterClientPort(node) == port || e.IsHalted() {
		return
	}
	next := *e.newest
	next.ClusterClientPorts = make([]uint16, max(len(next.ClusterClientPorts), int(node)+1))
	copy(next.ClusterClientPorts, e.newest.ClusterClientPorts)
	next.ClusterClientPorts[node] = port
	e.ProposeDefinition(&next)
}

// SwapNodes proposes that two nodes exchange their IDs, unless another definition is pending.
func (e *Editor) SwapNodes(a, b model.NodeID) (isProposed bool) {
	if e.newest != e.State.Definition {
		return false
	}
	next := *e.newest
	next.NodeNames = slices.Clone(next.NodeNames)
	next.NodeNames[a], next.NodeNames[b] = next.NodeNames[b], next.NodeNames[a]
	e.proposals.Next.SwappedNodes = []model.NodeID{a, b}
	e.ProposeDefinition(&next)
	return true
}

// proposeFirstEpoch starts the first service epoch with the definition of a bootstrap, or of a migration from before model.LineageVersion.
func (e *Editor) proposeFirstEpoch(next *model.Definition) {
	if e.newest.HasVersion(model.LineageVersion) || !next.HasVersion(model.LineageVersion) {
		return
	}
	e.proposals.Next.Start = &model.LeadershipStart{Kind: model.LeadershipUpgrade, Epoch: model.NewServiceEpoch(model.ServiceEpoch{}, e.Stamp)}
	if e.newest == nil && len(e.State.Partitions) == 0 {
		e.proposals.Next.Start.Kind = model.LeadershipBootstrap
	}
}

// ExpireFormerPeriods removes each former period from the definition once it has passed since the last change.
func (e *Editor) ExpireFormerPeriods() {
	stored := e.State.Definition
	if stored == nil || stored != e.newest || e.IsHalted() {
		return
	}
	next, hasChanged := *stored, false
	for _, period := range []*time.Duration{&next.FormerLease, &next.FormerIsolationTimeout} {
		if *period != 0 && e.Now() >= planner.AddDrift(e.changedAt, *period) {
			*period, hasChanged = 0, true
		}
	}
	if next.FormerIsolationTimeout != stored.FormerIsolationTimeout {
		e.nodes.NoteExpiredTimeout(stored.FormerIsolationTimeout, e.changedAt)
	}
	if hasChanged {
		e.ProposeDefinition(&next)
	}
}
