package sim

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// observedLease follows the renewals of one run. Its times are on the run's clock.
type observedLease struct {
	// renewals is indexed by the heartbeat's sequence less 1.
	renewals []renewal
	// expiresAt and isolatedAt are the latest ends of the periods that the delivered renewals grant.
	expiresAt, isolatedAt time.Duration
	// applied is the revision of the last heartbeat.
	applied model.Revision
}

// renewal is one heartbeat that asks for a lease.
type renewal struct {
	sentAt time.Duration
	// leader could commit when the heartbeat was sent. It is nil if the heartbeat went to a deposed leader.
	leader *process
	// revision is that of the answer.
	revision model.Revision
}

func (l *observedLease) extendLease(assignment *wire.Assignment) {
	if assignment.Renewal != 0 {
		sentAt := l.renewals[assignment.Renewal-1].sentAt
		l.expiresAt, l.isolatedAt = max(l.expiresAt, sentAt+assignment.Lease), max(l.isolatedAt, sentAt+assignment.IsolationTimeout)
	}
}

// checkHeartbeat requires that run applies revisions in order, and counts no renewal without its revision.
func (m *monitor) checkHeartbeat(run *observedRun, leader *process, heartbeat *wire.Heartbeat) {
	if m.meta.leader == nil || m.meta.leader.process != leader {
		leader = nil
	}
	if heartbeat.Sequence != 0 {
		// Heartbeats without a connection leave gaps in the sequence.
		run.renewals = append(run.renewals, make([]renewal, int(heartbeat.Sequence)-len(run.renewals))...)
		run.renewals[heartbeat.Sequence-1] = renewal{sentAt: run.Now(), leader: leader}
	}
	if run.applied.IsAfter(heartbeat.Applied) {
		m.failf("I3: %v went back from revision %v to %v", run.address, run.applied, heartbeat.Applied)
	}
	if heartbeat.Renewed != 0 && run.renewals[heartbeat.Renewed-1].revision.IsAfter(heartbeat.Applied) {
		m.failf("P3: %v counts renewal %d, and has not applied its revision", run.address, heartbeat.Renewed)
	}
	run.applied = heartbeat.Applied
}

func (m *monitor) checkRenewal(run *observedRun, assignment *wire.Assignment) {
	if assignment.Renewal == 0 {
		return
	}
	granted := &run.renewals[assignment.Renewal-1]
	if granted.revision = assignment.Revision; granted.leader == nil {
		m.failf("P3: heartbeat %d of %v was renewed by a leader that was deposed before it was sent", assignment.Renewal, run.address)
	}
}

// checkResponse requires that an isolated node completes no request, and a lone reader none without a lease. A retry may only
// be told the result of an earlier attempt.
func (m *monitor) checkResponse(sent *attempt, response *wire.Response) {
	if response.Status != wire.StatusOK || sent.isRetry {
		return
	}
	run := m.runs[sent.run.process]
	if run.batchStartedAt >= run.isolatedAt {
		m.failf("P3: %v completed operation %d, %v after its isolation timeout", run.address, sent.call.Operation, run.Now()-run.isolatedAt)
	}
	r := run.node.GetReplica(sent.call.Partition)
	if r != nil && r.GetRole() == model.RoleReader && run.batchStartedAt >= run.expiresAt {
		m.failf("P4: the lone reader %v answered %v after the end of its lease", run.address, run.Now()-run.expiresAt)
	}
}

// checkLeaseHolders requires that a record gets a new server only after the isolation timeout of each primary whose write set
// was not fenced. A run whose disk was replaced counts as running, since the leader cannot tell whether its machine still exists.
func (m *monitor) checkLeaseHolders(previous, record *model.Record) {
	server := record.FindServer()
	for _, holder := range previous.LeaseHolders {
		if server == nil || !holder.Unfenced || holder.Run == server.Run {
			continue
		}
		run, stored := m.runsByID[holder.Run], m.GetState().GetNode(holder.Member.Node)
		hasRestarted := run.hasRestarted || stored.Address.Run != holder.Run && stored.Generation == holder.Member.Generation
		r := run.node.GetReplica(record.Partition)
		// A copy of the directory looks like a restart. Its original ends only once a member on another node has a new role.
		isFenced := slices.ContainsFunc(previous.WriteSet, func(member model.Member) bool {
			grant := record.FindCopy(member.Node)
			return member.Node != holder.Member.Node && grant != nil && grant.Role != model.RoleNone
		})
		if (!hasRestarted || !run.ended && !isFenced) && r != nil && r.GetRole() == model.RolePrimary && !run.node.IsIsolated() {
			m.failf("P3: n%d serves partition %d before the isolation timeout of the unfenced primary %v", server.Node, record.Partition, run.address)
		}
	}
}
