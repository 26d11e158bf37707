package resp

import (
	"fmt"
	"strconv"
	"strings"
)

const inlineSeparators = " \t\r"

// splitInline splits an inline command into arguments, which do not refer to line. Double quotes allow
// escapes such as \n and \x00. Single quotes allow only \'.
func splitInline(line []byte) ([][]byte, error) {
	var arguments [][]byte
	for rest := string(line); ; {
		rest = strings.TrimLeft(rest, inlineSeparators)
		if rest == "" {
			return arguments, nil
		}
		var argument []byte
		if rest[0] == '"' || rest[0] == '\'' {
			var isValid bool
			if argument, rest, isValid = cutQuoted(rest[1:], rest[0]); !isValid {
				return nil, fmt.Errorf("%w: unbalanced quotes or invalid escape in an inline command", errProtocol)
			}
		} else {
			end := strings.IndexAny(rest, inlineSeparators)
			if end < 0 {
				end = len(rest)
			}
			argument, rest = []byte(rest[:end]), rest[end:]
		}
		arguments = append(arguments, argument)
	}
}

// cutQuoted decodes text up to the closing quote, which a separator or the end of text must follow.
func cutQuoted(text string, quote byte) (argument []byte, rest string, isValid bool) {
	for text != "" {
		switch {
		case text[0] == quote:
			return argument, text[1:], len(text) == 1 || strings.IndexByte(inlineSeparators, text[1]) >= 0
		case strings.HasPrefix(text, `\'`):
			argument, text = append(argument, '\''), text[2:]
		case text[0] == '\\' && quote == '"':
			value, isMultibyte, tail, err := strconv.UnquoteChar(text, quote)
			if err != nil || isMultibyte {
				return nil, "", false
			}
			argument, text = append(argument, byte(value)), tail
		default:
			argument, text = append(argument, text[0]), text[1:]
		}
	}
	return nil, "", false
}
