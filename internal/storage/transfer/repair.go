package transfer

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// maxRepairCount bounds the repairs of one block for one operation, in case the disk does not return what
// was written.
const maxRepairCount = 3

type blockKey struct {
	file  table.FileKey
	block int64
}

// RunWithRepair runs work again after repairing each bad block that it reports. For a lost block, done
// receives an error that matches both table.ErrDamaged and *table.CorruptionError. The caller pins the files.
func (m *Manager) RunWithRepair(pool *WorkerPool, work func() error, done func(error)) {
	if len(m.lostFiles) == 0 {
		m.runWithRetries(pool, m.repairBlocks, work, done)
		return
	}
	m.runWithRetries(pool, m.repairBlocks, work, func(err error) {
		if !m.awaitRecheck(err, func() { m.RunWithRepair(pool, work, done) }) {
			done(err)
		}
	})
}

type repairFunc func(partition model.PartitionID, file model.TableFile, blocks []int64, done func(error))

func (m *Manager) runWithRetries(pool *WorkerPool, repair repairFunc, work func() error, done func(error)) {
	var repairCounts map[blockKey]int
	var handleResult func(error)
	handleResult = func(err error) {
		corruption := table.AsCorruption(err)
		if corruption == nil {
			done(err)
			return
		}
		key := blockKey{table.GetKey(corruption.Partition, &corruption.File), corruption.Block}
		wasLost := m.isLost(key)
		retry := func(err error) {
			switch {
			case err != nil:
				done(err)
			// A failed repair may still have restored the filter segment that work needs.
			case wasLost || m.isLost(key) && !table.HoldsFilterSegment(&corruption.File, key.block):
				done(fmt.Errorf("%w: %w", table.ErrDamaged, corruption))
			default:
				pool.Submit(work, handleResult)
			}
		}
		if repairCounts == nil {
			repairCounts = map[blockKey]int{}
		}
		repairCounts[key]++
		switch {
		case wasLost:
			retry(nil)
		case repairCounts[key] > maxRepairCount:
			done(fmt.Errorf("after %d repairs: %w", maxRepairCount, corruption))
		default:
			repair(corruption.Partition, corruption.File, []int64{key.block}, retry)
		}
	}
	pool.Submit(work, handleResult)
}

// repairNewBlocks repairs, in the background, those of blocks that are not known to be lost.
func (m *Manager) repairNewBlocks(partition model.PartitionID, file model.TableFile, blocks []int64) {
	key := table.GetKey(partition, &file)
	blocks = slices.DeleteFunc(blocks, func(block int64) bool {
		_, repairing := m.repairWaiters[blockKey{key, block}]
		return repairing || m.isLost(blockKey{key, block})
	})
	if len(blocks) > 0 {
		m.repairBlocks(partition, file, blocks, func(err error) { LogRepairFailure(key, err) })
	}
}

func LogRepairFailure(key table.FileKey, err error) {
	if err != nil {
		slog.Warn("cannot repair table", "table", key, "error", err)
	}
}

// repairBlocks is pullBlocks, and then finds the keys of the lost blocks.
func (m *Manager) repairBlocks(partition model.PartitionID, file model.TableFile, blocks []int64, done func(error)) {
	unpin := m.PinFiles(partition, file)
	m.pullBlocks(partition, file, blocks, func(err error) {
		m.locateBlocks(m.FindLostFile(partition, &file), func() {
			done(err)
			unpin()
		})
	})
}

// pullBlocks tries for a bounded time to replace blocks, which is ascending and not empty. Those
// that no holder supplies are recorded as lost. The error reports a local failure. The caller pins the file.
func (m *Manager) pullBlocks(partition model.PartitionID, file model.TableFile, blocks []int64, done func(error)) {
	layout, err := table.NewLayout(&file)
	if err != nil {
		m.RunLater(func() { done(err) })
		return
	}
	key := table.GetKey(partition, &file)
	remainingCount := len(blocks)
	waiter := func(blockError error) {
		err = cmp.Or(err, blockError)
		remainingCount--
		if remainingCount == 0 {
			done(err)
		}
	}
	var started []int64
	for _, block := range blocks {
		waiters, repairing := m.repairWaiters[blockKey{key, block}]
		m.repairWaiters[blockKey{key, block}] = append(waiters, waiter)
		if !repairing {
			started = append(started, block)
		}
	}
	if len(started) > 0 {
		p := &pull{partition: partition, file: file, layout: layout, urgency: Recovery}
		p.done = func(result pullResult) { m.finishRepair(p, started, result) }
		m.startPull(p, groupBlocks(started))
	}
}

