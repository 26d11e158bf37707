// Package maintenance is the operators' planned changes: stop checks, drains, decommissions, settings and upgrades.
package maintenance

import (
	"github.com/pinecrest-freight/salvor/internal/meta/commit"
	"github.com/pinecrest-freight/salvor/internal/meta/definition"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/markholders"
	"github.com/pinecrest-freight/salvor/internal/meta/members"
	"github.com/pinecrest-freight/salvor/internal/meta/operation"
	"github.com/pinecrest-freight/salvor/internal/meta/partitions"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/proposal"
	"github.com/pinecrest-freight/salvor/internal/meta/rereplication"
	"github.com/pinecrest-freight/salvor/internal/meta/status"
)

// Handler executes those commands. It has no state.
type Handler struct {
	*leadership.View
	registry    *members.Registry
	proposals   *proposal.Queue
	nodes       *liveness.Tracker
	partitions  *partitions.Table
	operations  *operation.Runner
	members     *members.Monitor
	definitions *definition.Editor
	commits     *commit.Pipeline
	scheduler   *rereplication.Scheduler
	planner     *planner.Planner
	status      *status.Collector
	marks       *markholders.Tracker
}

func NewHandler(
	view *leadership.View, registry *members.Registry, proposals *proposal.Queue, nodes *liveness.Tracker,
	partitions *partitions.Table, operations *operation.Runner, members *members.Monitor, definitions *definition.Editor,
	commits *commit.Pipeline, scheduler *rereplication.Scheduler, planner *planner.Planner, status *status.Collector, marks *markholders.Tracker,
) *Handler {
	return &Handler{
		View: view, registry: registry, proposals: proposals, nodes: nodes, partitions: partitions, operations: operations,
		members: members, definitions: definitions, commits: commits, scheduler: scheduler, planner: planner, status: status, marks: marks,
	}
}
