package replay

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const lastBallot = 7

// version is a key's last write. The empty value is a delete.
type version struct {
	value  string
	decree model.Decree
}

// fixture is a Quarantine, and a Store whose credential permits only plain requests. Its loss is that of the decrees 11 to 100.
type fixture struct {
	mutex sync.Mutex
	keys  map[string]version
	// erasedThrough bounds the deletes that keys lacks.
	erasedThrough model.Decree
	loss          api.Loss
	// laterApprovals follow the approval of loss.
	laterApprovals []api.Event
	items          []api.QuarantineItem
	// pages is indexed by item name and cursor.
	pages map[string]*api.QuarantinePage
}

func newFixture(keys map[string]version) *fixture {
	return &fixture{
		keys: keys, pages: map[string]*api.QuarantinePage{},
		loss: api.Loss{BestCopy: api.Point{Decree: 10}, FirstDecree: 11, LastDecree: 100, Ballot: lastBallot},
	}
}

func newWrite(ballot model.Ballot, decree model.Decree, operation, key string) api.QuarantinedWrite {
	write := api.QuarantinedWrite{Ballot: ballot, Decree: decree, Operation: operation, Key: api.Text(key)}
	if operation == api.OperationSet {
		write.Value = fmt.Appendf(nil, "lost%d", decree)
	}
	return write
}

func (f *fixture) addItem(committed model.Decree, entries ...api.QuarantinedWrite) *api.QuarantineItem {
	name := fmt.Sprint(len(f.items))
	f.items = append(f.items, api.QuarantineItem{Name: name, FirstDecree: 1, LastDecree: 100, Committed: committed, LastBallot: lastBallot})
	f.pages[name+"e"] = &api.QuarantinePage{Writes: entries}
	return &f.items[len(f.items)-1]
}

func (f *fixture) GetQuarantinePage(_ context.Context, _, name string, cursor []byte) (*api.QuarantinePage, error) {
	if cursor[0] == wire.CursorMasks { // The cluster version has no masks.
		return &api.QuarantinePage{}, nil
	}
	return f.pages[name+string(cursor)], nil
}

func (f *fixture) Execute(_ context.Context, request router.Request) (*wire.Response, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch current, hasRecord := f.keys[string(request.Key)]; {
	case request.Operation.HasTransaction():
		return nil, router.ErrForbidden
	case request.Operation == wire.OperationGet:
		return &wire.Response{Found: current.value != "", Value: []byte(current.value)}, nil
	case request.Options.Condition != wire.ConditionUnchanged: // No key has an expiry.
		holds := map[wire.Condition]bool{
			wire.ConditionAbsent: current.value == "", wire.ConditionPersistent: current.value != "", wire.ConditionShortens: true,
			wire.ConditionEqual: current.value != "" && current.value == string(request.Options.Expected),
		}
		if !holds[request.Options.Condition] {
			return &wire.Response{Verdict: wire.VerdictFails}, nil
		}
	case current.decree > request.Options.Decree:
		return &wire.Response{Verdict: wire.VerdictFails}, nil
	case !hasRecord && f.erasedThrough > request.Options.Decree:
		return &wire.Response{Verdict: wire.VerdictUndecidable}, nil
	case request.Operation.IsWrite():
		f.keys[string(request.Key)] = version{string(request.Value), 1000}
	}
	return &wire.Response{}, nil
}

// ScanPartition returns one key at a time.
func (f *fixture) ScanPartition(_ context.Context, cursor router.Cursor, _ int) (*wire.Response, error) {
	for _, key := range slices.Sorted(maps.Keys(f.keys)) {
		if key >= string(cursor.Key) && f.keys[key].value != "" {
			return &wire.Response{Keys: [][]byte{[]byte(key)}, Found: true, Value: []byte(key + "\x00")}, nil
		}
	}
	return &wire.Response{}, nil
}

// runReplay returns "KEY@DECREE OUTCOME" for each result. A question mark follows that of a write in flight.
func (f *fixture) runReplay(t *testing.T, options Options) (results []string) {
	options.Quarantine, options.Store, options.Items, options.Approvals = f, f, f.items, append([]api.Event{{Loss: &f.loss}}, f.laterApprovals...)
	options.Report = func(result Result) error {
		results = append(results, fmt.Sprintf("%s@%d %s%s", result.Key, result.Decree, result.Outcome, map[bool]string{false: "?"}[result.Committed]))
		return nil
	}
	require.NoError(t, Run(t.Context(), &options))
	return results
}

