package replay

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// addTables adds an item whose checkpoint at decree has keys, without the deletes below erasedBelow.
func (f *fixture) addTables(decree, erasedBelow model.Decree, keys map[string]version) {
	item, page := f.addItem(decree), &api.QuarantinePage{}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		stored := keys[key]
		write := api.QuarantinedWrite{Operation: api.OperationSet, Key: api.Text(key), Value: api.Text(stored.value), TableDecree: stored.decree}
		if stored.value == "" {
			write.Operation = api.OperationDelete
		}
		if stored.value != "" || stored.decree >= erasedBelow {
			page.Writes = append(page.Writes, write)
		}
	}
	item.CheckpointDecree, item.LastDecree, item.ErasedBelow, f.pages[item.Name+"t"] = decree, decree, erasedBelow, page
}

func TestCheckpointOfAnotherHistoryDeletesNoKey(t *testing.T) {
	for erasedBelow, expected := range map[model.Decree][]string{1: {"other@20 applied"}, 22: {"live@0 undecidable", "other@20 applied"}} {
		f := newFixture(map[string]version{"live": {"kept", 5}})
		f.addTables(30, erasedBelow, map[string]version{"other": {"lost", 20}})
		require.Equal(t, expected, f.runReplay(t, Options{}))
		require.Equal(t, version{"kept", 5}, f.keys["live"])
	}
}

// newTwoApprovalFixture adds an approval that restarts the partition empty.
func newTwoApprovalFixture() *fixture {
	f := newFixture(map[string]version{})
	f.laterApprovals = []api.Event{{Loss: &api.Loss{FirstDecree: 1, LastDecree: 200, Ballot: lastBallot}}}
	return f
}

func TestEntryOfAnEarlierApprovalIsOrderedByKeyAgainstACheckpoint(t *testing.T) {
	f := newTwoApprovalFixture()
	f.addItem(13, newWrite(7, 11, "set", "deleted"), newWrite(7, 12, "set", "erased"), newWrite(7, 13, "set", "replaced"))
	f.addTables(110, 103, map[string]version{"deleted": {"", 104}, "erased": {"", 102}, "replaced": {"old", 1}})
	require.Equal(t, []string{"deleted@104 applied", "replaced@1 superseded", "replaced@13 applied", "erased@12 undecidable", "deleted@11 superseded"},
		f.runReplay(t, Options{}))
	require.Equal(t, map[string]version{"deleted": {"", 1000}, "replaced": {"lost13", 1000}}, f.keys)
}

// addRandomItem adds an item with history, of which a random prefix is a checkpoint.
func (f *fixture) addRandomItem(random *rand.Rand, history []api.QuarantinedWrite, mayErase bool) {
	count := random.IntN(len(history) + 1)
	f.addItem(999, history[count:]...).LastDecree = 999
	if count > 0 {
		erasedBelow := model.Decree(1)
		if mayErase {
			erasedBelow += history[random.IntN(count)].Decree
		}
		f.addTables(history[count-1].Decree, erasedBelow, computeVersions(history[:count]))
	}
}

func computeVersions(history []api.QuarantinedWrite) map[string]version {
	keys := map[string]version{}
	for _, write := range history {
		keys[string(write.Key)] = version{string(write.Value), write.Decree}
	}
	return keys
}

// Three approvals each keep a random prefix of a random history.
func TestEachKeyGetsItsNewestWriteOrAReview(t *testing.T) {
	for seed := range uint64(4000) {
		random, f, mayErase := rand.New(rand.NewPCG(seed, 0)), newFixture(nil), seed%2 == 1
		var live, all []api.QuarantinedWrite
		for round := range model.Decree(4) {
			for index := range model.Decree(5) {
				write := newWrite(lastBallot, 100*round+index+1, []string{"set", "set", "delete"}[random.IntN(3)], fmt.Sprint("k", random.IntN(8)))
				live, all = append(live, write), append(all, write)
			}
			if round < 3 {
				f.addRandomItem(random, slices.Clone(live), mayErase)
				loss := &api.Loss{FirstDecree: 1, LastDecree: 100*round + 100, Ballot: lastBallot}
				if live = live[:random.IntN(len(live))]; len(live) > 0 {
					loss.FirstDecree = live[len(live)-1].Decree + 1
				}
				f.laterApprovals = append(f.laterApprovals, api.Event{Loss: loss})
			}
		}
		f.loss, f.laterApprovals, f.keys = *f.laterApprovals[0].Loss, f.laterApprovals[1:], computeVersions(live)
		expected, preview := computeVersions(all), f.runReplay(t, Options{DryRun: true})
		for _, result := range preview {
			if key, _, _ := strings.Cut(result, "@"); strings.HasSuffix(result, string(OutcomeUndecidable)) {
				require.True(t, mayErase, "seed %d: %s", seed, result)
				expected[key] = f.keys[key]
			}
		}
		require.Equal(t, preview, f.runReplay(t, Options{}), "seed %d", seed)
		for key, newest := range expected {
			require.Equal(t, newest.value, f.keys[key].value, "seed %d, key %s: %v", seed, key, preview)
		}
	}
}

func TestLostExpiryIsNotPresentInAKeyWithTheSameValue(t *testing.T) {
	f, write := newFixture(map[string]version{"key": {"lost11", 101}}), newWrite(7, 11, "set", "key")
	write.ExpiresAt = 5000
	f.addItem(11, write)
	require.Equal(t, []string{"key@11 changed_since"}, f.runReplay(t, Options{}))
}
