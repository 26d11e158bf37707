package resp

import (
	"fmt"
	"math"
	"slices"
	"strings"

	kvcommand "github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// commandSpec describes one command. Argument counts exclude the name.
type commandSpec struct {
	name         string
	usage        string
	minArguments int
	maxArguments int
	scope        scope
	// noteRefusal, if not nil, runs whenever the reply is an error. It receives the arguments that have been read.
	noteRefusal func(c *connection, arguments [][]byte)
	// handle computes the reply on the connection's goroutine. It is nil for EXEC, and for a command on keys.
	handle func(c *connection, arguments [][]byte) ([]byte, error)
	// shared is nil unless the command can be part of a transaction. operation and reply repeat its fields.
	shared    *kvcommand.Spec
	operation wire.Operation
	reply     kvcommand.ReplyKind
}

const unlimited = math.MaxInt

// commandSpecs has the commands of a connection, and those of kvcommand.Table.
var commandSpecs = appendSharedSpecs([]commandSpec{
	{name: "DBSIZE", handle: handleKeyCount},
	{name: "SCAN", usage: "cursor [MATCH pattern] [COUNT count] [TYPE type] [SKIP UNAVAILABLE]", minArguments: 1, maxArguments: 9, handle: handleScan},
	{name: "HELLO", usage: "[2|3 [AUTH user password] [SETNAME name]]", maxArguments: 6, handle: handleHello, scope: scopeUnauthenticated},
	{name: "AUTH", usage: "[user] password", minArguments: 1, maxArguments: 2, handle: handleAuth, scope: scopeUnauthenticated},
	{name: "INFO", usage: "[section ...]", maxArguments: 32, handle: handleInfo},
	{name: "QUIT", handle: handleQuit, scope: scopeAlways},
	{name: "RESET", handle: handleReset, scope: scopeTransactionEnd, noteRefusal: noteRefusedTransactionEnd},
	{name: "MULTI", handle: handleMulti, noteRefusal: noteRefusedMulti},
	{name: "EXEC", scope: scopeTransactionEnd, noteRefusal: noteRefusedTransactionEnd},
	{name: "DISCARD", handle: handleDiscard, scope: scopeTransactionEnd, noteRefusal: noteRefusedTransactionEnd},
	{name: "WATCH", usage: "key [key ...]", minArguments: 1, maxArguments: unlimited, handle: handleWatch, noteRefusal: noteRefusedWatch},
	{
		name: "SELECT", usage: "0", minArguments: 1, maxArguments: 1,
		handle: handleSelect, scope: scopeAnyDatabase, noteRefusal: noteRefusedSelect,
	},
	{
		name: "CLIENT", usage: "subcommand [argument ...]", minArguments: 1, maxArguments: 16,
		handle: dispatchSubcommands(clientSubcommands), noteRefusal: noteRefusedClient,
	},
	{name: "CLUSTER", usage: "subcommand", minArguments: 1, maxArguments: 16, handle: dispatchSubcommands(clusterSubcommands)},
	{name: "COMMAND", usage: "[subcommand [name ...]]", maxArguments: 256, handle: dispatchSubcommands(commandSubcommands)},
	{name: "READONLY", handle: handleReadMode},
	{name: "READWRITE", handle: handleReadMode},
})

func appendSharedSpecs(specs []commandSpec) []commandSpec {
	for _, shared := range kvcommand.Table {
		spec := commandSpec{
			name: shared.Name, usage: shared.Usage, minArguments: shared.MinArguments, maxArguments: shared.MinArguments,
			shared: shared, operation: shared.Operation, reply: shared.Reply,
		}
		if shared.IsVariadic {
			spec.maxArguments = unlimited
		}
		switch {
		case shared.Name == "UNWATCH":
			spec.handle = handleUnwatch
		case shared.Name == kvcommand.NameOnce:
			spec.handle = handleLoneOnce
		case shared.KeyCount == 0:
			spec.handle = func(c *connection, arguments [][]byte) ([]byte, error) {
				return c.executeLocally(nil, slices.Concat([][]byte{[]byte(shared.Name)}, arguments)), nil
			}
		}
		specs = append(specs, spec)
	}
	return specs
}

var specsByName = func() map[string]*commandSpec {
	specs := make(map[string]*commandSpec)
	for index := range commandSpecs {
		specs[commandSpecs[index].name] = &commandSpecs[index]
	}
	return specs
}()

// findCommand returns the command name or nil, and an error unless it accepts argumentCount arguments.
func findCommand(name []byte, argumentCount int) (*commandSpec, error) {
	switch spec := kvcommand.FindByName(specsByName, name); {
	case spec == nil:
		return nil, fmt.Errorf("ERR unknown command '%s'", quoteInput(name))
	case argumentCount < spec.minArguments || argumentCount > spec.maxArguments:
		return spec, kvcommand.NewArityError(spec.name, spec.usage)
	case argumentCount > maxArgumentCount:
		return spec, fmt.Errorf("ERR command has %d arguments, limit is %d", argumentCount, maxArgumentCount)
	default:
		return spec, nil
	}
}

// getArgumentLimit returns what an error message calls the argument at index, and its size limit.
func (s *commandSpec) getArgumentLimit(index int) (description string, limit int) {
	switch {
	case s.shared == nil:
		return "argument", model.MaxKeySize
	case s.shared.IsKey(index):
		return "key", model.MaxKeySize
	}
	return "value", model.MaxValueSize
}

func (s *commandSpec) getLowerName() string { return strings.ToLower(s.name) }

func isKeyword(argument []byte, keyword string) bool { return kvcommand.IsKeyword(argument, keyword) }
