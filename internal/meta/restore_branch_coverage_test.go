package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// newLoneCopy returns the only member of a record with seals. Its log ends at end.
func newLoneCopy(node model.NodeID, end model.Position, seals ...model.Seal) *heldCopy {
	ballot := seals[len(seals)-1].Fence + 1
	record := &model.Record{Revision: model.Revision{Term: uint64(ballot)}, Epoch: 9, Ballot: ballot, WriteSet: []model.Member{{Node: node}}, Seals: seals}
	return &heldCopy{node: node, record: record, log: &recovery.Survivor{Evidence: model.Evidence{Spans: []model.Span{{First: end.Decree, Last: end}}}}}
}

func TestApprovalCoversNoBallotThatAnotherBranchOpenedLater(t *testing.T) {
	common := model.Seal{Fence: 1, Time: 10}
	for openedAt, expectedCount := range map[int64]int{40: 0, 60: 1} {
		kept := model.Position{Ballot: 2, Decree: 20}
		approved := newLoneCopy(0, kept, common, model.Seal{Position: kept, Fence: 100, Time: 50, Approved: true})
		approved.record.LostThrough = 1 << 40
		other := newLoneCopy(1, model.Position{Ballot: 6, Decree: 60}, common, model.Seal{Position: model.Position{Ballot: 2, Decree: 40}, Fence: 5, Time: openedAt})
		approved.log.Spans = []model.Span{{First: 1<<40 + 1, Last: model.Position{Ballot: 101, Decree: 1<<40 + 1}}}
		require.Len(t, chooseBranch([]*heldCopy{approved, other}, nil).listContradictions(), expectedCount, "openedAt %d", openedAt)
	}
}

func TestBranchThatPrunedTheCommonSealOutranksItsPossiblePrefix(t *testing.T) {
	stale := newLoneCopy(0, model.Position{Ballot: 2, Decree: 20}, model.Seal{Fence: 1, Time: 10})
	stale.isLost = true
	current := newLoneCopy(1, model.Position{Ballot: 21, Decree: 160},
		model.Seal{Position: model.Position{Ballot: 19, Decree: 140}, Fence: 20, Time: 50, Pruned: model.PrunedProven})
	chosen := chooseBranch([]*heldCopy{stale, current}, nil)
	require.Same(t, current, chosen.head)
	require.Len(t, chosen.listContradictions(), 1, "nothing proves that stale is a prefix")

	current.log.Spans = append([]model.Span{{First: 11, Last: model.Position{Ballot: 4, Decree: 30}}}, current.log.Spans...)
	current.settled = current.getPrepared()
	require.Same(t, stale, chooseBranch([]*heldCopy{stale, current}, nil).head, "current has another entry at decree 20")
}

func TestApprovalCoversNoLaterWriteOfAnEarlierBallot(t *testing.T) {
	common, kept := model.Seal{Fence: 1, Time: 10}, model.Position{Ballot: 2, Decree: 20}
	approved := newLoneCopy(0, kept, common, model.Seal{Position: kept, Fence: 100, Time: 50, Approved: true})
	approved.record.LostThrough = 1 << 40
	approved.record.Epoch++
	other := newLoneCopy(1, model.Position{Ballot: 2, Decree: 60}, common)
	for entryTime, isCovered := range map[int64]bool{40: true, 60: false} {
		other.log.Spans[0].Time = entryTime
		require.Equal(t, isCovered, other.isCoveredBy(approved), "entryTime %d", entryTime)
		require.Equal(t, isCovered, other.mayPrecede(approved), "entryTime %d", entryTime)
	}
}
