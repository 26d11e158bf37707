package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	verified  = model.TailVerified
	unbounded = model.TailUnbounded
	// laterBallot is the ballot of newReopenedRecord's primary.
	laterBallot = openBallot + 2
)

// outcome is the part of a Decision that the decision table fixes. A proven outcome has only rule and point.
type outcome struct {
	rule    Rule
	problem Problem
	point   model.Decree
	// last and source describe the end of the loss range, which starts after point.
	last       model.Decree
	source     string
	waitingFor []model.NodeID
}

type decisionCase struct {
	record         *model.Record
	savedCommitted model.Decree
	logs           []testLog
	expected       outcome
}

func runDecisionCases(t *testing.T, verdict string, cases map[string]decisionCase) {
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			decision := Decide(test.record, test.savedCommitted, listEvidence(test.logs...))
			actual := outcome{rule: decision.Rule, problem: decision.Problem, point: decision.Point.Decree, waitingFor: decision.WaitingFor}
			if loss := decision.Loss; loss != nil {
				actual.last, actual.source = loss.Last, loss.Source
				require.Equal(t, decision.Point.Decree+1, loss.First)
			}
			require.Equal(t, test.expected, actual)
			require.Equal(t, verdict, decision.GetVerdict())
			require.False(t, test.record.IsVoid(decision.Point))
			require.Equal(t, getPosition(decision.Point.Ballot, decision.Point.Decree), decision.Point)
		})
	}
}

func TestProvenDecisions(t *testing.T) {
	expect := func(rule Rule, point model.Decree) outcome { return outcome{rule: rule, point: point} }
	runDecisionCases(t, VerdictProven, map[string]decisionCase{
		"any copy that reaches the seal": {newSealedRecord(10), 0, []testLog{newLog(3, 10)}, expect(RuleSeal, 10)},
		"seal precedes a verified tail": {
			newSealedRecord(10), 0, []testLog{newLog(0, 14).withTail(verified), newLog(1, 8).withTail(verified)}, expect(RuleSeal, 10),
		},
		"empty seal needs no copy": {newSealedRecord(0), 0, nil, expect(RuleSeal, 0)},
		"one verified tail":        {newRecord(), 0, []testLog{newLog(1, 10).withTail(verified)}, expect(RuleVerifiedTail, 10)},
		"lowest of two running members": {
			newRecord(), 0, []testLog{newLog(0, 14).withTail(verified), newLog(1, 12).withGrantedRun(), newLog(2, 10).withGrantedRun()},
			expect(RuleVerifiedTail, 10),
		},
		"longer of two marks": {
			newRecord(), 0, []testLog{newLog(1, 12).withTail(verified), newLog(2, 10).withTail(verified)}, expect(RuleVerifiedTail, 12),
		},
		"longer history precedes a mark": {
			newRecord(), 0, []testLog{newLog(0, 14), newLog(1, 10).withTail(verified), newLog(2, 6)}, expect(RuleVerifiedTail, 14),
		},
		"longer history precedes one running member": {
			newRecord(), 0, []testLog{newLog(0, 10).withCommitted(9).withPrimaryRun(openBallot), newLog(1, 12)},
			expect(RuleVerifiedTail, 12),
		},
		"damage of a mark beyond two other witnesses": {
			newRecord(), 0, []testLog{newLog(0, 14).withDamage(12).withTail(verified), newLog(1, 10), newLog(2, 9)},
			expect(RuleVerifiedTail, 11),
		},
		"running primary's committed point": {
			newRecord(), 0, []testLog{newLog(0, 12).withCommitted(9).withPrimaryRun(openBallot), newLog(1, 12).withGrantedRun()},
			expect(RuleVerifiedTail, 9),
		},
		"earlier primary's prepared point": {
			newRecord(), 0, []testLog{newLog(1, 12).withCommitted(9).withPrimaryRun(openBallot - 2)}, expect(RuleVerifiedTail, 12),
		},
		"stale copy does not lower the point": {
			newRecord(), 0, []testLog{newLog(1, 10).withTail(verified), newLog(3, 4).withTail(verified)}, expect(RuleVerifiedTail, 10),
		},
		"longer of two witnesses": {newRecord(), 0, []testLog{newLog(0, 7), newLog(1, 10)}, expect(RuleTwoWitnesses, 10)},
		"longest of three witnesses": {
			newRecord(), 0, []testLog{newLog(0, 7), newLog(1, 8), newLog(2, 10)}, expect(RuleTwoWitnesses, 10),
		},
		"only witnesses bound the history": {
			newRecord(), 0, []testLog{newLog(0, 7), newLog(1, 10), newLog(3, 12)}, expect(RuleTwoWitnesses, 10),
		},
		"point at the floor": {newRecord(), 10, []testLog{newLog(0, 7), newLog(1, 10)}, expect(RuleTwoWitnesses, 10)},
		"damage beyond the second-lowest": {
			newRecord(), 0, []testLog{newLog(0, 7), newLog(1, 8), newLog(2, 12).withDamage(10)}, expect(RuleTwoWitnesses, 9),
		},
		"entries merge across witnesses": {
			newRecord(), 0, []testLog{newLog(0, 10).withDamage(2, 6, 10), newLog(1, 10).withDamage(3, 7)}, expect(RuleTwoWitnesses, 10),
		},
		"stale copy donates an entry": {
			newRecord(), 0, []testLog{newLog(0, 10).withDamage(3).withTail(verified), newLog(3, 4)}, expect(RuleVerifiedTail, 10),
		},
		"checkpoint covers a damaged entry": {
			newRecord(), 0, []testLog{newLog(0, 10).withDamage(3), newLog(1, 6).withCheckpoint(5)}, expect(RuleTwoWitnesses, 10),
		},
		"void entries do not count": {
			newReopenedRecord(5), 0, []testLog{newLog(0, 12), newLog(1, 5).withEntries(laterBallot, 7)}, expect(RuleTwoWitnesses, 7),
		},
		"void committed point is no floor": {
			newReopenedRecord(5), 0, []testLog{newLog(1, 5).withTail(verified), newLog(3, 12).withCommitted(11)},
			expect(RuleVerifiedTail, 5),
		},
		"longest of all copies after a rebuild": {
			newRebuiltRecord(), 0, []testLog{newLog(0, 7).withTail(verified), newLog(1, 8), newLog(2, 8), newLog(3, 12)},
			expect(RuleAllCopies, 12),
		},
	})
}

