package marks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestKeysOfAnyBurstFitALogRecord(t *testing.T) {
	holder := &holderProgress{}
	sender := &Sender{holders: []*holderProgress{holder}}
	for decree := range model.Decree(100_000) {
		sender.AddKeys(1, &model.Entry{Kind: model.EntrySet, Decree: decree, Key: make([]byte, maxMarkedKeySize)})
	}
	var held heldContent
	for range 10 {
		held.mergeContent(&model.MarkContent{Scope: model.MarkScopeAll, Keys: holder.content.unsentKeys})
	}
	merged := held.encodeContent()
	require.Greater(t, len(merged.Keys), minKeptKeyBytes)
	require.Less(t, len(model.Append(nil, &merged)), wal.MaxRecordLength/2)
}

func TestMarkWithoutContentVoidsTheDecrees(t *testing.T) {
	var held heldContent
	mergeDecree := func(scope model.MarkScope, decree model.Decree) {
		held.mergeContent(&model.MarkContent{Scope: scope, Decrees: model.AppendMarkedDecree(nil, 1, decree)})
	}
	mergeDecree(model.MarkScopeUnreleased, 3)
	require.Nil(t, held.decrees, "no mark has named the idle partitions")
	mergeDecree(model.MarkScopeAll, 5)
	mergeDecree(model.MarkScopeUnreleased, 4)
	require.Equal(t, map[model.PartitionID]model.Decree{1: 5}, held.decrees)
	mergeDecree(model.MarkScopeNone, 0)
	mergeDecree(model.MarkScopeUnreleased, 9)
	require.Nil(t, held.decrees)
}

// benchmarkHost has three of 360 replicas with unreleased records, as the three copies of one write add.
type benchmarkHost struct {
	Host
	definition model.Definition
	decree     model.Decree
}

func (h *benchmarkHost) GetDefinition() *model.Definition { return &h.definition }

func (h *benchmarkHost) AppendLastDecrees(decrees []byte, _ model.MarkScope) []byte {
	for range model.ReplicaCount {
		h.decree++
		decrees = model.AppendMarkedDecree(decrees, model.PartitionID(40_000+h.decree%360), h.decree)
	}
	return decrees
}

// BenchmarkContentOfOneWrite builds and merges the content for five holders, without the log and the network.
func BenchmarkContentOfOneWrite(b *testing.B) {
	host := &benchmarkHost{definition: model.Definition{Version: model.MaxClusterVersion}, decree: 1 << 24}
	sender, held, key := NewSender(host, 0), make([]heldContent, 5), make([]byte, 24)
	for index := range held {
		sender.holders = append(sender.holders, &holderProgress{MarkHolder: model.MarkHolder{Grant: model.GrantID(index + 1)}})
	}
	byteCount := 0
	for b.Loop() {
		sender.AddKeys(40_000, &model.Entry{Kind: model.EntrySet, Ballot: 1 << 40, Decree: host.decree, Key: key})
		for index, holder := range sender.holders {
			var exchange wire.MarkExchange
			holder.sent++
			sender.fillContent(holder, &exchange)
			held[index].mergeContent(&exchange.Content)
			byteCount += len(exchange.Content.Decrees) + len(exchange.Content.Keys)
		}
	}
	b.ReportMetric(float64(byteCount)/float64(b.N), "bytes/op")
}
