// Package operation runs the requests of the metadata leader that wait for nodes or for the Raft log.
package operation

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/proposal"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// StoreTimeout bounds how long an operator's change waits to be stored.
const StoreTimeout = 5 * time.Second

// Runner holds the running operations of one leadership.
type Runner struct {
	*leadership.View
	proposals *proposal.Queue
	nodes     *liveness.Tracker

	running []*Operation
}

func NewRunner(view *leadership.View, proposals *proposal.Queue, nodes *liveness.Tracker) *Runner {
	return &Runner{View: view, proposals: proposals, nodes: nodes}
}

// Operation is an operator's request that waits for nodes or for the Raft log.
type Operation struct {
	deadline time.Duration
	// IsComplete, if not nil, ends the operation before its deadline.
	IsComplete func() bool
	// finish is called once, with nil or ErrNotLeader.
	Finish func(err error)

	// replyID identifies the replies that the operation collects from the nodes in awaiting.
	replyID  uint64
	awaiting []model.NodeID
	collect  func(node model.NodeID, reply wire.Message)

	// recovers is set for a recover request, which permits the recovery of partition, or of all if that is nil.
	Recovers  bool
	Partition *model.PartitionID
}

func (r *Runner) PermitsRecovery(partition model.PartitionID) bool {
	return slices.ContainsFunc(r.running, func(running *Operation) bool {
		return running.Recovers && (running.Partition == nil || *running.Partition == partition)
	})
}

func (r *Runner) StartOperation(timeout time.Duration, started *Operation) {
	started.deadline = r.Driver.Now() + timeout
	r.running = append(r.running, started)
}

// WaitUntilStored calls done with nil once every command so far is applied and isStored holds, or else with ErrNotLeader.
// The state alone proves nothing: a pending command may change it, and a deposed leader's is stale.
func (r *Runner) WaitUntilStored(isStored func() bool, done func(error)) {
	requiredCount := r.proposals.GetAppliedCount() + len(r.proposals.ListInFlight())
	if !r.proposals.Next.IsEmpty() {
		requiredCount++
	}
	r.waitForState(func() bool { return r.proposals.GetAppliedCount() >= requiredCount && isStored() }, done)
}

// waitForState calls done with nil once isStored holds, or else with ErrNotLeader.
func (r *Runner) waitForState(isStored func() bool, done func(error)) {
	r.StartOperation(StoreTimeout, &Operation{IsComplete: isStored, Finish: func(error) {
		if isStored() {
			done(nil)
		} else {
			done(leadership.ErrNotLeader)
		}
	}})
}

// NewReplyID returns an identifier that no earlier leader has used.
func (r *Runner) NewReplyID() uint64 {
	r.LastID++
	return r.Stamp + r.LastID
}

// AskNodes sends each node its message, and calls finish with the nodes that have not answered by timeout.
func (r *Runner) AskNodes(replyID uint64, nodes []model.NodeID, getMessage func(model.NodeID) wire.Message, timeout time.Duration,
	collect func(model.NodeID, wire.Message), finish func(silent []model.NodeID, err error),
) {
	started := &Operation{replyID: replyID, awaiting: slices.Clone(nodes), collect: collect}
	started.IsComplete = func() bool { return len(started.awaiting) == 0 }
	started.Finish = func(err error) { finish(started.awaiting, err) }
	r.StartOperation(timeout, started)
	for _, node := range nodes {
		r.Driver.SendNode(r.nodes.GetSession(node).GetConnection(), getMessage(node))
	}
}

func (r *Runner) CollectReply(replyID uint64, node model.NodeID, reply wire.Message) {
	for _, running := range r.running {
		if index := slices.Index(running.awaiting, node); running.replyID == replyID && index >= 0 {
			running.awaiting = slices.Delete(running.awaiting, index, index+1)
			running.collect(node, reply)
		}
	}
}

func (r *Runner) AdvanceOperations() {
	var finished []*Operation
	r.running = slices.DeleteFunc(r.running, func(running *Operation) bool {
		done := r.Now() >= running.deadline || running.IsComplete != nil && running.IsComplete()
		if done {
			finished = append(finished, running)
		}
		return done
	})
	for _, running := range finished {
		running.Finish(nil)
	}
}

func (r *Runner) AbortOperations() {
	for _, running := range r.running {
		running.Finish(leadership.ErrNotLeader)
	}
}

// NewSurvey returns the message of the survey id for node.
func (r *Runner) NewSurvey(node model.NodeID, id uint64, items []wire.FenceItem) *wire.Fence {
	return &wire.Fence{Run: r.GetRun(node), Survey: id, Items: items, Epoch: r.State.Applied.Epoch}
}
