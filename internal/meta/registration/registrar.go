// Package registration decides which run of a node is the registered one, and halts a leader whose log a disk contradicts.
package registration

import (
	"cmp"
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/assignment"
	"github.com/pinecrest-freight/salvor/internal/meta/bootstrap"
	"github.com/pinecrest-freight/salvor/internal/meta/commit"
	"github.com/pinecrest-freight/salvor/internal/meta/definition"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/markholders"
	"github.com/pinecrest-freight/salvor/internal/meta/operation"
	"github.com/pinecrest-freight/salvor/internal/meta/partitions"
	"github.com/pinecrest-freight/salvor/internal/meta/proposal"
	"github.com/pinecrest-freight/salvor/internal/meta/rereplication"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// refusalAlarmPeriod is how long the refusal of a second process or a foreign disk is reported.
const refusalAlarmPeriod = 10 * time.Minute

// Registrar admits or refuses the nodes' processes.
type Registrar struct {
	*leadership.View
	proposals    *proposal.Queue
	nodes        *liveness.Tracker
	outbox       *assignment.Outbox
	partitions   *partitions.Table
	operations   *operation.Runner
	definitions  *definition.Editor
	commits      *commit.Pipeline
	marks        *markholders.Tracker
	scheduler    *rereplication.Scheduler
	bootstrapper *bootstrap.Bootstrapper

	challenges    map[model.NodeID]challenge
	refusalAlarms map[model.NodeID]refusalAlarm
	// diskChecks holds, by name, the last comparison with a disk that has revisions outside the lineage.
	diskChecks map[string]*diskCheck
	// promises holds, by name, the epochs above the log's that nodes have accepted without any confirmed entry.
	promises map[string]model.ServiceEpoch
	// disputeKinds has each node in promises that has an entry of such an epoch.
	disputeKinds map[string]metastate.DisputeKind
	// hasRestoredID has the IDs that this leader has given back to the nodes whose disks have them.
	hasRestoredID map[model.NodeID]bool
	// disputes is metastate.State.Disputes with the proposals so far.
	disputes []metastate.Dispute
}

func NewRegistrar(
	view *leadership.View, proposals *proposal.Queue, nodes *liveness.Tracker, outbox *assignment.Outbox, partitions *partitions.Table,
	operations *operation.Runner, definitions *definition.Editor, commits *commit.Pipeline, marks *markholders.Tracker,
	scheduler *rereplication.Scheduler, bootstrapper *bootstrap.Bootstrapper,
) *Registrar {
	r := &Registrar{
		View: view, proposals: proposals, nodes: nodes, outbox: outbox, partitions: partitions, operations: operations,
		definitions: definitions, commits: commits, marks: marks, scheduler: scheduler, bootstrapper: bootstrapper,
		diskChecks: map[string]*diskCheck{}, challenges: map[model.NodeID]challenge{}, refusalAlarms: map[model.NodeID]refusalAlarm{},
		promises: map[string]model.ServiceEpoch{}, disputeKinds: map[string]metastate.DisputeKind{},
		hasRestoredID: map[model.NodeID]bool{},
	}
	r.loadDisputes()
	return r
}

// refusalAlarm tells, until expiresAt, why a process of a node was refused.
type refusalAlarm struct {
	text      string
	expiresAt time.Duration
}

// GetRefusalAlarm returns why a process of node has recently been refused, or "".
func (r *Registrar) GetRefusalAlarm(node model.NodeID) string {
	if alarm := r.refusalAlarms[node]; r.Now() < alarm.expiresAt {
		return alarm.text
	}
	return ""
}

// refuseRun tells run to end.
func (r *Registrar) refuseRun(connection leadership.Connection, run model.RunID, reason string) {
	r.Driver.SendNode(connection.ID, &wire.Registered{Run: run, Refusal: reason})
}

func (r *Registrar) raiseRefusalAlarm(name, text string) {
	r.Logger.Error("alarm", "node", name, "text", text)
	if session := r.nodes.FindSession(name); session != nil {
		r.refusalAlarms[session.GetNode()] = refusalAlarm{text, r.Now() + refusalAlarmPeriod}
	}
}

// checkOrigin refuses a run whose disk belongs to another bootstrap, and reports whether it did not. The revisions and
// generations of such a disk say nothing about this cluster. Until the partitions exist, it counts as a rollback instead.
func (r *Registrar) checkOrigin(connection leadership.Connection, run model.RunID, origin uint64) bool {
	if origin == 0 || r.partitions.GetCount() == 0 || origin == r.GetDefinition().Origin {
		return true
	}
	const reason = "the node's data directory and the metadata belong to different bootstraps of this cluster ID; " +
		"check the mounts of the node and of the members"
	r.raiseRefusalAlarm(connection.Name, reason)
	r.refuseRun(connection, run, reason)
	return false
}

// HandleRegister stores a registration, answers it, or leaves it to the node's next attempt.
func (r *Registrar) HandleRegister(connection leadership.Connection, request wire.Register) {
	refuse := func(reason string) { r.refuseRun(connection, request.Address.Run, reason) }
	if request.Address.Name != connection.Name {
		refuse(fmt.Sprintf("the connection belongs to %s, not %s", connection.Name, request.Address.Name))
		return
	}
	if !r.checkOrigin(connection, request.Address.Run, request.Origin) {
		return
	}
	disk := getDiskRevisions(request.Disk, request.Newest)
	isUsable := r.checkDisk(connection, disk, func() { r.HandleRegister(connection, request) })
	r.bootstrapper.RequestContents(connection)
	if !isUsable || !r.HasSupportedDefinition() || request.Address.Run == 0 {
		return
	}
	if !r.skipOmittedRuns(connection, &request, disk, func() { r.HandleRegister(connection, request) }) {
		return
	}
	r.markForeignDisk(&request, disk)
	node, isKnown := r.FindNodeID(connection.Name)
	if isKnown && r.restoreNodeID(node, &request) {
		return
	}
	request.Address.Node = node
	switch err := cmp.Or(request.Software.CheckVersion(r.definitions.GetNewest().Version), r.CheckPartitionCount(request.PartitionCount)); {
	case err != nil:
		refuse(err.Error())
	case !isKnown && len(r.definitions.GetNewest().NodeNames) >= config.MaxNodeCount:
		refuse(fmt.Sprintf("the cluster has reached its limit of %d nodes", config.MaxNodeCount))
	case !isKnown:
		r.definitions.AddNode(request.Address)
	case r.nodes.GetSession(node).GetRegisteringConnection() != 0:
	case request.Address.Run == r.GetRun(node) && !request.Stored && r.hasForeignRun(node, disk):
		refuse(foreignRunRefusal)
	case r.State.GetNode(node).IsStoreConfirmation(&request):
		r.proposeRegistration(connection, request)
	case request.Address.Run == r.GetRun(node):
		r.answerRegistration(connection.ID, &request)
	case r.isChallenge(&request):
		r.handleChallenge(connection, &request)
	default:
		r.proposeRegistration(connection, request)
	}
}

func (r *Registrar) proposeRegistration(connection leadership.Connection, request wire.Register) {
	session := r.nodes.GetSession(request.Address.Node)
	session.SetRegistering(connection.ID)
	r.outbox.ResetLineage(session.GetNode(), getDiskRevisions(request.Disk, request.Newest))
	request.Disk = nil
	r.proposePeerRuns(session.GetNode())
	r.proposals.Next.Registrations = append(r.proposals.Next.Registrations, request)
}

// FinishRegistration follows an applied registration.
func (r *Registrar) FinishRegistration(request *wire.Register) {
	session := r.nodes.GetSession(request.Address.Node)
	connection := session.GetRegisteringConnection()
	session.SetRegistering(0)
	if stored := r.State.GetNode(session.GetNode()); stored.Index == r.State.Applied.Index && stored.Address.Run == request.Address.Run {
		r.scheduler.ResetReport(session.GetNode())
		r.outbox.ResetRun(session.GetNode())
		r.nodes.ReplaceRun(session, request)
		delete(r.challenges, session.GetNode())
		delete(r.refusalAlarms, session.GetNode())
	}
	r.answerRegistration(connection, request)
}

func (r *Registrar) answerRegistration(connection uint64, request *wire.Register) {
	node, session := r.State.GetNode(request.Address.Node), r.nodes.GetSession(request.Address.Node)
	reply := &wire.Registered{Run: request.Address.Run, Generation: node.Generation, Current: node.Address.Run, IsUnstored: node.HasUnstoredRun()}
	reply.Epoch = r.State.Applied.Epoch
	if reply.Current == reply.Run && !request.Stored {
		reply.Definition = r.State.Definition
		r.nodes.MarkHeard(session, connection)
		r.marks.HandleRegistration(session.GetNode()) // The answers precede the node's evidence.
		reply.IsMassRecovery = r.partitions.IsRecoveringMany()
	}
	r.Driver.SendNode(connection, reply)
}
