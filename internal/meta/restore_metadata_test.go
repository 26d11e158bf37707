package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestRebuildRefusesRecordsWithOtherNodeIDs(t *testing.T) {
	definition := &model.Definition{Origin: 5, NodeNames: []string{"n0", "n1", "n2"}}
	checkNames := func(names ...string) error {
		dump := &wire.RecordDump{Records: []*model.Record{{}}, Definition: &model.Definition{Origin: 5, NodeNames: names}}
		return checkDumps(definition, []*wire.RecordDump{dump, nil, nil})
	}
	require.NoError(t, checkNames("n0", "n1"))
	require.ErrorContains(t, checkNames("n0", "n2"), "other node IDs")
}

func TestMemberThatHasLostLogRecordsMayHideALaterWriteSet(t *testing.T) {
	for tail, isProven := range map[model.Tail]bool{model.TailUnverified: true, model.TailUnbounded: false} {
		record := &model.Record{Epoch: 1, Ballot: 5, Seals: []model.Seal{{}}}
		var copies []*heldCopy
		var evidence []model.Evidence
		for node, ownTail := range []model.Tail{tail, model.TailVerified, model.TailVerified} {
			holder := model.Copy{Node: model.NodeID(node), Role: model.RoleBackup, Generation: 1}
			record.Copies, evidence = append(record.Copies, holder), append(evidence, model.Evidence{Epoch: 2, Member: holder.GetMember(), Tail: ownTail})
			copies = append(copies, &heldCopy{node: holder.Node, record: record, log: &recovery.Survivor{Evidence: evidence[node]}})
		}
		metastate.SetWriteSet(record)
		restored := chooseBranch(copies, nil).restoreRecord(&metastate.UnheardDisks{Nodes: []model.NodeID{3}, Quorum: 2}, nil)
		require.Equal(t, isProven, !metastate.IsSuspended(restored))
		// A record that a returned disk has supplied meets that member only in the recovery.
		require.Equal(t, isProven, recovery.Decide(metastate.RestoreRecord(record), 0, evidence).Loss == nil)

		copies[1].log.Member.Generation++
		require.True(t, chooseBranch(copies, nil).lacksMember(nil), "another disk stands in for a member")
	}
}

func TestClockJumpMakesNoBranchOfAStaleCopy(t *testing.T) {
	writeSet := []model.Member{{Node: 0}, {Node: 1}}
	stale := &model.Record{Epoch: 2, Ballot: 5, WriteSet: writeSet, Seals: []model.Seal{{Fence: 4, Time: 100}}}
	seal := model.Seal{Fence: 20, Time: 50, Pruned: model.PrunedProven, Position: model.Position{Ballot: 19, Decree: 9}}
	current := &model.Record{Revision: model.Revision{Index: 9}, Epoch: 9, Ballot: 21, WriteSet: writeSet, Seals: []model.Seal{seal}}
	require.Empty(t, chooseBranch([]*heldCopy{{node: 0, record: stale}, {node: 1, record: current}}, nil).foreign)
	require.Len(t, chooseBranch([]*heldCopy{{node: 0, record: stale}, {node: 2, record: current}}, nil, 1).foreign, 1,
		"without the other member, only the times tell")
}

func TestSealOfAStaleCopyIsAnotherBranch(t *testing.T) {
	end := model.Position{Ballot: 5, Decree: 4}
	// listCopies returns two members that have prepared end, and a third copy whose record has seal.
	listCopies := func(seal model.Seal) []*heldCopy {
		open := &model.Record{Epoch: 3, Ballot: 5, WriteSet: []model.Member{{Node: 0}, {Node: 1}}, Seals: []model.Seal{{Fence: 4}}}
		sealed := &model.Record{Revision: model.Revision{Index: 9}, Epoch: 9, Ballot: 20, Sealed: true, Seals: []model.Seal{{Fence: 4}, seal}}
		log := &recovery.Survivor{Evidence: model.Evidence{Spans: []model.Span{{First: 1, Last: end}}}}
		return []*heldCopy{{node: 0, record: open, log: log}, {node: 1, record: open, log: log}, {node: 2, record: sealed}}
	}
	voiding := model.Seal{Fence: 20, Position: model.Position{Ballot: 5, Decree: 3}}
	require.NotEmpty(t, chooseBranch(listCopies(voiding), nil).foreign, "the seal voids an entry of the whole write set")

	pruned := model.Seal{Fence: 20, Position: model.Position{Ballot: 19, Decree: 9}, Pruned: model.PrunedProven}
	definition := &model.Definition{Version: 3}
	require.NotEmpty(t, chooseBranch(listCopies(pruned), definition).foreign, "no member has a later record")
	definition.Relocations = []model.Relocation{{Ballot: 6}}
	require.Empty(t, chooseBranch(listCopies(pruned), definition).foreign, "a relocation needs no member")
}

func TestFirstDiskOfASpareNodeIsHeardByEmptiedMembers(t *testing.T) {
	l := &Leader{Service: &Service{state: &metastate.State{}}}
	dump := &wire.RecordDump{Address: wire.NodeAddress{Run: testRun}, Generation: 1} // It has stored no revision yet.
	require.False(t, l.mayReplaceLostDisk(0, dump, 1))
	dump.Generation++
	require.True(t, l.mayReplaceLostDisk(0, dump, 1))
}
