package sim

import (
	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/wal"
)

// memoryMark is a node.Mark in a simulated machine's memory.
type memoryMark struct {
	run proto.RunID
	lsn wal.LSN
}

func (m *memoryMark) Load() (proto.RunID, wal.LSN) { return m.run, m.lsn }

func (m *memoryMark) Store(run proto.RunID, lsn wal.LSN) { m.run, m.lsn = run, lsn }
