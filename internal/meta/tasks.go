package meta

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

// taskTimeout is how long the leader waits for a live node's answer about a task.
const taskTimeout = 3 * time.Second

// askLiveNodes sends task to every live node. It calls done with the names of the nodes that are down, and of
// the live ones that did not answer.
func (l *Leader) askLiveNodes(
	task *proto.Task, collect func(name string, reply *proto.TaskReply), done func(down, silent []string, err error),
) {
	var live, down []proto.NodeID
	for _, session := range l.sessions {
		if session.live {
			live = append(live, session.node)
		} else if !l.state.GetNode(session.node).Decommissioned {
			down = append(down, session.node)
		}
	}
	l.askForTask(task, live, collect, func(silent []proto.NodeID, err error) { done(l.getNodeNames(down), l.getNodeNames(silent), err) })
}

func (l *Leader) askForTask(
	task *proto.Task, nodes []proto.NodeID, collect func(string, *proto.TaskReply), finish func([]proto.NodeID, error),
) {
	collectReply := func(node proto.NodeID, message proto.Message) {
		if reply, isTaskReply := message.(*proto.TaskReply); isTaskReply {
			collect(l.GetNodeName(node), reply)
		}
	}
	l.askNodes(task.ID, nodes, func(proto.NodeID) proto.Message { return task }, taskTimeout, collectReply, finish)
}

// PollTask starts the checkpoint or scrub id on every live node that does not know it, and returns its state.
func (l *Leader) PollTask(kind proto.TaskKind, id uint64, done func(admin.TaskState, error)) {
	state := admin.TaskState{Done: true, Errors: []string{}}
	l.askLiveNodes(&proto.Task{ID: id, Kind: kind}, func(name string, reply *proto.TaskReply) {
		state.Done = state.Done && reply.Done
		state.BlocksTotal += reply.Scrub.Total
		state.BlocksChecked += reply.Scrub.Checked
		state.BlocksRepaired += reply.Scrub.Repaired
		state.BlocksUnrepairable += reply.Scrub.Unrepairable
		if reply.Error != "" {
			state.Errors = append(state.Errors, name+": "+reply.Error)
		}
	}, func(down, silent []string, err error) {
		state.Done, state.Unreachable = state.Done && len(silent) == 0, append(down, silent...)
		if !slices.ContainsFunc(l.sessions, func(s *session) bool { return s.live }) {
			state.Errors = append(state.Errors, "no node is alive")
		}
		done(state, err)
	})
}

// ListQuarantine lists the quarantine of every live node.
func (l *Leader) ListQuarantine(done func(admin.QuarantineList, error)) {
	list := admin.QuarantineList{Items: []admin.QuarantineItem{}, Decommissioned: []string{}, Errors: []string{}}
	for _, session := range l.sessions {
		if !session.live && l.state.GetNode(session.node).Decommissioned {
			list.Decommissioned = append(list.Decommissioned, l.GetNodeName(session.node))
		}
	}
	l.askLiveNodes(&proto.Task{ID: l.newReplyID(), Kind: proto.TaskListQuarantine}, func(name string, reply *proto.TaskReply) {
		if reply.Error != "" {
			list.Errors = append(list.Errors, name+": "+reply.Error)
		}
		for _, item := range reply.Items {
			list.Items = append(list.Items, admin.QuarantineItem{
				Node: name, Name: item.Name, Partition: item.Partition, Time: toTime(item.Time),
				FirstDecree: item.FirstDecree, LastDecree: item.LastDecree,
				Committed: item.Committed, EntryCount: item.EntryCount, TableBytes: item.TableBytes,
			})
		}
	}, func(down, silent []string, err error) {
		list.Unreachable = append(down, silent...)
		slices.SortFunc(list.Items, func(a, b admin.QuarantineItem) int {
			return cmp.Or(cmp.Compare(a.Partition, b.Partition), a.Time.Compare(b.Time), cmp.Compare(a.Node, b.Node))
		})
		done(list, err)
	})
}

// ExportQuarantine reads one page of the quarantine item name on the named node.
func (l *Leader) ExportQuarantine(nodeName, name string, cursor []byte, done func(admin.QuarantinePage, error)) {
	page := admin.QuarantinePage{Writes: []admin.QuarantinedWrite{}}
	session, nodeErr := l.findNode(nodeName)
	if nodeErr != nil {
		done(page, nodeErr)
		return
	}
	nodeErr = fmt.Errorf("node %s did not answer", nodeName)
	task := &proto.Task{ID: l.newReplyID(), Kind: proto.TaskExportQuarantine, Name: name, Cursor: cursor}
	l.askForTask(task, []proto.NodeID{session.node}, func(_ string, reply *proto.TaskReply) {
		page.Cursor, nodeErr = reply.Cursor, nil
		if reply.Error != "" {
			nodeErr = errors.New(nodeName + ": " + reply.Error)
		}
		for _, entry := range reply.Entries {
			write, err := admin.DescribeWrite(&entry, reply.Damaged)
			nodeErr = errors.Join(nodeErr, err)
			page.Writes = append(page.Writes, write)
		}
	}, func(_ []proto.NodeID, err error) { done(page, cmp.Or(err, nodeErr)) })
}

// listLocalErrors returns "name: cause" for each live node that a local error keeps from holding roles.
func (l *Leader) listLocalErrors() []string {
	localErrors := []string{}
	for _, session := range l.sessions {
		if session.live && session.stats.LocalError != "" {
			localErrors = append(localErrors, l.GetNodeName(session.node)+": "+session.stats.LocalError)
		}
	}
	return localErrors
}
