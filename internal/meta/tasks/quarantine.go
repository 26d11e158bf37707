package tasks

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/report"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/quarantine"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// ListQuarantine lists the quarantine of every live node.
func (p *Poller) ListQuarantine(done func(api.QuarantineList, error)) {
	p.PollQuarantineList(&api.Request{}, done)
}

// PollQuarantineList is ListQuarantine for the Partition and the Nodes of request, if it has any. A node that outlasts
// TaskTimeout goes on reading, and a request with the same TaskID receives its answer.
func (p *Poller) PollQuarantineList(request *api.Request, done func(api.QuarantineList, error)) {
	task := p.newPolledTask(request, wire.TaskListQuarantine)
	if request.Partition != nil {
		task.Name = quarantine.GetNamePrefix(*request.Partition)
	}
	list := api.QuarantineList{Items: []api.QuarantineItem{}, Unreachable: []string{}, Decommissioned: []string{}, Errors: []string{}}
	var live []model.NodeID
	for _, session := range p.nodes.ListSessions() {
		switch name := p.GetNodeName(session.GetNode()); {
		case len(request.Nodes) > 0 && !slices.Contains(request.Nodes, name):
		case session.IsLive():
			live = append(live, session.GetNode())
		case p.State.GetNode(session.GetNode()).Decommissioned:
			list.Decommissioned = append(list.Decommissioned, name)
		default:
			list.Unreachable = append(list.Unreachable, name)
		}
	}
	p.operations.AskForTask(task, live, func(name string, reply *wire.TaskReply) {
		if reply.Error != "" {
			list.Errors = append(list.Errors, name+": "+reply.Error)
		}
		for _, item := range reply.Items {
			list.Items = append(list.Items, api.QuarantineItem{
				Node: name, Name: item.Name, Partition: item.Partition, Time: report.ToTime(item.Time),
				FirstDecree: item.FirstDecree, LastDecree: item.LastDecree, LastBallot: item.LastBallot, CheckpointDecree: item.CheckpointDecree,
				Committed: item.Committed, EntryCount: item.EntryCount, TableBytes: item.TableBytes, ErasedBelow: item.ErasedBelow,
				IsUnreported: item.IsUnreported,
			})
		}
	}, func(silent []model.NodeID, err error) {
		if len(silent) > 0 {
			list.Pending = p.GetNodeNames(silent)
		}
		list.Unreachable = append(list.Unreachable, list.Pending...)
		list.SortItems()
		done(list, err)
	})
}

// newPolledTask returns the task of request. A caller that does not poll sends no TaskID.
func (p *Poller) newPolledTask(request *api.Request, kind wire.TaskKind) *wire.Task {
	return &wire.Task{ID: cmp.Or(request.TaskID, p.operations.NewReplyID()), Kind: kind}
}

var errNoAnswer = errors.New("did not answer")

// runNodeTask has the named node run task, and calls done with its reply.
func (p *Poller) runNodeTask(nodeName string, task *wire.Task, done func(*wire.TaskReply, error)) {
	result := &wire.TaskReply{}
	session, nodeErr := p.nodes.FindNode(nodeName)
	if nodeErr != nil {
		done(result, nodeErr)
		return
	}
	nodeErr = fmt.Errorf("node %s %w", nodeName, errNoAnswer)
	p.operations.AskForTask(task, []model.NodeID{session.GetNode()}, func(_ string, reply *wire.TaskReply) {
		if result, nodeErr = reply, nil; reply.Error != "" {
			nodeErr = errors.New(nodeName + ": " + reply.Error)
		}
	}, func(_ []model.NodeID, err error) { done(result, cmp.Or(err, nodeErr)) })
}

// ExportQuarantine reads one page of the quarantine item name on the named node.
func (p *Poller) ExportQuarantine(nodeName, name string, cursor []byte, done func(api.QuarantinePage, error)) {
	p.PollQuarantinePage(&api.Request{Node: nodeName, Name: name, Cursor: cursor}, done)
}

// PollQuarantinePage is ExportQuarantine. With a TaskID, it answers IsPending while the node is live and still reads.
func (p *Poller) PollQuarantinePage(request *api.Request, done func(api.QuarantinePage, error)) {
	if len(request.Cursor) > 0 && request.Cursor[0] == wire.CursorMasks {
		p.pollMaskedPage(request, done)
		return
	}
	task := p.newPolledTask(request, wire.TaskExportQuarantine)
	task.Name, task.Cursor = request.Name, request.Cursor
	p.pollPage(request, task, done, func(*api.QuarantinePage, *wire.TaskReply) {})
}

// pollPage runs task, and has completePage amend the page that describes its reply.
func (p *Poller) pollPage(request *api.Request, task *wire.Task, done func(api.QuarantinePage, error), completePage func(*api.QuarantinePage, *wire.TaskReply)) {
	p.runNodeTask(request.Node, task, func(reply *wire.TaskReply, err error) {
		if request.TaskID != 0 && errors.Is(err, errNoAnswer) && p.nodes.FindSession(request.Node).IsLive() {
			done(api.QuarantinePage{IsPending: true}, nil)
			return
		}
		page := api.QuarantinePage{Writes: make([]api.QuarantinedWrite, 0, len(reply.Entries)), Cursor: reply.Cursor}
		for index := range reply.Entries {
			write, writeErr := api.DescribeWrite(&reply.Entries[index], reply.Damaged)
			page.Writes, err = append(page.Writes, write), cmp.Or(err, writeErr)
		}
		for _, keys := range reply.Omitted {
			page.Omitted = append(page.Omitted, api.KeyRange{Start: keys.Start, End: keys.End})
		}
		completePage(&page, reply)
		done(page, err)
	})
}

// PollPurge starts the deletion id of the quarantine items names on the named node, unless it runs, and returns its state.
func (p *Poller) PollPurge(id uint64, nodeName string, names []string, done func(api.TaskState, error)) {
	p.runNodeTask(nodeName, &wire.Task{ID: id, Kind: wire.TaskPurgeQuarantine, Names: names}, func(reply *wire.TaskReply, err error) {
		if errors.Is(err, errNoAnswer) && p.nodes.FindSession(nodeName).IsLive() {
			err = nil
		}
		done(api.TaskState{Done: reply.Done}, err)
	})
}