func TestUnprovenDecisions(t *testing.T) {
	expectLimit := func(rule Rule, problem Problem, point model.Decree, waitingFor ...model.NodeID) outcome {
		return outcome{rule, problem, point, decreeLimit, SourceDecreeLimit, waitingFor}
	}
	sealedWithAssembler := newSealedRecord(10)
	sealedWithAssembler.Copies[3].Role = model.RoleAssembler
	runDecisionCases(t, VerdictUnproven, map[string]decisionCase{
		"no copy": {newRecord(), 0, nil, expectLimit(RuleNone, ProblemNoWitness, 0, 0, 1, 2)},
		"only a stale copy": {
			newRecord(), 0, []testLog{newLog(3, 4).withTail(verified)}, expectLimit(RuleNone, ProblemNoWitness, 4, 0, 1, 2),
		},
		"new generation": {
			newRecord(), 0, []testLog{newLog(1, 4).withTail(verified).withGeneration(2)}, expectLimit(RuleNone, ProblemNoWitness, 4, 0, 2),
		},
		"lone witness": {newRecord(), 0, []testLog{newLog(0, 10)}, expectLimit(RuleNone, ProblemLoneWitness, 10, 1, 2)},
		"stale copy is no second": {
			newRecord(), 0, []testLog{newLog(0, 10), newLog(3, 11)}, expectLimit(RuleNone, ProblemLoneWitness, 11, 1, 2),
		},
		"wiped member is no second": {
			newRecord(), 0, []testLog{newLog(0, 10), newLog(1, 0).withGeneration(2)}, expectLimit(RuleNone, ProblemLoneWitness, 10, 2),
		},
		"unbounded tail only donates": {
			newRecord(), 0, []testLog{newLog(0, 10), newLog(1, 12).withTail(unbounded)}, expectLimit(RuleNone, ProblemLoneWitness, 12, 2),
		},
		"lone witness with damage": {
			newRecord(), 0, []testLog{newLog(0, 10).withDamage(6)}, expectLimit(RuleNone, ProblemLoneWitness, 5, 1, 2),
		},
		"below the saved committed point": {
			newRecord(), 11, []testLog{newLog(0, 7), newLog(1, 10)}, expectLimit(RuleTwoWitnesses, ProblemBelowFloor, 10, 2),
		},
		"below a survivor's committed point": {
			newRecord(), 0, []testLog{newLog(0, 7).withTail(verified), newLog(3, 9).withCommitted(8)},
			expectLimit(RuleVerifiedTail, ProblemBelowFloor, 9, 1, 2),
		},
		"below the last seal": {
			newReopenedRecord(9), 0, []testLog{newLog(0, 7), newLog(1, 8)}, expectLimit(RuleTwoWitnesses, ProblemBelowFloor, 8, 2),
		},
		"copy absent after a rebuild": {
			newRebuiltRecord(), 0, []testLog{newLog(0, 7).withTail(verified), newLog(1, 8).withCommitted(8), newLog(2, 8)},
			expectLimit(RuleNone, ProblemMissingCopy, 8, 3),
		},
		"seal not reached": {
			newSealedRecord(10), 0, []testLog{newLog(0, 9).withTail(verified), newLog(1, 8)},
			outcome{RuleSeal, ProblemSealNotReached, 9, 10, SourceSeal, []model.NodeID{2}},
		},
		"assembler may have reached the seal": {
			sealedWithAssembler, 0, []testLog{newLog(0, 9)},
			outcome{RuleSeal, ProblemSealNotReached, 9, 10, SourceSeal, []model.NodeID{1, 2, 3}},
		},
		"void checkpoint leaves nothing": {
			newSealedRecord(10), 0, []testLog{newLog(0, 14).withCheckpoint(12)},
			outcome{RuleSeal, ProblemSealNotReached, 0, 10, SourceSeal, []model.NodeID{1, 2}},
		},
	})
}

