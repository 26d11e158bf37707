package resp

import (
	"github.com/tidwall/redcon"

	kvcommand "github.com/pinecrest-freight/salvor/internal/kv/command"
)

// commandSubcommands read the table through the Server, because the table refers to them.
var commandSubcommands = []subcommand{
	{"INFO", 0, unlimited, describeCommands},
	{"COUNT", 0, 0, func(c *connection, _ [][]byte) (any, error) { return len(c.server.commandSpecs), nil }},
	{"LIST", 0, 0, func(c *connection, _ [][]byte) (any, error) { return c.server.listCommandNames(), nil }},
}

func (s *Server) listCommandNames() (names [][]byte) {
	for _, spec := range s.commandSpecs {
		names = append(names, []byte(spec.getLowerName()))
	}
	return names
}

// describeCommands describes the commands that names lists, or all. An unknown name gets a null.
func describeCommands(c *connection, names [][]byte) (any, error) {
	if len(names) == 0 {
		names = c.server.listCommandNames()
	}
	reply := make([]any, len(names))
	for index, name := range names {
		for _, spec := range c.server.commandSpecs {
			if isKeyword(name, spec.name) {
				reply[index] = spec.describeCommand()
			}
		}
	}
	return reply, nil
}

// describeCommand returns the name, arity, flags, first key, last key, key step, categories, tips, key specifications
// and subcommands. Cluster clients take the positions of keys from it.
func (s *commandSpec) describeCommand() []any {
	arity := s.minArguments + 1
	if s.maxArguments > s.minArguments {
		arity = -arity
	}
	none := []any{}
	keys := s.shared
	if s.name == "WATCH" {
		keys = &kvcommand.Spec{KeyCount: 1, KeyStep: 1}
	} else if keys == nil || keys.KeyCount == 0 {
		return []any{s.getLowerName(), arity, none, 0, 0, 0, none, none, none, none}
	}
	var flag, category, access redcon.SimpleString = "readonly", "@read", "RO"
	if s.operation.IsWrite() {
		flag, category, access = "write", "@write", "RW"
	}
	lastKey, lastOffset, step := keys.KeyCount, keys.KeyCount-1, max(keys.KeyStep, 1)
	if keys.KeyStep != 0 {
		lastKey, lastOffset = -1, -1
	}
	keySpec := mapReply{
		"flags", []any{access}, "begin_search", mapReply{"type", "index", "spec", mapReply{"index", 1}},
		"find_keys", mapReply{"type", "range", "spec", mapReply{"lastkey", lastOffset, "keystep", step, "limit", 0}},
	}
	return []any{s.getLowerName(), arity, []any{flag}, 1, lastKey, step, []any{category}, none, []any{keySpec}, none}
}
