package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// maxBatchCost bounds a batch with several commands, and so the time for which it occupies a primary's event loop.
	maxBatchCost = 512 << 10
	// smallBatchCost replaces it while the primary has live traffic.
	smallBatchCost = 32 << 10
	// maxPendingSize bounds the memory of the segments with unsent commands.
	maxPendingSize = 256 << 20
	// wordOverhead approximates the memory of one word of a command besides its bytes.
	wordOverhead = 40
)

// ImportOptions describes an import.
type ImportOptions struct {
	Paths []string
	// Name distinguishes imports of the same content.
	Name      string
	AfterLoss model.LossPolicy
	// IsDryRun only checks the input.
	IsDryRun bool
	// ReportProgress is never called concurrently, and must not keep BadRecords.
	ReportProgress func(ImportResult)
}

// ImportResult describes an import, with the work of its earlier runs.
type ImportResult struct {
	IsComplete bool `json:"complete"`
	// KeyCount counts the keys of the input. Once the import is complete, it is the sum of the next three.
	KeyCount      int64 `json:"keys"`
	ImportedCount int64 `json:"imported"`
	ExistingCount int64 `json:"existing"`
	ExpiredCount  int64 `json:"expired"`
	// ResumedCount is the part of that sum that earlier runs have done.
	ResumedCount int64 `json:"resumed"`
	Size         int64 `json:"bytes"`
	CheckedSize  int64 `json:"-"`
	// BadRecords has the locations and errors of the first BadRecordCount records and files that prevent the import.
	BadRecordCount int64    `json:"bad_record_count"`
	BadRecords     []string `json:"bad_records"`
}

// GetDoneCount returns the number of keys that need no further work.
func (r *ImportResult) GetDoneCount() int64 {
	return r.ImportedCount + r.ExistingCount + r.ExpiredCount
}

// pendingSegment is the memory of one segment, which its commands share.
type pendingSegment struct {
	size         int64
	commandCount int
}

// partitionQueue holds the commands of one partition that follow progress, in order.
type partitionQueue struct {
	key      []byte
	progress model.ImportProgress
	commands []loadCommand
	// batchCost bounds the next batch, and so does commandLimit unless it is 0.
	batchCost, commandLimit int
	// isScheduled is set while the queue is in importer.ready, or a worker sends its batch.
	isScheduled bool
}

type importer struct {
	*Cluster
	ImportOptions
	job    model.Digest
	memory *semaphore.Weighted
	ready  chan *partitionQueue

	// mutex guards the fields below, the queues and their segments.
	mutex  sync.Mutex
	result ImportResult
	queues []partitionQueue
}

// Import creates each key of the input that does not exist. It imports nothing if a record is bad. A repetition with the same content
// and name applies only the records that no earlier run has applied. The result is nil if a path is invalid.
func Import(ctx context.Context, cluster *Cluster, options ImportOptions) (*ImportResult, error) {
	files, err := listInputFiles(options.Paths)
	if err != nil {
		return nil, fmt.Errorf("%w\nThis run has imported nothing", err)
	}
	i := &importer{Cluster: cluster, ImportOptions: options, result: ImportResult{BadRecords: []string{}}}
	for _, file := range files {
		i.result.Size += file.size
	}
	if err = i.checkFiles(ctx, files); err == nil && !options.IsDryRun {
		err = i.startJob(ctx, files)
	}
	if err != nil {
		return &i.result, fmt.Errorf("%w\nThis run has imported nothing", err)
	} else if options.IsDryRun {
		return &i.result, nil
	}
	if err = i.sendFiles(ctx, files); err == nil && i.result.GetDoneCount() != i.result.KeyCount {
		err = errors.New("the partitions have counted another number of keys than the input has")
	}
	if err != nil {
		return &i.result, fmt.Errorf("%w\nThe import is INCOMPLETE: at least %d of %d keys are done, and stay. The same command continues it",
			err, i.result.GetDoneCount(), i.result.KeyCount)
	}
	i.result.IsComplete = true
	return &i.result, nil
}

func (i *importer) updateResult(update func(*ImportResult)) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	update(&i.result)
	i.ReportProgress(i.result)
}

