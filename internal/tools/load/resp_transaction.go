package load

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/redis/go-redis/v9"

	"github.com/pinecrest-freight/salvor/client"
)

// SubmitTransaction requires a transaction with a Timeout, whose first command has a key.
func (s *respStore) SubmitTransaction(transaction client.Transaction, done func(client.TransactionResult)) {
	commands, key, isWrite := [][]any{{"MULTI"}}, transaction.Commands[0][1], transaction.IdempotencyID != ""
	for _, command := range transaction.Commands {
		commands = append(commands, command)
	}
	if isWrite {
		commands = append(commands, []any{"SALVOR.ONCE", key, transaction.IdempotencyID}, []any{"SALVOR.RECEIPT", key})
	}
	s.queueCall(append(commands, []any{"EXEC"}), transaction.Timeout, func(last *redis.Cmd, err error) {
		if err != nil {
			done(client.TransactionResult{Err: err})
		} else {
			done(convertExecReply(last, len(transaction.Commands), len(commands)-1))
		}
	})
}

// convertExecReply takes the number of the transaction's own commands, and that of all commands between MULTI and EXEC.
func convertExecReply(command *redis.Cmd, ownCount, queuedCount int) client.TransactionResult {
	values, err := command.Slice()
	if err != nil {
		return client.TransactionResult{Err: convertRESPError(err)}
	} else if len(values) != queuedCount {
		return client.TransactionResult{Err: fmt.Errorf("%w: EXEC has %d replies, expected %d", errNoReply, len(values), queuedCount)}
	}
	replies := convertValue(values).Elements
	result := client.TransactionResult{Replies: slices.Clip(replies[:ownCount])}
	if receipt := replies[queuedCount-1].Elements; queuedCount > ownCount && len(receipt) == 3 {
		result.IsDuplicate = replies[ownCount].Integer == 0
		result.Receipt = client.Receipt{Partition: int(receipt[0].Integer), Ballot: uint64(receipt[1].Integer), Decree: uint64(receipt[2].Integer)}
	}
	return result
}

func convertValue(value any) (reply client.Reply) {
	switch value := value.(type) {
	case string:
		reply.Bytes = []byte(value)
	case int64:
		reply.Integer, reply.Bytes = value, strconv.AppendInt(nil, value, 10)
	case []any:
		for _, element := range value {
			reply.Elements = append(reply.Elements, convertValue(element))
		}
	case error:
		reply.Err = value
	default:
		reply.IsNull = true
	}
	return reply
}
