package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/scrub"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// maxTaskCount bounds the tasks that a node remembers.
	maxTaskCount = 64
	// taskRetention is how long a node remembers a task after its last poll.
	taskRetention = time.Minute
)

// task is an operator's request that takes time.
type task struct {
	reply    wire.TaskReply
	polledAt time.Duration
	// poll, if not nil, advances the task and updates reply.
	poll func()
}

type taskState struct {
	tasks []*task
	scrub backgroundScrub
	// tableVerifier is nil until the first call of getTableVerifier.
	tableVerifier *scrub.Verifier
}

func (n *Node) handleTask(request *wire.Task) {
	state := &n.tasks
	index := slices.IndexFunc(state.tasks, func(known *task) bool { return known.reply.ID == request.ID })
	if index < 0 {
		if len(state.tasks) == maxTaskCount {
			state.tasks = state.tasks[1:]
		}
		index, state.tasks = len(state.tasks), append(state.tasks, n.startTask(request))
	}
	current := state.tasks[index]
	current.polledAt = n.driver.Now()
	if current.poll != nil {
		current.poll()
	}
	if current.reply.Scrub.Unrepairable > 0 {
		n.sendHeartbeat(current.polledAt) // The leader learns of the lost blocks before the operator does.
	}
	if current.reply.Done || request.Kind == wire.TaskCheckpoint || request.Kind == wire.TaskScrub || request.Kind == wire.TaskSyncArchive {
		n.driver.SendMeta(&current.reply)
	}
}

func (n *Node) startTask(request *wire.Task) *task {
	started := &task{reply: wire.TaskReply{ID: request.ID}}
	// A result is sent once and not retained, because it may be large and can be read again.
	sendResult := func(reply wire.TaskReply, err error) {
		reply.ID, reply.Done = request.ID, true
		if err != nil {
			reply.Error = err.Error()
		}
		n.tasks.tasks = slices.DeleteFunc(n.tasks.tasks, func(other *task) bool { return other == started })
		n.driver.SendMeta(&reply)
	}
	switch request.Kind {
	case wire.TaskCheckpoint:
		n.startWithUsableFiles(started, n.startCheckpoint)
	case wire.TaskScrub:
		n.startWithUsableFiles(started, n.startScrub)
	case wire.TaskSyncArchive:
		n.startArchiveSync(started)
	case wire.TaskPutNonce, wire.TaskFindNonce:
		n.runNonceTask(request, sendResult)
	case wire.TaskReadArchive:
		n.readArchiveEvidence(request.Record, sendResult)
	case wire.TaskListQuarantine:
		n.listQuarantine(request.Name, sendResult)
	case wire.TaskExportQuarantine:
		if request.Mask != nil {
			n.exportMaskedRecords(request, sendResult)
		} else {
			n.exportQuarantine(request.Name, request.Cursor, sendResult)
		}
	case wire.TaskPurgeQuarantine:
		n.purgeQuarantine(request.Names, sendResult)
	default:
		started.finish(fmt.Errorf("task kind %d is unknown", request.Kind))
	}
	return started
}

// startWithUsableFiles calls start once the node has checked its files. A local error fails the task.
func (n *Node) startWithUsableFiles(started *task, start func(*task)) {
	n.runAfterFileCheck(func() {
		if err := n.getLocalError(); err != nil {
			started.finish(fmt.Errorf("local error: %w", err))
		} else {
			start(started)
		}
	})
}

func (t *task) finish(err error) {
	t.reply.Done, t.poll = true, nil
	if err != nil {
		t.reply.Error = err.Error()
	}
}

// startCheckpoint flushes the writes that the node's primaries and backups hold now.
func (n *Node) startCheckpoint(started *task) {
	targets := make(map[*replica.Replica]model.Decree, len(n.replicas))
	for _, r := range n.replicas {
		targets[r] = r.GetLastDecree()
	}
	started.poll = func() {
		done := true
		for _, r := range n.replicas {
			if r.GetRole().IsMember() && r.HasUnflushedWrites(targets[r]) {
				done = false
				r.RequestCheckpoint()
			}
		}
		switch err := n.getLocalError(); {
		case err != nil:
			started.finish(fmt.Errorf("local error: %w", err))
		case done:
			started.finish(nil)
		case !n.HasSpace():
			started.finish(errors.New("the disk is full"))
		}
	}
}

func (n *Node) tickTasks(now time.Duration) {
	state := &n.tasks
	state.tasks = slices.DeleteFunc(state.tasks, func(known *task) bool { return now-known.polledAt > taskRetention })
	for _, known := range state.tasks {
		if known.poll != nil {
			known.poll()
		}
	}
	n.tickScrub(now)
}

// mayLackRecords reports whether bad sectors may have taken the node's newest partition records, and no assignment has
// replaced them since.
func (n *Node) mayLackRecords() bool {
	return n.IsReadOnly() || n.identity.unidentifiedLoss && n.lease.applied == model.Revision{}
}

// dumpRecords returns what a rebuild of the metadata service needs from this node.
func (n *Node) dumpRecords() *wire.RecordDump {
	identity := &n.identity.current
	dump := &wire.RecordDump{
		Address: n.options.Address, Generation: identity.Generation, HighestTerm: max(n.identity.newest.Term, n.lease.applied.Term),
		Definition: identity.Definition, Software: model.GetSoftware(), ClusterTime: max(n.time.logged, n.time.received),
	}
	switch {
	case n.mayLackRecords():
	case identity.Registered:
		dump.Address.Run = identity.Run
		if n.isRunUnstored() {
			dump.UnchangedRun, dump.UnchangedRunEnd = identity.LastRun, identity.LastRunEnd
		}
	case identity.Generation != 0: // A disk without a generation continues no registered run, however often it has started.
		dump.Address.Run = identity.LastRun
	}
	for _, r := range n.replicas {
		if record := r.GetRecord(); record != nil {
			dump.Records = append(dump.Records, record)
		}
	}
	return dump
}
