package node

import (
	"slices"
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

func TestWriteThatWouldTimeOutInTheQueueIsRefusedAtOnce(t *testing.T) {
	request := wire.Request{Operation: wire.OperationQuery, Key: []byte("d"), Value: model.Append(nil, &model.Transaction{Commands: [][][]byte{{[]byte("PING")}}})}
	driver := startPrimary(t)
	driver.clockStep = time.Millisecond
	driver.node.HandleRequests(1, &wire.RequestBatch{Requests: slices.Repeat([]wire.Request{request}, 30)})
	driver.elapsed += 300 * time.Millisecond
	request.Operation, request.Write.Writer, request.Deadline = wire.OperationTransaction, 1, model.Deadline{Ballot: 1, Time: int64(time.Hour)}
	short, long := request, request
	short.ID, short.Write.Sequence, short.TimeoutMilliseconds = 1, 1, 400
	long.ID, long.Write.Sequence, long.TimeoutMilliseconds = 2, 2, 4000
	driver.node.HandleRequests(1, &wire.RequestBatch{Requests: []wire.Request{short, long}})
	driver.node.Flush()
	require.Equal(t, append(make([]uint64, 20), short.ID), driver.responseIDs)
}
