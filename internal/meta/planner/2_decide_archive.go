package planner

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The lifetime of an ArchiveAnswer doubles with each answer that repeats it.
const minAnswerLifetime, maxErrorLifetime, maxAnswerLifetime = time.Second, 4 * time.Second, time.Minute

// ArchiveAnswer is what a node has found of a partition in the archive. The archive has only committed entries, so it
// needs no fence, and the answer holds until the next seal or opening, or the end of a server.
type ArchiveAnswer struct {
	// Evidence is nil if the archive can restore nothing, or if Error is set.
	Evidence *model.Evidence
	Error    string
	// IsDamaged is set if a node has found listed entries damaged.
	IsDamaged bool
	// ServerWithoutAccess is the partition's server if another node has found more than it has, or else nil.
	ServerWithoutAccess *model.NodeID
	// IncludesServer is set if the partition's server was among the readers.
	IncludesServer bool
	// PartialError names a node that could not read a directory, and its error. Evidence is then only a lower bound.
	PartialError string

	// laterRecord is as wire.TaskReply.Record.
	laterRecord         *model.Record
	ballot              model.Ballot
	lifetime, expiresAt time.Duration
}

// GetArchiveAnswer returns the answer for record, or nil. It may have expired.
func (p *Progress) GetArchiveAnswer(record *model.Record) *ArchiveAnswer {
	if p.archive == nil || p.archive.ballot != record.Ballot {
		return nil
	}
	return p.archive
}

// SetArchiveAnswer keeps the reply to a wire.TaskReadArchive for record.
func (p *Progress) SetArchiveAnswer(record *model.Record, reply *wire.TaskReply, now time.Duration) {
	answer := &ArchiveAnswer{Evidence: reply.Evidence, Error: reply.Error, laterRecord: reply.Record, ballot: record.Ballot, lifetime: minAnswerLifetime}
	answer.IsDamaged = len(reply.Damaged) > 0
	if previous := p.GetArchiveAnswer(record); previous != nil && previous.getHead() == answer.getHead() {
		answer.lifetime = min(2*previous.lifetime, maxAnswerLifetime)
	}
	if answer.Error != "" {
		answer.lifetime = min(answer.lifetime, maxErrorLifetime)
	}
	p.archive, answer.expiresAt = answer, now+answer.lifetime
}

func (a *ArchiveAnswer) getHead() model.Position {
	if a.Evidence == nil {
		return model.Position{}
	}
	return a.Evidence.Committed
}

// IsCurrent reports whether the answer, which may be nil, need not be read again.
func (a *ArchiveAnswer) IsCurrent(now time.Duration) bool { return a != nil && now < a.expiresAt }

// AppendEvidence appends the evidence of the answer, which may be nil, for epoch.
func (a *ArchiveAnswer) AppendEvidence(evidence []model.Evidence, epoch model.Epoch) []model.Evidence {
	if a != nil && a.Evidence != nil {
		evidence = append(evidence, *a.Evidence)
		evidence[len(evidence)-1].Epoch = epoch
	}
	return evidence
}

// CompleteRecord adds to a rebuilt record the seals that it has missed, so that they clip every survivor. The answer may be nil.
func (a *ArchiveAnswer) CompleteRecord(record *model.Record) *model.Record {
	if a == nil || a.laterRecord == nil || !record.Rebuilt {
		return record
	}
	return metastate.AdoptArchivedSeals(record, a.laterRecord)
}

// lacksOnlyData reports whether decision knows where the history ends, so that a donor can complete it.
func lacksOnlyData(decision *recovery.Decision) bool {
	return decision.Problem == recovery.ProblemSealNotReached || decision.Problem == recovery.ProblemDamagedEntry
}

// decideWithArchive repeats decision with the archive as a further survivor. It reports false while the archive has not answered.
func (p *Planner) decideWithArchive(record *model.Record, decision *recovery.Decision, evidence []model.Evidence) bool {
	if !p.Definition.HasArchive(record) {
		return true
	}
	answer := p.GetArchiveAnswer(record)
	if p.actions.ReadsArchive = !answer.IsCurrent(p.Now); answer == nil {
		return false
	}
	p.setDeadline(answer.expiresAt)
	evidence = answer.AppendEvidence(evidence, record.Epoch)
	*decision = recovery.DecideWithMarks(answer.CompleteRecord(record), p.getFloor(), evidence, p.Verdicts)
	return true
}
