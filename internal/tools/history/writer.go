package history

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// formatVersion 1 had the one name "unknown" for Unknown and NoReply, and 2 had no Extension.
const formatVersion = 3

// header is the first line of a history file.
type header struct {
	Version    int           `json:"salvor_history"`
	Writer     string        `json:"writer"`
	Cluster    string        `json:"cluster"`
	Partitions int           `json:"partitions"`
	KeyHash    model.KeyHash `json:"key_hash,omitempty"`
	Clock      string        `json:"clock"`
	WallOffset int64         `json:"wall_offset"`
}

// Writer writes one history file. It is safe for concurrent use.
type Writer struct {
	id uint64

	mutex  sync.Mutex
	output io.Writer
	// err is the first write error. Later records would follow a gap, so they are refused.
	err error
}

// NewWriter writes the header of a history with a new random writer ID. Output must not be buffered.
func NewWriter(output io.Writer, clusterID string, keyMap model.KeyMap) (*Writer, error) {
	clock, wallOffset, err := describeClock()
	if err != nil {
		return nil, err
	}
	id := 1 + rand.Uint64N(math.MaxUint64-1)
	err = json.NewEncoder(output).Encode(header{
		Version: formatVersion, Writer: strconv.FormatUint(id, 16), Cluster: clusterID,
		Partitions: keyMap.PartitionCount, KeyHash: keyMap.Hash, Clock: clock, WallOffset: wallOffset,
	})
	if err != nil {
		return nil, fmt.Errorf("write history header: %w", err)
	}
	return &Writer{id: id, output: output}, nil
}

// GetID returns the Writer field of the values that this history's puts write.
func (w *Writer) GetID() uint64 { return w.id }

func (w *Writer) writeLines(lines []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		if _, err := w.output.Write(lines); err != nil {
			w.err = fmt.Errorf("write history: %w", err)
		}
	}
	return w.err
}

// Buffer collects records until Flush. An operation's call and return use the same Buffer. AddCall and
// AddReturn are safe for concurrent use; only one goroutine calls Flush.
type Buffer struct {
	writer *Writer
	spare  []byte

	mutex    sync.Mutex
	lines    []byte
	checksum uint32
}

// NewBuffer returns an empty buffer. Busy goroutines use one each, to avoid lock contention.
func (w *Writer) NewBuffer() *Buffer { return &Buffer{writer: w} }

// AddCall records an operation's Key, Kind, Final, Arguments and Call under a unique, nonzero number, which is also
// the Sequence of a put's value. The request may be sent only after the next Flush succeeds.
func (b *Buffer) AddCall(number uint64, operation *Operation) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	lines := strconv.AppendUint(append(b.lines, `{"call":`...), number, 10)
	lines = append(append(lines, `,"op":"`...), operation.Kind.String()...)
	lines = appendKey(append(lines, `","key":`...), operation)
	lines = strconv.AppendInt(append(lines, `,"time":`...), operation.Call, 10)
	if operation.Kind.IsTransaction() && operation.Kind.IsWrite() {
		lines = append(operation.Value.appendText(append(lines, `,"value":"`...)), '"')
	}
	if operation.Final {
		lines = append(lines, `,"final":true`...)
	}
	if operation.Extension != nil {
		lines = appendJSON(append(lines, `,"arguments":`...), operation.Extension.Arguments)
	}
	b.endLine(lines)
}

// AddReturn records an operation's Outcome, Return, Receipt, Reply and, for a get, Value.
func (b *Buffer) AddReturn(number uint64, operation *Operation) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	lines := strconv.AppendUint(append(b.lines, `{"return":`...), number, 10)
	lines = append(append(lines, `,"outcome":"`...), operation.Outcome.String()...)
	lines = strconv.AppendInt(append(lines, `","time":`...), operation.Return, 10)
	if operation.Kind == Get && !operation.isAbsentRead() {
		lines = append(operation.Value.appendText(append(lines, `,"value":"`...)), '"')
	}
	if operation.Extension != nil {
		lines = appendJSON(append(lines, `,"reply":`...), operation.Extension.Reply)
	}
	if operation.Parcel != nil {
		lines = appendJSON(append(lines, `,"parcel":`...), operation.Parcel)
	}
	if operation.hasReceipt() {
		lines = strconv.AppendUint(append(lines, `,"receipt":[`...), uint64(operation.Receipt.Partition), 10)
		lines = strconv.AppendUint(append(lines, ','), uint64(operation.Receipt.Ballot), 10)
		lines = append(strconv.AppendUint(append(lines, ','), uint64(operation.Receipt.Decree), 10), ']')
	}
	b.endLine(lines)
}

// endLine completes the record that lines adds to b.lines.
func (b *Buffer) endLine(lines []byte) {
	lines = append(lines, '}')
	b.checksum = crc32.Update(b.checksum, crc32.IEEETable, lines[len(b.lines):])
	b.lines = append(lines, '\n')
}

// Flush writes the buffered records and their checksum with one write call.
func (b *Buffer) Flush() error {
	b.mutex.Lock()
	lines, checksum := b.lines, b.checksum
	b.lines, b.checksum = b.spare[:0], 0
	b.mutex.Unlock()
	b.spare = lines
	if len(lines) == 0 {
		return nil
	}
	b.spare = append(strconv.AppendUint(append(lines, `{"crc32":`...), uint64(checksum), 10), "}\n"...)
	return b.writer.writeLines(b.spare)
}

// appendKey appends the key as a JSON string that holds its api.Text form.
func appendKey(lines []byte, operation *Operation) []byte {
	needsEscape := func(r rune) bool { return r < ' ' || r > '~' || r == '"' || r == '\\' }
	if !strings.ContainsFunc(operation.Key, needsEscape) {
		return append(append(append(lines, '"'), operation.Key...), '"')
	}
	// Marshaling an api.Text cannot fail.
	quoted, _ := json.Marshal(operation.getKeyText())
	return append(lines, quoted...)
}
