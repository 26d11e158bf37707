package resp

import (
	"slices"

	kvcommand "github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// planCommand gives a command on keys its operations, which start with firstOperation.
func (c *connection) planCommand(command *command) error {
	spec := command.spec.shared
	command.returnsValues = spec.ReturnsValues()
	switch {
	case spec.KeyStep != 0 && spec.Reply != kvcommand.ReplyOther:
		return c.splitCommand(command)
	case spec.Operation.HasTransaction():
		command.firstOperation.part = newPart(command.words, command.heldBytes)
		return command.firstOperation.part.describeCommands(c.server.router)
	}
	options, value, err := spec.ParseOptions(command.arguments)
	if err != nil {
		return err
	}
	clear(command.arguments[1:])
	if command.options, command.arguments = options, command.arguments[:1]; spec.Operation == wire.OperationSet {
		command.arguments = append(command.arguments, value)
	}
	if command.returnsValues = spec.Operation == wire.OperationGet || options != nil && options.ReturnsValue; command.returnsValues {
		command.Values = command.firstValue[:]
	}
	return nil
}

// splitCommand plans a command that accepts keys of any partitions. Those of one partition share an operation, so that the command sees
// all of a transaction or nothing.
func (c *connection) splitCommand(command *command) error {
	spec, arguments := command.spec.shared, command.arguments
	if len(arguments)%spec.KeyStep != 0 {
		return kvcommand.NewArityError(spec.Name, spec.Usage)
	}
	if command.returnsValues = spec.Operation == wire.OperationGet; command.returnsValues {
		command.Values = slices.Grow(command.firstValue[:0], len(arguments))[:len(arguments)]
	}
	if len(arguments) == 1 {
		return nil
	} else if len(arguments) > spec.KeyStep && c.server.lacksDefinition.Load() {
		return errNoDefinition
	}
	isPlain, groups := !spec.Operation.HasTransaction(), make(map[model.PartitionID]*operation)
	var operations []*operation
	for index, key := range spec.IterateKeys(arguments) {
		partition := c.server.router.FindPartition(key)
		group := groups[partition]
		if group == nil {
			group = &operation{index: index}
			groups[partition], operations = group, append(operations, group)
			if isPlain {
				continue
			}
		}
		if group.part == nil {
			if group.part = newPart([][]byte{command.words[0]}, 0); isPlain {
				group.part.addKey(command, group.index)
			}
		}
		group.part.addKey(command, index)
	}
	command.firstOperation, command.laterOperations = *operations[0], operations[1:]
	return nil
}

// addKey adds the key of command at index, with any value, to the only command of t.
func (t *transactionPart) addKey(command *command, index int) {
	arguments := command.arguments[index : index+command.spec.shared.KeyStep]
	t.Commands[0], t.keys, t.indexes = append(t.Commands[0], arguments...), append(t.keys, arguments[0]), append(t.indexes, index)
	t.size += measureArguments(arguments) + len(arguments)*argumentOverhead
	if t.operation = wire.OperationQuery; command.spec.operation.IsWrite() {
		t.operation = wire.OperationTransaction
	}
}
