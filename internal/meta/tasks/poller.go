// Package tasks runs operators' tasks on the nodes: checkpoints, scrubs, archive syncs and access to the quarantine.
package tasks

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/archiveread"
	"github.com/pinecrest-freight/salvor/internal/meta/diagnosis"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/operation"
	"github.com/pinecrest-freight/salvor/internal/meta/partitions"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Poller asks the nodes anew for each request. It has no state.
type Poller struct {
	*leadership.View
	nodes         *liveness.Tracker
	partitions    *partitions.Table
	operations    *operation.Runner
	surveyor      *diagnosis.Surveyor
	archiveReader *archiveread.Coordinator
}

func NewPoller(
	view *leadership.View, nodes *liveness.Tracker, partitions *partitions.Table, operations *operation.Runner,
	surveyor *diagnosis.Surveyor, archiveReader *archiveread.Coordinator,
) *Poller {
	return &Poller{View: view, nodes: nodes, partitions: partitions, operations: operations, surveyor: surveyor, archiveReader: archiveReader}
}

// PollTask starts the checkpoint or scrub id on every live node that does not know it, and returns its state.
func (p *Poller) PollTask(kind wire.TaskKind, id uint64, done func(api.TaskState, error)) {
	if kind == wire.TaskScrub {
		p.surveyor.RequestTableVerification(nil) // A node scrubs a copy without a role only on that request.
		done = p.wrapWithDamageSurvey(done)
	}
	p.pollTaskOnce(kind, id, func(state api.TaskState, err error) {
		if err == nil && state.Done && state.BlocksRepaired > 0 && state.BlocksUnrepairable > 0 {
			p.pollTaskOnce(kind, id, done) // A backup may have answered before a salvage, and its primary after it.
		} else {
			done(state, err)
		}
	})
}

// wrapWithDamageSurvey returns a function that names what a finished scrub could not repair, and then calls done.
func (p *Poller) wrapWithDamageSurvey(done func(api.TaskState, error)) func(api.TaskState, error) {
	return func(state api.TaskState, err error) {
		if err != nil || !state.Done || state.BlocksUnrepairable == 0 {
			done(state, err)
			return
		}
		p.surveyor.SurveyPartitions(p.surveyor.ListDiagnosedPartitions(nil), func(findings []diagnosis.Evaluation, _ []model.NodeID, err error) {
			for index := range findings {
				p.AddDamage(&state, findings[index].Decision.ListNodeSurvivors())
			}
			done(state, err)
		})
	}
}

func (p *Poller) pollTaskOnce(kind wire.TaskKind, id uint64, done func(api.TaskState, error)) {
	state := api.TaskState{Errors: []string{}}
	var unflushedCount int
	if kind == wire.TaskCheckpoint {
		var failoverCount int
		if failoverCount, unflushedCount = p.countPartitionsWithoutPrimary(); failoverCount > 0 {
			state.WaitingFor = []string{fmt.Sprintf("the failover of %d partitions", failoverCount)}
			done(state, nil) // The nodes would skip those partitions.
			return
		}
	}
	state.Done = true
	p.operations.AskLiveNodes(&wire.Task{ID: id, Kind: kind}, func(name string, reply *wire.TaskReply) {
		if !reply.Done {
			state.Done, state.WaitingFor = false, append(state.WaitingFor, name)
		}
		state.BlocksTotal += reply.Scrub.Total
		state.BlocksChecked += reply.Scrub.Checked
		if state.BlocksRepaired += reply.Scrub.Repaired; reply.Scrub.Repaired > 0 {
			if state.RepairedByNode == nil {
				state.RepairedByNode = map[string]int64{}
			}
			state.RepairedByNode[name] = reply.Scrub.Repaired
		}
		state.BlocksUnrepairable += reply.Scrub.Unrepairable
		if reply.Error != "" {
			state.Errors = append(state.Errors, name+": "+reply.Error)
		}
	}, func(down, silent []string, err error) {
		state.Done, state.Unreachable = state.Done && len(silent) == 0, append(down, silent...)
		state.WaitingFor = append(state.WaitingFor, silent...)
		if !slices.ContainsFunc(p.nodes.ListSessions(), func(s *liveness.Session) bool { return s.IsLive() }) {
			state.Errors = append(state.Errors, "no node is alive")
		} else if unflushedCount > 0 {
			state.Errors = append(state.Errors, fmt.Sprintf("%d of %d partitions are dead or read-only, and were not flushed",
				unflushedCount, p.partitions.GetCount()))
		}
		done(state, err)
	})
}

// countPartitionsWithoutPrimary returns the number of dead partitions that are being recovered, and of the other dead or
// read-only ones.
func (p *Poller) countPartitionsWithoutPrimary() (failoverCount, otherCount int) {
	for partition := range model.PartitionID(p.partitions.GetCount()) {
		switch state := p.partitions.GetPartitionState(partition); {
		case p.partitions.GetActiveServer(partition) == nil && p.partitions.IsAdvancing(partition):
			failoverCount++
		case state == wire.StateDead || state == wire.StateReadOnly:
			otherCount++
		}
	}
	return failoverCount, otherCount
}
