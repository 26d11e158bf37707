package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// ExportResult describes an export, with the work of its earlier runs.
type ExportResult struct {
	IsComplete bool `json:"complete"`
	// PartitionCount counts all partitions, FinishedCount those with a file, and ResumedCount those whose file is of an earlier run.
	PartitionCount int   `json:"partitions"`
	FinishedCount  int   `json:"exported_partitions"`
	ResumedCount   int   `json:"resumed_partitions"`
	KeyCount       int64 `json:"keys"`
	Size           int64 `json:"bytes"`
	// Limits is empty unless the credential has limits.
	Limits   string             `json:"limits,omitempty"`
	Failures []PartitionFailure `json:"failed"`
}

// PartitionFailure tells why a partition has no file.
type PartitionFailure struct {
	ID    model.PartitionID `json:"id"`
	Error string            `json:"error"`
}

var errSnapshotEnded = errors.New("the snapshot has ended, because the partition's server has changed")

type exporter struct {
	*Cluster
	directory      *exportDirectory
	reportProgress func(ExportResult)

	// mutex guards the fields below, and the calls of reportProgress. result includes the unfinished files.
	mutex    sync.Mutex
	result   ExportResult
	failures map[model.PartitionID]error
}

// Export writes each partition that path does not have yet. The result is nil if the export has not started.
func Export(ctx context.Context, cluster *Cluster, path string, format Format, reportProgress func(ExportResult)) (_ *ExportResult, err error) {
	expected := description{formatVersion, format, cluster.ID, cluster.KeyMap.PartitionCount, cluster.KeyMap.Hash, ""}
	if cluster.Limits != nil {
		expected.Limits = cluster.Limits.String()
	}
	directory, err := openExportDirectory(path, expected)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, directory.close()) }()
	e := &exporter{Cluster: cluster, directory: directory, reportProgress: reportProgress, failures: map[model.PartitionID]error{}}
	e.result = ExportResult{PartitionCount: expected.PartitionCount, ResumedCount: len(directory.finished), Limits: expected.Limits, Failures: []PartitionFailure{}}
	var pending []model.PartitionID
	for id := range model.PartitionID(expected.PartitionCount) {
		if partition, isFinished := directory.finished[id]; isFinished {
			e.addProgress(1, partition.KeyCount, partition.Size)
		} else {
			pending = append(pending, id)
		}
	}
	// Adjacent partitions share a primary.
	rand.Shuffle(len(pending), func(a, b int) { pending[a], pending[b] = pending[b], pending[a] })
	err = e.exportPartitions(ctx, slices.Clone(pending))
	slices.Sort(pending)
	for _, id := range pending {
		if _, isFinished := directory.finished[id]; !isFinished {
			e.result.Failures = append(e.result.Failures, PartitionFailure{id, cmp.Or(e.failures[id], errors.New("the export has stopped before it")).Error()})
		}
	}
	if count := len(e.result.Failures); count > 0 {
		err = errors.Join(err, fmt.Errorf("the export is incomplete: %d of %d partitions are missing; the same command continues it", count, expected.PartitionCount))
	} else if directory.progress != nil {
		err = directory.writeManifest()
	}
	e.result.IsComplete = err == nil
	return &e.result, err
}

func (e *exporter) addProgress(partitionCount int, keyCount, size int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.result.FinishedCount, e.result.KeyCount, e.result.Size = e.result.FinishedCount+partitionCount, e.result.KeyCount+keyCount, e.result.Size+size
	e.reportProgress(e.result)
}

