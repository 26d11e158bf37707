package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/router"
)

// Operation is the kind of a Request.
type Operation uint8

// Operations.
const (
	OperationGet    = Operation(proto.OperationGet)
	OperationExists = Operation(proto.OperationExists)
	OperationSet    = Operation(proto.OperationSet)
	OperationDelete = Operation(proto.OperationDelete)
)

// Request is one operation on one key.
type Request struct {
	Operation Operation
	Key       []byte
	// Value belongs to OperationSet.
	Value []byte
	// Timeout bounds the request with its retries. Zero means the client's timeout.
	Timeout time.Duration
}

// Receipt identifies an acknowledged write in its partition's history. Loss reports refer to receipts.
type Receipt struct {
	Partition int    `json:"partition"`
	Ballot    uint64 `json:"ballot"`
	Decree    uint64 `json:"decree"`
}

// Result is the outcome of a Request. With an Err, the other fields are zero.
type Result struct {
	// Value is the value that OperationGet found. The caller owns it.
	Value []byte
	// Found tells whether the key existed, for every operation but OperationSet.
	Found bool
	// Receipt belongs to OperationSet and OperationDelete.
	Receipt Receipt
	Err     error
}

// Submit starts request without blocking, and copies its Key and Value. It calls done exactly once: before
// it returns if the request is refused at once, and otherwise from a goroutine of the client. done must
// not block, because it delays other results, and it may run concurrently with other calls of done.
// Pending requests have no order among them, not even on one key.
func (c *Client) Submit(request Request, done func(Result)) {
	converted, err := convertRequest(request)
	if err == nil {
		operation, key := request.Operation, converted.Key
		_, err = c.router.Submit(converted, func(response *proto.Response, err error) {
			done(c.newResult(operation, key, response, err))
		})
	}
	if err != nil {
		done(Result{Err: err})
	}
}

func (c *Client) executeRequest(ctx context.Context, request Request) Result {
	converted, err := convertRequest(request)
	if err != nil {
		return Result{Err: err}
	}
	response, err := c.router.Execute(ctx, converted)
	return c.newResult(request.Operation, converted.Key, response, err)
}

// convertRequest validates request, and copies its key and value into one buffer.
func convertRequest(request Request) (router.Request, error) {
	switch {
	case request.Operation < OperationGet || request.Operation > OperationDelete:
		return router.Request{}, fmt.Errorf("%w: unknown operation %d", ErrInvalid, request.Operation)
	case request.Operation != OperationSet && len(request.Value) > 0:
		return router.Request{}, fmt.Errorf("%w: only OperationSet takes a value", ErrInvalid)
	case request.Timeout < 0:
		return router.Request{}, fmt.Errorf("%w: timeout %v is negative", ErrInvalid, request.Timeout)
	}
	if err := router.CheckSizes(request.Key, request.Value); err != nil {
		return router.Request{}, err
	}
	data := slices.Concat(request.Key, request.Value)
	return router.Request{
		Operation: proto.Operation(request.Operation),
		Key:       data[:len(request.Key)],
		Value:     data[len(request.Key):],
		Timeout:   request.Timeout,
	}, nil
}

func (c *Client) newResult(operation Operation, key []byte, response *proto.Response, err error) Result {
	if err != nil {
		return Result{Err: err}
	}
	result := Result{Found: response.Found}
	switch {
	case operation == OperationGet && response.Found:
		result.Value = bytes.Clone(response.Value)
	case proto.Operation(operation).IsWrite():
		result.Receipt = Receipt{
			Partition: c.PartitionForKey(key), Ballot: uint64(response.Ballot), Decree: uint64(response.Decree),
		}
	}
	return result
}
