package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestMarkBoundNeedsAHolderThatCannotHaveLied(t *testing.T) {
	lying, peer := MarkedDecree{Decree: 5, Run: 1, PeerRuns: []model.RunID{2}}, MarkedDecree{Decree: 7, Run: 2}
	stranger, running := MarkedDecree{Decree: 9, Run: 3, PeerRuns: []model.RunID{4}}, MarkedDecree{Decree: 6, Run: 5, IsUninterrupted: true}
	refutedPeer := MarkedDecree{Decree: 7, Run: 2, PeerRuns: []model.RunID{1}, IsRefuted: true}
	for name, test := range map[string]struct {
		decrees  []MarkedDecree
		expected model.Decree
	}{
		"no holder":                    {nil, 0},
		"one restarted holder":         {[]MarkedDecree{lying}, 0},
		"one holder of two members":    {[]MarkedDecree{lying, lying}, 0},
		"holders without a write set":  {[]MarkedDecree{lying, stranger}, 0},
		"a peer that missed its mark":  {[]MarkedDecree{lying, refutedPeer}, 0},
		"two peers":                    {[]MarkedDecree{peer, lying}, 7},
		"two peers and a higher third": {[]MarkedDecree{lying, stranger, peer}, 9},
		"an uninterrupted holder":      {[]MarkedDecree{running}, 6},
	} {
		bound, isProven := FindMarkBound(test.decrees)
		if require.Equal(t, test.expected != 0, isProven, name); isProven {
			require.Equal(t, test.expected, bound, name)
		}
	}
}

func TestMarksNarrowOnlyARangeThatTheyCanProve(t *testing.T) {
	record := &model.Record{Ballot: 1, DecreeLimit: 100, Seals: []model.Seal{{}}}
	applyMarks := func(decree model.Decree, keys ...model.KnownKey) *Loss {
		decision := Decide(record, 2, nil)
		decision.ApplyMarks(record, MarkEvidence{Decrees: []MarkedDecree{{Decree: decree, IsUninterrupted: true}}, Keys: keys})
		return decision.Loss
	}
	unbounded := Decide(record, 2, nil).Loss
	require.Equal(t, unbounded, applyMarks(1), "decree 2 is committed")

	keys := []model.KnownKey{{Ballot: 1, Decree: 1, Key: []byte("a")}, {Ballot: 1, Decree: 2, IsNoWrite: true}, {Ballot: 1, Decree: 3, Key: []byte{}}}
	loss := applyMarks(3, keys...)
	require.Equal(t, []any{model.Decree(3), SourceRemoteMark, [][]byte{{}, []byte("a")}, true}, []any{loss.Last, loss.Source, loss.Keys, loss.HasAllKeys})
	require.NotEqual(t, unbounded.Token, loss.Token)
	require.False(t, applyMarks(4, keys...).HasAllKeys)

	record.Rebuilt = true
	require.Equal(t, SourceDecreeLimit, applyMarks(3).Source)
}

func TestMarksProveOnlyAnEmptyRangeFromIndependentHolders(t *testing.T) {
	first, second := MarkedDecree{Decree: 5, Run: 1, IsUninterrupted: true}, MarkedDecree{Decree: 4, Run: 2, IsUninterrupted: true}
	restarted, peer := MarkedDecree{Decree: 5, Run: 3}, MarkedDecree{Decree: 5, Run: 4, PeerRuns: []model.RunID{3}}
	refutedPeer := MarkedDecree{Decree: 5, Run: 4, PeerRuns: []model.RunID{1}, IsRefuted: true}
	both := []MarkedDecree{first, second}
	for name, test := range map[string]struct {
		log      testLog
		decrees  []MarkedDecree
		expected bool
	}{
		"a lone witness":                 {newLog(0, 5), both, true},
		"a longer former copy":           {newLog(3, 6), both, true},
		"two restarted peers":            {newLog(3, 5), []MarkedDecree{restarted, peer}, true},
		"a copy below the marks":         {newLog(3, 4), both, false},
		"a damaged entry":                {newLog(3, 5).withDamage(3), both, false},
		"a lost block":                   {newLog(3, 5).withLostBlocks(model.LostBlock{Block: 1}), both, false},
		"one holder of two members":      {newLog(3, 5), []MarkedDecree{first, first}, false},
		"a restarted holder, not a peer": {newLog(3, 5), []MarkedDecree{first, restarted}, false},
		"a peer that missed its mark":    {newLog(3, 5), []MarkedDecree{first, refutedPeer}, false},
	} {
		record := newRecord()
		decision := decideWithSkipping(record, 0, test.log)
		decision.ApplyMarks(record, MarkEvidence{Decrees: test.decrees})
		require.Equal(t, test.expected, decision.IsProvenByMarks, name)
	}
}
