// Package recovery decides where a partition's history ends, and what is at risk when that cannot be
// proven. It is pure: no clock, no I/O, and no dependence on the order of its input.
package recovery

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Rule is a row of the decision table. The first that matches applies.
type Rule string

// Rules.
const (
	// RuleSeal: the record is sealed, and the history ends at the seal.
	RuleSeal Rule = "seal"
	// RuleVerifiedTail: a witness with a verified tail holds every committed entry.
	RuleVerifiedTail Rule = "verified_tail"
	// RuleTwoWitnesses: at most one disk of a write set lies, so one of two witnesses is complete.
	RuleTwoWitnesses Rule = "two_witnesses"
	// RuleRemoteMark: the log of the only witness reaches a mark that another node has stored for it.
	RuleRemoteMark Rule = "remote_mark"
	// RuleMarkedDecree: the best copy reaches the last decree in the marks of the write set. Decide never returns it.
	RuleMarkedDecree Rule = "marked_decree"
	// RuleAllCopies: the record was rebuilt from the replicas, so only the longest of all copies is safe.
	RuleAllCopies Rule = "all_copies"
	// RuleNone: nothing but the decree limit bounds the history.
	RuleNone Rule = "none"
)

// Problem is the reason why a partition has no proof.
type Problem uint8

// Problems.
const (
	ProblemNone Problem = iota
	// ProblemNoWitness: no member of the last write set answered with its recorded generation.
	ProblemNoWitness
	// ProblemLoneWitness: the only witness may have lost the end of its log.
	ProblemLoneWitness
	// ProblemMissingCopy: the record was rebuilt, and a copy that may hold a later history is absent or was wiped.
	ProblemMissingCopy
	// ProblemBelowFloor: the witnesses end before a decree that is known to be committed.
	ProblemBelowFloor
	// ProblemSealNotReached: no survivor's log reaches the seal.
	ProblemSealNotReached
	// ProblemDamagedEntry: a needed entry is intact on no survivor.
	ProblemDamagedEntry
)

// Verdicts.
const (
	VerdictProven   = "proven"
	VerdictUnproven = "unproven"
	VerdictDamaged  = "damaged"
)

// Decision is the result of Decide.
type Decision struct {
	Rule    Rule
	Problem Problem
	// Point is the recovery point when Problem is ProblemNone, and otherwise the best copy that can be
	// assembled.
	Point model.Position
	// Source is a survivor that holds the entry at Point.
	Source model.NodeID
	// IsFromDisks is set when no witness has run without interruption since it joined the write set. Each verified tail
	// may then be that of an image which includes the shared memory.
	IsFromDisks bool
	// Floor is the highest decree that is known to be committed.
	Floor model.Decree
	// Survivors is sorted by node.
	Survivors []Survivor
	// WaitingFor lists the absent nodes whose evidence could remove Loss.
	WaitingFor []model.NodeID
	// Loss is nil when nothing is at risk. Lost table blocks and contradictions give a Loss without a Problem.
	Loss *Loss
	// TableState and Tables tell whether Loss.Blocks is complete. They are zero without a Loss, and for a contradiction.
	TableState TableState
	Tables     model.TableVerification
	// IsProvenByMarks is set by ApplyMarks if Loss has no decree and no block, and no single holder can have made it so.
	IsProvenByMarks bool
}

// GetVerdict returns VerdictProven, VerdictUnproven or VerdictDamaged.
func (d *Decision) GetVerdict() string {
	switch {
	case d.Loss == nil:
		return VerdictProven
	case d.Problem == ProblemNone && !d.Loss.IsContradiction() || d.Problem == ProblemDamagedEntry:
		return VerdictDamaged
	default:
		return VerdictUnproven
	}
}

// bound is what a rule proves about the end of the history.
type bound struct {
	rule Rule
	// required is at or above every committed decree. A recovery must reach it.
	required model.Position
	// longest is the most that a recovery keeps.
	longest model.Position
}

// Decide evaluates the evidence of record's epoch, at most one element per node, and ignores any other.
// savedCommitted is the lazily saved committed point.
func Decide(record *model.Record, savedCommitted model.Decree, evidence []model.Evidence) Decision {
	return DecideWithMarks(record, savedCommitted, evidence, nil)
}

// DecideWithMarks is Decide for a caller that has asked mark holders.
func DecideWithMarks(record *model.Record, savedCommitted model.Decree, evidence []model.Evidence, marks MarkVerdicts) Decision {
	decision := Decision{Floor: max(savedCommitted, record.LastSeal().Position.Decree)}
	decision.Survivors = make([]Survivor, 0, len(evidence))
	for _, item := range evidence {
		if item.Epoch == record.Epoch && item.Partition == record.Partition {
			survivor := clipEvidence(record, item)
			survivor.applyMarks(record, marks)
			decision.Survivors = append(decision.Survivors, survivor)
			decision.Floor = max(decision.Floor, survivor.Committed.Decree)
		}
	}
	slices.SortFunc(decision.Survivors, func(a, b Survivor) int { return cmp.Compare(a.Member.Node, b.Member.Node) })

	decision.IsFromDisks = !slices.ContainsFunc(decision.Survivors, func(s Survivor) bool { return isUninterrupted(record, &s) })
	end, problem := findBound(record, decision.ListNodeSurvivors())
	if problem == ProblemNone && end.required.Decree < decision.Floor {
		// More disks lied than the rule assumes, so only the longest witness can still be complete.
		end.required = end.longest
		if end.longest.Decree < decision.Floor {
			problem = ProblemBelowFloor
		}
	}
	holdsRequired := func(survivor Survivor) bool { return survivor.GetPrepared().Decree >= end.required.Decree }
	readable := findReadableHistory(decision.Survivors)
	decision.Rule, decision.Point, decision.Source = end.rule, readable.end, readable.source
	switch {
	case problem != ProblemNone:
		decision.Problem = problem
	case readable.end.Decree >= end.longest.Decree:
		decision.Point = end.longest
	case readable.end.Decree >= end.required.Decree:
	case slices.ContainsFunc(decision.Survivors, holdsRequired):
		decision.Problem = ProblemDamagedEntry
	default:
		decision.Problem = ProblemSealNotReached
	}
	decision.Loss = reportLoss(record, &decision, end, readable)
	if decision.Loss != nil && !decision.Loss.IsContradiction() {
		decision.WaitingFor = listUsefulNodes(record, &decision)
		decision.TableState, decision.Tables = sumTableVerification(&decision)
	}
	return decision
}

