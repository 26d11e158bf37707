package sim

import (
	"maps"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

type markValue struct {
	run model.RunID
	lsn wal.LSN
}

// memoryMark is a node.Mark in a simulated machine's memory. The zero value is empty.
type memoryMark struct{ values map[uint64]markValue }

func (m *memoryMark) Load(logID uint64) (model.RunID, wal.LSN) {
	return m.values[logID].run, m.values[logID].lsn
}

func (m *memoryMark) Store(logID uint64, run model.RunID, lsn wal.LSN) {
	if m.values == nil {
		m.values = make(map[uint64]markValue)
	}
	m.values[logID] = markValue{run, lsn}
}

// SnapshotMark copies the machine's shared memory, and returns the function that puts that copy back.
func (n *Node) SnapshotMark() (restore func()) {
	values := maps.Clone(n.mark.values)
	return func() { n.mark.values = maps.Clone(values) }
}

// DeleteMark empties the shared memory of a stopped node.
func (n *Node) DeleteMark() { n.mark = memoryMark{} }
