package transfer

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
)

const (
	// throttledScrubRate is the bytes per second that all throttled scrubs of a node share.
	throttledScrubRate = 4 << 20
	// During a rebuild they take 1/scrubShareDivisor of the budget, and at least minScrubRate.
	scrubShareDivisor, minScrubRate = 32, 64 << 10
	// throttledScrubBurst is how far the throttled scrubs may run ahead of that rate. It exceeds a tick.
	throttledScrubBurst = 200 * time.Millisecond
	throttledChunkSize  = 512 << 10

	unthrottledChunkSize   = 8 << 20
	unthrottledWorkerCount = 4
)

// Scrub is one pass that verifies and repairs every block of some partitions.
type Scrub struct {
	manager     *Manager
	getManifest func(proto.PartitionID) *proto.Manifest
	throttled   bool
	// queue holds the partitions that no worker has started.
	queue       []queuedPartition
	workerCount int
	counts      proto.ScrubCounts
	err         error
	done        func()
}

type queuedPartition struct {
	id         proto.PartitionID
	blockCount int64
}

// scrubWorker checks one partition at a time, chunk by chunk.
type scrubWorker struct {
	*Scrub
	partition proto.PartitionID
	// files holds the partition's unfinished files. The fields below describe the first.
	files     []proto.TableFile
	nextBlock int64
	// unrepairable holds the blocks that are already counted. A page is met once per chunk below it.
	unrepairable map[int64]bool
	passCount    int
}

// Scrub starts a pass over partitions. getManifest returns a partition's current manifest, or nil. The pass
// covers the files that a partition has when its turn comes, for as long as they stay current. A gap that
// is not accepted counts as one unrepairable block.
func (m *Manager) Scrub(
	getManifest func(proto.PartitionID) *proto.Manifest, partitions []proto.PartitionID, throttled bool, done func(),
) *Scrub {
	s := &Scrub{manager: m, getManifest: getManifest, throttled: throttled, workerCount: unthrottledWorkerCount, done: done}
	if throttled {
		s.workerCount = 1
	}
	for _, id := range partitions {
		blockCount := countBlocks(replaceNil(getManifest(id)).Files...)
		s.queue = append(s.queue, queuedPartition{id, blockCount})
		s.counts.Total += blockCount
	}
	for range s.workerCount {
		m.runLater((&scrubWorker{Scrub: s}).advance)
	}
	return s
}

// scrubFile checks one file in the background, unless it is deleted meanwhile.
func (m *Manager) scrubFile(partition proto.PartitionID, file proto.TableFile) {
	manifest := &proto.Manifest{Files: []proto.TableFile{file}}
	m.Scrub(func(proto.PartitionID) *proto.Manifest {
		if m.getPresence(partition, &file) == proto.FileAbsent {
			return nil
		}
		return manifest
	}, []proto.PartitionID{partition}, false, func() {})
}

// GetCounts returns the progress so far. Checked equals Total at the end, unless GetError is not nil.
func (s *Scrub) GetCounts() proto.ScrubCounts { return s.counts }

// GetError returns the first local error that kept a block from being checked or repaired.
func (s *Scrub) GetError() error { return s.err }

// countBlocks counts no blocks for an invalid descriptor.
func countBlocks(files ...proto.TableFile) (count int64) {
	for index := range files {
		layout, _ := table.NewLayout(&files[index])
		count += layout.BlockCount
	}
	return count
}

func (w *scrubWorker) advance() {
	for {
		switch {
		case len(w.files) > 0 && slices.Contains(replaceNil(w.getManifest(w.partition)).Files, w.files[0]):
			w.checkChunk()
			return
		case len(w.files) > 0:
			w.counts.Total -= countBlocks(w.files[0]) - w.nextBlock
			w.finishFile()
		case len(w.queue) > 0:
			w.startPartition()
		default:
			w.workerCount--
			if w.workerCount == 0 {
				w.done()
			}
			return
		}
	}
}

func (w *scrubWorker) startPartition() {
	next := w.queue[0]
	manifest := replaceNil(w.getManifest(next.id))
	w.queue, w.partition, w.files = w.queue[1:], next.id, manifest.Files
	w.unrepairable = map[int64]bool{}
	w.counts.Total += countBlocks(w.files...) - next.blockCount
	for _, gap := range manifest.Gaps {
		if !gap.Accepted {
			w.counts.Unrepairable++
		}
	}
}

func (w *scrubWorker) finishFile() {
	w.files, w.nextBlock, w.passCount = w.files[1:], 0, 0
	clear(w.unrepairable)
}

func (w *scrubWorker) checkChunk() {
	m, file := w.manager, w.files[0]
	layout, err := table.NewLayout(&file)
	if err != nil {
		slog.Warn("cannot scrub table", "partition", w.partition, "error", err)
		w.counts.Unrepairable++
		w.finishFile()
		m.runLater(w.advance)
		return
	}
	chunkSize := int64(unthrottledChunkSize)
	if w.throttled {
		chunkSize = throttledChunkSize
	}
	span := table.Span{First: w.nextBlock, Count: min(chunkSize/file.BlockSize, layout.BlockCount-w.nextBlock)}
	if w.throttled && !m.admitScrubBytes(span.Count*file.BlockSize) {
		m.runAfter(0, w.advance)
		return
	}
	unpin := m.pinFiles(w.partition, file)
	m.verifyAndRepair(&m.maintenancePool, w.partition, file, []table.Span{span}, func(result verification, err error) {
		next := func() {
			unpin()
			w.advance()
		}
		w.passCount++
		if w.countResult(layout, span, result, err) && w.passCount < maxPassCount {
			next()
			return
		}
		if err == nil {
			w.counts.Checked += span.Count
		}
		w.nextBlock, w.passCount = span.GetEnd(), 0
		if w.nextBlock < layout.BlockCount {
			next()
			return
		}
		isWhole := len(w.unrepairable) == 0 && w.err == nil
		w.finishFile()
		if !isWhole || m.getPresence(w.partition, &file) != proto.FilePartial {
			next()
			return
		}
		m.maintenancePool.submit(func() error { return m.store.CompleteFile(w.partition, &file) }, func(err error) {
			logRepairFailure(table.GetKey(w.partition, &file), err)
			w.err = cmp.Or(w.err, err)
			next()
		})
	})
}

// countResult counts the result of one chunk, and reports whether a repaired page requires checking the
// chunk again.
func (w *scrubWorker) countResult(layout table.Layout, span table.Span, result verification, err error) (repeat bool) {
	key := table.GetKey(w.partition, &w.files[0])
	logRepairFailure(key, err)
	if w.err = cmp.Or(w.err, err); err != nil {
		return false
	}
	w.counts.Repaired += result.restoredCount
	for _, block := range result.bad {
		if !w.manager.isLost(blockKey{key, block}) {
			w.counts.Repaired++
			repeat = repeat || layout.IsPage(block)
		} else if !w.unrepairable[block] {
			w.unrepairable[block] = true
			w.counts.Unrepairable++
		}
	}
	return repeat
}

func (m *Manager) admitScrubBytes(size int64) bool {
	now := m.host.Now()
	if m.scrubTime > now+throttledScrubBurst {
		return false
	}
	rate := int64(throttledScrubRate)
	if m.IsRebuilding() {
		rate = min(rate, max(m.budget.rate/scrubShareDivisor, minScrubRate))
	}
	m.scrubTime = max(m.scrubTime, now) + getTransferTime(size, rate)
	m.ChargeOutbound(size)
	return true
}
