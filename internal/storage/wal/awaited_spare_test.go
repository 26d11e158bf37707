package wal

import (
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// A batch of largeBatchSize gives new segments the maximum size of defaultSizeOptions, which is four times as much.
const largeBatchSize = 2 << 20

var defaultSizeOptions = Options{MaxSize: 256 << 20}

// createHookFS calls beforeCreate before it creates a temporary file.
type createHookFS struct {
	vfs.FS
	beforeCreate func()
}

func (f *createHookFS) Create(path string) (vfs.File, error) {
	if f.beforeCreate != nil && strings.HasSuffix(path, string(kindTemporary)) {
		f.beforeCreate()
	}
	return f.FS.Create(path)
}

func appendLargeBatch(log *Log) (records []Record) {
	const valueSize = 64 << 10
	for range largeBatchSize / valueSize {
		records = append(records, appendRecord(log, 60, valueSize))
	}
	return records
}

func isSpareAwaited(log *Log) bool {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.awaitedSectorCount > 0
}

func requireOneSegmentForTheBatch(t *testing.T, fs vfs.FS) {
	segments := listTestFiles(t, fs, kindSegment)
	require.Len(t, segments, 1, "the commit has waited for a second spare")
	require.LessOrEqual(t, convertToBytes(segments[0].sectorCount), int64(largeBatchSize+backgroundWriteSize))
	require.Empty(t, listTestFiles(t, fs, kindTemporary))
}

func TestCommitCreatesNoLargerSegmentThanItNeeds(t *testing.T) {
	disk := newDisk()
	log, _, _ := openLog(t, disk.FS(), defaultSizeOptions)
	expected := appendLargeBatch(log)
	require.Equal(t, LSN(len(expected)), syncStep(t, log))
	requireOneSegmentForTheBatch(t, disk.FS())

	require.NoError(t, log.Preallocate())
	for _, spare := range log.spares {
		require.Greater(t, convertToBytes(spare.sectorCount), int64(3*largeBatchSize), "a spare that no commit awaits")
	}
}

func TestWaitingCommitEndsThePreallocation(t *testing.T) {
	disk := newDisk()
	fs := &createHookFS{FS: disk.FS()}
	log, _, _ := openLog(t, fs, defaultSizeOptions)
	log.peakBatchSectorCount = largeBatchSize / vfs.SectorSize
	expected, commitErr := appendLargeBatch(log), make(chan error)
	fs.beforeCreate = sync.OnceFunc(func() {
		go func() {
			_, err := log.Sync()
			commitErr <- err
		}()
		for !isSpareAwaited(log) {
			runtime.Gosched()
		}
	})
	require.NoError(t, log.Preallocate())
	require.NoError(t, <-commitErr)
	require.False(t, log.HasPending())
	require.True(t, log.NeedsPreallocation())
	requireOneSegmentForTheBatch(t, disk.FS())

	require.NoError(t, disk.CutPower(fault.PowerCut{}))
	_, records, _ := openLog(t, disk.FS(), defaultSizeOptions)
	requireRecords(t, expected, records)
}

func TestPowerCutWhileASpareIsShortenedLosesNothing(t *testing.T) {
	for step, isComplete := 1, false; !isComplete; step++ {
		disk, model := newDisk(), newLogModel()
		log, _, _ := openLog(t, disk.FS(), defaultSizeOptions)
		model.records = append(model.records, commitRecord(t, log, 100))
		model.prepared = 1
		model.records = append(model.records, appendRecord(log, 60, 600<<10))
		disk.FailFromMutation(step)
		isComplete = runSync(log, model) == nil
		require.NoError(t, disk.CutPower(fault.PowerCut{Torn: true, Seed: uint64(step)}))
		checkRecovery(t, disk, model)
		require.Empty(t, listTestFiles(t, disk.FS(), kindTemporary))
	}
}
