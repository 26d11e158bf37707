package admin

import (
	"fmt"
	"strconv"
	"strings"
)

// Text is a binary-safe key or value that prints as text. Printable UTF-8 stands for itself. A backslash,
// a control character and an invalid byte are written as Go escapes, so no key can drive a terminal.
type Text []byte

// String returns the escaped form.
func (t Text) String() string {
	quoted := strconv.Quote(string(t))
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

// MarshalText returns the escaped form.
func (t Text) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (t *Text) UnmarshalText(escaped []byte) error {
	text, err := strconv.Unquote(`"` + strings.ReplaceAll(string(escaped), `"`, `\"`) + `"`)
	if err != nil {
		return fmt.Errorf("invalid escape sequence in %q", escaped)
	}
	*t = Text(text)
	return nil
}
