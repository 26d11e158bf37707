package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// newMarkedPartition returns an open record whose members are the runs 10 and 11, and the evidence of the runs 20 and 21.
func newMarkedPartition() (*model.Record, []model.Evidence) {
	record := &model.Record{Ballot: 1, DecreeLimit: 100, Seals: []model.Seal{{}}}
	var evidence []model.Evidence
	for index, role := range []model.Role{model.RolePrimary, model.RoleBackup} {
		grant := model.Copy{Node: model.NodeID(index), Role: role, Run: model.RunID(10 + index)}
		record.Copies, record.WriteSet = append(record.Copies, grant), append(record.WriteSet, grant.GetMember())
		evidence = append(evidence, model.Evidence{Member: grant.GetMember(), Run: grant.Run + 10, Checkpoint: model.Position{Ballot: 1, Decree: 5}})
	}
	return record, evidence
}

func TestOnlyTheMarkOfTheMembersRunCounts(t *testing.T) {
	record, evidence := newMarkedPartition()
	require.Equal(t, ProblemLoneWitness, DecideWithMarks(record, 0, evidence[:1], MarkVerdicts{20: MarkReached, 11: MarkReached}).Problem)
	decision := DecideWithMarks(record, 0, evidence[:1], MarkVerdicts{10: MarkReached})
	require.Equal(t, []any{RuleRemoteMark, VerdictProven, evidence[0].Checkpoint}, []any{decision.Rule, decision.GetVerdict(), decision.Point})
}

func TestMarkOfAnotherSurvivorProvesNoWitness(t *testing.T) {
	record, evidence := newMarkedPartition()
	evidence[1].Tail = model.TailUnbounded
	require.Equal(t, ProblemLoneWitness, DecideWithMarks(record, 0, evidence, MarkVerdicts{11: MarkReached}).Problem)
}

func TestMarkProvesNoHistoryBelowTheFloor(t *testing.T) {
	record, evidence := newMarkedPartition()
	require.Equal(t, ProblemBelowFloor, DecideWithMarks(record, 6, evidence[:1], MarkVerdicts{10: MarkReached}).Problem)
}
