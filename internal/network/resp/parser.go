package resp

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/pinecrest-freight/salvor/internal/api"
)

const (
	// maxLineSize bounds an inline command. It is also the size of a connection's read buffer.
	maxLineSize = 16 << 10
	// maxDeclaredLength is the highest array or bulk length that counts as valid syntax, as in Redis.
	maxDeclaredLength = 512 << 20
	// maxQuotedSize bounds the input that an error message repeats.
	maxQuotedSize = 64
)

// errProtocol marks input after which the start of the next command is unknown.
var errProtocol = errors.New("ERR Protocol error")

// parser reads commands one argument at a time, so that its caller can refuse a count or a length before
// anything is buffered. After startCommand, call readLength and readArgument in turn, or discardCommand.
type parser struct {
	reader *bufio.Reader
	// remaining counts the arguments of the current command whose length has not been read.
	remaining int
	// length is that of the argument between readLength and readArgument, and otherwise -1.
	length int
	// inline holds the unread arguments of an inline command, and is nil for an array.
	inline [][]byte
}

func newParser(source io.Reader) *parser {
	return &parser{reader: bufio.NewReaderSize(source, maxLineSize), length: -1}
}

// waitForInput blocks until a byte of the next command has arrived.
func (p *parser) waitForInput() error {
	_, err := p.reader.Peek(1)
	return err
}

// startCommand returns the number of arguments, the name included. An empty line or array has none.
func (p *parser) startCommand() (int, error) {
	line, err := p.readLine()
	switch {
	case err != nil:
		return 0, err
	case len(line) > 0 && line[0] == '*':
		p.inline = nil
		p.remaining, err = parseLength(line, '*')
	default:
		p.inline, err = splitInline(line)
		p.remaining = len(p.inline)
	}
	return p.remaining, err
}

// readLength returns the length of the next argument.
func (p *parser) readLength() (int, error) {
	p.remaining--
	if p.inline != nil {
		return len(p.inline[0]), nil
	}
	line, err := p.readLine()
	if err != nil {
		return 0, err
	}
	p.length, err = parseLength(line, '$')
	return p.length, err
}

// readArgument returns, in a new buffer, the argument whose length was just read.
func (p *parser) readArgument() ([]byte, error) {
	if p.inline != nil {
		argument := p.inline[0]
		p.inline = p.inline[1:]
		return argument, nil
	}
	argument := make([]byte, p.length)
	if _, err := io.ReadFull(p.reader, argument); err != nil {
		return nil, err
	}
	return argument, p.finishArgument()
}

// discardCommand skips the rest of the current command without storing it.
func (p *parser) discardCommand() error {
	for p.inline == nil && (p.length >= 0 || p.remaining > 0) {
		if p.length < 0 {
			if _, err := p.readLength(); err != nil {
				return err
			}
		}
		if _, err := p.reader.Discard(p.length); err != nil {
			return err
		}
		if err := p.finishArgument(); err != nil {
			return err
		}
	}
	return nil
}

func (p *parser) finishArgument() error {
	terminator, err := p.reader.Peek(2)
	if err != nil {
		return err
	}
	if string(terminator) != "\r\n" {
		return fmt.Errorf("%w: bulk string of %d bytes does not end with CRLF", errProtocol, p.length)
	}
	p.length = -1
	_, err = p.reader.Discard(2)
	return err
}

// readLine returns a line without its terminator. The result is valid until the next read.
func (p *parser) readLine() ([]byte, error) {
	line, err := p.reader.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		return nil, fmt.Errorf("%w: line is longer than %d bytes", errProtocol, maxLineSize)
	}
	if err != nil {
		return nil, err
	}
	return bytes.TrimSuffix(line[:len(line)-1], []byte("\r")), nil
}

func parseLength(line []byte, prefix byte) (int, error) {
	if len(line) > 0 && line[0] == prefix {
		if length, err := strconv.ParseUint(string(line[1:]), 10, 32); err == nil && length <= maxDeclaredLength {
			return int(length), nil
		}
	}
	return 0, fmt.Errorf("%w: expected '%c' and a length of 0 to %d, found '%s'",
		errProtocol, prefix, maxDeclaredLength, quoteInput(line))
}

// quoteInput returns the start of a client's input, for an error message.
func quoteInput(input []byte) api.Text { return input[:min(len(input), maxQuotedSize)] }
