package sim

import (
	"maps"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// memoryMark is a node.HighWaterMark in a simulated machine's memory. The zero value is empty.
type memoryMark struct{ values map[model.RunID]wal.LSN }

func (m *memoryMark) Load(run model.RunID) (wal.LSN, bool) {
	lsn, isFound := m.values[run]
	return lsn, isFound
}

func (m *memoryMark) Store(_ uint64, run model.RunID, lsn wal.LSN) {
	if m.values == nil {
		m.values = make(map[model.RunID]wal.LSN)
	}
	m.values[run] = lsn
}

// SnapshotMark copies the machine's shared memory, and returns the function that puts that copy back.
func (n *Node) SnapshotMark() (restore func()) {
	values := maps.Clone(n.mark.values)
	return func() { n.mark.values = maps.Clone(values) }
}

// DeleteMark empties the shared memory of a stopped node.
func (n *Node) DeleteMark() { n.mark = memoryMark{} }
