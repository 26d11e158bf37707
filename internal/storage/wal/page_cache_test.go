package wal

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func TestIncident37OneBadSectorInAFolioLosesNoIdentifier(t *testing.T) {
	// The frames and their copies share one folio.
	fs, records, frames, _ := buildSingleRecordFrames(t, 4)
	corruptSectors(t, fs, fault.ModeEIO, frames[1])
	records[1].Payload, records[1].Damaged = nil, true
	_, visited, replay := openLog(t, fs, Options{})
	requireRecords(t, records, visited)
	require.False(t, replay.UnidentifiedLoss)
}

func TestIncident38ReplayedFrameOfAFailedSyncIsDurable(t *testing.T) {
	for committedCount := range 2 {
		// The failed sync loses all sectors of the frame and its copy, or those that seed selects.
		for seed := range uint64(64) {
			disk := newDisk()
			log, _, _ := openLog(t, disk.FS(), smallOptions)
			require.NoError(t, log.Preallocate())
			var expected []Record
			for range committedCount {
				expected = append(expected, commitRecord(t, log, 10))
			}
			expected = append(expected, appendRecord(log, 60, 9000))
			disk.FailFileSync(1, fault.SyncFailure{Partial: seed > 0, Seed: seed})
			_, err := log.Sync()
			require.ErrorIs(t, err, syscall.EIO)
			disk.Crash()
			_, visited, _ := openLog(t, disk.FS(), smallOptions)
			requireRecords(t, expected, visited)

			require.NoError(t, disk.CutPower(fault.PowerCut{}))
			log, visited, _ = openLog(t, disk.FS(), smallOptions)
			requireRecords(t, expected, visited)
			_, damagedCount, err := log.Verify()
			require.NoError(t, err)
			require.Zero(t, damagedCount)
		}
	}
}

func TestIncident39VerifyReadsTheDevice(t *testing.T) {
	for _, mode := range fault.Modes {
		fs, _, frames, _ := buildSingleRecordFrames(t, 3)
		log, _, _ := openLog(t, fs, Options{})
		for i, sector := range []fault.Sector{{File: frames[0].name.getPath()}, {File: catalogPath}} {
			require.NoError(t, fault.DamageCachedSector(fs, sector, mode, 1))
			_, damagedCount, err := log.Verify()
			require.NoError(t, err)
			if mode != fault.ModeMisdirect || i == 0 { // The catalog's two sectors are equal.
				require.Equal(t, int64(i+1), damagedCount, mode)
			}
		}
	}
}

// runWithRetries runs a workload in which each call must succeed by its third attempt, and checks what is
// durable. It calls interrupt before each operation and resume after each failure, and counts the failures.
func runWithRetries(t *testing.T, disk *fault.Disk, interrupt func(operationIndex int), resume func()) (failureCount int) {
	log, _, _ := openLog(t, disk.FS(), smallOptions)
	model := newLogModel()
	commit := func(log *Log, model *logModel) error {
		if !log.HasPending() {
			model.records = append(model.records, appendRecord(log, 60, 20000))
		}
		return runSync(log, model)
	}
	for i, run := range []operation{
		commit, commit, runPreallocate, commit, commit, commit, commit, runReclaim, commit, commit, runPreallocate, runReclaim, commit, commit,
	} {
		interrupt(i)
		for attempt := 1; ; attempt++ {
			err := run(log, model)
			if err == nil {
				break
			}
			require.ErrorIs(t, err, ErrNoSpace)
			require.Less(t, attempt, 3)
			failureCount++
			resume()
		}
	}
	resume()
	require.NoError(t, log.Preallocate())
	require.True(t, log.HasSpace())
	require.NoError(t, disk.CutPower(fault.PowerCut{}))
	checkRecovery(t, disk, model)
	require.Empty(t, listTestFiles(t, disk.FS(), kindTemporary))
	return failureCount
}

func TestIncident41LogContinuesAfterASyncWithoutSpace(t *testing.T) {
	failureCount := 0
	for step := 1; step < 160; step++ {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			disk := newDisk()
			failureCount += runWithRetries(t, disk, func(operationIndex int) {
				if operationIndex == 0 {
					disk.FailFileSync(step, fault.SyncFailure{Files: "all", NoSpace: true, Partial: step%2 == 0, Seed: uint64(step)})
				}
			}, func() { disk.FailFileSync(0, fault.SyncFailure{Files: "all"}) })
		})
	}
	require.Greater(t, failureCount, 10)
}

func TestIncident43LogContinuesAfterDescriptorsRunOut(t *testing.T) {
	for _, denial := range []fault.Denial{{Descriptors: true}, {Paths: []string{directory}}} {
		failureCount := 0
		for step := range 14 {
			disk := newDisk()
			failureCount += runWithRetries(t, disk, func(operationIndex int) {
				if operationIndex == step {
					disk.SetDenial(denial)
				}
			}, func() { disk.SetDenial(fault.Denial{}) })
		}
		require.Greater(t, failureCount, 10)
	}
}
