package history

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// maxLineSize exceeds the call record of the longest key with every byte escaped.
	maxLineSize = 64 << 10
	// decodeBatchSize is the number of lines that are decoded in parallel.
	decodeBatchSize = 1 << 14
)

var byteOrderMark = []byte("\xef\xbb\xbf")

// File is the content of one history file.
type File struct {
	Cluster string
	KeyMap  model.KeyMap
	// Operations is in the order of the call records, with the times of the file's own clock.
	Operations []Operation

	version    int
	writer     uint64
	clock      string
	wallOffset int64
}

// record is a call, return or checksum line.
type record struct {
	Call      uint64       `json:"call"`
	Return    uint64       `json:"return"`
	Checksum  *uint32      `json:"crc32"`
	Kind      string       `json:"op"`
	Key       api.Text     `json:"key"`
	Final     bool         `json:"final"`
	Outcome   string       `json:"outcome"`
	Time      *int64       `json:"time"`
	Value     ValueID      `json:"value"`
	Receipt   [3]uint64    `json:"receipt"`
	Arguments *Arguments   `json:"arguments"`
	Reply     Reply        `json:"reply"`
	Parcel    *ParcelReply `json:"parcel"`
}

type line struct {
	number int
	text   []byte
	record record
	err    error
}

type parser struct {
	file *File
	// pendingIndexes maps the number of each call without a return to its index in file.Operations.
	pendingIndexes map[uint64]int
	checksum       uint32
}

