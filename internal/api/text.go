package api

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Text is a binary-safe key or value that prints as text. Printable UTF-8 stands for itself. A backslash,
// a control character and an invalid byte are written as Go escapes, so no key can drive a terminal.
type Text []byte

// String returns the escaped form.
func (t Text) String() string {
	quoted := strconv.Quote(string(t))
	return strings.ReplaceAll(strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`), string(utf8.RuneError), `\ufffd`)
}

// MarshalText returns the escaped form.
func (t Text) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText is the inverse of MarshalText. Every byte outside an escape sequence stands for itself.
func (t *Text) UnmarshalText(escaped []byte) error {
	text := make(Text, 0, len(escaped))
	for rest := string(escaped); ; {
		index := strings.IndexByte(rest, '\\')
		if index < 0 {
			*t = append(text, rest...)
			return nil
		}
		value, isRune, tail, err := strconv.UnquoteChar(rest[index:], '"')
		if err != nil {
			return fmt.Errorf("invalid escape sequence in %q", escaped)
		}
		text, rest = append(text, rest[:index]...), tail
		if isRune {
			text = utf8.AppendRune(text, value)
		} else {
			text = append(text, byte(value))
		}
	}
}
