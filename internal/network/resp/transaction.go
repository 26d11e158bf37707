package resp

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/redcon"

	kvcommand "github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// multiPhase is where a connection is between MULTI and EXEC.
type multiPhase uint8

const (
	multiNone multiPhase = iota
	multiQueuing
	// multiAborted follows the refusal of a command. Further ones are answered QUEUED, and EXEC applies none.
	multiAborted
	// multiRefused follows the refusal of MULTI itself. Further commands are refused.
	multiRefused
)

var (
	errAborted      = errors.New("EXECABORT Transaction discarded because of previous errors.") //nolint:staticcheck,revive // Libraries know this text.
	errWatchRefused = errors.New("EXECABORT Transaction discarded because WATCH was refused")
	errTooLarge     = fmt.Errorf("ERR a transaction with its watches has at most %d arguments and %d bytes", maxArgumentCount, model.MaxTransactionSize)
)

// openTransaction is what a connection has collected for its next EXEC.
type openTransaction struct {
	phase multiPhase
	// hasRefusedWatch makes EXEC fail, since its client may not have read that refusal.
	hasRefusedWatch bool
	model.Transaction
	// scopeKey is the key of SALVOR.ONCE, or nil.
	scopeKey []byte
	// specs describes Commands.
	specs                        []*commandSpec
	argumentCount, argumentBytes int
	// unreservedBytes is the memory of the small commands that were queued while the node had none.
	unreservedBytes int
}

// maxUnreservedBytes lets a transaction end with a few small commands while the node has no memory.
const maxUnreservedBytes = 4 << 10

// holdArguments keeps memory for arguments until endTransaction.
func (c *connection) holdArguments(arguments [][]byte) error {
	open, size := &c.transaction, measureArguments(arguments)
	if open.argumentCount+len(arguments) > maxArgumentCount || open.argumentBytes+size > model.MaxTransactionSize {
		return errTooLarge
	}
	heldBytes := size + len(arguments)*argumentOverhead
	// The command that is being read has paid for its arguments, unless it has only unrefusedBytes.
	if heldBytes <= unrefusedBytes && !c.pipeline.memory.hasCapacity(0) {
		if open.unreservedBytes += heldBytes; open.unreservedBytes > maxUnreservedBytes {
			return errNoMemory
		}
	}
	open.argumentCount, open.argumentBytes = open.argumentCount+len(arguments), open.argumentBytes+size
	c.pipeline.holdTransactionBytes(heldBytes)
	return nil
}

func measureArguments(arguments [][]byte) (size int) {
	for _, argument := range arguments {
		size += len(argument)
	}
	return size
}

func (c *connection) endTransaction() {
	c.transaction = openTransaction{}
	c.pipeline.holdTransactionBytes(-c.pipeline.transactionBytes)
}

func handleMulti(c *connection, _ [][]byte) ([]byte, error) {
	c.transaction.phase = multiQueuing
	return redcon.AppendOK(nil), nil
}

func noteRefusedMulti(c *connection, _ [][]byte) {
	if c.transaction.phase == multiNone {
		c.transaction.phase = multiRefused
		// Some clients stop reading at this error. They discard the connection only if they see that more replies follow.
		c.pipeline.setCorked(true)
	}
}

// adaptMultiRefusal returns the reply to a refused MULTI. go-redis stops reading at an error there, and would take the
// transaction's other replies for those of later commands. It learns of the refusal from EXEC, or loses its connection.
func (c *connection) adaptMultiRefusal(refusal []byte) []byte {
	if c.isGoRedis() && c.authenticated {
		return redcon.AppendOK(nil)
	}
	c.quitting = c.quitting || c.isGoRedis()
	return refusal
}

// noteRefusedTransactionEnd lets a client authenticate after a transaction that was refused with NOAUTH.
func noteRefusedTransactionEnd(c *connection, _ [][]byte) {
	if !c.authenticated {
		c.endTransaction()
	}
}

var queuedReply = redcon.AppendString(nil, "QUEUED")