// isUninterrupted reports whether survivor is a witness whose process has run since it joined the write set.
func isUninterrupted(record *model.Record, survivor *Survivor) bool {
	grant := record.FindCopy(survivor.Member.Node)
	return survivor.Witness && survivor.Tail == model.TailVerified && survivor.Run != 0 && grant != nil && grant.Run == survivor.Run
}

// findBound applies the decision table.
func findBound(record *model.Record, survivors []Survivor) (bound, Problem) {
	if record.Sealed {
		position := record.LastSeal().Position
		return bound{RuleSeal, position, position}, ProblemNone
	}
	// ends has each witness's last entry that may be acknowledged. The other two lists are subsets of it.
	var ends, verified, uninterrupted []model.Position
	for _, survivor := range survivors {
		if !survivor.Witness {
			continue
		}
		end := survivor.GetPrepared()
		if survivor.PrimaryBallot == record.Ballot {
			end = survivor.Committed
		}
		ends = append(ends, end)
		if survivor.Tail == model.TailVerified {
			verified = append(verified, end)
		}
		if isUninterrupted(record, &survivor) {
			uninterrupted = append(uninterrupted, end)
		}
	}
	compareDecrees := func(a, b model.Position) int { return cmp.Compare(a.Decree, b.Decree) }
	slices.SortFunc(ends, compareDecrees)
	// The records that a member's log has lost may include a later write set.
	hasLostRecords := func(s Survivor) bool {
		return s.Tail == model.TailUnbounded && slices.Contains(record.WriteSet, s.Member)
	}
	switch {
	case record.Rebuilt && slices.ContainsFunc(survivors, hasLostRecords):
		return bound{rule: RuleNone}, ProblemMissingCopy
	case record.Rebuilt && (len(survivors) < len(record.Copies) || len(ends) < 2):
		return bound{rule: RuleNone}, ProblemMissingCopy
	case record.Rebuilt:
		longest := slices.MaxFunc(survivors, func(a, b Survivor) int { return compareDecrees(a.GetPrepared(), b.GetPrepared()) })
		return bound{RuleAllCopies, longest.GetPrepared(), longest.GetPrepared()}, ProblemNone
	case len(uninterrupted) >= 2:
		// Each of them holds this point, so a failover copies nothing and survives one more failure.
		lowest := slices.MinFunc(uninterrupted, compareDecrees)
		return bound{RuleVerifiedTail, lowest, lowest}, ProblemNone
	case len(verified) > 0:
		// An image that includes memory has a verified tail too. Beside another witness it may therefore be the lying disk,
		// and the history must reach the second-shortest end, also through damaged entries.
		return bound{RuleVerifiedTail, ends[min(1, len(ends)-1)], slices.MaxFunc(ends, compareDecrees)}, ProblemNone
	case len(ends) >= 2:
		return bound{RuleTwoWitnesses, ends[1], ends[len(ends)-1]}, ProblemNone
	case slices.ContainsFunc(survivors, func(survivor Survivor) bool { return survivor.Mark == MarkReached }):
		return bound{RuleRemoteMark, ends[0], ends[0]}, ProblemNone
	case len(ends) == 1:
		return bound{rule: RuleNone}, ProblemLoneWitness
	default:
		return bound{rule: RuleNone}, ProblemNoWitness
	}
}

// listUsefulNodes returns the copies that sent no evidence and that could supply proof or missing data.
func listUsefulNodes(record *model.Record, decision *Decision) []model.NodeID {
	var nodes []model.NodeID
	for _, holder := range record.Copies {
		answered := slices.ContainsFunc(decision.Survivors, func(s Survivor) bool { return s.Member.Node == holder.Node })
		inWriteSet := slices.ContainsFunc(record.WriteSet, func(m model.Member) bool { return m.Node == holder.Node })
		mayReachSeal := record.Sealed && (holder.Role == model.RoleReader || holder.Role == model.RoleAssembler)
		mayRepair := decision.GetVerdict() == VerdictDamaged || len(decision.Loss.Blocks) > 0 || len(decision.Loss.Entries) > 0
		if !answered && (inWriteSet || mayReachSeal || record.Rebuilt || mayRepair) {
			nodes = append(nodes, holder.Node)
		}
	}
	slices.Sort(nodes)
	return nodes
}
