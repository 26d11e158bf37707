package replay

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

const modelKeyCount = 6

func formatModelKey(index int) string { return fmt.Sprint("k", index) }

// modelItem is a quarantine item of a history whose element at index N has decree N+1.
type modelItem struct {
	// The log has the decrees from logStart+1 to end. With hasCheckpoint, the checkpoint is at logStart.
	logStart, end int
	hasCheckpoint bool
	omitted       []api.KeyRange
}

func (f *fixture) addModelItem(history []api.QuarantinedWrite, item modelItem) {
	if item.hasCheckpoint {
		keys := computeVersions(history[:item.logStart])
		maps.DeleteFunc(keys, func(key string, _ version) bool { return api.ContainsKey(item.omitted, []byte(key)) })
		f.addTables(model.Decree(item.logStart), 1, keys)
	} else {
		f.addItem(0).FirstDecree = model.Decree(item.logStart + 1)
	}
	added := &f.items[len(f.items)-1]
	added.Node, added.LastDecree, added.Committed, added.EntryCount = added.Name, model.Decree(item.end), model.Decree(item.end), item.end-item.logStart
	f.pages[added.Name+"e"].Writes = history[item.logStart:item.end]
	if item.hasCheckpoint {
		f.pages[added.Name+"t"].Omitted = item.omitted
	}
}

func drawWrite(t *rapid.T, decree int) api.QuarantinedWrite {
	operation := rapid.SampledFrom([]string{"set", "set", "delete"}).Draw(t, "operation")
	return newWrite(lastBallot, model.Decree(decree), operation, formatModelKey(rapid.IntRange(0, modelKeyCount-1).Draw(t, "key")))
}

func drawItem(t *rapid.T, keptCount, totalCount int) modelItem {
	item := modelItem{logStart: keptCount, end: rapid.IntRange(keptCount+1, totalCount).Draw(t, "end"), hasCheckpoint: rapid.Bool().Draw(t, "hasCheckpoint")}
	if item.hasCheckpoint {
		item.logStart = rapid.IntRange(keptCount+1, item.end).Draw(t, "checkpoint")
		for range rapid.IntRange(0, 2).Draw(t, "badBlockCount") {
			first := rapid.IntRange(0, modelKeyCount-1).Draw(t, "firstKey")
			last := rapid.IntRange(first, min(first+2, modelKeyCount-1)).Draw(t, "lastKey")
			item.omitted = append(item.omitted, api.KeyRange{Start: api.Text(formatModelKey(first)), End: api.Text(formatModelKey(last))})
		}
	}
	return item
}

// findKnownEnd returns the last decree at which items show the state of key, and whether a bad block is of a later checkpoint.
func findKnownEnd(items []modelItem, key string, keptCount int) (end int, isHidden bool) {
	end = keptCount
	for range items {
		for _, item := range items {
			if item.logStart <= end || item.hasCheckpoint && !api.ContainsKey(item.omitted, []byte(key)) {
				end = max(end, item.end)
			}
		}
	}
	return end, slices.ContainsFunc(items, func(item modelItem) bool { return item.end > end })
}

