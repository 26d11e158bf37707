package transfer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Urgency is the purpose of a fetch.
type Urgency uint8

// Urgencies.
const (
	// Rebuild fills a new copy, within the budget.
	Rebuild Urgency = iota
	// LongCatchUp is a Rebuild of a returning copy that is far behind. A pause does not stop it.
	LongCatchUp
	// SecondCopy is a Rebuild for a partition that has one copy. It overtakes the others.
	SecondCopy
	// MergedTables ships the output of a large merge, within the budget. After maxShippingTime it becomes a Checkpoint.
	MergedTables
	// Checkpoint ships the files that a primary has just built.
	Checkpoint
	// CatchUp brings a returning copy up to date.
	CatchUp
	// Recovery makes a partition available. It has its own windows and workers.
	Recovery
)

func (u Urgency) isRebuild() bool { return u <= SecondCopy }

func (u Urgency) isShipping() bool { return u == MergedTables || u == Checkpoint }

const (
	// maxRunningFetchCount bounds the files of one fetch that are copied at once in the background. Fetches do not share
	// it, since one whose files no holder has any more runs until it is cancelled.
	maxRunningFetchCount = 8
	// MaxPassCount exceeds the height of any digest tree. A pass obtains at least one level, so only a disk
	// that does not return what was written needs more.
	MaxPassCount = 32
	// maxShippingTime bounds how long the budget delays the next merge of a partition.
	maxShippingTime = 15 * time.Second
)

// fetch is one call of Fetch.
type fetch struct {
	// files holds the files that are not yet complete.
	files []*fileFetch
	ended bool
	unpin func()
	done  func(error)
}

func (c *fetch) canStartFile() bool {
	runningCount := 0
	for _, f := range c.files {
		if f.state != fetchQueued {
			if runningCount++; runningCount == maxRunningFetchCount {
				return false
			}
		}
	}
	return true
}

// fileFetch copies one file for every fetch that needs it. Each pass finds the blocks that the local file
// lacks, and pulls them.
type fileFetch struct {
	key     table.FileKey
	file    model.TableFile
	layout  table.Layout
	source  model.NodeID
	urgency Urgency
	waiters []*fetch
	unpin   func()

	state     fetchState
	passCount int
	pull      *pull
	missing   []int64
}

// Fetch copies the blocks of manifest that this node lacks, from source first and then from any holder. It
// retries until it is done or cancelled, and fails only if the local disk does. It leaves a block missing
// only if a holder of the complete file reports that block as damaged and no reachable holder supplies it;
// GetLostBlocks then lists the block. After cancel, done is not called.
func (m *Manager) Fetch(
	partition model.PartitionID, manifest *model.Manifest, source model.NodeID, urgency Urgency, done func(error),
) (cancel func()) {
	manifest = ReplaceNil(manifest)
	p := m.getPartition(partition)
	if p.runningFetchCount == 0 {
		p.finishTag = m.Scheduler.Inbound.GetTraffic().RebuildBytes + m.CountMissingBytes(partition, manifest)
	}
	call := &fetch{unpin: m.PinManifest(partition, manifest)}
	call.done = func(err error) {
		if !call.ended {
			p.keepFiles(manifest)
			m.endFetch(call)
			done(err)
		}
	}
	var err error
	for index := 0; index < len(manifest.Files) && err == nil; index++ {
		err = m.addFile(call, p, manifest.Files[index], source, urgency)
	}
	if err != nil || len(call.files) == 0 {
		m.RunLater(func() { call.done(err) })
	} else {
		m.startQueuedFetches(p)
	}
	if urgency == MergedTables {
		m.Host.RunAfter(maxShippingTime, func() { call.raiseUrgency(Checkpoint) })
	}
	return func() { m.endFetch(call) }
}

func (c *fetch) raiseUrgency(urgency Urgency) {
	for _, f := range c.files {
		if !c.ended && f.urgency < urgency {
			if f.urgency = urgency; f.pull != nil {
				f.pull.urgency = urgency
			}
		}
	}
}

func (m *Manager) addFile(call *fetch, p *partitionState, file model.TableFile, source model.NodeID, urgency Urgency) error {
	key := table.GetKey(p.id, &file)
	f := m.fileFetches[key]
	if f == nil {
		if !m.needsFetch(p.id, &file) {
			return nil
		}
		layout, err := table.NewLayout(&file)
		if err != nil {
			return err
		}
		f = &fileFetch{key: key, file: file, layout: layout, unpin: m.PinFiles(p.id, file)}
		m.fileFetches[key] = f
		p.queuedFetches = append(p.queuedFetches, f)
	}
	if len(f.waiters) == 0 || urgency > f.urgency {
		f.urgency = urgency
	}
	f.source = source
	if f.state == fetchPulling {
		f.pull.urgency = f.urgency
		m.assumeSource(f.pull, source)
	}
	f.waiters, call.files = append(f.waiters, call), append(call.files, f)
	return nil
}

