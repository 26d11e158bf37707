package resp

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidwall/redcon"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxReplyBytes bounds the values of one MGET.
const maxReplyBytes = 64 << 20

// command is one command of a pipeline, from its arrival until its reply is queued for output.
type command struct {
	spec      *commandSpec
	arguments [][]byte
	// options is nil for a plain command, and once the value is released.
	options *wire.Options
	// arrivalTime is the clock reading when the command had been read.
	arrivalTime time.Duration
	// arrivedWithPrevious means that one read returned the start of the command and the end of the one before.
	arrivedWithPrevious bool
	// mayHaveSuccessor is false for a command that has arrived alone, and has been read to its end.
	mayHaveSuccessor bool
	resendRule       resendRule
	protocol         int
	// heldBytes is the command's share of the connection's memoryAccount.
	heldBytes int
	// reservedBytes is the memory that a write holds for the value of its reply, until its outcome.
	reservedBytes int
	// argumentBytes and valueBytes are the sizes of the arguments and of the reply's values, without any overhead.
	argumentBytes, valueBytes int
	next                      *command
	// sequence numbers the commands of a pipeline from 1.
	sequence uint64

	// reply is the encoded reply of a command that is not on keys.
	reply []byte

	// pendingKeyCount counts the keys without an outcome. The reply is complete when it is zero.
	pendingKeyCount int
	// values holds the encoded value of each key, or nil for a missing key. It is nil unless the reply has values.
	values       [][]byte
	foundCount   int
	successCount int
	partition    model.PartitionID
	ballot       model.Ballot
	decree       model.Decree
	verdict      wire.Verdict
	timeToLive   int64
	// err is the first error of a key, or the first router.ErrUnknown.
	err error

	// These spare a command on one key three allocations.
	firstArguments [2][]byte
	firstValue     [1][]byte
	firstOperation operation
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
	if err != nil {
		if c.err == nil || errors.Is(err, router.ErrUnknown) && !errors.Is(c.err, router.ErrUnknown) {
			c.err = err
		}
		return
	}
	c.successCount++
	c.ballot, c.decree, c.verdict, c.timeToLive = response.Ballot, response.Decree, response.Verdict, response.TimeToLive
	if !response.Found {
		return
	}
	c.foundCount++
	switch size := len(response.Value); {
	case c.values == nil || c.err != nil:
	case c.decree != 0 || size <= c.reservedBytes: // An error would claim that the write was not applied.
		memory.addBytes(size)
		c.storeValue(index, response.Value)
	case c.valueBytes+size > maxReplyBytes:
		c.err = fmt.Errorf("ERR reply is larger than the limit of %d bytes", maxReplyBytes)
	case !memory.reserveBytes(size):
		c.err = errNoMemory
	default:
		c.storeValue(index, response.Value)
	}
}

func (c *command) storeValue(index int, value []byte) {
	c.heldBytes, c.valueBytes = c.heldBytes+len(value), c.valueBytes+len(value)
	c.values[index] = redcon.AppendBulk(make([]byte, 0, len(value)+len("$1048576\r\n\r\n")), value)
}

// appendReply appends the reply of a command that has no pending key.
func (c *command) appendReply(output []byte) []byte {
	switch {
	case c.reply != nil:
		return append(output, c.reply...)
	case c.err != nil && c.spec.operation == wire.OperationDelete && c.successCount > 0:
		return redcon.AppendError(output, fmt.Sprintf("UNKNOWN DEL was applied to at least %d of %d keys: %v",
			c.successCount, len(c.arguments), c.err))
	case c.err != nil:
		return redcon.AppendError(output, c.err.Error())
	case c.spec.reply == replyValues:
		return c.appendValues(redcon.AppendArray(output, len(c.values)))
	case c.values != nil:
		return c.appendValues(output)
	case c.verdict != wire.VerdictHolds && c.spec.reply == replyApplied:
		return redcon.AppendInt(output, 0)
	case c.verdict != wire.VerdictHolds:
		return c.appendNull(output)
	}
	switch c.spec.reply {
	case replyApplied:
		return redcon.AppendInt(output, 1)
	case replySeconds:
		return redcon.AppendInt(output, c.getTimeToLive(relativeSeconds))
	case replyMilliseconds:
		return redcon.AppendInt(output, c.getTimeToLive(relativeMilliseconds))
	case replyCount:
		return redcon.AppendInt(output, int64(c.foundCount))
	case replyReceipt:
		output = redcon.AppendUint(redcon.AppendArray(output, 3), uint64(c.partition))
		return redcon.AppendUint(redcon.AppendUint(output, uint64(c.ballot)), uint64(c.decree))
	default:
		return redcon.AppendOK(output)
	}
}

// getTimeToLive rounds to the nearest unit of format.
func (c *command) getTimeToLive(format expiryFormat) int64 {
	const missingKey = -2
	switch {
	case c.foundCount == 0:
		return missingKey
	case c.timeToLive == wire.NoExpiry:
		return wire.NoExpiry
	}
	return (c.timeToLive + format.millisecondsPerUnit/2) / format.millisecondsPerUnit
}

func (c *command) appendValues(output []byte) []byte {
	for _, value := range c.values {
		if output = append(output, value...); value == nil {
			output = c.appendNull(output)
		}
	}
	return output
}

func (c *command) appendNull(output []byte) []byte {
	if c.protocol == 3 {
		return append(output, "_\r\n"...)
	}
	return redcon.AppendNull(output)
}