// queueCommand adds a command that follows MULTI.
func (c *connection) queueCommand(command *command) ([]byte, error) {
	open := &c.transaction
	switch {
	case command.spec.shared == nil:
		return nil, fmt.Errorf("ERR Command '%s' not allowed inside a transaction", command.spec.getLowerName())
	case open.phase == multiAborted:
		return queuedReply, nil
	case command.spec.name != kvcommand.NameOnce:
	case open.IdempotencyID != nil:
		return nil, fmt.Errorf("ERR a transaction has at most one %s", kvcommand.NameOnce)
	case len(command.arguments[1]) == 0 || len(command.arguments[1]) > model.MaxIdempotencyIDSize:
		return nil, fmt.Errorf("ERR idempotency ID has %d bytes, expected 1 to %d", len(command.arguments[1]), model.MaxIdempotencyIDSize)
	default:
		open.scopeKey, open.IdempotencyID = command.arguments[0], command.arguments[1]
	}
	if err := c.holdArguments(command.words); err != nil {
		return nil, err
	}
	// The words are part of command, which is several times as large.
	open.Commands, open.specs = append(open.Commands, slices.Clone(command.words)), append(open.specs, command.spec)
	return queuedReply, nil
}

func handleLoneOnce(*connection, [][]byte) ([]byte, error) {
	return nil, fmt.Errorf("ERR %s without MULTI", kvcommand.NameOnce)
}

func handleDiscard(c *connection, _ [][]byte) ([]byte, error) {
	if c.transaction.phase == multiNone {
		return nil, errors.New("ERR DISCARD without MULTI")
	}
	c.endTransaction()
	return redcon.AppendOK(nil), nil
}

// planExec makes the open transaction the operation of command. It returns the reply of one without keys.
func (c *connection) planExec(command *command) (reply []byte, err error) {
	open, heldBytes := c.transaction, c.pipeline.transactionBytes
	if open.phase == multiNone {
		return nil, errors.New("ERR EXEC without MULTI")
	}
	c.endTransaction()
	switch {
	case open.phase != multiQueuing:
		return nil, errAborted
	case open.hasRefusedWatch:
		return nil, errWatchRefused
	case !c.execDeadline.IsZero(): // The node was paused since the WATCH.
		return kvcommand.AppendNullArray(nil, uint8(c.protocol)), nil
	}
	part := &transactionPart{Transaction: open.Transaction, specs: open.specs, size: heldBytes}
	if open.IdempotencyID != nil {
		part.keys = append(part.firstKeys[:0], open.scopeKey)
	}
	if err := part.describeCommands(c.server.router); err != nil {
		return nil, err
	} else if len(part.keys) == 0 {
		return c.executeLocally(redcon.AppendArray(nil, len(open.Commands)), open.Commands...), nil
	} else if open.Watches == nil && c.followsRedirectedExec() { // The resend of a transaction would lack its watches.
		// Only EXEC is redirected: go-redis would resend the queued commands that got MOVED without the others.
		if err := c.checkSlot(command, part.keys[0]); err != nil {
			return nil, err
		}
	}
	command.firstOperation.part, command.heldBytes = part, command.heldBytes+heldBytes
	command.returnsValues = slices.ContainsFunc(open.specs, func(spec *commandSpec) bool { return spec.shared.ReturnsValues() })
	c.pipeline.memory.addBytes(heldBytes)
	return nil, nil
}

// executeLocally appends the replies of commands without keys.
func (c *connection) executeLocally(reply []byte, commands ...[][]byte) []byte {
	return kvcommand.Execute(&transaction.Transaction{}, commands, uint8(c.protocol), reply)
}

// handleWatch runs alone in its pipeline: after all earlier commands, and before all later ones.
func handleWatch(c *connection, keys [][]byte) ([]byte, error) {
	if err := c.checkKeys(slices.All(keys), false); err != nil {
		return nil, err
	} else if err := c.checkWatchPinning(); err != nil {
		return nil, err
	} else if !c.execDeadline.IsZero() { // The connection may close before the EXEC of a new transaction.
		return nil, newRefusal(errPaused)
	}
	c.pipeline.waitForOperations()
	watches, err := c.server.router.ReadWatches(c.server.socketCtx, keys, c.server.getRequestTimeout())
	if err == nil {
		err = c.holdArguments(keys)
	}
	if err != nil {
		return nil, err
	}
	c.transaction.Watches = append(c.transaction.Watches, watches...)
	return redcon.AppendOK(nil), nil
}

