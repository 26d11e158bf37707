package bulk

import (
	"bytes"
	"strconv"
	"unicode/utf8"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// lineScanner reads the tokens of one line, and the spaces before them.
type lineScanner struct{ rest []byte }

func (s *lineScanner) skipSpaces() {
	for len(s.rest) > 0 && s.rest[0] == ' ' {
		s.rest = s.rest[1:]
	}
}

// skipTokens advances only if all tokens follow.
func (s *lineScanner) skipTokens(tokens ...string) bool {
	next := *s
	for _, token := range tokens {
		if next.skipSpaces(); len(next.rest) < len(token) || string(next.rest[:len(token)]) != token {
			return false
		}
		next.rest = next.rest[len(token):]
	}
	*s = next
	return true
}

// readPlainString reads the rest of a string that has no escape.
func (s *lineScanner) readPlainString() (text []byte, isPlain bool) {
	text, s.rest, isPlain = bytes.Cut(s.rest, []byte{'"'})
	for _, character := range text {
		if character < ' ' {
			return nil, false
		}
	}
	return text, isPlain && bytes.IndexByte(text, '\\') < 0 && utf8.Valid(text)
}

// parsePlainLine is parseJSONRecord for the most common line: a string without escapes, with its fields in the order of an export. It
// returns false for any other line. It is over ten times as fast (journal/export-and-import.md).
func parsePlainLine(line []byte, r *record) (isPlain bool) {
	*r = record{valueType: model.TypeString, items: append(r.items[:0], nil)}
	s := lineScanner{line}
	if !s.skipTokens("{", `"key"`, ":", `"`) {
		return false
	} else if r.key, isPlain = s.readPlainString(); !isPlain {
		return false
	}
	if s.skipTokens(",", `"type"`, ":", `"string"`); !s.skipTokens(",", `"value"`, ":", `"`) {
		return false
	} else if r.items[0], isPlain = s.readPlainString(); !isPlain {
		return false
	}
	if s.skipTokens(",", `"expires_at_ms"`, ":") {
		s.skipSpaces()
		digits := s.rest[:len(s.rest)-len(bytes.TrimLeft(s.rest, "0123456789"))]
		expiresAt, err := strconv.ParseInt(string(digits), 10, 64)
		if r.expiresAt, s.rest = model.ClusterTime(expiresAt), s.rest[len(digits):]; err != nil || digits[0] == '0' {
			return false
		}
	}
	return s.skipTokens("}") && len(s.rest) == 0
}
