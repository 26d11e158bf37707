package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Operation is the kind of a Request.
type Operation uint8

// Operations.
const (
	OperationGet    = Operation(wire.OperationGet)
	OperationExists = Operation(wire.OperationExists)
	OperationSet    = Operation(wire.OperationSet)
	OperationDelete = Operation(wire.OperationDelete)
	// OperationExpire gives a key that exists the request's expiry. Without one, it removes the key's expiry.
	OperationExpire = Operation(wire.OperationExpire)
	// OperationTTL is OperationExists with Result.TTL.
	OperationTTL = Operation(wire.OperationTimeToLive)
)

// Request is one operation on one key.
type Request struct {
	Operation Operation
	Key       []byte
	// Value belongs to OperationSet.
	Value []byte
	// Timeout bounds the request with its retries. Zero means the client's timeout.
	Timeout time.Duration
	// The remaining fields belong to writes. Expected belongs to IfEqual.
	Condition Condition
	Expected  []byte
	// ReturnPrevious makes Result.Value the key's value before the write, whether or not Condition holds.
	ReturnPrevious bool
	// At most one of TTL, ExpiresAt and KeepTTL is set. Without any, the key no longer expires.
	TTL       time.Duration
	ExpiresAt time.Time
	KeepTTL   bool
}

// Receipt identifies an acknowledged write in its partition's history. Loss reports refer to receipts.
type Receipt struct {
	Partition int    `json:"partition"`
	Ballot    uint64 `json:"ballot"`
	Decree    uint64 `json:"decree"`
}

// Result is the outcome of a Request. With an Err, the other fields are zero.
type Result struct {
	// Value is the value that OperationGet or ReturnPrevious found. The caller owns it.
	Value []byte
	// Found tells whether the key existed. A set learns that only with Condition, ReturnPrevious or KeepTTL.
	Found bool
	// Receipt belongs to a write that was applied.
	Receipt Receipt
	Err     error
	// ConditionFailed is set for a write that had no effect, because of its Condition or because OperationExpire had nothing to change.
	ConditionFailed bool
	// TTL is the time until the key that OperationTTL found expires, or NoExpiry.
	TTL time.Duration
}

// Submit starts request without blocking, and copies its slices. It calls done exactly once: before
// it returns if the request is refused at once, and otherwise from a goroutine of the client. done must
// not block, because it delays other results, and it may run concurrently with other calls of done.
// Pending requests have no order among them, not even on one key.
func (c *Client) Submit(request Request, done func(Result)) {
	converted, err := convertRequest(request)
	if err == nil {
		operation, key := request.Operation, converted.Key
		_, err = c.router.Submit(converted, func(response *wire.Response, err error) {
			done(c.newResult(operation, key, response, err))
		})
	}
	if err != nil {
		done(Result{Err: err})
	}
}

// Execute is Submit that waits for the result.
func (c *Client) Execute(ctx context.Context, request Request) Result {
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
	case request.Operation < OperationGet || request.Operation > OperationTTL || request.Operation == Operation(wire.OperationScan):
		return router.Request{}, fmt.Errorf("%w: unknown operation %d", ErrInvalid, request.Operation)
	case request.Operation != OperationSet && len(request.Value) > 0:
		return router.Request{}, fmt.Errorf("%w: only OperationSet takes a value", ErrInvalid)
	case request.Timeout < 0:
		return router.Request{}, fmt.Errorf("%w: timeout %v is negative", ErrInvalid, request.Timeout)
	}
	if err := router.CheckSizes(wire.Operation(request.Operation), request.Key, request.Value); err != nil {
		return router.Request{}, err
	}
	options, err := convertOptions(&request)
	if err != nil {
		return router.Request{}, err
	}
	data := slices.Concat(request.Key, request.Value)
	return router.Request{
		Operation: wire.Operation(request.Operation),
		Key:       data[:len(request.Key)],
		Value:     data[len(request.Key):],
		Timeout:   request.Timeout,
		Options:   options,
	}, nil
}

func (c *Client) newResult(operation Operation, key []byte, response *wire.Response, err error) Result {
	if err != nil {
		return Result{Err: err}
	}
	result := Result{Found: response.Found, ConditionFailed: response.Verdict != wire.VerdictHolds}
	if operation == OperationGet && response.Found || operation != OperationExists && len(response.Value) > 0 {
		result.Value = bytes.Clone(response.Value)
	}
	switch {
	case operation == OperationTTL && response.Found:
		result.TTL = convertTTL(response.TimeToLive)
	case wire.Operation(operation).IsWrite() && !result.ConditionFailed:
		result.Receipt = c.newReceipt(key, response)
	}
	return result
}

func (c *Client) newReceipt(key []byte, response *wire.Response) Receipt {
	return Receipt{Partition: c.PartitionForKey(key), Ballot: uint64(response.Ballot), Decree: uint64(response.Decree)}
}
