package resp

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidwall/redcon"

	kvcommand "github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxReplyBytes bounds the values of one MGET.
const maxReplyBytes = 64 << 20

// command is one command of a pipeline, from its arrival until its reply is queued for output.
type command struct {
	spec *commandSpec
	// words is the name and the arguments.
	words, arguments [][]byte
	// options is nil for a plain command, and once the value is released.
	options *wire.Options
	// arrivalTime is the clock reading when the command had been read.
	arrivalTime time.Duration
	// arrivedWithPrevious means that one read returned the start of the command and the end of the one before.
	arrivedWithPrevious bool
	// mayHaveSuccessor is false for a command that has arrived alone, and has been read to its end.
	mayHaveSuccessor bool
	// precedesExec means that the reply leaves a transaction open, and that further input has arrived.
	precedesExec bool
	resendRule   resendRule
	protocol     uint8
	// returnsValues means that each operation counts toward maxPendingGets.
	returnsValues bool
	// heldBytes is the command's share of the connection's memoryAccount.
	heldBytes int
	// reservedBytes is the memory that a write holds for the value of its reply, until its outcome.
	reservedBytes int
	// argumentBytes is the size of the arguments, without any overhead.
	argumentBytes int
	next          *command
	// sequence numbers the commands of a pipeline from 1.
	sequence uint64

	// reply is the encoded reply of a command that has no Outcome.
	reply []byte
	// isReplyBorrowed means that reply is part of a response, and so is valid only during its callback.
	isReplyBorrowed bool

	// pendingKeyCount counts the operations without an outcome. The reply is complete when it is zero.
	pendingKeyCount int
	kvcommand.Outcome
	// successCount counts the keys whose operations have succeeded.
	successCount int
	partition    model.PartitionID
	ballot       model.Ballot
	decree       model.Decree
	// err is the first error of a key, or the first router.ErrUnknown.
	err error

	// These spare a command on one key three allocations.
	firstWords     [4][]byte
	firstValue     [1][]byte
	firstOperation operation
	// laterOperations belongs to a command that is split by partition.
	laterOperations []*operation
}

func (c *command) isWrite() bool {
	return c.spec.operation.IsWrite() || c.firstOperation.part != nil && c.firstOperation.part.operation.IsWrite()
}

// releaseValue frees the values of a write, whose reply may wait long for those of earlier commands.
func (c *command) releaseValue(memory *memoryAccount) {
	size := 0
	if c.options != nil {
		size, c.options = len(c.options.Expected), nil
	}
	if c.spec.operation == wire.OperationSet {
		size, c.arguments[1] = size+len(c.arguments[1]), nil
	}
	if size > 0 {
		c.heldBytes -= size
		memory.addBytes(-size)
	}
}

// recordOutcome stores the outcome of the key at index.
func (c *command) recordOutcome(index int, response *wire.Response, err error, memory *memoryAccount) {
	c.pendingKeyCount--
	c.releaseValue(memory)
	switch {
	case c.spec.reply == kvcommand.ReplyValues && errors.Is(err, router.ErrWrongType):
		return
	case errors.Is(err, router.ErrWrongType):
		c.err = router.ErrWrongType
		return
	case err != nil:
		if c.err == nil || errors.Is(err, router.ErrUnknown) && !errors.Is(c.err, router.ErrUnknown) {
			c.err = err
		}
		return
	}
	c.successCount++
	c.ballot, c.decree, c.Verdict, c.TimeToLive = response.Ballot, response.Decree, response.Verdict, response.TimeToLive
	if !response.Found {
		return
	}
	if c.FoundCount++; c.spec.reply == kvcommand.ReplyType {
		if c.Type = model.TypeString; len(response.Value) > 0 {
			c.Type = model.ValueType(response.Value[0])
		}
	}
	switch size := len(response.Value); {
	case c.Values == nil || c.err != nil:
	case c.decree != 0 || size <= c.reservedBytes: // An error would claim that the write was not applied.
		memory.addBytes(size)
		c.storeValue(index, response.Value)
	case !c.checkReplySize(size):
	case !memory.reserveBytes(size):
		c.err = errNoMemory
	default:
		c.storeValue(index, response.Value)
	}
}

// checkReplySize fails the command unless its reply has room for a value of size bytes.
func (c *command) checkReplySize(size int) bool {
	if c.ValueBytes+size > maxReplyBytes {
		c.err = fmt.Errorf("ERR reply is larger than the limit of %d bytes", maxReplyBytes)
	}
	return c.err == nil
}

func (c *command) storeValue(index int, value []byte) {
	c.heldBytes += len(value)
	c.SetValue(index, value)
}

// appendReply appends the reply of a command that has no pending key.
func (c *command) appendReply(output []byte) []byte {
	switch {
	case c.reply != nil:
		return append(output, c.reply...)
	case c.err != nil && len(c.laterOperations) > 0 && c.spec.operation.IsWrite() && c.successCount > 0:
		return redcon.AppendError(output, fmt.Sprintf("UNKNOWN %s was applied to at least %d of %d keys: %v",
			c.spec.name, c.successCount, len(c.arguments)/c.spec.shared.KeyStep, c.err))
	case c.err != nil:
		return redcon.AppendError(output, c.err.Error())
	case c.spec.reply == kvcommand.ReplyReceipt && c.Values == nil && c.Verdict == wire.VerdictHolds:
		return c.appendReceipt(output)
	}
	return c.AppendReply(output, c.spec.reply, c.protocol)
}

// appendReceipt appends a null for a request that has changed nothing.
func (c *command) appendReceipt(output []byte) []byte {
	if c.decree == 0 {
		return kvcommand.AppendNullArray(output, c.protocol)
	}
	output = redcon.AppendUint(redcon.AppendArray(output, 3), uint64(c.partition))
	return redcon.AppendUint(redcon.AppendUint(output, uint64(c.ballot)), uint64(c.decree))
}
