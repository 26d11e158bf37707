package reconfiguration

import (
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// HandleChangeRequest keeps a request from a run that holds a role in the current record. isPeriodic describes its heartbeat.
func (e *Executor) HandleChangeRequest(session *liveness.Session, request wire.ChangeRequest, isPeriodic bool) {
	record, state := e.GetRecord(request.Partition), e.partitions.GetEntry(request.Partition)
	sender := record.FindCopy(session.GetNode())
	if sender == nil {
		e.outbox.ScheduleRecord(session, request.Partition) // The node has yet to learn that its copy is gone.
		return
	}
	if sender.Run != e.GetRun(session.GetNode()) || request.Ballot != record.Ballot {
		return
	}
	switch request.Kind {
	case wire.ChangeLostBlocks:
		if state.LostBlocksUntil <= e.Now() {
			e.partitions.MarkDirty(request.Partition)
		}
		e.partitions.SetLostBlocksExpiry(request.Partition, e.Now()+e.GetDefinition().Settings.Lease)
		delete(e.verifications, request.Partition)
		return
	case wire.ChangeVerified:
		e.handleVerified(request.Partition, sender.Run, request.Since)
		return
	case wire.ChangeAssembled, wire.ChangeDeleted:
		request.Node = session.GetNode()
	case wire.ChangeDeletion:
		if request.Deletion == nil || len(request.Deletion.Blocks) == 0 {
			return
		}
		request.Node, request.Since = session.GetNode(), sender.Since
	case wire.ChangeApprovalEnded:
		if request.Deletion != nil && sender.Role.IsServer() {
			state.ApprovalEnd = new(request)
			e.partitions.MarkDirty(request.Partition)
		}
		return
	case wire.ChangeLimit:
		e.handleLimitRequest(record, sender, request, isPeriodic)
		return
	case wire.ChangeNoRole:
		request.Node, request.Since = session.GetNode(), sender.Since
	}
	if known := state.FindRequest(request.Kind, &model.Copy{Node: request.Node, Since: request.Since}); known == nil {
		state.Requests = append(state.Requests, planner.Request{ChangeRequest: request, ReceivedAt: e.Now()})
	} else if request.Kind == wire.ChangeDeletion && request.IsLaterDeletionStep(&known.ChangeRequest) {
		known.ChangeRequest = request
	} else {
		return
	}
	e.partitions.MarkDirty(request.Partition)
}

// AnswerDeletionQuery ignores a query for an outdated record. The node repeats it once it has the present one.
func (e *Executor) AnswerDeletionQuery(session *liveness.Session, query *wire.DeletionQuery) {
	if int(query.Partition) < len(e.State.Partitions) && e.GetRecord(query.Partition).Ballot == query.Ballot {
		partition := &e.State.Partitions[query.Partition]
		e.Driver.SendNode(session.GetConnection(), &wire.DeletionReply{
			Query: *query, Deletion: partition.FindEarlierDeletion(query.Sequence), PageData: partition.FindKeySetPage(query.PagedID, query.PageIndex),
		})
	}
}

// HandleEvidence keeps the answers that belong to a partition's current epoch and fence.
func (e *Executor) HandleEvidence(session *liveness.Session, reply *wire.FenceReply) {
	for index := range reply.Evidence {
		evidence := &reply.Evidence[index]
		if int(evidence.Partition) >= e.partitions.GetCount() {
			continue
		}
		round := e.partitions.GetEntry(evidence.Partition).Round
		if round == nil || evidence.Epoch != e.GetRecord(evidence.Partition).Epoch || !round.AddEvidence(session.GetNode(), reply.Run, evidence, e.Now()) {
			continue
		}
		// In a mass recovery, the answers of a partition share one planning.
		if e.partitions.IsRecoveringMany() && round.IsIncomplete() {
			e.partitions.SchedulePlan(evidence.Partition, e.Now()+planner.EvidenceTimeout/2)
		} else {
			e.partitions.MarkDirty(evidence.Partition)
		}
	}
}

// ProposeLocation stores the zone and the host that a cluster file gives to node, if either has changed.
func (e *Executor) ProposeLocation(node model.NodeID, zone, host string) {
	if stored := e.State.GetNode(node); zone != stored.Zone || host != stored.Host {
		e.proposals.Next.Zones = append(e.proposals.Next.Zones, metastate.NodeZone{Node: node, Zone: zone, Host: host})
		e.scheduler.ScheduleBalancing()
	}
}