func TestEachLostEntryHasOneOutcome(t *testing.T) {
	f := newFixture(map[string]version{"old": {"kept", 5}, "gone": {"kept", 6}, "newer": {"new", 101}, "deleted": {"", 102}})
	f.addItem(11, newWrite(5, 9, "set", "outside"), newWrite(5, 11, "set", "old"), newWrite(5, 12, "set", "void"))
	f.addItem(12, newWrite(7, 12, "damaged", "old"), newWrite(7, 13, "delete", "gone"))
	f.addItem(16, newWrite(7, 12, "set", "old"), newWrite(7, 13, "delete", "gone"), newWrite(7, 14, "set", "newer"),
		newWrite(7, 15, "set", "deleted"), newWrite(7, 16, "damaged", "unreadable"), newWrite(7, 17, "set", "pending"))
	expected := []string{
		"pending@17 applied?", "unreadable@16 damaged", "deleted@15 changed_since", "newer@14 changed_since", "gone@13 applied",
		"old@12 applied", "void@12 unproven?", "old@11 superseded",
	}
	before := maps.Clone(f.keys)
	require.Equal(t, expected, f.runReplay(t, Options{DryRun: true}))
	require.Equal(t, before, f.keys)
	require.Equal(t, expected, f.runReplay(t, Options{}))
	maps.Copy(before, map[string]version{"old": {"lost12", 1000}, "gone": {"", 1000}, "pending": {"lost17", 1000}})
	require.Equal(t, before, f.keys)

	f.keys["old"] = version{"", 1001}
	require.Subset(t, f.runReplay(t, Options{}), []string{"pending@17 already_present?", "gone@13 already_present", "old@12 changed_since"})
}

func TestWithheldWriteInFlightCanBeReplayedLater(t *testing.T) {
	f := newFixture(map[string]version{})
	f.addItem(11, newWrite(7, 11, "set", "key"), newWrite(7, 12, "set", "key"))
	require.Equal(t, []string{"key@12 excluded?", "key@11 superseded"}, f.runReplay(t, Options{CommittedOnly: true}))
	require.Equal(t, []string{"key@12 applied?", "key@11 superseded"}, f.runReplay(t, Options{}))
}

func TestKeyThatMayHaveBeenDeletedIsRefused(t *testing.T) {
	f := newFixture(map[string]version{})
	f.erasedThrough = 101
	f.addItem(11, newWrite(7, 11, "set", "key"))
	require.Equal(t, []string{"key@11 undecidable"}, f.runReplay(t, Options{}))
	require.Empty(t, f.keys)
}

func TestContradictionYieldsToEveryWriteSinceItsFirstDecree(t *testing.T) {
	f := newFixture(map[string]version{"key": {"new", 11}})
	f.loss.Ballot, f.loss.LastBallot = 0, lastBallot
	f.addItem(20, newWrite(7, 19, "set", "other"), newWrite(7, 20, "set", "key"))
	require.Equal(t, []string{"key@20 changed_since", "other@19 applied"}, f.runReplay(t, Options{}))
}

func TestCheckpointSuppliesItsSetsAndNamesItsErasedDeletes(t *testing.T) {
	f := newFixture(map[string]version{
		"a": {"deleted by a lost write", 1}, "b": {"kept", 2}, "c": {"kept", 3}, "d": {"replaced", 4}, "e": {"new", 101}, "m": {"in a lost block", 5},
	})
	f.addItem(15, newWrite(7, 15, "set", "a"))
	item := f.addItem(31, newWrite(7, 31, "set", "z"))
	item.CheckpointDecree = 30
	newKey := func(key, value string, decree model.Decree) api.QuarantinedWrite {
		return api.QuarantinedWrite{Operation: api.OperationSet, Key: api.Text(key), Value: api.Text(value), TableDecree: decree}
	}
	f.pages[item.Name+"t"] = &api.QuarantinePage{
		Writes: []api.QuarantinedWrite{newKey("b", "kept", 2), newKey("c", "kept", 0), newKey("d", "lost", 0), newKey("f", "lost", 20)},
		Cursor: []byte("tg"), Omitted: []api.KeyRange{{Start: api.Text("k"), End: api.Text("n")}},
	}
	f.pages[item.Name+"tg"] = &api.QuarantinePage{Writes: []api.QuarantinedWrite{newKey("z", "older", 21)}, Cursor: []byte("e")}
	require.ElementsMatch(t, []string{"z@31 applied", "z@21 superseded", "a@15 superseded", "a@0 undecidable", "d@0 applied", "f@20 applied", "k@0 damaged"},
		f.runReplay(t, Options{}))
	require.Equal(t, map[string]version{
		"a": {"deleted by a lost write", 1}, "b": {"kept", 2}, "c": {"kept", 3}, "d": {"lost", 1000}, "e": {"new", 101}, "f": {"lost", 1000},
		"m": {"in a lost block", 5}, "z": {"lost31", 1000},
	}, f.keys)
}

