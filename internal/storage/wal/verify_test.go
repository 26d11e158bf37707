package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// Verify runs a whole Verification.
func (l *Log) Verify() (checkedCount, damagedCount int64, err error) {
	verification := l.NewVerification()
	for isFinished := false; !isFinished; {
		isFinished, err = verification.Advance()
	}
	return verification.CheckedCount, verification.DamagedCount, err
}

// openLargeLog returns a log whose segment and side file each need several steps.
func openLargeLog(t *testing.T) (fs vfs.FS, log *Log, records []Record) {
	fs = newDisk().FS()
	log, _, _ = openLog(t, fs, Options{MaxSize: 64 << 20})
	for index := range 64 {
		if records = append(records, commitRecord(t, log, 32<<10)); index == 31 {
			require.NoError(t, log.Reclaim(log.Rotate(), records))
		}
	}
	return fs, log, records
}

func TestVerificationReadsBoundedSteps(t *testing.T) {
	_, log, records := openLargeLog(t)
	verification := log.NewVerification()
	for isFinished := false; !isFinished; {
		checkedCount := verification.CheckedCount
		var err error
		isFinished, err = verification.Advance()
		require.NoError(t, err)
		require.LessOrEqual(t, verification.CheckedCount-max(checkedCount, 1), int64(verificationStepSectorCount))
	}
	require.Greater(t, verification.CheckedCount*vfs.SectorSize, int64(len(records)*len(records[0].Payload)))
	require.Zero(t, verification.DamagedCount)
}

func TestVerificationReadsTheRecordsThatAReclamationHasMoved(t *testing.T) {
	for stepCount := 1; ; stepCount++ {
		fs, log, records := openLargeLog(t)
		verification := log.NewVerification()
		for range stepCount {
			if isFinished, _ := verification.Advance(); isFinished {
				require.Greater(t, stepCount, 4)
				return
			}
		}
		require.NoError(t, log.Reclaim(log.Rotate(), records))
		writeSector(t, fs, sectorAddress{log.side.name, 1}, make([]byte, vfs.SectorSize))
		for isFinished := false; !isFinished; {
			var err error
			isFinished, err = verification.Advance()
			require.NoError(t, err)
		}
		require.EqualValues(t, 1, verification.DamagedCount, "reclamation after %d steps", stepCount)
	}
}