// LoadFile parses the history file at path.
func LoadFile(path string) (*File, error) {
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	file, err := ReadFile(input)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// ReadFile parses a history. It accepts CRLF, a byte order mark, blank lines and a truncated last line.
func ReadFile(input io.Reader) (*File, error) {
	p := parser{pendingIndexes: map[uint64]int{}}
	reader := bufio.NewReaderSize(input, maxLineSize)
	var batch []line
	for number, atEnd := 1, false; !atEnd; number++ {
		text, err := reader.ReadSlice('\n')
		if errors.Is(err, bufio.ErrBufferFull) {
			return nil, fmt.Errorf("line %d is longer than %d bytes", number, maxLineSize)
		}
		atEnd = errors.Is(err, io.EOF)
		if err != nil && !atEnd {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		text = bytes.TrimSpace(bytes.TrimPrefix(text, byteOrderMark))
		switch {
		case len(text) == 0 || atEnd && !json.Valid(text):
		case p.file == nil:
			if p.file, err = parseHeader(text); err != nil {
				return nil, fmt.Errorf("line %d: %w", number, err)
			}
		default:
			batch = append(batch, line{number: number, text: bytes.Clone(text)})
		}
		if len(batch) == decodeBatchSize || atEnd {
			if err := p.applyLines(batch); err != nil {
				return nil, err
			}
			batch = batch[:0]
		}
	}
	if p.file == nil {
		return nil, errors.New("not a history file: there is no header line")
	}
	return p.file, nil
}

func parseHeader(text []byte) (*File, error) {
	var h header
	if err := json.Unmarshal(text, &h); err != nil || h.Version == 0 {
		return nil, errors.New(`not a history file: expected a JSON header with a "salvor_history" version`)
	}
	if h.Version < 1 || h.Version > formatVersion {
		return nil, fmt.Errorf("history format version is %d, expected 1 to %d", h.Version, formatVersion)
	}
	writer, err := strconv.ParseUint(h.Writer, 16, 64)
	if err != nil || writer == 0 {
		return nil, fmt.Errorf("header's writer %q is not a nonzero hexadecimal number", h.Writer)
	}
	if h.Partitions < 1 || h.Partitions > 1<<31-1 {
		return nil, fmt.Errorf("header's partition count %d is out of range", h.Partitions)
	}
	return &File{
		Cluster: h.Cluster, KeyMap: model.KeyMap{Hash: h.KeyHash, PartitionCount: h.Partitions},
		version: h.Version, writer: writer, clock: h.Clock, wallOffset: h.WallOffset,
	}, nil
}

// applyLines decodes lines in parallel, and applies them in order.
func (p *parser) applyLines(lines []line) error {
	var group sync.WaitGroup
	for chunk := range slices.Chunk(lines, max(1, decodeBatchSize/runtime.GOMAXPROCS(0))) {
		group.Go(func() {
			for index := range chunk {
				chunk[index].err = json.Unmarshal(chunk[index].text, &chunk[index].record)
			}
		})
	}
	group.Wait()
	for index := range lines {
		current := &lines[index]
		if current.err == nil {
			current.err = p.applyLine(current)
		}
		if current.err != nil {
			return fmt.Errorf("line %d: %w", current.number, current.err)
		}
	}
	return nil
}

func (p *parser) applyLine(current *line) error {
	r := &current.record
	if r.Checksum != nil {
		if *r.Checksum != p.checksum {
			return fmt.Errorf("the preceding records have crc32 %d, expected %d: the file is damaged", p.checksum, *r.Checksum)
		}
		p.checksum = 0
		return nil
	}
	p.checksum = crc32.Update(p.checksum, crc32.IEEETable, current.text)
	switch {
	case (r.Call == 0) == (r.Return == 0) || r.Time == nil:
		return errors.New(`expected a "time" and either a nonzero "call" or a nonzero "return"`)
	case r.Call != 0:
		return p.applyCall(r)
	}
	return p.applyReturn(r)
}

func (p *parser) applyCall(r *record) error {
	kind := slices.Index(kindNames, r.Kind)
	if kind < int(Get) {
		return fmt.Errorf("op is %q, expected one of %v", r.Kind, kindNames[Get:])
	}
	if _, exists := p.pendingIndexes[r.Call]; exists {
		return fmt.Errorf("call %d is recorded twice", r.Call)
	}
	operation := Operation{Key: string(r.Key), Kind: Kind(kind), Final: r.Final, Call: *r.Time}
	if operation.Kind == Put {
		operation.Value = ValueID{Writer: p.file.writer, Sequence: r.Call}
	}
	if readKind := GetReadKind(operation.Key); operation.Kind.IsTransaction() {
		if isCounter := operation.Kind == Increment || operation.Kind == GetCounter; readKind == Get || isCounter != (readKind == GetCounter) {
			return fmt.Errorf("op %s has the key %q, which is of another type", r.Kind, operation.Key)
		}
		operation.Value = r.Value
	} else if r.Arguments != nil && operation.Kind != Get || operation.Kind > Delete {
		operation.Extension = &Extension{Arguments: *cmp.Or(r.Arguments, &Arguments{})}
		if err := operation.Extension.validate(); err != nil {
			return err
		}
	}
	p.pendingIndexes[r.Call] = len(p.file.Operations)
	p.file.Operations = append(p.file.Operations, operation)
	return nil
}

func (p *parser) applyReturn(r *record) error {
	index, exists := p.pendingIndexes[r.Return]
	if !exists {
		return fmt.Errorf("return %d has no pending call", r.Return)
	}
	delete(p.pendingIndexes, r.Return)
	operation := &p.file.Operations[index]
	outcome := slices.Index(outcomeNames, r.Outcome)
	if outcome < 0 {
		return fmt.Errorf("outcome is %q, expected ok, failed, unknown or no_reply", r.Outcome)
	}
	if Outcome(outcome) == Unknown && p.file.version == 1 {
		outcome = int(NoReply)
	}
	if *r.Time < operation.Call {
		return fmt.Errorf("return %d has time %d, before its call at %d", r.Return, *r.Time, operation.Call)
	}
	operation.Outcome, operation.Return = Outcome(outcome), *r.Time
	if operation.isAcknowledgedWrite() {
		operation.Receipt = NewReceipt(r.Receipt[0], r.Receipt[1], r.Receipt[2])
	}
	if operation.Kind.IsTransaction() {
		if operation.Parcel = r.Parcel; r.Parcel == nil && operation.Outcome == OK {
			return fmt.Errorf(`return %d has no "parcel"`, r.Return)
		}
	} else if operation.Kind == Get {
		operation.Value = r.Value
	} else if operation.Extension != nil && operation.Outcome == OK {
		operation.Extension.Reply = r.Reply
	}
	return nil
}
