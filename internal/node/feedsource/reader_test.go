package feedsource

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// newInterruptedReader has retained the decrees 1 to 3 of ballot 1, and has since adopted a checkpoint at decree 20 of ballot 3.
func newInterruptedReader(record *model.Record) *reader {
	run := &replica.ReleasedEntries{}
	for decree := range model.Decree(3) {
		run.Entries = append(run.Entries, model.Entry{Kind: model.EntrySet, Ballot: 1, Decree: decree + 1})
	}
	manifest := &model.Manifest{Position: model.Position{Ballot: 3, Decree: 20}}
	return &reader{history: history{record: record, manifest: manifest, retained: []*replica.ReleasedEntries{run}}, remainingSize: maxResponseSize}
}

func TestRetainedEntriesOfAnApprovedLossAreOmitted(t *testing.T) {
	read := newInterruptedReader(&model.Record{
		Seals:       []model.Seal{{Position: model.Position{Ballot: 1, Decree: 2}, Fence: 2, Approved: true}},
		LostEntries: []model.DecreeRange{{First: 1, Last: 1}}, LostThrough: 10,
	})
	read.readAsHolder(&wire.FeedShortage{Through: 20})
	require.Equal(t, []wire.FeedChange{{Ballot: 1, Decree: 2, Type: model.TypeString}}, read.result.Changes)
}

func TestReadEndsWithTheEntryThatFillsTheResponse(t *testing.T) {
	read := newInterruptedReader(&model.Record{})
	read.remainingSize = 1
	read.readAsHolder(&wire.FeedShortage{Through: 20})
	require.Equal(t, model.Decree(1), read.result.To.Decree)
}

func TestServerWithoutALeaseIgnoresAConsumerWithNewerLosses(t *testing.T) {
	read := newInterruptedReader(&model.Record{})
	read.result.To.Losses.LostThrough = 10
	expected := read.result
	read.readAsServer(serverState{lastDecree: 20}, false)
	require.Equal(t, expected, read.result)
}

func TestChangesOmitInternalRecords(t *testing.T) {
	outcome := model.NewOperationEntry(model.Operation{Key: model.AppendElementPrefix(nil, []byte("k"), 0), Type: model.TypeOutcome})
	require.Empty(t, AppendChanges(nil, &outcome))
	require.Empty(t, AppendChanges(nil, &model.Entry{Kind: model.EntryInstall, Key: []byte("manifest")}))
}
