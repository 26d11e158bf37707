package command

import (
	"bytes"
	"strconv"

	"github.com/tidwall/redcon"
)

// The prefixes of aggregates. RESP2 has only the first.
const (
	arrayPrefix = '*'
	mapPrefix   = '%'
	setPrefix   = '~'
)

// AppendNull appends the null that stands for a string.
func AppendNull(reply []byte, protocol uint8) []byte {
	if protocol == 3 {
		return append(reply, "_\r\n"...)
	}
	return redcon.AppendNull(reply)
}

// AppendNullArray appends the null that stands for an array.
func AppendNullArray(reply []byte, protocol uint8) []byte {
	if protocol == 3 {
		return AppendNull(reply, protocol)
	}
	return redcon.AppendArray(reply, -1)
}

func (c *call) appendOK()                 { c.reply = redcon.AppendOK(c.reply) }
func (c *call) appendBulk(value []byte)   { c.reply = redcon.AppendBulk(c.reply, value) }
func (c *call) appendInteger(value int64) { c.reply = redcon.AppendInt(c.reply, value) }

func (c *call) appendBoolean(isTrue bool) {
	if isTrue {
		c.appendInteger(1)
	} else {
		c.appendInteger(0)
	}
}

// appendHeader starts an aggregate of count elements or, for a map, pairs.
func (c *call) appendHeader(prefix byte, count int) {
	if c.protocol != 3 && prefix == mapPrefix {
		count *= 2
	}
	if c.protocol != 3 {
		prefix = arrayPrefix
	}
	c.reply = append(strconv.AppendInt(append(c.reply, prefix), int64(count), 10), "\r\n"...)
}

// appendPairHeader starts an array of count members, each of which may have a value. It reports whether each pair is an array too, as it can be in RESP3.
func (c *call) appendPairHeader(count int, hasValues, mayNest bool) (isNested bool) {
	if isNested = mayNest && hasValues && c.protocol == 3; hasValues && !isNested {
		count *= 2
	}
	c.appendHeader(arrayPrefix, count)
	return isNested
}

func (c *call) appendOptional(value []byte, isFound bool) {
	if isFound {
		c.appendBulk(value)
	} else {
		c.reply = AppendNull(c.reply, c.protocol)
	}
}

func (c *call) appendPresence(_ []byte, isFound bool) { c.appendBoolean(isFound) }
func (c *call) appendLength(value []byte, _ bool)     { c.appendInteger(int64(len(value))) }

func (c *call) appendScore(score float64) {
	var buffer [32]byte
	if text := formatScore(buffer[:0], score); c.protocol == 3 {
		c.reply = append(append(append(c.reply, ','), text...), "\r\n"...)
	} else {
		c.appendBulk(text)
	}
}

// Token is one scalar of a reply, or the header of an aggregate.
type Token struct {
	// Prefix is the RESP type, and '_' for every null. It is 0 for truncated or malformed input.
	Prefix byte
	Text   []byte
	// ChildCount is the number of replies that make up an aggregate.
	ChildCount int
}

// CutToken splits the first token off the result of Execute.
func CutToken(replies []byte) (token Token, rest []byte) {
	end := bytes.IndexByte(replies, '\n')
	if end < len("_\r") {
		return Token{}, nil
	}
	line, rest := replies[:end-1], replies[end+1:]
	token = Token{Prefix: line[0], Text: line[1:]}
	if token.Prefix != '$' && token.Prefix != arrayPrefix && token.Prefix != mapPrefix && token.Prefix != setPrefix {
		return token, rest
	}
	switch length, isValid := parseInteger(token.Text); {
	case length == -1:
		return Token{Prefix: '_'}, rest
	case !isValid || length < 0 || length > int64(len(rest)) || token.Prefix == '$' && int(length)+2 > len(rest):
		return Token{}, nil
	case token.Prefix == '$':
		return Token{Prefix: '$', Text: rest[:length:length]}, rest[length+2:]
	case token.Prefix == mapPrefix:
		return Token{Prefix: mapPrefix, ChildCount: 2 * int(length)}, rest
	default:
		return Token{Prefix: token.Prefix, ChildCount: int(length)}, rest
	}
}

// CutReplies splits count whole replies off the result of Execute.
func CutReplies(replies []byte, count int) (first, rest []byte) {
	for rest = replies; count > 0 && len(rest) > 0; count-- {
		var token Token
		token, rest = CutToken(rest)
		count += token.ChildCount
	}
	return replies[:len(replies)-len(rest)], rest
}
