package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestBurstOfTransactionsYieldsTheEventLoop(t *testing.T) {
	encoded := model.Append(nil, &model.Transaction{Commands: [][][]byte{{[]byte("PING")}}})
	for _, operation := range []wire.Operation{wire.OperationQuery, wire.OperationTransaction} {
		driver, batch, expectedIDs := startPrimary(t), &wire.RequestBatch{}, []uint64{}
		for id := range uint64(50) {
			request := wire.Request{ID: id, Operation: operation, Key: []byte("d"), Value: encoded}
			if operation.IsWrite() {
				request.Write.Writer, request.Write.Sequence, request.Deadline.Ballot, request.Deadline.Time = 1, id+1, 1, int64(time.Hour)
			}
			batch.Requests, expectedIDs = append(batch.Requests, request), append(expectedIDs, id)
		}
		driver.clockStep = time.Millisecond // Each run takes that long.
		driver.node.HandleRequests(1, batch)
		driver.node.Flush()
		require.Len(t, driver.responseIDs, 20, "responses of the first iteration to operation %d", operation)
		driver.runUntilIdle()
		require.Equal(t, expectedIDs, driver.responseIDs)
	}
}