// startJob sorts files, derives the job from their contents, and reads its progress in each partition.
func (i *importer) startJob(ctx context.Context, files []*inputFile) error {
	slices.SortFunc(files, func(a, b *inputFile) int { return cmp.Compare(a.checksum, b.checksum) })
	identity := fmt.Appendf(nil, "%d %q", orderVersion, i.Name)
	for _, file := range files {
		identity = append(identity, file.checksum...)
	}
	i.job, i.queues = xxh3.Hash128(identity).Bytes(), make([]partitionQueue, i.KeyMap.PartitionCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(i.WorkerCount)
	for partition, key := range i.KeyMap.ListImportKeys() {
		i.queues[partition].key = key
		group.Go(func() error { return i.sendBatch(ctx, &i.queues[partition], nil) })
	}
	err := group.Wait()
	i.result.ResumedCount = i.result.GetDoneCount()
	return err
}

// sendBatch applies commands, unless an earlier attempt or another run has advanced the partition, and updates queue.progress.
func (i *importer) sendBatch(ctx context.Context, queue *partitionQueue, commands []loadCommand) error {
	previous := queue.progress
	batch := &model.Transaction{Protocol: 2, Commands: make([][][]byte, len(commands))}
	batch.Import = &model.ImportBatch{Job: i.job, Previous: previous.Sequence, AfterLoss: i.AfterLoss}
	for index := range commands {
		batch.Commands[index], batch.Import.Sequence = commands[index].words, commands[index].sequence
	}
	request := router.Request{Operation: wire.OperationTransaction, Key: queue.key, Value: model.Append(nil, batch)}
	response, err := i.executeRequest(ctx, request, router.ErrTryAgain, router.ErrUnknown, router.ErrUnavailable, router.ErrReadOnly)
	if err != nil {
		return err
	}
	progress := model.DecodeImportProgress(response.Value)
	if progress.Sequence < previous.Sequence || progress.Sequence == previous.Sequence && len(commands) > 0 {
		return fmt.Errorf("partition %d no longer has batches that it has acknowledged; see `salvor history` for an approved loss", commands[0].partition)
	}
	i.updateResult(func(result *ImportResult) {
		if queue.progress, queue.batchCost = progress, maxBatchCost; response.Overloaded {
			queue.batchCost = smallBatchCost
		}
		result.ImportedCount += int64(progress.ImportedCount - previous.ImportedCount)
		result.ExistingCount += int64(progress.ExistingCount - previous.ExistingCount)
		result.ExpiredCount += int64(progress.ExpiredCount - previous.ExpiredCount)
	})
	return nil
}

// sendFiles gives each partition one batch at a time, which has the commands that have gathered for it meanwhile.
func (i *importer) sendFiles(ctx context.Context, files []*inputFile) error {
	i.memory, i.ready = semaphore.NewWeighted(maxPendingSize), make(chan *partitionQueue, len(i.queues))
	group, ctx := errgroup.WithContext(ctx)
	finished := make(chan struct{})
	group.Go(func() error {
		defer close(finished)
		if err := processSegments(ctx, files, func(s *segment) func() error { return i.parseSegment(ctx, s) }); err != nil {
			return err
		}
		return i.memory.Acquire(ctx, maxPendingSize) // All of it is free once each command is applied.
	})
	for range i.WorkerCount {
		group.Go(func() error {
			for {
				select {
				case queue := <-i.ready:
					if err := i.advanceQueue(ctx, queue); err != nil {
						return err
					}
				case <-finished:
					return nil
				}
			}
		})
	}
	return group.Wait()
}

func (i *importer) parseSegment(ctx context.Context, s *segment) (enqueue func() error) {
	builder, failure := commandBuilder{keyMap: i.KeyMap, job: i.job, segment: s}, s.err
	pending := &pendingSegment{size: 2 * int64(len(s.data))} // The items of a line are copies.
	s.visitRecords(func(r *record, position int64, err error) {
		if err == nil {
			builder.addRecord(r)
			pending.size += int64(len(r.items)+4) * wordOverhead
		} else if failure == nil {
			failure = fmt.Errorf("%s has changed during the import: %w", s.formatLocation(position), err)
		}
	})
	pending.size = min(pending.size, maxPendingSize)
	return func() error {
		if failure != nil {
			return failure
		} else if err := i.memory.Acquire(ctx, pending.size); err != nil {
			return context.Cause(ctx)
		}
		i.mutex.Lock()
		defer i.mutex.Unlock()
		for _, next := range builder.commands {
			if queue := &i.queues[next.partition]; next.sequence > queue.progress.Sequence {
				next.segment, pending.commandCount = pending, pending.commandCount+1
				queue.commands = append(queue.commands, next)
				i.scheduleQueue(queue)
			}
		}
		if pending.commandCount == 0 {
			i.memory.Release(pending.size)
		}
		return nil
	}
}

func (i *importer) scheduleQueue(queue *partitionQueue) {
	if !queue.isScheduled && len(queue.commands) > 0 {
		queue.isScheduled = true
		i.ready <- queue
	}
}

// advanceQueue sends the next batch of queue, and removes the commands that its partition then has.
func (i *importer) advanceQueue(ctx context.Context, queue *partitionQueue) error {
	i.mutex.Lock()
	commands := queue.commands
	i.mutex.Unlock()
	count := 1
	for cost := commands[0].cost; count < len(commands) && count != queue.commandLimit && cost+commands[count].cost <= queue.batchCost; count++ {
		cost += commands[count].cost
	}
	switch err := i.sendBatch(ctx, queue, commands[:count]); {
	case errors.Is(err, router.ErrInvalid) && i.AfterLoss == model.LossRecreateDeleted && count > 1:
		// The entry also stores the values of the keys that the batch skips, whose sizes only the primary knows.
		queue.commandLimit = count / 2
	case err != nil:
		return err
	case count == queue.commandLimit:
		queue.commandLimit += 1 + count/2
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for ; len(queue.commands) > 0 && queue.commands[0].sequence <= queue.progress.Sequence; queue.commands = queue.commands[1:] {
		pending := queue.commands[0].segment
		if queue.commands[0], pending.commandCount = (loadCommand{}), pending.commandCount-1; pending.commandCount == 0 {
			i.memory.Release(pending.size)
		}
	}
	if queue.isScheduled = false; len(queue.commands) == 0 {
		queue.commands = nil
	}
	i.scheduleQueue(queue)
	return nil
}
