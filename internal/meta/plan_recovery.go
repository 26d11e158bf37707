package meta

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// newPlanner returns the planner that reads l.
func (l *Leader) newPlanner() planner.Planner {
	return planner.Planner{Cluster: planner.Cluster{
		Clock: l.driver, GetCorrectedWallTime: l.getCorrectedWallTime, State: l.state, StartedAt: l.startedAt, GetBallotBase: l.getBallotBase,
		IsImpaired: l.isImpaired, IsCutOff: l.detector.IsCutOff, CanStoreEntries: l.canStoreEntries, MayBePrimary: l.mayBePrimary,
		LacksCopy: l.lacksCopy, IsNewCopy: l.isNewCopy, ListUnheardHolders: l.listUnheardHolders,
		MayMissMark: l.mayMissMark, IsMarkReached: l.marks.isReached,
		MayRecover: l.mayRecover, IsRecoveringMany: l.isRecoveringMany,
		GrantRole: l.grantRole, PlanNewCopy: l.planNewCopy, PlanLearners: l.planLearners, IsDraining: l.isDraining, FindRunFailure: l.findRunFailure,
		DescribeImpairment: func(node model.NodeID) string { return l.DescribeImpairment(l.detector.GetVerdict(node)) },
		IsLive:             func(node model.NodeID) bool { return l.getSession(node).isLive() },
		HasLocalError:      func(node model.NodeID) bool { return l.getSession(node).stats.LocalError != "" },
		HoldsRole:          func(grant model.Copy) bool { return l.holdsRole(&grant) },
		GetLease: func(node model.NodeID) planner.Lease {
			session := l.getSession(node)
			return planner.Lease{
				RegisteredAt: session.registeredAt, RenewedAt: session.renewedAt, FormerRenewedAt: session.formerRenewedAt,
				Applied: session.applied, StoppedRun: session.stoppedRun, IsStopped: session.health == healthStopped,
				HeardAt: session.heardAt, IsConnected: session.health.isConnected(),
			}
		},
	}}
}

func (l *Leader) getView(record *model.Record) planner.View {
	return planner.View{
		Record: record, Progress: &l.partitions[record.Partition].Progress, Now: l.now, NodeReturnedAt: l.massRecovery.nodeReturnedAt,
		Definition: l.cluster, Verdicts: l.marks.verdicts,
		ServerRun: l.getServerRun(record.Partition),
	}
}

// executeActions does what the planner has decided for record.
func (l *Leader) executeActions(record *model.Record, actions *planner.Actions) {
	l.completeChange(&actions.Change)
	l.queueActions(record.Partition, actions)
}

// queueActions is executeActions after completeChange.
func (l *Leader) queueActions(partition model.PartitionID, actions *planner.Actions) {
	record := l.getRecord(partition)
	for _, node := range actions.FencedNodes {
		session := l.getSession(node)
		session.fences = append(session.fences, actions.Fence)
		l.queueSession(session)
	}
	for _, node := range actions.OverdueNodes {
		l.getSession(node).evidenceAlarmUntil = l.now + 2*planner.FenceRetryInterval
	}
	for _, node := range actions.AwaitedNodes {
		session := l.getSession(node)
		if l.awaitHeartbeat(session, partition); actions.ProbesNodes {
			session.probe = true
			l.scheduleAssignment(session)
		}
	}
	for _, node := range actions.DroppedNodes {
		l.getSession(node).droppedAt = l.now
	}
	if actions.QueuesHandoff {
		l.partitions[partition].HandoffPhase, l.handoffs.queue = planner.HandoffQueued, append(l.handoffs.queue, partition)
	}
	if actions.ChangesLimit {
		l.proposeLimit(partition)
	}
	if actions.ReadsArchive {
		l.requestArchiveEvidence(partition)
	}
	if actions.StopsRenewals {
		l.getSession(record.FindServer().Node).renewalBarrier = l.appliedCount + len(l.proposals) + 1
	}
	if actions.Change.Record != nil {
		l.partitions[partition].proposed, l.command.Changes = true, append(l.command.Changes, actions.Change)
	}
	l.schedulePlan(partition, actions.Deadline)
}

// handleEvidence keeps the answers that belong to a partition's current epoch and fence.
func (l *Leader) handleEvidence(session *session, reply *wire.FenceReply) {
	for index := range reply.Evidence {
		evidence := &reply.Evidence[index]
		if int(evidence.Partition) >= len(l.partitions) {
			continue
		}
		round := l.partitions[evidence.Partition].Round
		if round == nil || evidence.Epoch != l.getRecord(evidence.Partition).Epoch || !round.AddEvidence(session.node, reply.Run, evidence, l.now) {
			continue
		}
		// In a mass recovery, the answers of a partition share one planning.
		if l.isRecoveringMany() && round.IsIncomplete() {
			l.schedulePlan(evidence.Partition, l.now+planner.EvidenceTimeout/2)
		} else {
			l.markDirty(evidence.Partition)
		}
	}
}

// isEvidenceOverdue reports whether a partition has waited for the evidence of session's run for evidenceAlarmDelay.
func (l *Leader) isEvidenceOverdue(session *session) bool {
	return session.isLive() && l.now < session.evidenceAlarmUntil && slices.ContainsFunc(session.partitions, func(id model.PartitionID) bool {
		round := l.partitions[id].Round
		return round != nil && !round.HasAnswered(l.getRun(session.node))
	})
}

// getServerRun returns the run of the active server of partition, or 0.
func (l *Leader) getServerRun(partition model.PartitionID) model.RunID {
	if server := l.getActiveServer(partition); server != nil {
		return server.Run
	}
	return 0
}
