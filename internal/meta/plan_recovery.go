package meta

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/recovery"
)

const (
	// evidenceTimeout is how long a recovery waits for a live node whose evidence it could do without.
	evidenceTimeout = 500 * time.Millisecond
	// absentWitnessDelay is how long after its start a lone witness with a verified tail waits for the others, which
	// have often been started with it.
	absentWitnessDelay = 2 * time.Second
	// fenceRetryInterval is the period at which an unanswered fence is repeated.
	fenceRetryInterval = time.Second
)

// answer is one run's part in an evidenceRound.
type answer struct {
	node                proto.NodeID
	run                 proto.RunID
	firstSentAt, sentAt time.Duration
	// evidence is nil until the run has answered.
	evidence *proto.Evidence
}

// evidenceRound collects the evidence of one epoch.
type evidenceRound struct {
	// ballot is the fence. It is 0 for a sealed record, whose history cannot grow.
	ballot  proto.Ballot
	reason  string
	answers []answer
}

func (r *evidenceRound) hasAnswered(run proto.RunID) bool {
	return slices.ContainsFunc(r.answers, func(known answer) bool { return known.run == run && known.evidence != nil })
}

func (r *evidenceRound) hasMemberOf(writeSet []proto.Member) bool {
	return slices.ContainsFunc(r.answers, func(known answer) bool {
		return known.evidence != nil && slices.Contains(writeSet, known.evidence.Member)
	})
}

// handleEvidence keeps the answers that belong to a partition's current epoch and fence.
func (l *Leader) handleEvidence(session *session, reply *proto.FenceReply) {
	for index := range reply.Evidence {
		evidence := &reply.Evidence[index]
		if int(evidence.Partition) >= len(l.partitions) {
			continue
		}
		round := l.partitions[evidence.Partition].round
		if round == nil || evidence.Epoch != l.getRecord(evidence.Partition).Epoch || evidence.Promised < round.ballot {
			continue
		}
		for answerIndex := range round.answers {
			if asked := &round.answers[answerIndex]; asked.node == session.node && asked.run == reply.Run {
				asked.evidence = evidence
				l.markDirty(evidence.Partition)
			}
		}
	}
}

// collectEvidence asks each live copy that has not answered, and decides on the answers so far. waiting is
// set while a live node has had less than evidenceTimeout to answer, and incomplete while one has not answered.
func (l *Leader) collectEvidence(record *proto.Record, reason string) (decision recovery.Decision, waiting, incomplete bool) {
	state := &l.partitions[record.Partition]
	if state.round == nil {
		state.round = &evidenceRound{reason: reason}
		if !record.Sealed {
			state.round.ballot = l.issueBallot(record)
		}
	}
	round := state.round
	// A run that has ended can no longer supply what its evidence describes.
	hasEnded := func(known answer) bool { return !l.getSession(known.node).live || known.run != l.getRun(known.node) }
	if record.Sealed && slices.ContainsFunc(round.answers, hasEnded) {
		round.answers = nil // The assemblers may have copied from it since they answered.
	}
	round.answers = slices.DeleteFunc(round.answers, hasEnded)
	var evidence []proto.Evidence
	for _, holder := range record.Copies {
		session := l.getSession(holder.Node)
		if !session.live {
			continue
		}
		index := slices.IndexFunc(round.answers, func(known answer) bool { return known.node == holder.Node })
		if index < 0 {
			index = len(round.answers)
			round.answers = append(round.answers, answer{
				node: holder.Node, run: l.getRun(holder.Node), firstSentAt: l.now, sentAt: l.now - fenceRetryInterval,
			})
			state.stages.fencedAt = l.now
		}
		asked := &round.answers[index]
		if asked.evidence != nil {
			evidence = append(evidence, *asked.evidence)
			continue
		}
		if l.hasPassed(record.Partition, asked.sentAt+fenceRetryInterval) {
			asked.sentAt = l.now
			session.fences = append(session.fences, proto.FenceItem{Partition: record.Partition, Epoch: record.Epoch, Ballot: round.ballot})
			l.queueSession(session)
			l.schedulePlan(record.Partition, l.now+fenceRetryInterval)
		}
		waiting, incomplete = !l.hasPassed(record.Partition, asked.firstSentAt+evidenceTimeout) || waiting, true
	}
	start := l.driver.Now()
	decision = recovery.Decide(record, l.state.Partitions[record.Partition].Committed, evidence)
	state.stages.decidedAt, state.stages.decideTime = start, l.driver.Now()-start
	return decision, waiting, incomplete
}

