package meta

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/report"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// ListQuarantine lists the quarantine of every live node.
func (l *Leader) ListQuarantine(done func(admin.QuarantineList, error)) {
	list := admin.QuarantineList{Items: []admin.QuarantineItem{}, Decommissioned: []string{}, Errors: []string{}}
	for _, session := range l.sessions {
		if !session.isLive() && l.state.GetNode(session.node).Decommissioned {
			list.Decommissioned = append(list.Decommissioned, l.GetNodeName(session.node))
		}
	}
	l.askLiveNodes(&wire.Task{ID: l.newReplyID(), Kind: wire.TaskListQuarantine}, func(name string, reply *wire.TaskReply) {
		if reply.Error != "" {
			list.Errors = append(list.Errors, name+": "+reply.Error)
		}
		for _, item := range reply.Items {
			list.Items = append(list.Items, admin.QuarantineItem{
				Node: name, Name: item.Name, Partition: item.Partition, Time: report.ToTime(item.Time),
				FirstDecree: item.FirstDecree, LastDecree: item.LastDecree, LastBallot: item.LastBallot, CheckpointDecree: item.CheckpointDecree,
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

var errNoAnswer = errors.New("did not answer")

// runNodeTask has the named node run task, and calls done with its reply.
func (l *Leader) runNodeTask(nodeName string, task *wire.Task, done func(*wire.TaskReply, error)) {
	result := &wire.TaskReply{}
	session, nodeErr := l.findNode(nodeName)
	if nodeErr != nil {
		done(result, nodeErr)
		return
	}
	nodeErr = fmt.Errorf("node %s %w", nodeName, errNoAnswer)
	l.askForTask(task, []model.NodeID{session.node}, func(_ string, reply *wire.TaskReply) {
		if result, nodeErr = reply, nil; reply.Error != "" {
			nodeErr = errors.New(nodeName + ": " + reply.Error)
		}
	}, func(_ []model.NodeID, err error) { done(result, cmp.Or(err, nodeErr)) })
}

// ExportQuarantine reads one page of the quarantine item name on the named node.
func (l *Leader) ExportQuarantine(nodeName, name string, cursor []byte, done func(admin.QuarantinePage, error)) {
	task := &wire.Task{ID: l.newReplyID(), Kind: wire.TaskExportQuarantine, Name: name, Cursor: cursor}
	l.runNodeTask(nodeName, task, func(reply *wire.TaskReply, err error) {
		page := admin.QuarantinePage{Writes: make([]admin.QuarantinedWrite, 0, len(reply.Entries)), Cursor: reply.Cursor}
		for index := range reply.Entries {
			write, writeErr := admin.DescribeWrite(&reply.Entries[index], reply.Damaged)
			page.Writes, err = append(page.Writes, write), cmp.Or(err, writeErr)
		}
		for _, keys := range reply.Omitted {
			page.Omitted = append(page.Omitted, admin.KeyRange{Start: keys.Start, End: keys.End})
		}
		done(page, err)
	})
}

// PollPurge starts the deletion id of the quarantine items names on the named node, unless it runs, and returns its state.
func (l *Leader) PollPurge(id uint64, nodeName string, names []string, done func(admin.TaskState, error)) {
	if !l.state.Definition.HasVersion(3) {
		done(admin.TaskState{}, admin.ErrQuarantineVersion)
		return
	}
	l.runNodeTask(nodeName, &wire.Task{ID: id, Kind: wire.TaskPurgeQuarantine, Names: names}, func(reply *wire.TaskReply, err error) {
		if errors.Is(err, errNoAnswer) && l.findSession(nodeName).isLive() {
			err = nil
		}
		done(admin.TaskState{Done: reply.Done}, err)
	})
}