// An approval loses the tail of a random history. Random copies of it return, with random bad blocks. A discarded branch has used
// decrees above the approval's, as the later writes do.
func TestEachIntactLostWriteHasOneOutcome(t *testing.T) {
	propertytest.CheckMultiple(t, 50, func(t *rapid.T) {
		keptCount := rapid.IntRange(0, 5).Draw(t, "keptCount")
		totalCount := keptCount + rapid.IntRange(1, 10).Draw(t, "lostCount")
		var history []api.QuarantinedWrite
		for index := range totalCount {
			history = append(history, drawWrite(t, index+1))
		}
		f, lastApproved := newFixture(computeVersions(history[:keptCount])), totalCount
		f.loss.BestCopy, f.loss.FirstDecree = api.Point{Ballot: lastBallot, Decree: model.Decree(keptCount)}, model.Decree(keptCount+1)
		isForked := rapid.Bool().Draw(t, "isForked")
		if isForked {
			lastApproved = rapid.IntRange(keptCount+1, totalCount).Draw(t, "lastApproved")
			f.laterApprovals = []api.Event{{Loss: &api.Loss{
				BestCopy: api.Point{Ballot: lastBallot + 1, Decree: 50}, FirstDecree: f.loss.FirstDecree, LastDecree: 500,
				OwnBallots: model.BallotRanges{{Last: lastBallot + 2}}, RebuildBallot: lastBallot + 2,
			}}}
		}
		f.loss.LastDecree = model.Decree(lastApproved)
		isChanged := map[string]bool{}
		for index := range rapid.IntRange(0, 3).Draw(t, "laterCount") {
			key := string(drawWrite(t, 0).Key)
			f.keys[key], isChanged[key] = version{"later", model.Decree(lastApproved + 1 + index)}, true
		}
		var items []modelItem
		intact := map[model.Decree]bool{}
		for range rapid.IntRange(1, 4).Draw(t, "itemCount") {
			items = append(items, drawItem(t, keptCount, totalCount))
			f.addModelItem(history, items[len(items)-1])
		}
		for _, page := range f.pages {
			for _, write := range page.Writes {
				intact[write.Decree+write.TableDecree] = int(write.Decree+write.TableDecree) > keptCount
			}
		}

		before, outcomes, hasReview := maps.Clone(f.keys), map[model.Decree][]Outcome{}, false
		options := &Options{Quarantine: f, Store: f, Items: f.items, Approvals: append([]api.Event{{Loss: &f.loss}}, f.laterApprovals...)}
		options.Report = func(result Result) error {
			outcomes[result.Decree], hasReview = append(outcomes[result.Decree], result.Outcome), hasReview || result.Outcome.NeedsReview()
			return nil
		}
		require.NoError(t, Run(t.Context(), options))

		isAnyHidden := false
		for index := range modelKeyCount {
			key, newest := formatModelKey(index), version{}
			for _, write := range history {
				if string(write.Key) == key && intact[write.Decree] {
					require.Len(t, outcomes[write.Decree], 1, "outcomes of decree %d", write.Decree)
					newest = version{string(write.Value), write.Decree}
				}
			}
			knownEnd, isHidden := findKnownEnd(items, key, keptCount)
			isAnyHidden = isAnyHidden || isHidden
			if isHidden {
				require.True(t, hasReview, "a bad block may hide a write of %s", key)
			}
			switch {
			case isChanged[key] || newest.decree == 0:
				require.Equal(t, before[key], f.keys[key], "%s has a later write, or no lost one", key)
			case outcomes[newest.decree][0] == OutcomeApplied:
				require.Equal(t, newest.value, f.keys[key].value, key)
				require.False(t, slices.ContainsFunc(items, func(item modelItem) bool {
					return item.logStart > knownEnd && slices.ContainsFunc(history[newest.decree:max(item.logStart, int(newest.decree))], func(write api.QuarantinedWrite) bool {
						return string(write.Key) == key
					})
				}), "a bad block has a later write of %s", key)
			default:
				require.True(t, outcomes[newest.decree][0].NeedsReview(), "the newest write of %s is %s", key, outcomes[newest.decree][0])
				require.Equal(t, before[key], f.keys[key], key)
			}
		}
		require.True(t, isAnyHidden || isForked || !hasReview, "the items show every key: %v", outcomes)
	})
}

func TestCheckpointOfADiscardedBranchYieldsToWritesAfterTheApproval(t *testing.T) {
	f := newFixture(map[string]version{"k20": {"newer", 101}})
	f.laterApprovals = []api.Event{{Loss: &api.Loss{
		BestCopy: api.Point{Ballot: lastBallot + 1, Decree: 101}, FirstDecree: 1, LastDecree: 5000,
		OwnBallots: model.BallotRanges{{Last: lastBallot + 2}}, RebuildBallot: lastBallot + 2,
	}}}
	f.addCheckpoint(300, 20, 21)
	require.Equal(t, []string{"k20@20 changed_since", "k21@21 applied"}, f.runReplay(t, Options{}))
}

// Both checkpoints precede the approval, although they end within its best copy.
func TestEqualCheckpointSuppliesDamagedEntriesOfALostBlock(t *testing.T) {
	f := newFixture(map[string]version{})
	f.loss.FirstDecree, f.loss.DamagedDecrees = 5, []model.DecreeRange{{First: 5, Last: 6}}
	for index, decree := range []model.Decree{5, 6} {
		f.addCheckpoint(8, decree)
		omittedKey := api.Text(fmt.Sprint("k", 11-decree))
		f.pages[fmt.Sprint(index, "t")].Omitted = []api.KeyRange{{Start: omittedKey, End: omittedKey}}
	}
	require.Equal(t, []string{"k5@5 applied", "k6@6 applied"}, f.runReplay(t, Options{}))
}