func TestDamagedDecisions(t *testing.T) {
	expect := func(rule Rule, point, last model.Decree, source string, waitingFor ...model.NodeID) outcome {
		return outcome{rule, ProblemDamagedEntry, point, last, source, waitingFor}
	}
	runDecisionCases(t, VerdictDamaged, map[string]decisionCase{
		"before the seal": {
			newSealedRecord(10), 0, []testLog{newLog(0, 12).withDamage(6)}, expect(RuleSeal, 5, 10, SourceSeal, 1, 2, 3),
		},
		"before a verified tail": {
			newRecord(), 0, []testLog{newLog(0, 10).withDamage(6).withTail(verified)},
			expect(RuleVerifiedTail, 5, 10, SourceWitness, 1, 2, 3),
		},
		"beyond a mark that may be an image's": {
			newRecord(), 0, []testLog{newLog(0, 14).withDamage(12).withTail(verified), newLog(1, 10).withTail(verified)},
			expect(RuleVerifiedTail, 11, 14, SourceWitness, 2, 3),
		},
		"last entry of the longer witness": {
			newRecord(), 0, []testLog{newLog(0, 9), newLog(1, 10).withDamage(10)}, expect(RuleTwoWitnesses, 9, 10, SourceWitness, 2, 3),
		},
		"range ends at the second-lowest witness": {
			newRecord(), 0, []testLog{newLog(0, 4), newLog(1, 8).withDamage(6), newLog(2, 12).withDamage(6)},
			expect(RuleTwoWitnesses, 5, 8, SourceWitness, 3),
		},
		"range ends at the longest witness if two have lied": {
			newRecord(), 9, []testLog{newLog(0, 4), newLog(1, 8), newLog(2, 12).withDamage(10)},
			expect(RuleTwoWitnesses, 9, 12, SourceWitness, 3),
		},
		"void entry repairs nothing": {
			newReopenedRecord(5), 0, []testLog{newLog(0, 5).withEntries(laterBallot, 7).withDamage(6).withTail(verified), newLog(3, 9)},
			expect(RuleVerifiedTail, 5, 7, SourceWitness, 1, 2),
		},
	})
}

func TestEvidenceOfAnotherEpochOrPartitionIsIgnored(t *testing.T) {
	for name, change := range map[string]func(*model.Evidence){
		"earlier epoch":     func(evidence *model.Evidence) { evidence.Epoch-- },
		"later epoch":       func(evidence *model.Evidence) { evidence.Epoch++ },
		"another partition": func(evidence *model.Evidence) { evidence.Partition++ },
	} {
		evidence := listEvidence(newLog(0, 10).withTail(verified).withCommitted(10))
		change(&evidence[0])
		require.Equal(t, Decide(newRecord(), 0, nil), Decide(newRecord(), 0, evidence), name)
	}
}

func TestSurvivorsAreClippedBySeals(t *testing.T) {
	decision := Decide(newReopenedRecord(5), 0, listEvidence(newLog(3, 9).withCommitted(8).withDamage(4, 5, 6, 7)))
	survivor := decision.Survivors[0]
	require.Equal(t, getPosition(openBallot, 5), survivor.GetPrepared())
	require.Equal(t, getPosition(openBallot, 5), survivor.Committed)
	require.Equal(t, 2, survivor.CountDamagedEntries())
	require.EqualValues(t, 5, decision.Floor)
}
