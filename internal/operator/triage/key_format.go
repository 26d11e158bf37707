package triage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// KeyFormat is the syntax of a key file. The zero value is FormatText without the keys that another format may explain, or
// the output of `diagnose --keys`.
type KeyFormat string

// Key formats.
const (
	// FormatText has one key a line. The receipt of a write may follow its key.
	FormatText KeyFormat = "text"
	// FormatCSV has a header with the column "key", and optionally "partition", "ballot" and "decree".
	FormatCSV KeyFormat = "csv"
	// FormatJSON is a sequence of the values that keyDecoder takes.
	FormatJSON KeyFormat = "json"
)

// Escaping is the meaning of a backslash in a key file.
type Escaping uint8

// Escapings.
const (
	// EscapingUnspecified refuses a backslash, except in FormatText.
	EscapingUnspecified Escaping = iota
	EscapingNone
	// EscapingGo is that of Salvor's output.
	EscapingGo
)

var (
	// spreadsheetArtifact matches a rounded number, and the formula that keeps leading zeros.
	spreadsheetArtifact = regexp.MustCompile(`^(\d([.,]\d+)?[Ee]\+\d+|=".*")$`)
	ownJSONDocument     = regexp.MustCompile(`^\{\s*"keys":\s*\[`)
)

// KeyQuery is one key of a key file.
type KeyQuery struct {
	Key       api.Text          `json:"key"`
	Partition model.PartitionID `json:"partition"`
	// Receipt is nil unless the file has one for the key.
	Receipt *api.Point `json:"receipt,omitempty"`
}

// KeyFile describes a list of keys. A misread key would hash to another partition and be called safe, so every ambiguity is an error.
type KeyFile struct {
	KeyMap   model.KeyMap
	Format   KeyFormat
	Escaping Escaping
	// Delimiter separates the fields of FormatCSV. 0 is a comma.
	Delimiter rune
}

// keyRecord is a KeyQuery before its validation.
type keyRecord struct {
	Key       string  `json:"key"`
	Partition *uint64 `json:"partition"`
	Ballot    *uint64 `json:"ballot"`
	Decree    *uint64 `json:"decree"`
}

// ParseKeyFormat returns the format that text names.
func ParseKeyFormat(text string) (KeyFormat, error) {
	if format := KeyFormat(text); format == FormatText || format == FormatCSV || format == FormatJSON {
		return format, nil
	}
	return "", errors.New("expected text, csv or json")
}

// ReadQueries reads UTF-8, or UTF-16 with a byte order mark. An error in the content names its line.
func (f KeyFile) ReadQueries(input io.Reader) ([]KeyQuery, error) {
	content, err := io.ReadAll(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	switch {
	case err != nil:
		return nil, err
	case f.Format == FormatCSV || f.Format == "" && bytes.HasPrefix(content, []byte(strings.Join(KeyColumns, ","))):
		return f.parseCSV(content)
	case f.Format == FormatJSON || f.Format == "" && ownJSONDocument.Match(content):
		return f.parseJSON(content)
	default:
		return f.parseLines(content)
	}
}

func (f KeyFile) newQuery(record keyRecord) (query KeyQuery, err error) {
	if query.Key = api.Text(record.Key); f.Escaping == EscapingGo {
		err = query.Key.UnmarshalText([]byte(record.Key))
	}
	query.Partition = f.KeyMap.FindPartition(query.Key)
	switch {
	case err != nil:
	case len(query.Key) == 0:
		err = errors.New(`the field "key" is missing or empty`)
	case len(query.Key) > model.MaxKeySize:
		err = fmt.Errorf("the key has %d bytes, expected at most %d", len(query.Key), model.MaxKeySize)
	case f.Format != FormatText && strings.ContainsRune(record.Key, utf8.RuneError):
		err = fmt.Errorf(`the key "%s" is not UTF-8; save the file as UTF-8, or pass --escaped and use Go escapes`, query.Key)
	case f.Format != FormatText && f.Escaping == EscapingUnspecified && strings.Contains(record.Key, `\`):
		err = errors.New("the key has a backslash; pass --escaped if it starts a Go escape, and otherwise --escaped=false")
	case record.Partition != nil && *record.Partition != uint64(query.Partition):
		err = fmt.Errorf(`key "%s" is in partition %d, and its receipt names partition %d`, query.Key, query.Partition, *record.Partition)
	case (record.Ballot == nil) != (record.Decree == nil):
		err = errors.New("a receipt needs both a ballot and a decree")
	case record.Ballot != nil && *record.Ballot != 0 && *record.Decree != 0: // An exported checkpoint has no receipts.
		query.Receipt = &api.Point{Ballot: model.Ballot(*record.Ballot), Decree: model.Decree(*record.Decree)}
	}
	return query, err
}
