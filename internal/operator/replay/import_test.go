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

// importLists sends the first batch of an import, which has a list with one item for each of keys.
func (p *testPartition) importLists(policy model.LossPolicy, keys ...string) model.ImportProgress {
	batch := model.Transaction{Protocol: 2, Import: &model.ImportBatch{Sequence: 1, AfterLoss: policy}}
	for _, key := range keys {
		attributes := command.LoadAttributes{Type: model.TypeList}.Append(nil)
		batch.Commands = append(batch.Commands, newWords(command.NameLoad, []byte(key), attributes, []byte("imported")))
	}
	request := router.Request{Operation: wire.OperationTransaction, Key: []byte("salvor.import.0"), Value: model.Append(nil, &batch)}
	response, err := p.Execute(context.Background(), request)
	require.NoError(p.t, err)
	return model.DecodeImportProgress(response.Value)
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

func TestImportWhoseSkippedValuesExceedAnEntry(t *testing.T) {
	p := newTestPartition(t)
	defer p.cluster.Close()
	keys := []string{"a", "b", "c", "d"}
	for _, key := range keys {
		p.runCommands("SET " + key + " " + strings.Repeat("x", model.MaxValueSize))
	}
	p.loseWrites("DEL a", false)
	progress := p.importLists(model.LossRecreateDeleted, append(keys, "new")...)
	require.Equal(t, model.ImportProgress{Sequence: 1, ImportedCount: 1, ExistingCount: 4}, progress)
	knownbug.ExpectSymptom(t, 6307, p.replayItems(Options{}) == string(OutcomeApplied), "the replay deletes a key that the import has skipped")
}
