package resp

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidwall/redcon"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/router"
)

// maxReplyBytes bounds the memory of one MGET with its values.
const maxReplyBytes = 64 << 20

// command is one command of a pipeline, from its arrival until its reply is queued for output.
type command struct {
	spec      *commandSpec
	arguments [][]byte
	// arrivalTime is the clock reading when the command had been read.
	arrivalTime time.Duration
	protocol    int
	// heldBytes is the command's share of the connection's memoryAccount.
	heldBytes int
	next      *command

	// reply is the encoded reply of a command that is not on keys.
	reply []byte

	// pendingKeyCount counts the keys without an outcome. The reply is complete when it is zero.
	pendingKeyCount int
	// values holds the encoded value of each key of GET and MGET, or nil for a missing key.
	values       [][]byte
	foundCount   int
	successCount int
	partition    proto.PartitionID
	ballot       proto.Ballot
	decree       proto.Decree
	// err is the first error of a key, or the first router.ErrUnknown.
	err error
}

// recordOutcome stores the outcome of the key at index.
func (c *command) recordOutcome(index int, response *proto.Response, err error, memory *memoryAccount) {
	c.pendingKeyCount--
	if err != nil {
		if c.err == nil || errors.Is(err, router.ErrUnknown) && !errors.Is(c.err, router.ErrUnknown) {
			c.err = err
		}
		return
	}
	c.successCount++
	c.ballot, c.decree = response.Ballot, response.Decree
	if !response.Found {
		return
	}
	c.foundCount++
	switch size := len(response.Value); {
	case c.spec.operation != proto.OperationGet || c.err != nil:
	case c.heldBytes+size > maxReplyBytes:
		c.err = fmt.Errorf("ERR reply is larger than the limit of %d bytes", maxReplyBytes)
	case !memory.reserveBytes(size):
		c.err = errNoMemory
	default:
		c.heldBytes += size
		c.values[index] = redcon.AppendBulk(make([]byte, 0, size+len("$1048576\r\n\r\n")), response.Value)
	}
}

// appendReply appends the reply of a command that has no pending key.
func (c *command) appendReply(output []byte) []byte {
	switch {
	case c.reply != nil:
		return append(output, c.reply...)
	case c.err != nil && c.spec.operation == proto.OperationDelete && c.successCount > 0:
		return redcon.AppendError(output, fmt.Sprintf("UNKNOWN DEL was applied to at least %d of %d keys: %v",
			c.successCount, len(c.arguments), c.err))
	case c.err != nil:
		return redcon.AppendError(output, c.err.Error())
	}
	switch c.spec.reply {
	case replyOK:
		return redcon.AppendOK(output)
	case replyCount:
		return redcon.AppendInt(output, int64(c.foundCount))
	case replyReceipt:
		output = redcon.AppendUint(redcon.AppendArray(output, 3), uint64(c.partition))
		return redcon.AppendUint(redcon.AppendUint(output, uint64(c.ballot)), uint64(c.decree))
	case replyValue:
		return c.appendValues(output)
	default:
		return c.appendValues(redcon.AppendArray(output, len(c.values)))
	}
}

func (c *command) appendValues(output []byte) []byte {
	for _, value := range c.values {
		switch {
		case value != nil:
			output = append(output, value...)
		case c.protocol == 3:
			output = append(output, "_\r\n"...)
		default:
			output = redcon.AppendNull(output)
		}
	}
	return output
}
