package resp

import (
	"fmt"
	"strings"
)

// subcommand is selected by the first argument of its command. The argument counts exclude that one.
type subcommand struct {
	name                       string
	minArguments, maxArguments int
	// handle returns a reply for appendStructure.
	handle func(c *connection, arguments [][]byte) (any, error)
}

// dispatchSubcommands returns the commandSpec.handle of a command. Without arguments it runs the first subcommand.
func dispatchSubcommands(subcommands []subcommand) func(*connection, [][]byte) ([]byte, error) {
	return func(c *connection, arguments [][]byte) ([]byte, error) {
		if len(arguments) == 0 {
			return subcommands[0].computeReply(c, nil)
		}
		var names []string
		for _, candidate := range subcommands {
			if isKeyword(arguments[0], candidate.name) {
				return candidate.computeReply(c, arguments[1:])
			}
			names = append(names, candidate.name)
		}
		return nil, fmt.Errorf("ERR unknown subcommand '%s': expected one of %s", quoteInput(arguments[0]), strings.Join(names, ", "))
	}
}

func (s subcommand) computeReply(c *connection, arguments [][]byte) ([]byte, error) {
	if len(arguments) < s.minArguments || len(arguments) > s.maxArguments {
		return nil, fmt.Errorf("ERR wrong number of arguments for subcommand %s: found %d", s.name, len(arguments))
	}
	reply, err := s.handle(c, arguments)
	return appendStructure(nil, reply, c.protocol), err
}