// endFetch stops copying the files that only call needs.
func (m *Manager) endFetch(call *fetch) {
	if call.ended {
		return
	}
	call.ended = true
	for _, f := range call.files {
		f.waiters = slices.DeleteFunc(f.waiters, func(other *fetch) bool { return other == call })
		if len(f.waiters) > 0 {
			continue
		}
		switch f.state {
		case fetchPulling:
			m.stopPull(f.pull, nil)
		case fetchQueued:
			f.enterState(fetchEnded, nil)
			p := m.partitions[f.key.Partition]
			p.queuedFetches = slices.DeleteFunc(p.queuedFetches, func(other *fileFetch) bool { return other == f })
			delete(m.fileFetches, f.key)
			f.unpin()
		default: // The fetch ends when its disk operation returns.
		}
	}
	call.unpin()
}

func (m *Manager) startQueuedFetches(p *partitionState) {
	p.queuedFetches = slices.DeleteFunc(p.queuedFetches, func(f *fileFetch) bool {
		if f.urgency != Recovery && !slices.ContainsFunc(f.waiters, (*fetch).canStartFile) {
			return false
		}
		p.runningFetchCount++
		if m.Store.GetPresence(f.key) == wire.FileAbsent {
			p.unclaimed = append(p.unclaimed, f.key)
			m.pullSpans(f, []table.Span{{Count: f.layout.BlockCount}}, false)
		} else {
			m.startPass(f)
		}
		return true
	})
}

func (m *Manager) startPass(f *fileFetch) {
	f.enterState(fetchChecking, nil)
	var bad []int64
	m.getTransferPool(f.urgency == Recovery).Submit(func() (err error) {
		bad, _, err = m.Store.VerifyBlocks(f.key.Partition, &f.file, table.Span{Count: f.layout.BlockCount})
		return err
	}, func(err error) {
		missing := newBlockSet(f.missing)
		bad = slices.DeleteFunc(bad, func(block int64) bool { return missing[block] })
		f.passCount++
		if err == nil && f.passCount > MaxPassCount {
			err = fmt.Errorf("table %s has %d bad blocks after %d copies", f.key, len(bad), MaxPassCount)
		}
		if err != nil || len(f.waiters) == 0 {
			m.finishFileFetch(f, err)
			return
		}
		// The blocks below a bad page have not been checked.
		m.pullSpans(f, groupBlocks(bad), slices.ContainsFunc(bad, f.layout.IsPage))
	})
}

func (m *Manager) pullSpans(f *fileFetch, spans []table.Span, needsAnotherPass bool) {
	p := &pull{partition: f.key.Partition, file: f.file, layout: f.layout, urgency: f.urgency, persistent: true}
	p.finishTag = m.partitions[p.partition].finishTag
	p.done = func(result pullResult) {
		f.missing = append(f.missing, result.missing...)
		if result.isStopped {
			f.passCount, f.missing = 0, nil
		}
		switch {
		case result.err != nil || len(f.waiters) == 0:
			m.finishFileFetch(f, result.err)
		case needsAnotherPass || result.incomplete:
			m.startPass(f)
		default:
			m.completeFile(f)
		}
	}
	f.enterState(fetchPulling, p)
	m.assumeSource(p, f.source)
	m.maybeShareWithArchive(p)
	m.startPull(p, spans)
}

func (m *Manager) completeFile(f *fileFetch) {
	f.enterState(fetchCompleting, nil)
	pool := &m.completionPool
	if f.urgency == Recovery {
		pool = &m.urgentPool
	}
	pool.Submit(func() error {
		return m.Store.CompleteFile(f.key.Partition, &f.file)
	}, func(err error) {
		if errors.Is(err, table.ErrLostWrites) {
			m.startPass(f)
			return
		}
		if err != nil {
			m.finishFileFetch(f, err)
			return
		}
		delete(m.lostFiles, f.key)
		m.recordMissingBlocks(f.key.Partition, f.file, f.layout, f.missing)
		m.locateBlocks(m.lostFiles[f.key], func() {
			delete(m.partitions[f.key.Partition].unverified, f.key)
			m.finishFileFetch(f, nil)
		})
	})
}

func (m *Manager) finishFileFetch(f *fileFetch, err error) {
	f.enterState(fetchEnded, nil)
	p := m.partitions[f.key.Partition]
	delete(m.fileFetches, f.key)
	p.runningFetchCount--
	for _, call := range f.waiters {
		call.files = slices.DeleteFunc(call.files, func(other *fileFetch) bool { return other == f })
	}
	for _, call := range f.waiters {
		if err != nil || len(call.files) == 0 {
			call.done(err)
		}
	}
	f.unpin()
	m.startQueuedFetches(p)
}

func (f *fileFetch) getRemainingBytes() int64 {
	switch f.state {
	case fetchQueued:
		return f.layout.BlockCount * f.layout.BlockSize
	case fetchPulling:
		return f.pull.remainingBytes
	default:
		return 0
	}
}