func (m *Manager) finishRepair(p *pull, blocks []int64, result pullResult) {
	key := table.GetKey(p.partition, &p.file)
	missing := newBlockSet(result.missing)
	if result.err == nil {
		m.stats.RepairedBlockCount += int64(max(0, len(blocks)-len(missing)))
		m.clearLostBlocks(key, func(block int64) bool {
			_, requested := slices.BinarySearch(blocks, block)
			return requested && !missing[block]
		})
	}
	m.recordMissingBlocks(p.partition, p.file, p.layout, result.missing)
	for _, block := range blocks {
		waiters := m.repairWaiters[blockKey{key, block}]
		delete(m.repairWaiters, blockKey{key, block})
		for _, waiter := range waiters {
			waiter(result.err)
		}
	}
}

// Verification is what a check of the local disk found, before any repair from a holder.
type Verification struct {
	Bad []int64
	// RestoredCount counts the blocks that were rewritten from their mirror.
	RestoredCount int64
}

// VerifyAndRepair reads spans from the disk and repairs their bad blocks, whether or not those are known to
// be lost. It skips spans outside the file. The caller pins the file.
func (m *Manager) VerifyAndRepair(
	pool *WorkerPool, partition model.PartitionID, file model.TableFile, spans []table.Span, done func(Verification, error),
) {
	m.VerifySpans(pool, partition, file, spans, func(result Verification, err error) {
		if err != nil || len(result.Bad) == 0 {
			done(result, err)
			return
		}
		m.repairBlocksAnew(partition, file, result.Bad, func(err error) { done(result, err) })
	})
}

// VerifySpans is VerifyAndRepair without any request to a holder. The blocks of spans that it finds intact are no longer lost.
func (m *Manager) VerifySpans(
	pool *WorkerPool, partition model.PartitionID, file model.TableFile, spans []table.Span, done func(Verification, error),
) {
	var result Verification
	pool.Submit(func() error {
		layout, err := table.NewLayout(&file)
		for index := 0; index < len(spans) && err == nil; index++ {
			if layout.ContainsSpan(spans[index]) {
				var part Verification
				part.Bad, part.RestoredCount, err = m.Store.VerifyBlocks(partition, &file, spans[index])
				result = Verification{append(result.Bad, part.Bad...), result.RestoredCount + part.RestoredCount}
			}
		}
		slices.Sort(result.Bad)
		result.Bad = slices.Compact(result.Bad)
		return err
	}, func(err error) {
		if m.stats.RepairedBlockCount += result.RestoredCount; err == nil {
			m.clearLostBlocks(table.GetKey(partition, &file), func(block int64) bool {
				_, isBad := slices.BinarySearch(result.Bad, block)
				return !isBad && slices.ContainsFunc(spans, func(span table.Span) bool { return span.Contains(block) })
			})
		}
		done(result, err)
	})
}

// repairBlocksAnew is repairBlocks, except that only an attempt that starts after this call leaves a block lost.
// A running repair may give up on a holder that has returned since its last probe.
func (m *Manager) repairBlocksAnew(partition model.PartitionID, file model.TableFile, blocks []int64, done func(error)) {
	key := table.GetKey(partition, &file)
	joined := slices.DeleteFunc(slices.Clone(blocks), func(block int64) bool { return m.repairWaiters[blockKey{key, block}] == nil })
	m.repairBlocks(partition, file, blocks, func(err error) {
		lost := slices.DeleteFunc(joined, func(block int64) bool { return !m.isLost(blockKey{key, block}) })
		if err != nil || len(lost) == 0 {
			done(err)
		} else {
			m.repairBlocks(partition, file, lost, done)
		}
	})
}
