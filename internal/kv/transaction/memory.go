package transaction

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Memory is a Source that holds all of its records. It is the reference for checks of a partition. The zero value is empty.
type Memory struct {
	// Time is the cluster time.
	Time model.ClusterTime
	// LossMark is the result of GetLossMark.
	LossMark uint64
	// Records maps table keys to their states.
	Records map[string]Record
	// Decree is that of the last write.
	Decree model.Decree
}

// Run calls execute with a new transaction, and applies its operations unless it has failed.
func (m *Memory) Run(execute func(*Transaction)) error {
	var t Transaction
	t.Reset(m, m.Decree+1)
	if execute(&t); t.err == nil {
		t.VisitOperations(func(operation model.Operation, _ bool) { m.ApplyOperation(operation, t.decree) })
	}
	return t.err
}

// ApplyOperation stores a copy of an operation of the entry at decree.
func (m *Memory) ApplyOperation(operation model.Operation, decree model.Decree) {
	if m.Records == nil {
		m.Records = make(map[string]Record)
	}
	m.Records[string(operation.Key)] = Record{Type: operation.Type, Value: bytes.Clone(operation.Value), ExpiresAt: operation.ExpiresAt, Decree: decree}
	m.Decree = max(m.Decree, decree)
}

// CheckKey implements Source.
func (*Memory) CheckKey([]byte) error { return nil }

// FindRecord implements Source.
func (m *Memory) FindRecord(key []byte) Record {
	record := m.Records[string(key)]
	if m.Time.HasPassed(record.ExpiresAt) {
		return Record{Decree: record.Decree}
	}
	return record
}

// FindElement implements Source.
func (m *Memory) FindElement(collection Collection, name []byte) (value []byte, isFound bool) {
	record := m.Records[string(collection.Prefix)+string(name)]
	return record.Value, record.Type != model.TypeNone
}

// FindElementAnnotations implements Source. A Memory keeps none.
func (*Memory) FindElementAnnotations(Collection, []byte) (model.Annotations, model.Decree) {
	return model.Annotations{}, 0
}

// ListElements implements Source. It takes time in proportion to all records.
func (m *Memory) ListElements(collection Collection, selected Range) (elements []Element) {
	for key, record := range m.Records {
		if name, isOwned := strings.CutPrefix(key, string(collection.Prefix)); isOwned && record.Type != model.TypeNone && selected.Contains([]byte(name)) {
			elements = append(elements, Element{[]byte(name), record.Value})
		}
	}
	slices.SortFunc(elements, func(a, b Element) int { return bytes.Compare(a.Name, b.Name) })
	if selected.IsReversed {
		slices.Reverse(elements)
	}
	if selected.Limit > 0 {
		elements = elements[:min(len(elements), selected.Limit)]
	}
	return elements
}

// GetLossMark implements Source.
func (m *Memory) GetLossMark() uint64 { return m.LossMark }

// GetFirstDecreeAfterLoss implements Source.
func (m *Memory) GetFirstDecreeAfterLoss() model.Decree { return m.Decree + 1 }

// IsComplete implements Source.
func (m *Memory) IsComplete(collection Collection, checksum uint64) bool {
	for _, element := range m.ListElements(collection, Range{}) {
		checksum -= model.HashElement(collection.Type, element.Name, element.Value)
	}
	return checksum == 0
}

// ComputeExpiry implements Source.
func (m *Memory) ComputeExpiry(milliseconds int64) model.ClusterTime {
	return m.Time + min(model.ClusterTime(milliseconds), math.MaxInt64-m.Time)
}

// HasPassed implements Source.
func (m *Memory) HasPassed(expiresAt model.ClusterTime) bool { return expiresAt <= m.Time }

// GetTimeToLive implements Source.
func (m *Memory) GetTimeToLive(expiresAt model.ClusterTime) int64 {
	return int64(max(expiresAt-m.Time, 0))
}
