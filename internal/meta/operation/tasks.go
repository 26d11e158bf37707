package operation

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// TaskTimeout is how long the leader waits for a live node's answer about a task.
const TaskTimeout = 3 * time.Second

// AskLiveNodes sends task to every live node. It calls done with the names of the nodes that are down, and of
// the live ones that did not answer.
func (r *Runner) AskLiveNodes(
	task *wire.Task, collect func(name string, reply *wire.TaskReply), done func(down, silent []string, err error),
) {
	var live, down []model.NodeID
	for _, session := range r.nodes.ListSessions() {
		if session.IsLive() {
			live = append(live, session.GetNode())
		} else if !r.State.GetNode(session.GetNode()).Decommissioned {
			down = append(down, session.GetNode())
		}
	}
	r.AskForTask(task, live, collect, func(silent []model.NodeID, err error) { done(r.GetNodeNames(down), r.GetNodeNames(silent), err) })
}

func (r *Runner) AskForTask(
	task *wire.Task, nodes []model.NodeID, collect func(string, *wire.TaskReply), finish func([]model.NodeID, error),
) {
	collectReply := func(node model.NodeID, message wire.Message) {
		if reply, isTaskReply := message.(*wire.TaskReply); isTaskReply {
			collect(r.GetNodeName(node), reply)
		}
	}
	r.AskNodes(task.ID, nodes, func(model.NodeID) wire.Message { return task }, TaskTimeout, collectReply, finish)
}
