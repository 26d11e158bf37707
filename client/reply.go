package client

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
)

// Reply is the result of one Command, in the shape that Redis documents for RESP2. The caller owns it.
type Reply struct {
	// Bytes is a string or a status, or the text of a number.
	Bytes []byte
	// Integer is the value of an integer.
	Integer int64
	// Elements is the content of an array. Fields and values, or members and scores, alternate.
	Elements []Reply
	IsNull   bool
	// Err matches ErrWrongType or ErrInvalid.
	Err error
}

func (r Reply) String() string { return string(r.Bytes) }

// ParseFloat returns a score, or the value of a counter.
func (r Reply) ParseFloat() (float64, error) { return strconv.ParseFloat(r.String(), 64) }

// ListStrings returns Elements as strings.
func (r Reply) ListStrings() []string {
	texts := make([]string, len(r.Elements))
	for index, element := range r.Elements {
		texts[index] = element.String()
	}
	return texts
}

// BuildMap returns the pairs of Elements.
func (r Reply) BuildMap() map[string]string {
	pairs := make(map[string]string, len(r.Elements)/2)
	for index := 1; index < len(r.Elements); index += 2 {
		pairs[r.Elements[index-1].String()] = r.Elements[index].String()
	}
	return pairs
}

func decodeReplies(encoded []byte, count int) (replies []Reply, rest []byte) {
	replies, rest = make([]Reply, count), encoded
	for index := range replies {
		var token command.Token
		switch token, rest = command.CutToken(rest); token.Prefix {
		case '_':
			replies[index].IsNull = true
		case '*':
			replies[index].Elements, rest = decodeReplies(rest, token.ChildCount)
		case ':':
			replies[index].Integer, _ = strconv.ParseInt(string(token.Text), 10, 64)
			fallthrough
		case '+', '$':
			replies[index].Bytes = token.Text
		default:
			replies[index].Err = convertReplyError(string(token.Text))
		}
	}
	return replies, rest
}

func convertReplyError(text string) error {
	if text == ErrWrongType.Error() {
		return ErrWrongType
	}
	return fmt.Errorf("%w: %s", ErrInvalid, strings.TrimPrefix(text, "ERR "))
}
