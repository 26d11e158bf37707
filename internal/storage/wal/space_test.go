package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// fillDisk returns a log that has just found its disk full, and the log's records.
func fillDisk(t *testing.T) (*fault.Disk, *Log, []Record) {
	disk := newDisk()
	log, records, _ := openLog(t, disk.FS(), Options{MaxSize: 4 << 20})
	require.True(t, log.NeedsPreallocation())
	disk.SetFreeBytes(new(int64(300 << 10)))
	for log.Preallocate() == nil {
		require.True(t, log.HasSpace())
		require.False(t, log.NeedsPreallocation())
		records = append(records, commitRecord(t, log, 3000))
	}
	require.ErrorIs(t, log.Preallocate(), ErrNoSpace)
	require.False(t, log.HasSpace())
	disk.SetFreeBytes(new(int64(0)))
	return disk, log, records
}

func TestFullDiskLeavesAReserveAndRecovers(t *testing.T) {
	disk, log, expected := fillDisk(t)
	for range 10 {
		expected = append(expected, commitRecord(t, log, 0))
	}
	expected = append(expected, appendRecord(log, 60, 100<<10))
	_, err := log.Sync()
	require.ErrorIs(t, err, ErrNoSpace)

	disk.SetFreeBytes(nil)
	require.NoError(t, log.Preallocate())
	require.True(t, log.HasSpace())
	syncAll(t, log)
	require.NoError(t, disk.CutPower(fault.PowerCut{}))
	_, records, _ := openLog(t, disk.FS(), smallOptions)
	requireRecords(t, expected, records)
}

func TestRestartsOnAFullDiskKeepTheReserve(t *testing.T) {
	disk, _, expected := fillDisk(t)
	for range 10 {
		require.NoError(t, disk.CutPower(fault.PowerCut{}))
		log, records, _ := openLog(t, disk.FS(), smallOptions)
		requireRecords(t, expected, records)
		expected = append(expected, commitRecord(t, log, 0))
	}
}

func TestReclaimSustainsControlRecordsOnAFullDisk(t *testing.T) {
	disk, log, records := fillDisk(t)
	live := records[:3]
	for range 200 {
		if cut, needed := log.GetReclaimCut(); needed {
			// Another writer takes all the space that the log releases.
			disk.SetFreeBytes(new(int64(0)))
			require.NoError(t, log.Reclaim(cut, live))
			disk.SetFreeBytes(new(int64(0)))
		}
		records = append(records, commitRecord(t, log, 0))
		if err := log.Preallocate(); err != nil {
			require.ErrorIs(t, err, ErrNoSpace)
		}
	}
	require.NoError(t, disk.CutPower(fault.PowerCut{}))
	_, visited, _ := openLog(t, disk.FS(), smallOptions)
	requireRecords(t, append(live[:3:3], records[log.getCut()-1:]...), visited)
}

func TestPowerCutDuringReclaimOnAFullDiskLosesNothing(t *testing.T) {
	for step, isComplete := 1, false; !isComplete; step++ {
		disk, log, records := fillDisk(t)
		model := newLogModel()
		model.records, model.prepared = records, LSN(len(records))
		disk.FailFromMutation(step)
		err := runReclaim(log, model)
		require.NotErrorIs(t, err, ErrNoSpace)
		isComplete = err == nil
		require.NoError(t, disk.CutPower(fault.PowerCut{Torn: true, Seed: uint64(step)}))
		checkRecovery(t, disk, model)
	}
}

func TestSideFileThatDoesNotFitChangesNothing(t *testing.T) {
	disk, log, expected := fillDisk(t)
	cut, needed := log.GetReclaimCut()
	require.True(t, needed)
	require.ErrorIs(t, log.Reclaim(cut, []Record{newRecord(60, 1<<20)}), ErrNoSpace)
	expected = append(expected, commitRecord(t, log, 0))
	_, records, _ := openLog(t, disk.FS(), smallOptions)
	requireRecords(t, expected, records)
}

func TestSideFileOfFlushedRecordsIsReclaimedOnAFullDisk(t *testing.T) {
	disk := newDisk()
	log, records, _ := openLog(t, disk.FS(), Options{MaxSize: 4 << 20})
	for range 200 {
		records = append(records, commitRecord(t, log, 3000))
	}
	log.SetLiveSize(200 * 3000)
	log.SetSpaceLimit(4096) // It leaves no file for reuse.
	require.NoError(t, log.Reclaim(log.Rotate(), records))
	log.SetSpaceLimit(0)
	commitRecord(t, log, 0)
	disk.SetFreeBytes(new(int64(0)))
	require.ErrorIs(t, log.Preallocate(), ErrNoSpace)
	_, isNeeded := log.GetReclaimCut()
	require.False(t, isNeeded)

	for range 100 {
		log.SetLiveSize(0)
	}
	cut, isNeeded := log.GetReclaimCut()
	require.True(t, isNeeded)
	require.NoError(t, log.Reclaim(cut, records[:1]))
	require.True(t, log.HasSpace())
	log.SetSpaceLimit(4096)
	_, isNeeded = log.GetReclaimCut()
	require.False(t, isNeeded)
}
