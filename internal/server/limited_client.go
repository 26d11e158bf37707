package server

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// limitedConn is the connection of a client whose certificate has limits.
type limitedConn struct {
	clientConn
	limits *credentials.Limits
	// lastID is the highest request ID so far. An ID that was used twice could unmark a scan.
	lastID uint64
	// pendingScans holds the IDs of the requests whose responses need credentials.Limits.FilterScanPage or FilterExportPage.
	pendingScans map[uint64]wire.Operation
}

// applyLimits answers and removes the requests of batch that the limits of the connection forbid. It reports whether the node must see the rest.
func (s *nodeServer) applyLimits(connection uint64, batch *wire.RequestBatch) bool {
	conn := s.clients[connection].(*limitedConn)
	var refusals []wire.Response
	for index := range batch.Requests {
		if request := &batch.Requests[index]; request.Operation == wire.OperationScan {
			request.Key, _ = conn.limits.SeekKey(request.Key)
		}
	}
	batch.Requests = slices.DeleteFunc(batch.Requests, func(request wire.Request) bool {
		err := conn.admitRequest(&request)
		if err != nil {
			refusals = append(refusals, wire.Response{ID: request.ID, Status: wire.StatusForbidden, Detail: err.Error()})
		}
		return err != nil
	})
	if len(refusals) > 0 {
		s.SendClient(connection, &wire.ResponseBatch{Responses: refusals, Time: int64(s.Now())})
	}
	return len(refusals) == 0 || len(batch.Requests) > 0
}

func (c *limitedConn) admitRequest(request *wire.Request) error {
	if request.ID <= c.lastID {
		return fmt.Errorf("request ID %d does not exceed the previous one, %d", request.ID, c.lastID)
	}
	if c.lastID = request.ID; request.Operation == wire.OperationScan || request.Operation == wire.OperationExport {
		c.pendingScans[request.ID] = request.Operation
		return nil
	}
	scope := request.Key
	if wire.IsBulk(request.Operation, request.Key) { // The key of an import holds no value, and selects only the partition.
		scope, _ = c.limits.SeekKey(nil)
	}
	if !request.Operation.HasTransaction() || len(request.Value) == 0 { // A query for the outcome of a large write omits it.
		return c.limits.CheckAccess(scope, request.Operation.IsWrite())
	}
	if size := len(request.Value); size > model.MaxTransactionSize {
		return fmt.Errorf("transaction of %d bytes exceeds the limit of %d", size, model.MaxTransactionSize)
	}
	var transaction model.Transaction
	if err := model.Decode(request.Value, &transaction); err != nil {
		return err
	}
	if transaction.Replay != nil {
		return errors.New("a replay needs a client credential without limits")
	}
	if transaction.Import == nil {
		scope = request.Key
	}
	keys, isWrite, err := command.ListKeys(&transaction, [][]byte{scope})
	for _, key := range keys {
		err = cmp.Or(err, c.limits.CheckAccess(key, isWrite || request.Operation.IsWrite()))
	}
	return err
}

func (c *limitedConn) Send(message wire.Message) bool {
	if response, isFeed := message.(*wire.FeedResponse); isFeed {
		c.limits.FilterFeedResponse(response)
		return c.clientConn.Send(response)
	}
	responses := message.(*wire.ResponseBatch).Responses
	for index := range responses {
		response := &responses[index]
		if operation, isPending := c.pendingScans[response.ID]; isPending && response.Status != wire.StatusForbidden {
			if delete(c.pendingScans, response.ID); operation == wire.OperationScan {
				c.limits.FilterScanPage(response)
			} else {
				c.limits.FilterExportPage(response)
			}
		}
	}
	return c.clientConn.Send(message)
}
