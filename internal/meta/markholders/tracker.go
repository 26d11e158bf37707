// Package markholders is the metadata leader's side of remote marks. It chooses and drops each node's mark holders, and collects
// their marks as evidence (journal/remote-marks.md).
package markholders

import (
	"log/slog"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/placement"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Cluster is a Tracker's access to its leader.
type Cluster struct {
	State  *metastate.State
	Logger *slog.Logger

	// GetHolderLimit returns the setting mark_holders.
	GetHolderLimit   func() int
	IsRecoveringMany func() bool
	HoldsRole        func(*model.Copy) bool
	// GetPartitions returns the partitions that have a copy on a node.
	GetPartitions func(model.NodeID) []model.PartitionID

	IsLive, IsLagging, MayBeBackup, MayBeTarget func(model.NodeID) bool
	GetNodeName, DescribeMissedMark             func(model.NodeID) string

	NewGrantID    func() model.GrantID
	ProposeChange func(metastate.HolderChange)
	// ScheduleAssignment has TakeAssignment called for a node. PlanRecoveries has its unproven partitions decided again.
	ScheduleAssignment, PlanRecoveries, RequestHeartbeat func(model.NodeID)
}

// Tracker is what one leadership knows of mark holders, beyond the replicated state.
type Tracker struct {
	cluster Cluster
	// nodes is indexed by model.NodeID.
	nodes []*nodeState
	// nextForgetAt is the earliest time of the next forgetRemovedRuns.
	nextForgetAt time.Duration
	// neededCounts has the results of getNeededCount by zone.
	neededCounts       map[string]int
	neededCountsExpiry time.Duration

	queries  map[model.GrantID]*markQuery
	verdicts recovery.MarkVerdicts
	// lateWitnesses has the ballot of the newest wire.WitnessedSeal of each copy. The next change of the record stores it.
	lateWitnesses map[copyKey]model.Ballot
	// isRefutationDue is set while a record may have a refuted model.DiskProof that has not stopped its partition.
	isRefutationDue bool
}

// nodeState is the search for one node's holders, and what its next assignment asks of it as a holder.
type nodeState struct {
	// isEnabled is that of the node's last wire.MarkReport.
	isEnabled bool
	// proposed is the change in flight, or nil.
	proposed *metastate.HolderChange
	// expectedCount is the number of holders that the last search aimed for.
	expectedCount int
	// searchedPeerCount is the number of the node's peers at the last search. It is exact below expectedCount.
	searchedPeerCount int
	// searchAt is the time of the next search for further or better holders. It is valid for searchedRun and searchedLimit.
	searchAt      time.Duration
	searchedAt    time.Duration
	searchedRun   model.RunID
	searchedLimit int
	// changedAt is when the run, the count or the holders last changed, or a mass recovery was last seen.
	changedAt     time.Duration
	heldDownUntil map[model.RunID]time.Duration
	// droppedGrants has the grant of each run in heldDownUntil.
	droppedGrants map[model.RunID]model.GrantID
	// avoidedRun is chosen last as a holder until avoidedUntil.
	avoidedRun   model.RunID
	avoidedUntil time.Duration

	// queries and heldGrants await the next assignment. heldGrants was last listed at listedAt, for listedRun.
	queries    []model.GrantID
	heldGrants *wire.GrantList
	listedAt   time.Duration
	listedRun  model.RunID
}

// NewTracker returns the Tracker of a new leadership.
func NewTracker(cluster Cluster) *Tracker {
	return &Tracker{
		cluster: cluster,
		queries: make(map[model.GrantID]*markQuery), verdicts: make(recovery.MarkVerdicts), lateWitnesses: make(map[copyKey]model.Ballot),
	}
}

func (t *Tracker) getNodeState(node model.NodeID) *nodeState {
	for int(node) >= len(t.nodes) {
		t.nodes = append(t.nodes, &nodeState{})
	}
	return t.nodes[node]
}

func (t *Tracker) getRun(node model.NodeID) model.RunID {
	return t.cluster.State.GetNode(node).Address.Run
}

func (t *Tracker) getLocation(node model.NodeID) placement.Location {
	stored := t.cluster.State.GetNode(node)
	return placement.Location{Zone: stored.Zone, Rack: stored.Address.Rack}
}

// HandleReport takes the report of node's heartbeat. It changes no holders unless mayDecide.
func (t *Tracker) HandleReport(now time.Duration, node model.NodeID, heartbeat *wire.Heartbeat, mayDecide bool) {
	state, report, isPeriodic := t.getNodeState(node), &heartbeat.Marks, heartbeat.Sequence != 0
	state.isEnabled = report.IsEnabled
	t.handleAnswers(now, node, report.Answers)
	for _, seal := range report.WitnessedSeals {
		t.lateWitnesses[copyKey{seal.Partition, node}] = seal.Ballot
	}
	if isPeriodic {
		t.queryMarks(node)
		t.refreshHeldGrants(now, node)
	}
	if !t.cluster.MayBeBackup(node) {
		t.avoidHolder(now, node)
		t.HandleHolderChange(now, node, mayDecide)
	}
	isDropDue := len(report.Suspects) > 0 || slices.ContainsFunc(t.cluster.State.GetNode(node).GetMarkHolders(), t.hasFailed)
	if (isPeriodic || isDropDue) && mayDecide && state.proposed == nil {
		t.planHolders(now, node, report.Suspects)
	}
}

// IsChangingHolders reports whether a change of node's holders is proposed, and not applied yet.
func (t *Tracker) IsChangingHolders(node model.NodeID) bool {
	return t.getNodeState(node).proposed != nil
}

// HandleRegistration asks for the marks of the run that node has just replaced.
func (t *Tracker) HandleRegistration(node model.NodeID) { t.queryMarks(node) }

// TakeAssignment returns the marks' part of the next assignment of node's run.
func (t *Tracker) TakeAssignment(node model.NodeID) (assignment wire.MarkAssignment) {
	state := t.getNodeState(node)
	assignment.Holders = t.cluster.State.GetNode(node).GetMarkHolders()
	assignment.Queries, state.queries = state.queries, nil
	assignment.Held, state.heldGrants = state.heldGrants, nil
	return assignment
}

// GetVerdicts returns the verdicts of the marks supplied so far. The caller must not change them.
func (t *Tracker) GetVerdicts() recovery.MarkVerdicts { return t.verdicts }

// StopRefutedPartitions calls stopPartitions after a missed mark, and again at each later call until it reports that it is done.
func (t *Tracker) StopRefutedPartitions(stopPartitions func() (isDone bool)) {
	t.isRefutationDue = t.isRefutationDue && !stopPartitions()
}
