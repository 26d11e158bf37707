package resp

import (
	"bytes"
	"fmt"
	"math"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// replyKind is the shape of the reply to a command on keys.
type replyKind uint8

const (
	replyOK replyKind = iota
	replyReceipt
	replyCount
	replyValue
	replyValues
	// replyApplied is 1, or 0 if the condition has failed.
	replyApplied
	replySeconds
	replyMilliseconds
)

// commandSpec describes one command. Argument counts and positions exclude the name, and positions start at 1.
type commandSpec struct {
	name         string
	usage        string
	minArguments int
	maxArguments int
	// valuePosition is the first argument that may be as large as a value, or 0.
	valuePosition int
	scope         scope
	// noteRefusal, if not nil, runs whenever the reply is an error. It receives the arguments that have been read.
	noteRefusal func(c *connection, arguments [][]byte)
	// handle computes the reply on the connection's goroutine. It is nil for a command on keys.
	handle func(c *connection, arguments [][]byte) ([]byte, error)
	// operation runs on each key of a command on keys.
	operation wire.Operation
	reply     replyKind
	// parse, if not nil, turns the arguments after the only key into options, and leaves the value of a set.
	parse func(c *command) error
}

const (
	unlimited = math.MaxInt
	setUsage  = "key value [NX|XX|IFEQ value] [GET] [EX|PX|EXAT|PXAT expiry|KEEPTTL]"
)

func newExpiringSetSpec(name string, format expiryFormat) commandSpec {
	return commandSpec{
		name: name, usage: "key expiry value", minArguments: 3, maxArguments: 3, valuePosition: 2,
		operation: wire.OperationSet, reply: replyOK, parse: newExpiringSetParser(format),
	}
}

func newExpireSpec(name string, format expiryFormat) commandSpec {
	return commandSpec{
		name: name, usage: "key expiry [NX|XX|GT|LT]", minArguments: 2, maxArguments: unlimited, valuePosition: 2,
		operation: wire.OperationExpire, reply: replyApplied, parse: newExpireParser(format),
	}
}

var commandSpecs = []commandSpec{
	{name: "GET", usage: "key", minArguments: 1, maxArguments: 1, operation: wire.OperationGet, reply: replyValue},
	{
		name: "SET", usage: setUsage, minArguments: 2, maxArguments: unlimited, valuePosition: 2,
		operation: wire.OperationSet, reply: replyOK, parse: parseSet,
	},
	{
		name: "PUT", usage: setUsage, minArguments: 2, maxArguments: unlimited, valuePosition: 2,
		operation: wire.OperationSet, reply: replyReceipt, parse: parseSet,
	},
	{
		name: "DEL", usage: "key [key ...]", minArguments: 1, maxArguments: unlimited,
		operation: wire.OperationDelete, reply: replyCount,
	},
	{
		name: "EXISTS", usage: "key [key ...]", minArguments: 1, maxArguments: unlimited,
		operation: wire.OperationExists, reply: replyCount,
	},
	{
		name: "MGET", usage: "key [key ...]", minArguments: 1, maxArguments: unlimited,
		operation: wire.OperationGet, reply: replyValues,
	},
	{
		name: "DELIFEQ", usage: "key value", minArguments: 2, maxArguments: 2, valuePosition: 2,
		operation: wire.OperationDelete, reply: replyApplied, parse: parseDeleteIfEqual,
	},
	{
		name: "SETNX", usage: "key value", minArguments: 2, maxArguments: 2, valuePosition: 2,
		operation: wire.OperationSet, reply: replyApplied, parse: parseSetIfAbsent,
	},
	newExpiringSetSpec("SETEX", relativeSeconds),
	newExpiringSetSpec("PSETEX", relativeMilliseconds),
	newExpireSpec("EXPIRE", relativeSeconds),
	newExpireSpec("PEXPIRE", relativeMilliseconds),
	newExpireSpec("EXPIREAT", absoluteSeconds),
	newExpireSpec("PEXPIREAT", absoluteMilliseconds),
	{name: "PERSIST", usage: "key", minArguments: 1, maxArguments: 1, operation: wire.OperationExpire, reply: replyApplied, parse: parsePersist},
	{name: "TTL", usage: "key", minArguments: 1, maxArguments: 1, operation: wire.OperationTimeToLive, reply: replySeconds},
	{name: "PTTL", usage: "key", minArguments: 1, maxArguments: 1, operation: wire.OperationTimeToLive, reply: replyMilliseconds},
	{name: "SCAN", usage: "cursor [MATCH pattern] [COUNT count] [SKIP UNAVAILABLE]", minArguments: 1, maxArguments: 7, handle: handleScan},
	{name: "PING", usage: "[message]", maxArguments: 1, valuePosition: 1, handle: handlePing},
	{name: "ECHO", usage: "message", minArguments: 1, maxArguments: 1, valuePosition: 1, handle: handlePing},
	{name: "HELLO", usage: "[2|3 [AUTH user password] [SETNAME name]]", maxArguments: 6, handle: handleHello, scope: scopeUnauthenticated},
	{name: "AUTH", usage: "[user] password", minArguments: 1, maxArguments: 2, handle: handleAuth, scope: scopeUnauthenticated},
	{name: "INFO", usage: "[section ...]", maxArguments: 32, handle: handleInfo},
	{name: "QUIT", usage: "without arguments", handle: handleQuit, scope: scopeAlways},
	{name: "RESET", usage: "without arguments", handle: handleReset, scope: scopeTransactionEnd, noteRefusal: noteRefusedTransactionEnd},
	{name: "MULTI", usage: "without arguments", handle: handleMulti, noteRefusal: noteRefusedMulti},
	{name: "EXEC", usage: "without arguments", handle: handleExec, scope: scopeTransactionEnd, noteRefusal: noteRefusedTransactionEnd},
	{name: "DISCARD", usage: "without arguments", handle: handleDiscard, scope: scopeTransactionEnd, noteRefusal: noteRefusedTransactionEnd},
	{
		name: "SELECT", usage: "0", minArguments: 1, maxArguments: 1,
		handle: handleSelect, scope: scopeAnyDatabase, noteRefusal: noteRefusedSelect,
	},
	{
		name: "CLIENT", usage: "subcommand [argument ...]", minArguments: 1, maxArguments: 16,
		handle: dispatchSubcommands(clientSubcommands), noteRefusal: noteRefusedClient,
	},
	{name: "CLUSTER", usage: "subcommand", minArguments: 1, maxArguments: 16, handle: dispatchSubcommands(clusterSubcommands)},
	{name: "COMMAND", usage: "[subcommand [name ...]]", maxArguments: 64, handle: dispatchSubcommands(commandSubcommands)},
	{name: "READONLY", usage: "without arguments", handle: handleReadMode},
	{name: "READWRITE", usage: "without arguments", handle: handleReadMode},
}

// findCommand returns the command name or nil, and an error unless it accepts argumentCount arguments.
func findCommand(name []byte, argumentCount int) (*commandSpec, error) {
	for index := range commandSpecs {
		switch spec := &commandSpecs[index]; {
		case !isKeyword(name, spec.name):
		case argumentCount < spec.minArguments || argumentCount > spec.maxArguments:
			return spec, fmt.Errorf("ERR wrong number of arguments or unsupported option: expected %s %s", spec.name, spec.usage)
		case argumentCount > maxArgumentCount:
			return spec, fmt.Errorf("ERR command has %d arguments, limit is %d", argumentCount, maxArgumentCount)
		default:
			return spec, nil
		}
	}
	return nil, fmt.Errorf("ERR unknown command '%s'", quoteInput(name))
}

// getArgumentLimit returns what an error message calls the argument at position, and its size limit.
func (s *commandSpec) getArgumentLimit(position int) (description string, limit int) {
	switch {
	case s.valuePosition != 0 && position >= s.valuePosition:
		return "value", model.MaxValueSize
	case s.handle == nil:
		return "key", model.MaxKeySize
	}
	return "argument", model.MaxKeySize
}

// isKeyword compares argument with an ASCII keyword, ignoring case.
func isKeyword(argument []byte, keyword string) bool {
	return len(argument) == len(keyword) && bytes.EqualFold(argument, []byte(keyword))
}
