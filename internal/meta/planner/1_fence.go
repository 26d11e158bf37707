package planner

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// EvidenceTimeout is how long a recovery waits for a live node whose evidence it could do without.
	EvidenceTimeout = 500 * time.Millisecond
	// FenceRetryInterval is the period at which an unanswered fence is repeated.
	FenceRetryInterval = time.Second
	// evidenceAlarmDelay is how long a partition waits for a live node's evidence without an alarm.
	evidenceAlarmDelay = 2 * FenceRetryInterval
)

// answer is one run's part in a Round.
type answer struct {
	node                model.NodeID
	run                 model.RunID
	firstSentAt, sentAt time.Duration
	// evidence is nil until the run has answered.
	evidence *model.Evidence
}

// Round collects the evidence of one epoch.
type Round struct {
	// Ballot is the fence. A sealed record's history cannot grow, so its own fence is repeated.
	Ballot  model.Ballot
	Reason  string
	answers []answer
	// answeredAt is the time of the last answer.
	answeredAt time.Duration
}

// HasAnswered reports whether the round has the evidence of run.
func (r *Round) HasAnswered(run model.RunID) bool {
	return slices.ContainsFunc(r.answers, func(known answer) bool { return known.run == run && known.evidence != nil })
}

func (r *Round) hasMemberOf(writeSet []model.Member) bool {
	return slices.ContainsFunc(r.answers, func(known answer) bool {
		return known.evidence != nil && slices.Contains(writeSet, known.evidence.Member)
	})
}

// IsIncomplete reports whether a run that was asked has not answered.
func (r *Round) IsIncomplete() bool {
	return slices.ContainsFunc(r.answers, func(asked answer) bool { return asked.evidence == nil })
}

// AddEvidence keeps the answer of node's run, and reports whether it was given under the round's fence.
func (r *Round) AddEvidence(node model.NodeID, run model.RunID, evidence *model.Evidence, now time.Duration) bool {
	if evidence.Promised < r.Ballot {
		return false
	}
	for index := range r.answers {
		if asked := &r.answers[index]; asked.node == node && asked.run == run {
			asked.evidence, r.answeredAt = evidence, now
		}
	}
	return true
}

// ClearAnswers makes the next plan ask every live copy again.
func (r *Round) ClearAnswers() { r.answers = nil }

// issueBallot returns a ballot above every one that any leader has issued for record's partition.
func (p *Planner) issueBallot(record *model.Record) model.Ballot {
	base := p.GetBallotBase()
	p.lastBallot = max(p.lastBallot, record.Ballot, base) + 1
	if p.lastBallot == base+model.BallotsPerLeadership {
		panic("the leadership has no ballots left, so another member must lead")
	}
	return p.lastBallot
}

// requestEvidence fences each live copy that has not answered, and returns the answers so far, which are valid until the next
// call. waiting is set while a live node has had less than EvidenceTimeout to answer, and incomplete while one has not answered.
func (p *Planner) requestEvidence(record *model.Record, reason string) (evidence []model.Evidence, waiting, incomplete bool) {
	if p.Round == nil {
		p.Round = &Round{Ballot: record.Ballot, Reason: reason, answers: make([]answer, 0, len(record.Copies))}
		if !record.Sealed {
			p.Round.Ballot = p.issueBallot(record)
		}
	}
	round := p.Round
	// A run that has ended can no longer supply what its evidence describes.
	hasEnded := func(known answer) bool {
		return !p.IsLive(known.node) || known.run != p.getRun(known.node)
	}
	if record.Sealed && slices.ContainsFunc(round.answers, hasEnded) {
		round.answers = nil // The assemblers may have copied from it since they answered.
	}
	round.answers = slices.DeleteFunc(round.answers, hasEnded)
	evidence = p.evidenceBuffer[:0]
	for _, holder := range record.Copies {
		if !p.IsLive(holder.Node) || holder.Role == model.RoleReader && p.HoldsRole(holder) && !p.HasLocalError(holder.Node) {
			continue
		}
		index := slices.IndexFunc(round.answers, func(known answer) bool { return known.node == holder.Node })
		if index < 0 {
			index = len(round.answers)
			p.addAnswer(holder.Node)
		}
		asked := &round.answers[index]
		if asked.evidence != nil {
			evidence = append(evidence, *asked.evidence)
			continue
		}
		if p.Now >= asked.sentAt+FenceRetryInterval {
			p.addFence(asked)
		}
		p.setDeadline(asked.firstSentAt + EvidenceTimeout)
		p.setDeadline(asked.sentAt + FenceRetryInterval)
		waiting, incomplete = waiting || p.Now < asked.firstSentAt+EvidenceTimeout, true
		if p.Now >= asked.firstSentAt+evidenceAlarmDelay {
			p.actions.OverdueNodes = append(p.actions.OverdueNodes, holder.Node)
		}
	}
	return evidence, waiting, incomplete
}

// addAnswer adds node's run to the round, and fences it.
func (p *Planner) addAnswer(node model.NodeID) {
	p.Round.answers = append(p.Round.answers, answer{node: node, run: p.getRun(node), firstSentAt: p.Now})
	p.Stages.FencedAt = p.Now
	p.addFence(&p.Round.answers[len(p.Round.answers)-1])
}

func (p *Planner) addFence(asked *answer) {
	asked.sentAt = p.Now
	p.actions.Fence = wire.FenceItem{Partition: p.Record.Partition, Epoch: p.Record.Epoch, Ballot: p.Round.Ballot}
	p.actions.FencedNodes = append(p.actions.FencedNodes, asked.node)
}
