// Package scrub reads tables from the device, and has package transfer repair their bad blocks.
package scrub

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/ioscheduler"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// MinRate is the bytes per second of a throttled scrub while the budget permits, unless SetPace raises it.
	MinRate = 4 << 20
	// Its reads occupy the device for at most 1/scrubDutyDivisor of the time.
	scrubDutyDivisor   = 2
	throttledChunkSize = 512 << 10

	unthrottledChunkSize   = 8 << 20
	unthrottledWorkerCount = 4
)

// Pass is one pass that verifies and repairs every block of some partitions.
type Pass struct {
	manager     *transfer.Manager
	getManifest func(model.PartitionID) *model.Manifest
	// pace has a Rate of 0 if the pass is not throttled.
	pace ioscheduler.WorkStep
	// queue holds the partitions that no worker has started, and blockCounts what each has added to the total.
	queue       []model.PartitionID
	blockCounts []int64
	workerCount int
	counts      wire.ScrubCounts
	err         error
	done        func()
	losses      map[model.PartitionID]partitionLoss
	// fileCallback is that of SetFileCallback, or nil.
	fileCallback func(model.PartitionID, model.TableFile)
}

// partitionLoss is the number of a partition's lost blocks that a pass has counted, and its manifest at the first.
type partitionLoss struct {
	blockCount int64
	manifest   *model.Manifest
}

// scrubWorker checks one partition at a time, chunk by chunk.
type scrubWorker struct {
	*Pass
	partition model.PartitionID
	// files holds the partition's unfinished files. The fields below describe the first.
	files     []model.TableFile
	nextBlock int64
	// unrepairable holds the blocks that are already counted. A page is met once per chunk below it.
	unrepairable map[int64]bool
	passCount    int
}

// Start starts a pass over partitions. getManifest returns a partition's current manifest, or nil. The pass
// covers the files that a partition has when its turn comes, for as long as they stay current. A gap that
// is not accepted counts as one unrepairable block.
func Start(
	m *transfer.Manager, getManifest func(model.PartitionID) *model.Manifest, partitions []model.PartitionID, throttled bool, done func(),
) *Pass {
	s := &Pass{manager: m, getManifest: getManifest, queue: partitions, workerCount: unthrottledWorkerCount, done: done}
	s.losses = map[model.PartitionID]partitionLoss{}
	if throttled {
		s.workerCount = 1
		s.SetPace(ioscheduler.ScrubWork, MinRate, 0)
	}
	for index, id := range partitions {
		s.blockCounts = append(s.blockCounts, countBlocks(transfer.ReplaceNil(getManifest(id)).Files...))
		s.counts.Total += s.blockCounts[index]
	}
	for range s.workerCount {
		m.RunLater((&scrubWorker{Pass: s}).advance)
	}
	return s
}

// SetPace throttles the pass to rate bytes per second. During a rebuild, floor applies only to ioscheduler.RequestedScrubWork.
func (s *Pass) SetPace(kind ioscheduler.WorkKind, rate, floor int64) {
	s.pace = ioscheduler.WorkStep{Kind: kind, Rate: max(rate, MinRate), Floor: floor}
}

// SetFileCallback has callback called for each file whose every block is then intact, repaired or known to be lost.
func (s *Pass) SetFileCallback(callback func(model.PartitionID, model.TableFile)) {
	s.fileCallback = callback
}

// GetCounts returns the progress so far. Checked equals Total at the end, unless GetError is not nil.
func (s *Pass) GetCounts() wire.ScrubCounts { return s.counts }

// CountReplacedBlocks returns how many fewer lost blocks partition has than the pass counted as unrepairable. It returns 0 if an
// approved deletion may be the cause.
func (s *Pass) CountReplacedBlocks(partition model.PartitionID) int64 {
	loss, hasLoss := s.losses[partition]
	if !hasLoss {
		return 0
	}
	manifest := s.getManifest(partition)
	if manifest == nil || len(loss.manifest.ListMissedApprovals(manifest)) > 0 {
		return 0
	}
	return max(0, loss.blockCount-int64(s.manager.CountLostBlocks(partition, manifest)))
}

// GetError returns the first local error that kept a block from being checked or repaired.
func (s *Pass) GetError() error { return s.err }

