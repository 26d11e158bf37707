package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"reflect"
	"strconv"
	"time"

	kvcommand "github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Command is a name and arguments, as in RESP: Command{"HSET", key, "status", "sorted"}. Each is a string, a []byte or a number.
type Command []any

// Watch is a key with the version that Client.Watch has read.
type Watch = model.Watch

// Transaction is commands on keys of one hash tag. They run in order, with nothing between them, and are stored in one log entry.
// As in Redis, a command whose Reply has an Err changes nothing, and the others take effect.
type Transaction struct {
	Commands []Command
	// Watches lists the keys that must be unchanged.
	Watches []Watch
	// IdempotencyID, unless it is empty, names the transaction among those with the same first key. For IdempotencyRetention, a
	// repetition has no effect and gets the first result.
	IdempotencyID string
	// Timeout bounds the transaction with its retries. Zero means the client's timeout.
	Timeout time.Duration
}

// IdempotencyRetention is the least time for which a partition remembers a Transaction.IdempotencyID.
const IdempotencyRetention = model.IdempotencyRetention

// TransactionResult is the outcome of a Transaction. With an Err or ConditionFailed, the other fields are zero.
type TransactionResult struct {
	// Replies has one element for each command.
	Replies []Reply
	// Receipt is zero if the commands have changed nothing.
	Receipt Receipt
	// IsDuplicate means that Replies and Receipt are those of an earlier transaction with the same IdempotencyID.
	IsDuplicate bool
	// ConditionFailed means that a watched key has changed, and no command has run.
	ConditionFailed bool
	Err             error
}

// Do runs one command as a transaction. Its error is also that of the reply.
func (c *Client) Do(ctx context.Context, command ...any) (Reply, Receipt, error) {
	result := c.Transact(ctx, Transaction{Commands: []Command{command}})
	if result.Err != nil {
		return Reply{}, Receipt{}, result.Err
	}
	return result.Replies[0], result.Receipt, result.Replies[0].Err
}

// Watch reads the versions of keys of one hash tag, for Transaction.Watches. Read their values afterwards.
func (c *Client) Watch(ctx context.Context, key []byte, otherKeys ...[]byte) ([]Watch, error) {
	keys := append([][]byte{key}, otherKeys...)
	for index := range keys {
		keys[index] = bytes.Clone(keys[index])
	}
	return c.router.ReadWatches(ctx, keys, 0)
}

// Transact is SubmitTransaction that waits for the result.
func (c *Client) Transact(ctx context.Context, transaction Transaction) TransactionResult {
	request, err := c.convertTransaction(&transaction)
	if err != nil {
		return TransactionResult{Err: err}
	}
	response, err := c.router.Execute(ctx, request)
	return c.newTransactionResult(request.Key, len(transaction.Commands), response, err)
}

// SubmitTransaction is Submit for a transaction.
func (c *Client) SubmitTransaction(transaction Transaction, done func(TransactionResult)) {
	request, err := c.convertTransaction(&transaction)
	if key, commandCount := request.Key, len(transaction.Commands); err == nil {
		_, err = c.router.Submit(request, func(response *wire.Response, err error) {
			done(c.newTransactionResult(key, commandCount, response, err))
		})
	}
	if err != nil {
		done(TransactionResult{Err: err})
	}
}

// convertTransaction returns a request that shares no memory with transaction.
func (c *Client) convertTransaction(transaction *Transaction) (router.Request, error) {
	converted := &model.Transaction{
		Commands: make([][][]byte, len(transaction.Commands)), Protocol: 2, Watches: transaction.Watches, IdempotencyID: []byte(transaction.IdempotencyID),
	}
	for index, command := range transaction.Commands {
		converted.Commands[index] = make([][]byte, len(command))
		for position, argument := range command {
			var isValid bool
			if converted.Commands[index][position], isValid = formatArgument(argument); !isValid {
				return router.Request{}, fmt.Errorf("%w: argument %d of command %d has type %T, expected a string, []byte or number", ErrInvalid, position, index, argument)
			}
		}
		if words := converted.Commands[index]; len(words) > 0 && kvcommand.IsKeyword(words[0], kvcommand.NameOnce) {
			return router.Request{}, fmt.Errorf("%w: set Transaction.IdempotencyID instead of %s", ErrInvalid, kvcommand.NameOnce)
		}
	}
	keys, operation, err := c.router.DescribeTransaction(converted, nil)
	if err != nil || len(keys) == 0 {
		return router.Request{}, cmp.Or(err, fmt.Errorf("%w: the transaction has no key", ErrInvalid))
	} else if transaction.Timeout < 0 {
		return router.Request{}, fmt.Errorf("%w: timeout %v is negative", ErrInvalid, transaction.Timeout)
	}
	return router.Request{Operation: operation, Key: bytes.Clone(keys[0]), Value: model.Append(nil, converted), Timeout: transaction.Timeout}, nil
}

// formatArgument accepts no named type, whose text would be ambiguous: a time.Duration may mean seconds or milliseconds.
func formatArgument(argument any) (text []byte, isValid bool) {
	switch argument := argument.(type) {
	case []byte:
		return argument, true
	case string:
		return []byte(argument), true
	}
	value := reflect.ValueOf(argument)
	if value.CanFloat() {
		return strconv.AppendFloat(nil, value.Float(), 'f', -1, value.Type().Bits()), value.Type().PkgPath() == ""
	}
	return fmt.Append(nil, argument), (value.CanInt() || value.CanUint()) && value.Type().PkgPath() == ""
}

func (c *Client) newTransactionResult(key []byte, commandCount int, response *wire.Response, err error) TransactionResult {
	if err != nil || response.Verdict != wire.VerdictHolds {
		return TransactionResult{Err: err, ConditionFailed: err == nil}
	}
	result := TransactionResult{IsDuplicate: response.Found}
	result.Replies, _ = decodeReplies(bytes.Clone(response.Value), commandCount)
	if response.Decree != 0 {
		result.Receipt = c.newReceipt(key, response)
	}
	return result
}