func TestItemOfAMissingReportFailsTheReplay(t *testing.T) {
	options := &Options{MissingReports: &api.MissingReports{LastDecree: 100}, Items: []api.QuarantineItem{{FirstDecree: 101, LastDecree: 105}}}
	require.NoError(t, Run(t.Context(), options))
	options.Items[0].FirstDecree = 100
	require.ErrorIs(t, Run(t.Context(), options), ErrMissingReport)
	options.MissingReports = &api.MissingReports{HasBlocks: true}
	require.ErrorIs(t, Run(t.Context(), options), ErrMissingReport)
}

// The best copy of the first approval is destroyed, so the second loses earlier decrees.
func TestNewestWriteWinsWhateverTheOrderOfItsApproval(t *testing.T) {
	for _, lastDecree := range []model.Decree{10, 164} {
		f := newFixture(map[string]version{})
		f.laterApprovals = []api.Event{{Loss: &api.Loss{FirstDecree: 6, LastDecree: lastDecree, Ballot: 9}}}
		f.addItem(19, newWrite(7, 8, "set", "key"), newWrite(7, 20, "set", "key"))
		require.Equal(t, []string{"key@20 applied?", "key@8 superseded"}, f.runReplay(t, Options{}))
	}
}

func TestWithheldWriteSupersedesThoseOfEarlierApprovals(t *testing.T) {
	f := newFixture(map[string]version{})
	f.laterApprovals = []api.Event{{Loss: &api.Loss{FirstDecree: 101, LastDecree: 164, Ballot: 9}}}
	f.addItem(11, newWrite(7, 11, "set", "key"))
	f.addItem(10, newWrite(9, 101, "set", "key")).LastDecree = 101
	require.Equal(t, []string{"key@101 excluded?", "key@11 superseded"}, f.runReplay(t, Options{CommittedOnly: true}))
}

// addCheckpoint adds an item whose checkpoint is at decree, and has the key kN for each N of keyDecrees.
func (f *fixture) addCheckpoint(decree model.Decree, keyDecrees ...model.Decree) {
	item, page := f.addItem(decree), &api.QuarantinePage{}
	for _, keyDecree := range keyDecrees {
		page.Writes = append(page.Writes, api.QuarantinedWrite{
			Operation: api.OperationSet, Key: fmt.Append(nil, "k", keyDecree), Value: api.Text("lost"), TableDecree: keyDecree,
		})
	}
	item.CheckpointDecree, f.pages[item.Name+"t"] = decree, page
}

func TestCheckpointSuppliesTheWritesOfSeveralApprovals(t *testing.T) {
	f := newFixture(map[string]version{})
	f.laterApprovals = []api.Event{{Loss: &api.Loss{FirstDecree: 6, LastDecree: 10, Ballot: lastBallot}}}
	f.addCheckpoint(30, 20, 5, 8)
	f.addItem(9, newWrite(7, 9, "set", "deleted"))
	require.Equal(t, []string{"k20@20 applied", "k8@8 applied", "deleted@9 superseded"}, f.runReplay(t, Options{}))
}

func TestCheckpointWithinTheBestCopySuppliesADamagedEntry(t *testing.T) {
	f := newFixture(map[string]version{})
	f.loss.FirstDecree, f.loss.DamagedDecrees = 5, []model.DecreeRange{{First: 5, Last: 5}}
	f.addCheckpoint(8, 4, 5, 6)
	require.Equal(t, []string{"k5@5 applied"}, f.runReplay(t, Options{}))
}

func TestWriteThatAnEarlierReplayBlocksNeedsAReview(t *testing.T) {
	f := newFixture(map[string]version{})
	f.addItem(11, newWrite(7, 11, "set", "key"))
	f.runReplay(t, Options{})
	f.addItem(12, newWrite(7, 11, "set", "key"), newWrite(7, 12, "set", "key"))
	require.Equal(t, []string{"key@12 undecidable", "key@11 superseded"}, f.runReplay(t, Options{}))
}

// Without a result, a purge would delete the last copy of the block's keys.
func TestItemThatMayHaveKeysOfAnApprovedBlockNeedsAReview(t *testing.T) {
	f := newFixture(map[string]version{})
	f.loss = api.Loss{BestCopy: api.Point{Decree: 10}, KeyRanges: []api.KeyRange{{Start: api.Text("k"), End: api.Text("n")}}}
	f.addItem(10, newWrite(7, 11, "set", "later")).FirstDecree = 11
	require.Empty(t, f.runReplay(t, Options{}))
	f.addCheckpoint(8, 5)
	require.Equal(t, []string{"k@0 damaged"}, f.runReplay(t, Options{}))
	options := &Options{Quarantine: f, Store: f, Items: f.items, Approvals: []api.Event{{Loss: &f.loss}}}
	require.ErrorIs(t, CheckRedundancy(t.Context(), options), ErrMaskedKeys)
}