// planRecovery fences an open record, and seals it as soon as the evidence proves where its history ends.
// Failover, planned handoff and the recovery of a dead partition all take this path.
func (l *Leader) planRecovery(record *proto.Record, reason string) {
	state := &l.partitions[record.Partition]
	hasLiveRole, hasLiveMember := false, false
	for index := range record.Copies {
		if holder := &record.Copies[index]; holder.Role.IsMember() {
			hasLiveRole = hasLiveRole || l.holdsRole(holder) && (l.getSession(holder.Node).live || l.mayRecover(record.Partition))
			hasLiveMember = hasLiveMember || l.getSession(holder.Node).live && l.state.GetNode(holder.Node).Generation == holder.Generation
		}
	}
	state.advancing = hasLiveRole
	if !hasLiveMember || !hasLiveRole && !l.mayRecover(record.Partition) {
		return
	}
	decision, waiting, incomplete := l.collectEvidence(record, reason)
	if decision.Problem != recovery.ProblemNone {
		state.advancing = incomplete
		return
	}
	state.advancing = true
	if !l.awaitsWitness(record, &decision, waiting) {
		event := &Event{Kind: EventSeal, Reason: state.round.reason + "; rule " + string(decision.Rule)}
		l.proposeSeal(record, &decision, state.round.ballot, event)
	}
}

// awaitsWitness reports whether a proven decision must wait for a member of the write set that has not answered.
// waiting is as collectEvidence returned it.
func (l *Leader) awaitsWitness(record *proto.Record, decision *recovery.Decision, waiting bool) bool {
	if decision.Rule != recovery.RuleVerifiedTail {
		return waiting // A further witness may have a longer history.
	}
	witnesses := slices.DeleteFunc(slices.Clone(decision.Survivors), func(survivor recovery.Survivor) bool { return !survivor.Witness })
	startedAt := max(l.startedAt, l.getSession(witnesses[0].Member.Node).registeredAt)
	return slices.ContainsFunc(record.WriteSet, func(member proto.Member) bool {
		grant, isLive := record.FindCopy(member.Node), l.getSession(member.Node).live
		switch {
		case l.partitions[record.Partition].round.hasAnswered(l.getRun(member.Node)):
			return false
		case !decision.IsFromDisks:
			// A live primary knows which writes it never committed, and a restarted member may contradict an image.
			return waiting && isLive && (grant.Role == proto.RolePrimary || !l.holdsRole(grant))
		case isLive:
			return true
		default:
			return len(witnesses) == 1 && !l.state.GetNode(member.Node).Decommissioned &&
				!l.hasPassed(record.Partition, startedAt+absentWitnessDelay)
		}
	})
}

// proposeSeal stores decision, and has every live copy assemble it.
func (l *Leader) proposeSeal(record *proto.Record, decision *recovery.Decision, fence proto.Ballot, event *Event) {
	next := newEpoch(record)
	seal := proto.Seal{Position: decision.Point, Fence: fence, Time: l.driver.GetWallTime(), Approved: event.Loss != nil}
	next.Seals, next.Sealed, next.Ballot, next.Rebuilt = appendSeal(record, seal), true, fence, false
	if event.Loss != nil {
		next.LostThrough, next.AcceptedBlocks = max(record.LostThrough, event.Loss.Last), acceptBlocks(record, event.Loss.Blocks)
	}
	revokeRoles(next)
	l.grantRole(next, proto.RoleAssembler)
	event.Rule, event.Point, event.Evidence = string(decision.Rule), decision.Point, summarizeSurvivors(decision.Survivors)
	l.markProven(record.Partition, decision)
	l.proposeRecord(next, event)
}

// markProven remembers which runs can together assemble the sealed position.
func (l *Leader) markProven(partition proto.PartitionID, decision *recovery.Decision) {
	state := &l.partitions[partition]
	state.proven, state.provenBy = true, nil
	for _, survivor := range decision.Survivors {
		state.provenBy = append(state.provenBy, proto.Copy{
			Node: survivor.Member.Node, Role: proto.RoleAssembler, Run: l.getRun(survivor.Member.Node),
		})
	}
}

func summarizeSurvivors(survivors []recovery.Survivor) []SurvivorSummary {
	summaries := make([]SurvivorSummary, len(survivors))
	for index := range survivors {
		survivor := &survivors[index]
		summaries[index] = SurvivorSummary{
			Node: survivor.Member.Node, Ballot: survivor.GetPrepared().Ballot,
			Committed: survivor.Committed.Decree, Prepared: survivor.GetPrepared().Decree,
			Witness: survivor.Witness, TailVerified: survivor.Tail == proto.TailVerified, DamagedEntries: survivor.CountDamagedEntries(),
		}
	}
	return summaries
}