// exportPartitions tries each of pending in turn, so that a dead one delays no other. It repeats those that may still succeed
// until none has for Wait, and returns only an error that concerns all partitions.
func (e *exporter) exportPartitions(ctx context.Context, pending []model.PartitionID) error {
	for deadline := (time.Time{}); ; pauseBeforeRetry(ctx) {
		var repeated []model.PartitionID
		group, groupCtx := errgroup.WithContext(ctx)
		group.SetLimit(e.WorkerCount)
		for _, id := range pending {
			group.Go(func() error {
				if groupCtx.Err() != nil {
					return nil
				}
				err := e.exportPartition(groupCtx, id)
				e.mutex.Lock()
				defer e.mutex.Unlock()
				switch e.failures[id] = err; {
				case errors.Is(err, router.ErrUnavailable) || errors.Is(err, errSnapshotEnded):
					repeated = append(repeated, id)
					e.ReportRetry(err)
				case !errors.Is(err, router.ErrDamaged) && !errors.Is(err, errIncompleteKey):
					return err
				}
				return nil
			})
		}
		if err := cmp.Or(group.Wait(), context.Cause(ctx)); err != nil {
			return err
		}
		if deadline.IsZero() || len(repeated) < len(pending) {
			deadline = time.Now().Add(e.Wait)
		}
		if pending = repeated; len(pending) == 0 || !time.Now().Before(deadline) {
			return nil
		}
	}
}

func (e *exporter) exportPartition(ctx context.Context, id model.PartitionID) error {
	partition := exportedPartition{ID: id}
	err := e.directory.writePartition(id, func(file *os.File) (exportedPartition, error) {
		err := e.copySnapshot(ctx, &partition, file)
		return partition, err
	})
	if err != nil {
		e.addProgress(0, -partition.KeyCount, -partition.Size)
	} else {
		e.addProgress(1, 0, 0)
	}
	return err
}

// recordWriter writes the records of one file.
type recordWriter struct {
	output io.Writer
	format Format
	chain  frameChain
	buffer []byte
	// keyCount and size cover what has been added and written.
	keyCount, size int64
}

func (w *recordWriter) Write(data []byte) (int, error) {
	w.size += int64(len(data))
	return w.output.Write(data)
}

func (w *recordWriter) addRecord(r *record) {
	if !r.hasMore {
		w.keyCount++
	}
	if w.format == FormatBinary {
		w.buffer = appendBinaryRecord(w.buffer, r)
	} else {
		w.buffer = appendJSONRecord(w.buffer, r)
	}
}

// flushRecords writes the added records, and with isLast the end of the file.
func (w *recordWriter) flushRecords(isLast bool) (err error) {
	payload := w.buffer
	if w.buffer = w.buffer[:0]; w.format != FormatBinary {
		_, err = w.Write(payload)
		return err
	}
	if w.size == 0 {
		_, err = io.WriteString(w, binaryMagic)
	}
	if err == nil && len(payload) > 0 {
		err = w.chain.writeFrame(w, payload)
	}
	if err == nil && isLast {
		err = w.chain.writeFrame(w, nil)
	}
	return err
}

// copySnapshot writes one snapshot of partition.ID to file, and fills the other fields of partition.
func (e *exporter) copySnapshot(ctx context.Context, partition *exportedPartition, file io.Writer) error {
	checksum := xxh3.New()
	writer := &recordWriter{output: io.MultiWriter(file, checksum), format: e.directory.Format}
	records := assembler{emit: writer.addRecord}
	var previous wire.ExportPage
	for query := (wire.ExportQuery{Snapshot: rand.Uint64()}); ; query.PageIndex++ {
		request := router.Request{Operation: wire.OperationExport, Partition: partition.ID, Value: model.Append(nil, &query)}
		response, err := e.executeRequest(ctx, request, router.ErrTryAgain)
		var page wire.ExportPage
		if err == nil && response.Found {
			err = model.Decode(response.Value, &page)
		}
		if err != nil {
			return err
		} else if !response.Found || query.PageIndex > 0 && (page.Position != previous.Position || page.StartHash != previous.NextHash) {
			return fmt.Errorf("partition %d: %w", partition.ID, errSnapshotEnded)
		}
		if err := errors.Join(records.addPage(&page), writer.flushRecords(page.IsLast)); err != nil {
			return err
		}
		e.addProgress(0, writer.keyCount-partition.KeyCount, writer.size-partition.Size)
		if previous, partition.KeyCount, partition.Size = page, writer.keyCount, writer.size; page.IsLast {
			partition.Ballot, partition.Decree, partition.Digest = page.Position.Ballot, page.Position.Decree, page.Position.Digest.String()
			partition.Losses, partition.Checksum = page.Losses, formatChecksum(checksum)
			return nil
		}
	}
}

func formatChecksum(checksum *xxh3.Hasher) string {
	return model.Digest(checksum.Sum128().Bytes()).String()
}