// noteRefusedWatch spares the libraries that await the reply to WATCH, and then return the connection to their pool without UNWATCH.
func noteRefusedWatch(c *connection, _ [][]byte) {
	readsRefusal := (c.isRedisPy() || strings.HasPrefix(c.labels.libraryName, "go-redis")) &&
		c.parser.reader.Buffered() == 0 && c.client.countUnreadBytes() == 0 && c.client.input.byteCount.Load() == 0
	c.transaction.hasRefusedWatch = c.transaction.hasRefusedWatch || !readsRefusal
}

func handleUnwatch(c *connection, _ [][]byte) ([]byte, error) {
	c.endTransaction()
	return redcon.AppendOK(nil), nil
}

// transactionPart is the commands of one operation.
type transactionPart struct {
	model.Transaction
	// keys are those of the commands and watches. The first is that of the request.
	keys      [][]byte
	operation wire.Operation
	// size is an upper bound of the encoded commands.
	size int
	// specs describes the commands of an EXEC.
	specs []*commandSpec
	// indexes is nil unless the command is split by partition. It holds the index of each key in the command's arguments.
	indexes []int
	// isAlone is set once a request that the part shared has been refused for its content.
	isAlone bool

	firstKeys    [3][]byte
	firstCommand [1][][]byte
}

// describeCommands appends to keys, and sets operation. It refuses keys of several partitions.
func (t *transactionPart) describeCommands(router *router.Router) (err error) {
	if t.keys == nil {
		t.keys = t.firstKeys[:0]
	}
	t.keys, t.operation, err = router.DescribeTransaction(&t.Transaction, t.keys)
	return err
}

func newPart(words [][]byte, size int) *transactionPart {
	part := &transactionPart{size: size, firstCommand: [1][][]byte{words}}
	part.Commands = part.firstCommand[:]
	return part
}

// recordReplies takes the replies of the commands of part, and the response that has them.
func (c *command) recordReplies(part *transactionPart, replies []byte, response *wire.Response, memory *memoryAccount) {
	c.pendingKeyCount--
	c.successCount += len(part.indexes)
	c.ballot, c.decree = response.Ballot, response.Decree
	if !memory.reserveBytes(len(replies)) {
		if response.Decree == 0 {
			c.err = cmp.Or(c.err, errNoMemory)
			return
		}
		memory.addBytes(len(replies)) // An error would claim that the write was not applied.
	}
	c.heldBytes += len(replies)
	switch {
	case part.indexes != nil:
		c.mergeReply(part.indexes, replies)
	case c.spec.shared != nil && c.spec.reply != kvcommand.ReplyReceipt:
		c.reply, c.isReplyBorrowed = replies, true
	case c.spec.shared != nil:
		c.reply = c.appendCompleted(nil, c.spec, replies, response)
	case response.Verdict != wire.VerdictHolds:
		c.reply = kvcommand.AppendNullArray(nil, c.protocol)
	default:
		c.reply = redcon.AppendArray(make([]byte, 0, len(replies)+len("*65536\r\n")), len(part.specs))
		for _, spec := range part.specs {
			var reply []byte
			reply, replies = kvcommand.CutReplies(replies, 1)
			c.reply = c.appendCompleted(c.reply, spec, reply, response)
		}
	}
}

// appendCompleted replaces the reply OK of a command that asks about its request.
func (c *command) appendCompleted(output []byte, spec *commandSpec, reply []byte, response *wire.Response) []byte {
	switch {
	case spec.name == kvcommand.NameOnce && response.Found:
		return redcon.AppendInt(output, 0)
	case spec.name == kvcommand.NameOnce:
		return redcon.AppendInt(output, 1)
	case spec.reply == kvcommand.ReplyReceipt && string(reply) == "+OK\r\n":
		return c.appendReceipt(output)
	}
	return append(output, reply...)
}

// mergeReply adds the reply for the keys at indexes to the outcome of a command that is split by partition.
func (c *command) mergeReply(indexes []int, reply []byte) {
	token, rest := kvcommand.CutToken(reply)
	count, _ := strconv.Atoi(string(token.Text))
	if c.FoundCount += count; c.Values == nil {
		return
	}
	for _, index := range indexes {
		if token, rest = kvcommand.CutToken(rest); token.Prefix == '$' && c.err == nil && c.checkReplySize(len(token.Text)) {
			c.SetValue(index, token.Text)
		}
	}
}
