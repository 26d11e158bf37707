package promises

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"time"
)

// connectionError is the prefix that the record gives to a command without a reply.
const connectionError = "CONNECTION"

// conditionFailure is the error that the record gives to a write whose condition did not hold.
const conditionFailure = "CONDITION"

type reply struct {
	Type     byte
	Text     string
	Elements []reply
}

type connection struct {
	net.Conn
	reader *bufio.Reader
}

func dialNode(address string) (*connection, error) {
	socket, err := net.DialTimeout("tcp", address, time.Second)
	if err != nil {
		return nil, err
	}
	return &connection{socket, bufio.NewReader(socket)}, nil
}

func (c *connection) sendCommands(timeout time.Duration, commands ...[]string) error {
	var buffer []byte
	for _, command := range commands {
		buffer = fmt.Appendf(buffer, "*%d\r\n", len(command))
		for _, argument := range command {
			buffer = fmt.Appendf(buffer, "$%d\r\n%s\r\n", len(argument), argument)
		}
	}
	deadlineError := c.SetDeadline(time.Now().Add(timeout))
	_, err := c.Write(buffer)
	return errors.Join(deadlineError, err)
}

func (c *connection) readReply() (reply, error) {
	line, err := c.reader.ReadString('\n')
	if err != nil {
		return reply{}, err
	}
	result := reply{Type: line[0], Text: strings.TrimSuffix(line[1:], "\r\n")}
	if result.Type != '$' && result.Type != '*' {
		return result, nil
	}
	length, err := strconv.Atoi(result.Text)
	result.Text = ""
	if err != nil || length < 0 {
		return result, err
	}
	if result.Type == '$' {
		data := make([]byte, length+2)
		_, err = io.ReadFull(c.reader, data)
		result.Text = string(data[:length])
		return result, err
	}
	result.Elements = make([]reply, length)
	for index := 0; index < length && err == nil; index++ {
		result.Elements[index], err = c.readReply()
	}
	return result, err
}

// encodeValue pads a unique identifier, so that tables have many blocks and a mixed or truncated value is detected.
func encodeValue(key, identifier string) string {
	if strings.HasPrefix(key, bulkKeyPrefix) {
		padding := make([]byte, tableBlockSize)
		_, _ = rand.NewChaCha8(sha256.Sum256([]byte(identifier))).Read(padding) // It never fails.
		return identifier + "\x00" + string(padding)
	}
	repeatCount := 16
	if strings.HasPrefix(key, overloadKeyPrefix) {
		repeatCount = 1024
	}
	return strings.Repeat(identifier+"\x00\r\n", repeatCount)
}

func decodeValue(key, value string) string {
	if identifier, _, _ := strings.Cut(value, "\x00"); encodeValue(key, identifier) == value {
		return identifier
	} else if value == "" {
		return ""
	}
	return "corrupt " + value
}

func encodeCommand(op operation) []string {
	if op.Command == "PUT" || op.Command == "SET" {
		return []string{op.Command, op.Key, encodeValue(op.Key, op.Value)}
	}
	return []string{op.Command, op.Key}
}

// applyReply stores the outcome in op. A reply of the wrong type gets an undocumented prefix, which the checker reports.
func applyReply(op *operation, result reply, err error) {
	op.Outcome = succeeded
	switch {
	case err != nil:
		op.Outcome, op.Error = unknown, connectionError+" "+err.Error()
	case result.Type == '-' && getErrorPrefix(result.Text) == "UNKNOWN":
		op.Outcome, op.Error = unknown, result.Text
	case result.Type == '-':
		op.Outcome, op.Error = refused, result.Text
	case op.Command == "GET" && result.Type == '$':
		op.Value = decodeValue(op.Key, result.Text)
	case op.Command == "MGET" && len(result.Elements) == 1:
		op.Value = decodeValue(op.Key, result.Elements[0].Text)
	case op.Command == "PUT" && len(result.Elements) == 3:
		op.Receipt = &receipt{}
		text := result.Elements[0].Text + " " + result.Elements[1].Text + " " + result.Elements[2].Text
		if _, err := fmt.Sscan(text, &op.Receipt.Partition, &op.Receipt.Ballot, &op.Receipt.Decree); err != nil {
			op.Error, op.Receipt = "MALFORMED receipt "+text, nil
		}
	case op.Command == "SET" && result.Type == '+' && result.Text == "OK", op.Command == "DEL" && result.Type == ':':
	default:
		op.Outcome, op.Error = unknown, fmt.Sprintf("MALFORMED %+v", result)
	}
}
