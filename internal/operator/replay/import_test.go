package replay

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// importLists is sendImportBatch, and requires success.
func (p *testPartition) importLists(policy model.LossPolicy, keys ...string) model.ImportProgress {
	response, err := p.sendImportBatch(policy, keys...)
	require.NoError(p.t, err)
	return model.DecodeImportProgress(response.Value)
}

// sendImportBatch sends the first batch of an import, which has a list with one item for each of keys.
func (p *testPartition) sendImportBatch(policy model.LossPolicy, keys ...string) (*wire.Response, error) {
	batch := model.Transaction{Protocol: 2, Import: &model.ImportBatch{Sequence: 1, AfterLoss: policy}}
	for _, key := range keys {
		attributes := command.LoadAttributes{Type: model.TypeList}.Append(nil)
		batch.Commands = append(batch.Commands, newWords(command.NameLoad, []byte(key), attributes, []byte("imported")))
	}
	request := router.Request{Operation: wire.OperationTransaction, Key: []byte("salvor.import.0"), Value: model.Append(nil, &batch)}
	return p.Execute(context.Background(), request)
}

func TestLaterElementSupersedesNoImportedCollection(t *testing.T) {
	p := newTestPartition(t)
	defer p.cluster.Close()
	p.loseRequests(func() { p.importLists(model.LossRefuse, "k") }, false)
	require.Equal(t, "applied", p.replayItems(Options{DryRun: true}))
	p.runScript("RPUSH k later")
	require.Equal(t, "undecidable => later", p.replayItems(Options{})+" => "+p.runCommands("LRANGE k 0 -1"))
}

// An import that keeps deleted keys would have omitted the key after the replay too.
func TestReplayUndoesNoImportThatALostRemovalHasSkipped(t *testing.T) {
	for _, writes := range [][2]string{{"SET k old", "DEL k"}, {"RPUSH k old", "DEL k"}, {"RPUSH k old", "LPOP k"}, {"HSET k f old", "HDEL k f"}} {
		for policy, expected := range map[model.LossPolicy]string{model.LossKeepDeleted: "applied => 0", model.LossRecreateDeleted: "undecidable => 1"} {
			for _, isFlushed := range []bool{false, true} {
				p := newTestPartition(t)
				p.runScript(writes[0])
				p.loseWrites(writes[1], isFlushed)
				require.Equal(t, model.ImportProgress{Sequence: 1, ImportedCount: 1, ExistingCount: 1}, p.importLists(policy, "k", "new"))
				require.Equal(t, expected, p.replayItems(Options{})+" => "+p.runCommands("EXISTS k;"), "%v %v", writes, isFlushed)
				p.cluster.Close()
			}
		}
	}
}

func TestSkippedImportOutlastsAnEmptiedKey(t *testing.T) {
	p := newTestPartition(t)
	defer p.cluster.Close()
	p.runScript("RPUSH k old")
	p.loseWrites("DEL k", false)
	p.importLists(model.LossRecreateDeleted, "k")
	p.runScript("LPOP k")
	require.Equal(t, "undecidable", p.replayItems(Options{}))
}

func TestImportOfASecondLossThatWasSkippedBecauseOfTheFirst(t *testing.T) {
	p := newTestPartition(t)
	defer p.cluster.Close()
	p.runScript("SET k old")
	p.loseWrites("DEL k", false)
	p.loseRequests(func() { p.importLists(model.LossRecreateDeleted, "k") }, false)
	require.Equal(t, "applied undecidable", p.replayItems(Options{}))
}

// The import then sends fewer keys at a time.
func TestBatchWhoseSkippedValuesExceedAnEntryIsRefused(t *testing.T) {
	p := newTestPartition(t)
	defer p.cluster.Close()
	keys := []string{"a", "b", "c", "d"}
	for _, key := range keys {
		p.runCommands("SET " + key + " " + strings.Repeat("x", model.MaxValueSize))
	}
	p.loseWrites("DEL a", false)
	_, err := p.sendImportBatch(model.LossRecreateDeleted, keys...)
	require.ErrorContains(t, err, "of a transaction take at most")
	p.importLists(model.LossRecreateDeleted, keys[:2]...)
	require.Equal(t, "undecidable", p.replayItems(Options{}))
}

func TestImportOfASecondLossThatIsReplayedSeparately(t *testing.T) {
	p := newTestPartition(t)
	defer p.cluster.Close()
	p.runScript("SET k old")
	p.loseWrites("DEL k", false)
	firstItems := p.items
	p.loseRequests(func() { p.importLists(model.LossRecreateDeleted, "k") }, false)
	laterItems := p.items[len(firstItems):]
	p.items = firstItems
	require.Equal(t, "applied", p.replayItems(Options{}))
	p.items = laterItems
	outcomes := p.replayItems(Options{})
	knownbug.ExpectSymptom(t, 6307, p.runCommands("EXISTS k;") == "0" && !strings.Contains(outcomes, string(OutcomeUndecidable)),
		"the key that the import has skipped is absent, and no write needs a review")
}
