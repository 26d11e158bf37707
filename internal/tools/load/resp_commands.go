package load

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/pinecrest-freight/salvor/client"
)

// encodeRequest returns the command of a request of the workload.
func encodeRequest(request *client.Request) []any {
	switch key := string(request.Key); {
	case request.Operation == client.OperationGet:
		return []any{"GET", key}
	case request.Operation == client.OperationTTL:
		return []any{"PTTL", key}
	case request.Operation == client.OperationSet:
		return appendSetOptions([]any{"PUT", key, string(request.Value)}, request)
	case request.Operation == client.OperationExpire && request.TTL == 0:
		return []any{"PERSIST", key}
	case request.Operation == client.OperationExpire:
		return []any{"PEXPIRE", key, request.TTL.Milliseconds()}
	case request.Condition == client.IfEqual:
		return []any{"DELIFEQ", key, request.Expected}
	default:
		return []any{"DEL", key}
	}
}

func appendSetOptions(arguments []any, request *client.Request) []any {
	switch request.Condition {
	case client.IfAbsent:
		arguments = append(arguments, "NX")
	case client.IfPresent:
		arguments = append(arguments, "XX")
	case client.IfEqual:
		arguments = append(arguments, "IFEQ", request.Expected)
	}
	if request.ReturnPrevious {
		arguments = append(arguments, "GET")
	}
	if request.TTL != 0 {
		arguments = append(arguments, "PX", request.TTL.Milliseconds())
	} else if request.KeepTTL {
		arguments = append(arguments, "KEEPTTL")
	}
	return arguments
}

func convertReply(request *client.Request, command *redis.Cmd) client.Result {
	reply, err := command.Result()
	isNull, hasValue := errors.Is(err, redis.Nil), request.Operation == client.OperationGet || request.ReturnPrevious
	switch {
	case err != nil && !isNull:
		return client.Result{Err: convertRESPError(err)}
	case hasValue:
		if value, found := reply.(string); found || isNull {
			return newValueResult(request, []byte(value), found)
		}
	case request.Operation != client.OperationSet:
		if number, ok := reply.(int64); ok {
			return newIntegerResult(request, number)
		}
	case isNull:
		return client.Result{ConditionFailed: true}
	default:
		if receipt, err := command.Uint64Slice(); err == nil && len(receipt) == 3 {
			return client.Result{Receipt: client.Receipt{Partition: int(receipt[0]), Ballot: receipt[1], Decree: receipt[2]}}
		}
	}
	return client.Result{Err: fmt.Errorf("%w: %s has a reply of unexpected type %T", errNoReply, command.Name(), command.Val())}
}

// newValueResult derives the result of a condition from the previous value, which is the whole reply.
func newValueResult(request *client.Request, value []byte, found bool) client.Result {
	result := client.Result{Value: value, Found: found}
	switch request.Condition {
	case client.IfAbsent:
		result.ConditionFailed = found
	case client.IfPresent:
		result.ConditionFailed = !found
	case client.IfEqual:
		result.ConditionFailed = !found || !bytes.Equal(value, request.Expected)
	}
	return result
}

func newIntegerResult(request *client.Request, number int64) client.Result {
	switch {
	case request.Operation == client.OperationTTL:
		return client.Result{Found: number >= -1, TTL: max(time.Duration(number)*time.Millisecond, client.NoExpiry)}
	case request.Operation == client.OperationDelete && request.Condition == 0:
		return client.Result{Found: number > 0}
	}
	return client.Result{ConditionFailed: number == 0}
}