// A replay has applied decree 11 while the node with decree 12 was down, and a second approval has lost that replay.
func TestLostReplayOfAnOlderWriteSupersedesNoNewerOne(t *testing.T) {
	older, repeated := newWrite(lastBallot, 11, "set", "key"), newWrite(lastBallot, 101, "set", "key")
	repeated.Value = older.Value
	for newerNode, expected := range map[string]string{"n0": "key@101 applied", "n1": "key@101 undecidable"} {
		f := newFixture(map[string]version{})
		f.laterApprovals = []api.Event{{Loss: &api.Loss{FirstDecree: 101, LastDecree: 200, Ballot: lastBallot}}}
		f.addItem(11, older).Node = "n0"
		f.addItem(12, older, newWrite(lastBallot, 12, "set", "key")).Node = newerNode
		item := f.addItem(101, repeated)
		item.Node, item.LastDecree = "n0", 101
		require.Equal(t, expected, f.runReplay(t, Options{})[0])
	}
}

// listCopyStates returns "DECREE KEYS STATE" for each transaction of the ordered keys.
func (f *fixture) listCopyStates(t *testing.T) (states []string) {
	r := &lossReplay{
		Options:     &Options{Quarantine: f, Store: f, Items: f.items, Approvals: []api.Event{{Loss: &f.loss}}},
		orderedKeys: map[string]bool{"k0": true, "k1": true, "k2": true},
	}
	entries, err := r.readEntries(t.Context())
	require.NoError(t, err)
	checkpoints := r.listCheckpoints()
	r.Report = func(Result) error { return nil }
	require.NoError(t, r.replayCheckpoints(t.Context(), checkpoints))
	copies, sources, err := r.listCopies(t.Context(), checkpoints)
	require.NoError(t, err)
	for _, listed := range r.listTransactions(entries, sources, copies) {
		states = append(states, strings.TrimSpace(fmt.Sprintf("%d %s %s%s", listed.order.Decree, listed.keys, listed.outcome, listed.withheld)))
	}
	return states
}

func TestTransactionInALostBlockIsSentFromAnotherItemOrListed(t *testing.T) {
	var history []api.QuarantinedWrite
	for index, key := range []string{"k0", "k1", "k2", "k0"} {
		history = append(history, newWrite(lastBallot, model.Decree(index+1), "set", key))
	}
	omitKey := func(key string) []api.KeyRange { return []api.KeyRange{{Start: api.Text(key), End: api.Text(key)}} }
	for name, test := range map[string]struct {
		other    modelItem
		expected []string
	}{
		"equal checkpoint":         {modelItem{4, 4, true, omitKey("k2")}, []string{"2 [k1]", "3 [k2]", "4 [k0]"}},
		"older checkpoint and log": {modelItem{2, 4, true, nil}, []string{"1 [k0]", "2 [k1]", "3 [k2]", "4 [k0]"}},
		"older checkpoint":         {modelItem{2, 2, true, nil}, []string{"1 [k0] superseded", "2 [k1] damaged", "3 [k2]", "4 [k0]"}},
		"shorter log":              {modelItem{0, 3, false, nil}, []string{"1 [k0] superseded", "2 [k1] damaged", "3 [k2]", "4 [k0]"}},
	} {
		f := newFixture(map[string]version{})
		f.loss.BestCopy.Decree, f.loss.FirstDecree = 0, 1
		f.addModelItem(history, modelItem{4, 4, true, omitKey("k1")})
		f.addModelItem(history, test.other)
		require.Equal(t, test.expected, f.listCopyStates(t), name)
	}
}

// A further disk may have the hidden write, and its record then has the effect of both.
func TestEntryThatFollowsALostBlockIsWithheld(t *testing.T) {
	f := newFixture(map[string]version{})
	f.loss.BestCopy.Decree, f.loss.FirstDecree = 0, 1
	history := []api.QuarantinedWrite{newWrite(lastBallot, 1, "set", "k0"), newWrite(lastBallot, 2, "set", "k0"), newWrite(lastBallot, 3, "set", "k1")}
	f.addModelItem(history, modelItem{1, 3, true, []api.KeyRange{{Start: api.Text("k0"), End: api.Text("k0")}}})
	require.Equal(t, []string{"2 [k0] undecidable", "3 [k1]"}, f.listCopyStates(t))
}

// Quadratic work would exceed the timeout of the tests.
func TestManyLostWritesOfOneKeyAreCounted(t *testing.T) {
	const writeCount = 300_000
	f, entries := newFixture(map[string]version{}), make([]api.QuarantinedWrite, writeCount)
	for index := range entries {
		entries[index] = newWrite(lastBallot, model.Decree(11+index), "set", "key")
	}
	f.loss.LastDecree = 10 + writeCount
	f.addItem(f.loss.LastDecree, entries...)
	require.Len(t, f.runReplay(t, Options{}), writeCount)
}
