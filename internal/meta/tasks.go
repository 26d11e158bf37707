package meta

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// taskTimeout is how long the leader waits for a live node's answer about a task.
const taskTimeout = 3 * time.Second

// askLiveNodes sends task to every live node. It calls done with the names of the nodes that are down, and of
// the live ones that did not answer.
func (l *Leader) askLiveNodes(
	task *wire.Task, collect func(name string, reply *wire.TaskReply), done func(down, silent []string, err error),
) {
	var live, down []model.NodeID
	for _, session := range l.sessions {
		if session.isLive() {
			live = append(live, session.node)
		} else if !l.state.GetNode(session.node).Decommissioned {
			down = append(down, session.node)
		}
	}
	l.askForTask(task, live, collect, func(silent []model.NodeID, err error) { done(l.GetNodeNames(down), l.GetNodeNames(silent), err) })
}

func (l *Leader) askForTask(
	task *wire.Task, nodes []model.NodeID, collect func(string, *wire.TaskReply), finish func([]model.NodeID, error),
) {
	collectReply := func(node model.NodeID, message wire.Message) {
		if reply, isTaskReply := message.(*wire.TaskReply); isTaskReply {
			collect(l.GetNodeName(node), reply)
		}
	}
	l.askNodes(task.ID, nodes, func(model.NodeID) wire.Message { return task }, taskTimeout, collectReply, finish)
}

// PollTask starts the checkpoint or scrub id on every live node that does not know it, and returns its state.
func (l *Leader) PollTask(kind wire.TaskKind, id uint64, done func(api.TaskState, error)) {
	if kind == wire.TaskScrub {
		l.requestTableVerification(nil) // A node scrubs a copy without a role only on that request.
		done = l.wrapWithDamageSurvey(done)
	}
	l.pollTaskOnce(kind, id, func(state api.TaskState, err error) {
		if err == nil && state.Done && state.BlocksRepaired > 0 && state.BlocksUnrepairable > 0 {
			l.pollTaskOnce(kind, id, done) // A backup may have answered before a salvage, and its primary after it.
		} else {
			done(state, err)
		}
	})
}

// wrapWithDamageSurvey returns a function that names what a finished scrub could not repair, and then calls done.
func (l *Leader) wrapWithDamageSurvey(done func(api.TaskState, error)) func(api.TaskState, error) {
	return func(state api.TaskState, err error) {
		if err != nil || !state.Done || state.BlocksUnrepairable == 0 {
			done(state, err)
			return
		}
		l.surveyPartitions(l.listDiagnosedPartitions(nil), func(findings []finding, _ []model.NodeID, err error) {
			for index := range findings {
				l.AddDamage(&state, findings[index].decision.ListNodeSurvivors())
			}
			done(state, err)
		})
	}
}

func (l *Leader) pollTaskOnce(kind wire.TaskKind, id uint64, done func(api.TaskState, error)) {
	state := api.TaskState{Errors: []string{}}
	var unflushedCount int
	if kind == wire.TaskCheckpoint {
		var failoverCount int
		if failoverCount, unflushedCount = l.countPartitionsWithoutPrimary(); failoverCount > 0 {
			state.WaitingFor = []string{fmt.Sprintf("the failover of %d partitions", failoverCount)}
			done(state, nil) // The nodes would skip those partitions.
			return
		}
	}
	state.Done = true
	l.askLiveNodes(&wire.Task{ID: id, Kind: kind}, func(name string, reply *wire.TaskReply) {
		if !reply.Done {
			state.Done, state.WaitingFor = false, append(state.WaitingFor, name)
		}
		state.BlocksTotal += reply.Scrub.Total
		state.BlocksChecked += reply.Scrub.Checked
		state.BlocksRepaired += reply.Scrub.Repaired
		state.BlocksUnrepairable += reply.Scrub.Unrepairable
		if reply.Error != "" {
			state.Errors = append(state.Errors, name+": "+reply.Error)
		}
	}, func(down, silent []string, err error) {
		state.Done, state.Unreachable = state.Done && len(silent) == 0, append(down, silent...)
		state.WaitingFor = append(state.WaitingFor, silent...)
		if !slices.ContainsFunc(l.sessions, func(s *session) bool { return s.isLive() }) {
			state.Errors = append(state.Errors, "no node is alive")
		} else if unflushedCount > 0 {
			state.Errors = append(state.Errors, fmt.Sprintf("%d of %d partitions are dead or read-only, and were not flushed",
				unflushedCount, len(l.partitions)))
		}
		done(state, err)
	})
}

// countPartitionsWithoutPrimary returns the number of dead partitions that are being recovered, and of the other dead or
// read-only ones.
func (l *Leader) countPartitionsWithoutPrimary() (failoverCount, otherCount int) {
	for partition := range model.PartitionID(len(l.partitions)) {
		switch state := l.GetPartitionState(partition); {
		case l.getActiveServer(partition) == nil && l.isAdvancing(partition):
			failoverCount++
		case state == wire.StateDead || state == wire.StateReadOnly:
			otherCount++
		}
	}
	return failoverCount, otherCount
}

// listLocalErrors returns "name: cause" for each live node that a local error keeps from holding roles.
func (l *Leader) listLocalErrors() []string {
	localErrors := []string{}
	for _, session := range l.sessions {
		if session.isLive() && session.stats.LocalError != "" {
			localErrors = append(localErrors, l.GetNodeName(session.node)+": "+session.stats.LocalError)
		}
	}
	return localErrors
}
