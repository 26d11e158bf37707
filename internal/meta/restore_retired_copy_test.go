package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// Nodes 1 and 2 were members at decree 5, and have empty logs of the same ballot.
func TestDeletedLogOfARetiredCopyIsNoImage(t *testing.T) {
	for name, testCase := range map[string]struct {
		ownCopies []model.Copy
		expected  []model.NodeID
	}{
		"removed": {},
		"retired": {ownCopies: []model.Copy{{Node: 1, Role: model.RoleRetired}, {Node: 2, Role: model.RoleRetired}}},
		"members": {ownCopies: []model.Copy{{Node: 1, Role: model.RoleBackup}, {Node: 2, Role: model.RoleBackup}}, expected: []model.NodeID{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			head := newLoneCopy(0, model.Position{Ballot: 1, Decree: 9}, model.Seal{})
			chosen := &branch{head: head, copies: []*heldCopy{head}}
			for node := model.NodeID(1); node <= 2; node++ {
				head.record.FormerRuns = append(head.record.FormerRuns, model.FormerRun{Member: model.Member{Node: node}, Ballot: 1, Decree: 5})
				record := &model.Record{Ballot: 1, Seals: head.record.Seals, Copies: testCase.ownCopies}
				chosen.copies = append(chosen.copies, &heldCopy{node: node, record: record, log: &recovery.Survivor{}, runs: []model.RunID{7}})
			}
			require.Equal(t, testCase.expected, chosen.listMembersWithoutCommit())
		})
	}
}
