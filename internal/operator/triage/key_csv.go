package triage

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// KeyColumns is the header of `diagnose --keys --csv`.
var KeyColumns = []string{"key", "partition", "ballot", "decree", "at_risk", "match", "from_time", "to_time", "approved"}

func (f KeyFile) parseCSV(content []byte) (queries []KeyQuery, err error) {
	reader := csv.NewReader(bytes.NewReader(content))
	reader.Comma = cmp.Or(f.Delimiter, ',')
	var header []string
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return queries, nil
		} else if err != nil {
			return nil, err
		}
		switch {
		case strings.Join(row, "") == "":
		case header == nil:
			header, err = parseHeader(row)
		default:
			var query KeyQuery
			query, err = f.parseRow(header, row)
			queries = append(queries, query)
		}
		if err != nil {
			lineNumber, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
}

func parseHeader(row []string) (header []string, err error) {
	for _, cell := range row {
		name := strings.ToLower(strings.TrimSpace(cell))
		if slices.Contains(KeyColumns, name) && slices.Contains(header, name) || strings.Contains(name, "\r") {
			return nil, fmt.Errorf("the column name %.100q is repeated, or has a carriage return without a line feed", cell)
		}
		header = append(header, name)
	}
	if !slices.Contains(header, "key") {
		return nil, fmt.Errorf(`expected a header with the column "key", found %.100q; add one, or pass --delimiter`, row)
	}
	return header, nil
}

func (f KeyFile) parseRow(header, row []string) (KeyQuery, error) {
	var record keyRecord
	numbers := map[string]**uint64{"partition": &record.Partition, "ballot": &record.Ballot, "decree": &record.Decree}
	for index, name := range header {
		switch cell := strings.TrimSpace(row[index]); {
		case name == "key":
			record.Key = row[index]
		case name == "at_risk":
			f.Escaping = EscapingGo
		case numbers[name] != nil && cell != "":
			number, err := strconv.ParseUint(cell, 10, 64)
			if err != nil {
				return KeyQuery{}, fmt.Errorf("the %s is %.100q, expected only digits", name, cell)
			}
			*numbers[name] = &number
		}
	}
	if strings.TrimSpace(record.Key) != record.Key || hasUnprintableCharacter(record.Key) || spreadsheetArtifact.MatchString(record.Key) {
		return KeyQuery{}, fmt.Errorf(`the key "%s" has outer spaces or an unprintable character, or is a spreadsheet's rounded number or formula; `+
			"if it is right, pass --escaped and use a Go escape", api.Text(record.Key))
	}
	return f.newQuery(record)
}

// FormatTextCell escapes text so that no spreadsheet takes it, or a part after a semicolon, for a formula. The result
// is still the escaped form of text.
func FormatTextCell(text api.Text) string {
	var prefix string
	if first, size := utf8.DecodeRune(text); !unicode.IsLetter(first) && !unicode.IsDigit(first) || spreadsheetArtifact.Match(text) {
		for _, code := range text[:size] {
			prefix += fmt.Sprintf(`\x%02x`, code)
		}
		text = text[size:]
	}
	cell, endsInSpace := strings.CutSuffix(prefix+strings.ReplaceAll(text.String(), ";", `\x3b`), " ")
	if endsInSpace {
		cell += `\x20`
	}
	return cell
}
