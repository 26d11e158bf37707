package wal

import (
	"bytes"
	"cmp"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// Options configures Open.
type Options struct {
	MaxSize    int64
	Expected   Expectation
	NewID      uint64
	AcceptLoss bool
	UsesStamps bool
}

// cloneRecords lets visit keep its records.
func cloneRecords(visit func(Record) error) func(Record) error {
	return func(record Record) error {
		record.Header, record.Payload = bytes.Clone(record.Header), bytes.Clone(record.Payload)
		return visit(record)
	}
}

// Open scans a log and opens it, unless that would accept a loss or a shortfall that options does not.
func Open(fs vfs.FS, options Options, visit func(Record) error) (*Log, Replay, error) {
	scan, err := ScanLog(fs, ScanOptions{Expected: options.Expected}, cloneRecords(visit))
	if err != nil {
		return nil, Replay{}, err
	}
	if loss := cmp.Or(scan.Loss, scan.Shortfall); loss != nil && !options.AcceptLoss {
		return nil, Replay{}, loss
	}
	scan.AcceptShortfall()
	log, err := scan.Open(OpenOptions{MaxSize: options.MaxSize, NewID: options.NewID})
	if err == nil && options.UsesStamps {
		log.EnableStamps()
	}
	return log, scan.Replay, err
}

// readAhead returns the Replay of Open, with concurrent reads and without a change.
func readAhead(fs vfs.FS, expected Expectation, visit func(Record) error) (Replay, error) {
	scan, err := ScanLog(fs, ScanOptions{Expected: expected, ReadAheadCount: 2}, cloneRecords(visit))
	if err != nil {
		return Replay{}, err
	}
	scan.AcceptShortfall()
	return scan.Replay, nil
}
