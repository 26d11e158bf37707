package table

import (
	"sync/atomic"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// ReadMonitor finds a single read that does not end, also while other reads do. It counts ticks, so a pause of the process adds
// nothing. The zero value is ready for use.
type ReadMonitor struct {
	// New reads count in runningCounts[current]. The elements change roles at each tick at which the other one is 0.
	runningCounts    [2]atomic.Int32
	current          atomic.Uint32
	stalledTickCount int
}

// StartRead returns the counter that the caller decrements after its read. It is safe for concurrent use.
func (m *ReadMonitor) StartRead() *atomic.Int32 {
	count := &m.runningCounts[m.current.Load()]
	count.Add(1)
	return count
}

// Tick returns a number of ticks for which one read has been running. Only one goroutine calls it.
func (m *ReadMonitor) Tick() (stalledTickCount int) {
	if previous := 1 - m.current.Load(); m.runningCounts[previous].Load() == 0 {
		m.current.Store(previous)
		m.stalledTickCount = 0
	} else {
		m.stalledTickCount++
	}
	return m.stalledTickCount
}

func (h *handle) readAt(buffer []byte, offset int64) (int, error) {
	defer h.store.Reads.StartRead().Add(-1)
	return h.file.ReadAt(buffer, offset)
}

func (h *handle) readDeviceAt(buffer []byte, offset int64) (int, error) {
	defer h.store.Reads.StartRead().Add(-1)
	return h.file.ReadDeviceAt(buffer, offset)
}

// ProbeRead reads one sector of file from the device, for its duration alone.
func (s *Store) ProbeRead(partition model.PartitionID, file *model.TableFile) {
	_ = s.useFile(partition, file, false, func(h *handle) error {
		_, err := h.readDeviceAt(vfs.NewAlignedBuffer(vfs.SectorSize), 0)
		return err
	})
}
