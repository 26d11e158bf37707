package node

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestGroupOfKeysAwaitsTheFinalization(t *testing.T) {
	n := startPrimary(t).node
	n.identity.current.Definition = &model.Definition{Version: model.TransactionVersion - 1, Partitions: 2}
	for line, expected := range map[string]wire.Status{"MGET d e": wire.StatusTryAgain, "HGETALL d": wire.StatusInvalid} {
		encoded := model.Append(nil, &model.Transaction{Commands: [][][]byte{bytes.Fields([]byte(line))}})
		request := &wire.Request{Operation: wire.OperationQuery, Key: []byte("d"), Value: encoded}
		require.Equal(t, expected, n.admitRequest(n.GetReplica(0), request, false).Status, line)
	}
}
