package triage

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// receiptSeparators may stand around the three numbers of a receipt.
	receiptSeparators = " \t,;[]"
	// linePadding includes the byte order mark, which concatenated files have on inner lines.
	linePadding = " \t\uFEFF"
)

// KeyQuery is one line of a key file.
type KeyQuery struct {
	Key       api.Text          `json:"key"`
	Partition model.PartitionID `json:"partition"`
	// Receipt is nil unless the line has one.
	Receipt *api.Point `json:"receipt,omitempty"`
}

// KeyFile describes a text with one key a line. The receipt of a write may follow its key.
type KeyFile struct {
	PartitionCount int
	// IsEscaped is set if a backslash starts a Go escape, as in Salvor's output.
	IsEscaped bool
}

// ReadQueries reads UTF-8, or UTF-16 with a byte order mark, with any line ends. It skips blank lines.
func (f KeyFile) ReadQueries(input io.Reader) (queries []KeyQuery, err error) {
	lines := bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	lines.Split(splitLines)
	lineNumber := 1
	for ; lines.Scan(); lineNumber++ {
		if line := bytes.Trim(lines.Bytes(), linePadding); len(line) > 0 {
			query, err := f.parseLine(line)
			if err != nil {
				return nil, fmt.Errorf("line %d: %w", lineNumber, err)
			}
			queries = append(queries, query)
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return nil, fmt.Errorf("line %d is longer than any key; expected one key a line", lineNumber)
	}
	return queries, lines.Err()
}

// splitLines is bufio.ScanLines for LF, CRLF and CR.
func splitLines(data []byte, isEnd bool) (advance int, line []byte, err error) {
	if index := bytes.IndexAny(data, "\r\n"); index >= 0 && data[index] == '\r' && index+1 < len(data) && data[index+1] != '\n' {
		return index + 1, data[:index], nil
	}
	return bufio.ScanLines(data, isEnd)
}

// parseLine refuses quotes, empty columns and a receipt of another partition: as part of a key, each would silently give
// the answer for another key.
func (f KeyFile) parseLine(line []byte) (query KeyQuery, err error) {
	key, numbers, hasReceipt := cutReceipt(line)
	if query.Key = bytes.Clone(key); f.IsEscaped {
		err = query.Key.UnmarshalText(key)
	}
	query.Partition = model.PartitionForKey(query.Key, f.PartitionCount)
	switch {
	case err != nil:
	case len(query.Key) > model.MaxKeySize:
		err = fmt.Errorf("the key has %d bytes, expected at most %d", len(query.Key), model.MaxKeySize)
	case bytes.ContainsAny(key, "\t\x00"):
		err = fmt.Errorf(`"%s" has a tab or a zero byte, expected a key and optionally PARTITION BALLOT DECREE; `+
			"such a key needs Go escapes, and UTF-16 needs a byte order mark", api.Text(line[:min(len(line), 100)]))
	case !f.IsEscaped && len(key) > 1 && key[0] == '"' && key[len(key)-1] == '"':
		err = fmt.Errorf("%s is quoted; remove the quotes of a CSV export, or pass --escaped if the key has them", query.Key)
	case bytes.HasSuffix(key, []byte(",")) || bytes.HasSuffix(key, []byte(";")):
		err = fmt.Errorf(`"%s" ends in a separator; remove the empty columns of a CSV export, `+
			"or pass --escaped and use a Go escape if the key ends in it", query.Key)
	case hasReceipt && numbers[0] != uint64(query.Partition):
		err = fmt.Errorf(`key "%s" is in partition %d, and its receipt names partition %d; `+
			"a key that ends in three numbers needs a Go escape for a separator", query.Key, query.Partition, numbers[0])
	case hasReceipt:
		query.Receipt = &api.Point{Ballot: model.Ballot(numbers[1]), Decree: model.Decree(numbers[2])}
	}
	return query, err
}

// cutReceipt splits the last three numbers off line, if they can be a receipt and a key precedes them.
func cutReceipt(line []byte) (key []byte, numbers [3]uint64, found bool) {
	key = bytes.TrimRight(line, receiptSeparators)
	for index := len(numbers) - 1; index >= 0; index-- {
		separatorIndex := bytes.LastIndexAny(key, receiptSeparators)
		if separatorIndex <= 0 {
			return line, numbers, false
		}
		var err error
		if numbers[index], err = strconv.ParseUint(string(key[separatorIndex+1:]), 10, 64); err != nil {
			return line, numbers, false
		}
		key = bytes.TrimRight(key[:separatorIndex], " \t,;[")
	}
	if numbers[1] < model.BallotsPerLeadership || numbers[2] == 0 || len(key) == 0 {
		return line, numbers, false
	}
	return key, numbers, true
}
