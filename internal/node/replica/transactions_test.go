package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestTransactionRepeatsItsReadsAfterAFlush(t *testing.T) {
	for isFlushed, expected := range map[bool]string{false: ":6\r\n", true: ":9\r\n"} {
		r, cluster := newPrimary(t), enginetest.NewMemoryCluster(t, 4096, 1)
		r.env.Tables, r.env.Identity.Definition = cluster.Nodes[0].Engine, &model.Definition{Partitions: 1}
		storeValue := func(value string, sequence uint64) {
			entries := []model.Entry{{Kind: model.EntrySet, Key: []byte("key"), Value: []byte(value)}}
			merge := r.env.Tables.Store.NewFlush(0, &model.Manifest{}, entries, nil, model.FileID{Sequence: sequence})
			_, err := merge.Advance()
			require.NoError(t, err)
			r.switchManifest(&model.Manifest{Files: merge.GetResult().Output})
		}
		storeValue("5", 1)
		request := r.newRequest(wire.OperationTransaction)
		request.Value = model.Append(nil, &model.Transaction{Commands: [][][]byte{{[]byte("INCR"), request.Key}}})
		if r.sendRequest(request); isFlushed {
			storeValue("8", 2)
		}
		cluster.RunUntil(func() bool { return len(r.log.entries) > 0 })
		require.Equal(t, expected, r.log.entries[0].Previous)
		cluster.Close()
	}
}
