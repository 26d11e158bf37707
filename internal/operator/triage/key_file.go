package triage

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// receiptSeparators may stand around the three numbers of a receipt.
	receiptSeparators = " \t,;[]"
	// linePadding includes the byte order mark, which concatenated files have on inner lines.
	linePadding = " \t\uFEFF"
)

// parseLines takes any line ends, and skips blank lines.
func (f KeyFile) parseLines(content []byte) (queries []KeyQuery, err error) {
	lines := bufio.NewScanner(bytes.NewReader(content))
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
		return nil, fmt.Errorf("line %d is longer than any key; expected one key a line, or --keys-format", lineNumber)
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

func (f KeyFile) parseLine(line []byte) (KeyQuery, error) {
	key, numbers, hasReceipt := cutReceipt(line)
	record, excerpt := keyRecord{Key: string(key)}, api.Text(line[:min(len(line), 100)])
	if hasReceipt {
		record.Partition, record.Ballot, record.Decree = &numbers[0], &numbers[1], &numbers[2]
	}
	if bytes.ContainsAny(key, "\t\x00") {
		return KeyQuery{}, fmt.Errorf(`"%s" has a tab or a zero byte, expected a key and optionally PARTITION BALLOT DECREE; `+
			"such a key needs Go escapes, UTF-16 needs a byte order mark, and a table needs --keys-format csv", excerpt)
	}
	if ambiguity := findAmbiguity(record.Key, hasReceipt); ambiguity != "" && f.Format != FormatText {
		return KeyQuery{}, fmt.Errorf(`"%s" has %s, so it may not be one key; pass --keys-format csv or json, `+
			"or --keys-format text if the key is exactly that", excerpt, ambiguity)
	}
	return f.newQuery(record)
}

// findAmbiguity returns what suggests that another format has produced key, or "". The partition of a receipt confirms the
// separators in its key.
func findAmbiguity(key string, hasReceipt bool) string {
	switch first, _ := utf8.DecodeRuneInString(key); {
	case strings.Contains(key, `"`) || unicode.Is(unicode.Quotation_Mark, first) || first == '[' || first == '`':
		return "a quote or a bracket"
	case hasUnprintableCharacter(key):
		return "an unprintable character"
	case !hasReceipt && strings.ContainsAny(key, " ,;|"):
		return "a separator without a valid receipt"
	case spreadsheetArtifact.MatchString(key):
		return "the form of a number that a spreadsheet has rounded"
	default:
		return ""
	}
}

func hasUnprintableCharacter(key string) bool {
	return strings.ContainsFunc(key, func(character rune) bool { return !unicode.IsPrint(character) })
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
