package meta

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// ErrNotLeader ends an operation whose leadership has ended. The operation may be repeated on the next leader.
var ErrNotLeader = errors.New("the metadata member is not the leader, or is not ready")

// ErrRolledBack refuses an operation of a service that has lost entries.
var ErrRolledBack = errors.New("the metadata service was rolled back or lost, and decides nothing")

// operation is an operator's request that waits for nodes or for the Raft log.
type operation struct {
	deadline time.Duration
	// isComplete, if not nil, ends the operation before its deadline.
	isComplete func() bool
	// finish is called once, with nil or ErrNotLeader.
	finish func(err error)

	// replyID identifies the replies that the operation collects from the nodes in awaiting.
	replyID  uint64
	awaiting []model.NodeID
	collect  func(node model.NodeID, reply wire.Message)

	// recovers is set for a recover request, which permits the recovery of partition, or of all if that is nil.
	recovers  bool
	partition *model.PartitionID
}

type operationState struct {
	running []*operation
	lastID  uint64
}

func (s *operationState) permitsRecovery(partition model.PartitionID) bool {
	return slices.ContainsFunc(s.running, func(running *operation) bool {
		return running.recovers && (running.partition == nil || *running.partition == partition)
	})
}

func (l *Leader) startOperation(timeout time.Duration, started *operation) {
	started.deadline = l.driver.Now() + timeout
	l.operations.running = append(l.operations.running, started)
}

// waitUntilStored calls done with nil once every command so far is applied and isStored holds, or else with ErrNotLeader.
// The state alone proves nothing: a pending command may change it, and a deposed leader's is stale.
func (l *Leader) waitUntilStored(isStored func() bool, done func(error)) {
	requiredCount := l.appliedCount + len(l.proposals)
	if !l.command.IsEmpty() {
		requiredCount++
	}
	l.waitForState(func() bool { return l.appliedCount >= requiredCount && isStored() }, done)
}

// waitForState calls done with nil once isStored holds, or else with ErrNotLeader.
func (l *Leader) waitForState(isStored func() bool, done func(error)) {
	l.startOperation(storeTimeout, &operation{isComplete: isStored, finish: func(error) {
		if isStored() {
			done(nil)
		} else {
			done(ErrNotLeader)
		}
	}})
}

// newReplyID returns an identifier that no earlier leader has used.
func (l *Leader) newReplyID() uint64 {
	l.operations.lastID++
	return l.stamp + l.operations.lastID
}

// askNodes sends each node its message, and calls finish with the nodes that have not answered by timeout.
func (l *Leader) askNodes(replyID uint64, nodes []model.NodeID, getMessage func(model.NodeID) wire.Message, timeout time.Duration,
	collect func(model.NodeID, wire.Message), finish func(silent []model.NodeID, err error),
) {
	started := &operation{replyID: replyID, awaiting: slices.Clone(nodes), collect: collect}
	started.isComplete = func() bool { return len(started.awaiting) == 0 }
	started.finish = func(err error) { finish(started.awaiting, err) }
	l.startOperation(timeout, started)
	for _, node := range nodes {
		l.driver.SendNode(l.getSession(node).connection, getMessage(node))
	}
}

func (l *Leader) collectReply(replyID uint64, node model.NodeID, reply wire.Message) {
	for _, running := range l.operations.running {
		if index := slices.Index(running.awaiting, node); running.replyID == replyID && index >= 0 {
			running.awaiting = slices.Delete(running.awaiting, index, index+1)
			running.collect(node, reply)
		}
	}
}

func (l *Leader) advanceOperations() {
	var finished []*operation
	l.operations.running = slices.DeleteFunc(l.operations.running, func(running *operation) bool {
		done := l.now >= running.deadline || running.isComplete != nil && running.isComplete()
		if done {
			finished = append(finished, running)
		}
		return done
	})
	for _, running := range finished {
		running.finish(nil)
	}
}

func (l *Leader) abortOperations() {
	for _, running := range l.operations.running {
		running.finish(ErrNotLeader)
	}
}

// CheckReady returns why the leader cannot answer about partition (any, if nil) now, or nil. ErrNotLeader
// means that it soon can.
func (l *Leader) CheckReady(partition *model.PartitionID) error {
	switch {
	case l.state.Rollback != "":
		return fmt.Errorf("%w: %s; check that every data directory is mounted, and if so run `salvor meta rebuild`", ErrRolledBack, l.state.Rollback)
	case !l.halted && l.definition.newest == nil && l.now-l.startedAt >= settleTimeout:
		return ErrNotBootstrapped
	case l.state.Definition == nil:
		return ErrNotLeader
	case partition != nil && int(*partition) >= l.cluster.Partitions:
		return fmt.Errorf("partition %d does not exist: the cluster has partitions 0 to %d", *partition, l.cluster.Partitions-1)
	case !l.halted && !l.bootstrapped:
		return fmt.Errorf("the new cluster waits for all its nodes to start: %w", ErrNotLeader)
	case l.halted || !l.settled || len(l.partitions) == 0:
		return ErrNotLeader
	case l.hasPresumedNodes():
		return ErrNodesUnheard
	default:
		return nil
	}
}

// IsViewCurrent reports whether no node is about to be declared down, because its connection has closed or a
// new leader has not heard from it. A report waits for that, so it agrees with the next one.
func (l *Leader) IsViewCurrent() bool {
	return l.halted || !slices.ContainsFunc(l.sessions, func(s *session) bool { return s.health == healthPresumed || s.health == healthDisconnected })
}

func (l *Leader) findNodes(names []string) (nodes []model.NodeID, err error) {
	for _, name := range names {
		session, err := l.findNode(name)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, session.node)
	}
	return nodes, nil
}

func (l *Leader) findNode(name string) (*session, error) {
	if session := l.findSession(name); session != nil {
		return session, nil
	}
	return nil, fmt.Errorf("the cluster has no node %q", name)
}