// countBlocks counts no blocks for an invalid descriptor.
func countBlocks(files ...model.TableFile) (count int64) {
	for index := range files {
		layout, _ := table.NewLayout(&files[index])
		count += layout.BlockCount
	}
	return count
}

func (w *scrubWorker) advance() {
	for {
		switch {
		case len(w.files) > 0 && slices.Contains(transfer.ReplaceNil(w.getManifest(w.partition)).Files, w.files[0]):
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
	manifest := transfer.ReplaceNil(w.getManifest(w.queue[0]))
	w.partition, w.files, w.unrepairable = w.queue[0], manifest.Files, map[int64]bool{}
	w.counts.Total += countBlocks(w.files...) - w.blockCounts[0]
	w.queue, w.blockCounts = w.queue[1:], w.blockCounts[1:]
	for _, gap := range manifest.Gaps {
		if !gap.Accepted {
			w.countLostBlock()
		}
	}
}

func (w *scrubWorker) countLostBlock() {
	loss := w.losses[w.partition]
	if loss.manifest == nil {
		loss.manifest = transfer.ReplaceNil(w.getManifest(w.partition))
	}
	loss.blockCount++
	w.losses[w.partition] = loss
	w.counts.Unrepairable++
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
		m.RunLater(w.advance)
		return
	}
	chunkSize := int64(unthrottledChunkSize)
	if w.pace.Rate > 0 {
		chunkSize = throttledChunkSize
	}
	span := table.Span{First: w.nextBlock, Count: min(chunkSize/file.BlockSize, layout.BlockCount-w.nextBlock)}
	unpin, startTime := m.PinFiles(w.partition, file), m.Host.Now()
	m.VerifyAndRepair(&m.MaintenancePool, w.partition, file, []table.Span{span}, func(result transfer.Verification, err error) {
		next := func() {
			unpin()
			w.advanceAfterPause(startTime, span.Count*file.BlockSize, len(result.Bad) > 0)
		}
		w.passCount++
		if w.countResult(layout, span, result, err) && w.passCount < transfer.MaxPassCount {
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
		if w.err == nil && w.fileCallback != nil {
			w.fileCallback(w.partition, file)
		}
		w.finishFile()
		if !isWhole || m.Store.GetPresence(table.GetKey(w.partition, &file)) != wire.FilePartial {
			next()
			return
		}
		m.MaintenancePool.Submit(func() error { return m.Store.CompleteFile(w.partition, &file) }, func(err error) {
			transfer.LogRepairFailure(table.GetKey(w.partition, &file), err)
			w.err = cmp.Or(w.err, err)
			next()
		})
	})
}

// countResult counts the result of one chunk, and reports whether a repaired page requires checking the
// chunk again.
func (w *scrubWorker) countResult(layout table.Layout, span table.Span, result transfer.Verification, err error) (repeat bool) {
	key := table.GetKey(w.partition, &w.files[0])
	transfer.LogRepairFailure(key, err)
	if w.err = cmp.Or(w.err, err); err != nil {
		return false
	}
	w.counts.Repaired += result.RestoredCount
	for _, block := range result.Bad {
		if !w.manager.FindLostFile(w.partition, &w.files[0]).HasBlock(block) {
			w.counts.Repaired++
			repeat = repeat || layout.IsPage(block)
		} else if !w.unrepairable[block] {
			w.unrepairable[block] = true
			w.countLostBlock()
		}
	}
	return repeat
}

// advanceAfterPause charges a throttled read of size bytes to the budget. The time of a repair is not the device's.
func (w *scrubWorker) advanceAfterPause(startTime time.Duration, size int64, hasRepaired bool) {
	m, step := w.manager, w.pace
	if step.Rate == 0 {
		w.advance()
		return
	}
	if step.Size = size; m.Scheduler.IsCopying() && step.Kind != ioscheduler.RequestedScrubWork {
		step.Floor = 0
	}
	if !hasRepaired && step.Kind != ioscheduler.RequestedScrubWork {
		step.MinPause = (scrubDutyDivisor - 1) * (m.Host.Now() - startTime)
	}
	m.Scheduler.PaceWork(step, w.advance)
}
