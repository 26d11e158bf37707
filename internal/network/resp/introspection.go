package resp

import (
	"strings"

	"github.com/tidwall/redcon"
)

// commandSubcommands read the table through the Server, because the table refers to them.
var commandSubcommands = []subcommand{
	{"INFO", 0, unlimited, describeCommands},
	{"COUNT", 0, 0, func(c *connection, _ [][]byte) (any, error) { return len(c.server.commandSpecs), nil }},
	{"LIST", 0, 0, func(c *connection, _ [][]byte) (any, error) { return c.server.listCommandNames(), nil }},
}

func (s *Server) listCommandNames() (names [][]byte) {
	for _, spec := range s.commandSpecs {
		names = append(names, []byte(strings.ToLower(spec.name)))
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
	if s.handle != nil {
		return []any{strings.ToLower(s.name), arity, none, 0, 0, 0, none, none, none, none}
	}
	var flag, category, access redcon.SimpleString = "readonly", "@read", "RO"
	if s.operation.IsWrite() {
		flag, category, access = "write", "@write", "RW"
	}
	lastKey := 1
	if s.hasManyKeys() {
		lastKey = -1
	}
	keys := mapReply{
		"flags", []any{access}, "begin_search", mapReply{"type", "index", "spec", mapReply{"index", 1}},
		"find_keys", mapReply{"type", "range", "spec", mapReply{"lastkey", min(lastKey, 0), "keystep", 1, "limit", 0}},
	}
	return []any{strings.ToLower(s.name), arity, []any{flag}, 1, lastKey, 1, []any{category}, none, []any{keys}, none}
}

// hasManyKeys reports whether every argument of a command on keys is a key.
func (s *commandSpec) hasManyKeys() bool { return strings.HasSuffix(s.usage, "[key ...]") }
