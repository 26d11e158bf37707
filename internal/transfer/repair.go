package transfer

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
)

// maxRepairCount bounds the repairs of one block for one operation, in case the disk does not return what
// was written.
const maxRepairCount = 3

type blockKey struct {
	file  table.FileKey
	block int64
}

// runWithRepair runs work again after repairing each bad block that it reports. For a lost block, done
// receives an error that matches both ErrDamaged and *table.CorruptionError. The caller pins the files.
func (m *Manager) runWithRepair(pool *workerPool, work func() error, done func(error)) {
	var repairCounts map[blockKey]int
	var handleResult func(error)
	handleResult = func(err error) {
		corruption := table.AsCorruption(err)
		if corruption == nil {
			done(err)
			return
		}
		key := blockKey{table.GetKey(corruption.Partition, &corruption.File), corruption.Block}
		retry := func(err error) {
			switch {
			case err != nil:
				done(err)
			case m.isLost(key):
				done(fmt.Errorf("%w: %w", ErrDamaged, corruption))
			default:
				pool.submit(work, handleResult)
			}
		}
		if repairCounts == nil {
			repairCounts = map[blockKey]int{}
		}
		repairCounts[key]++
		switch {
		case m.isLost(key):
			retry(nil)
		case repairCounts[key] > maxRepairCount:
			done(fmt.Errorf("after %d repairs: %w", maxRepairCount, corruption))
		default:
			m.repairBlocks(corruption.Partition, corruption.File, []int64{key.block}, retry)
		}
	}
	pool.submit(work, handleResult)
}

// repairNewBlocks repairs, in the background, those of blocks that are not known to be lost.
func (m *Manager) repairNewBlocks(partition proto.PartitionID, file proto.TableFile, blocks []int64) {
	key := table.GetKey(partition, &file)
	blocks = slices.DeleteFunc(blocks, func(block int64) bool {
		_, repairing := m.repairWaiters[blockKey{key, block}]
		return repairing || m.isLost(blockKey{key, block})
	})
	if len(blocks) > 0 {
		m.repairBlocks(partition, file, blocks, func(err error) { logRepairFailure(key, err) })
	}
}

func logRepairFailure(key table.FileKey, err error) {
	if err != nil {
		slog.Warn("cannot repair table", "table", key, "error", err)
	}
}

// repairBlocks tries for a bounded time to replace blocks, which is ascending and not empty. Those
// that no holder supplies are recorded as lost. The error reports a local failure.
func (m *Manager) repairBlocks(partition proto.PartitionID, file proto.TableFile, blocks []int64, done func(error)) {
	layout, err := table.NewLayout(&file)
	if err != nil {
		m.runLater(func() { done(err) })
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
		unpin := m.pinFiles(partition, file)
		p := &pull{partition: partition, file: file, layout: layout, urgency: Recovery}
		p.done = func(result pullResult) { m.finishRepair(p, started, result, unpin) }
		m.startPull(p, groupBlocks(started))
	}
}

func (m *Manager) finishRepair(p *pull, blocks []int64, result pullResult, unpin func()) {
	key := table.GetKey(p.partition, &p.file)
	missing := newBlockSet(result.missing)
	if result.err == nil {
		m.clearLostBlocks(key, func(block int64) bool {
			_, requested := slices.BinarySearch(blocks, block)
			return requested && !missing[block]
		})
	}
	// Finding the keys of a missing data block may itself wait for the repair of a metadata block, so the
	// waiters of all other blocks are released first.
	var delayed, resolved []int64
	for _, block := range blocks {
		if missing[block] && !p.layout.AffectsAllKeys(block) {
			delayed = append(delayed, block)
		} else {
			resolved = append(resolved, block)
		}
	}
	m.recordMissingBlocks(p.partition, p.file, p.layout, result.missing, func() {
		m.releaseWaiters(key, delayed, result.err)
		unpin()
	})
	m.releaseWaiters(key, resolved, result.err)
}

func (m *Manager) releaseWaiters(key table.FileKey, blocks []int64, err error) {
	for _, block := range blocks {
		waiters := m.repairWaiters[blockKey{key, block}]
		delete(m.repairWaiters, blockKey{key, block})
		for _, waiter := range waiters {
			waiter(err)
		}
	}
}

// verification is what a check of the local disk found, before any repair from a holder.
type verification struct {
	bad []int64
	// restoredCount counts the blocks that were rewritten from their mirror.
	restoredCount int64
}

// verifyAndRepair reads spans from the disk and repairs their bad blocks, whether or not those are known to
// be lost. It skips spans outside the file. The caller pins the file.
func (m *Manager) verifyAndRepair(
	pool *workerPool, partition proto.PartitionID, file proto.TableFile, spans []table.Span, done func(verification, error),
) {
	var result verification
	pool.submit(func() error {
		layout, err := table.NewLayout(&file)
		for index := 0; index < len(spans) && err == nil; index++ {
			if layout.ContainsSpan(spans[index]) {
				var part verification
				part.bad, part.restoredCount, err = m.store.VerifyBlocks(partition, &file, spans[index])
				result = verification{append(result.bad, part.bad...), result.restoredCount + part.restoredCount}
			}
		}
		slices.Sort(result.bad)
		result.bad = slices.Compact(result.bad)
		return err
	}, func(err error) {
		if err == nil {
			m.clearLostBlocks(table.GetKey(partition, &file), func(block int64) bool {
				_, isBad := slices.BinarySearch(result.bad, block)
				return !isBad && slices.ContainsFunc(spans, func(span table.Span) bool { return span.Contains(block) })
			})
		}
		if err != nil || len(result.bad) == 0 {
			done(result, err)
			return
		}
		m.repairBlocksAnew(partition, file, result.bad, func(err error) { done(result, err) })
	})
}

// repairBlocksAnew is repairBlocks, except that only an attempt that starts after this call leaves a block lost.
// A running repair may give up on a holder that has returned since its last probe.
func (m *Manager) repairBlocksAnew(partition proto.PartitionID, file proto.TableFile, blocks []int64, done func(error)) {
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
