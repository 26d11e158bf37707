package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// appendBatchAtSegmentEnd fills over three quarters of the active segment, and appends a batch of which only a part fits the rest.
func appendBatchAtSegmentEnd(t *testing.T, log *Log) []Record {
	require.NoError(t, log.Preallocate())
	records := []Record{commitRecord(t, log, 1)}
	for log.active.unallocated.countUsableSectors() > log.active.name.sectorCount/maxSkippedDivisor {
		records = append(records, commitRecord(t, log, 1))
	}
	for range log.active.name.sectorCount / 2 {
		records = append(records, appendRecord(log, 60, vfs.SectorSize))
	}
	return records
}

func requireRecordsAfterRestart(t *testing.T, fs vfs.FS, log *Log, expected []Record) {
	syncAll(t, log)
	require.NoError(t, log.Close())
	_, records, replay := openLog(t, fs, Options{})
	requireRecords(t, expected, records)
	requireReplay(t, Replay{LastLSN: LSN(len(expected))}, replay)
}

func TestBatchSkipsTheEndOfASegment(t *testing.T) {
	fs := vfs.NewMemory()
	log, _, _ := openLog(t, fs, Options{})
	records := appendBatchAtSegmentEnd(t, log)
	require.NoError(t, log.Preallocate())
	syncStep(t, log)
	require.Equal(t, LSN(len(records)), log.prepared)
	requireRecordsAfterRestart(t, fs, log, records)
}

func TestLaterRecordsShareTheFrameOfASplitBatch(t *testing.T) {
	fs := vfs.NewMemory()
	log, _, _ := openLog(t, fs, Options{})
	records := appendBatchAtSegmentEnd(t, log)
	committed := log.prepared
	syncStep(t, log)
	require.Greater(t, log.prepared, committed, "a log that lacks a spare uses every sector")
	require.Less(t, log.prepared, LSN(len(records)))
	records = append(records, appendRecord(log, 60, 100))
	syncStep(t, log)
	require.Equal(t, LSN(len(records)), log.prepared)
	requireRecordsAfterRestart(t, fs, log, records)
}
