package wal

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func newDisk() *fault.Disk { return fault.NewDisk(func() time.Duration { return 0 }) }

// checkpoint is the arguments of a Reclaim.
type checkpoint struct {
	cut  LSN
	live []Record
}

// logModel is what a log may replay.
type logModel struct {
	// records holds every appended record that no successful Open has dropped. Index i is LSN i+1.
	records []Record
	// prepared is the highest LSN that Sync or Open has reported.
	prepared LSN
	// checkpoints is the last completed reclamation, followed by the interrupted ones.
	checkpoints []checkpoint
}

func newLogModel() *logModel { return &logModel{checkpoints: []checkpoint{{cut: 1}}} }

// checkReplay compares the result of Open with the model, and then makes it the only valid result.
func (m *logModel) checkReplay(t require.TestingT, visited []Record, replay Replay) {
	requireReplay(t, Replay{LastLSN: replay.LastLSN}, replay)
	require.GreaterOrEqual(t, replay.LastLSN, m.prepared)
	require.LessOrEqual(t, int(replay.LastLSN), len(m.records))
	m.records, m.prepared = m.records[:replay.LastLSN], replay.LastLSN
	found := m.checkpoints[0]
	for _, candidate := range m.checkpoints[1:] {
		if len(visited) > 0 && bytes.Equal(visited[0].Header, candidate.live[0].Header) {
			found = candidate
		}
	}
	m.checkpoints = []checkpoint{found}
	requireRecords(t, slices.Concat(found.live, m.records[found.cut-1:]), visited)
}

type operation func(log *Log, model *logModel) error

func runSync(log *Log, model *logModel) error {
	prepared, err := log.Sync()
	model.prepared = max(model.prepared, prepared)
	return err
}

func runPreallocate(log *Log, _ *logModel) error { return log.Preallocate() }

// runReclaim reclaims at the requested cut if there is one, and otherwise rewrites the whole log.
func runReclaim(log *Log, model *logModel) error {
	cut, needed := log.GetReclaimCut()
	if !needed {
		cut = log.Rotate()
	}
	for stepCount := 0; log.HasPending(); stepCount++ {
		if stepCount > 1000 {
			return errors.New("records are still pending after 1,000 commit steps")
		}
		if err := runSync(log, model); err != nil {
			return err
		}
	}
	attempt := checkpoint{cut, []Record{newRecord(60, 0), newRecord(60, 5000)}}
	model.checkpoints = append(model.checkpoints, attempt)
	if err := log.Reclaim(cut, attempt.live); err != nil {
		return err
	}
	model.checkpoints = []checkpoint{attempt}
	return nil
}

func generateOperation(t *rapid.T) operation {
	switch choice := rapid.IntRange(0, 11).Draw(t, "choice"); choice {
	case 9:
		return runPreallocate
	case 10:
		return runReclaim
	case 11:
		return runSync
	default:
		headerLength := rapid.SampledFrom([]int{60, 60, 60, 5000}).Draw(t, "headerLength")
		payloadLength := rapid.SampledFrom([]int{0, 300, 9000, 20000, 70000}).Draw(t, "payloadLength")
		return func(log *Log, model *logModel) error {
			model.records = append(model.records, appendRecord(log, headerLength, payloadLength))
			if choice%3 == 2 {
				return nil
			}
			return runSync(log, model)
		}
	}
}

// runProcess opens the log and runs operations until one fails. It reports whether all succeeded.
func runProcess(t require.TestingT, disk *fault.Disk, model *logModel, operations []operation) bool {
	var visited []Record
	options := Options{MaxSize: smallOptions.MaxSize, UsesStamps: model.prepared%2 == 1} // The runs mix both formats.
	log, replay, err := Open(disk.FS(), options, collectRecords(&visited))
	if err != nil {
		require.ErrorIs(t, err, syscall.EIO)
		return false
	}
	model.checkReplay(t, visited, replay)
	for _, run := range operations {
		if err := run(log, model); err != nil {
			require.ErrorIs(t, err, syscall.EIO)
			log.Append(nil, nil)
			_, err = log.Sync()
			require.ErrorIs(t, err, syscall.EIO, "the failure is permanent")
			return false
		}
	}
	return true
}

// checkRecovery checks that Open succeeds, and that its result is complete on disk and survives a power cut.
func checkRecovery(t require.TestingT, disk *fault.Disk, model *logModel) {
	require.True(t, runProcess(t, disk, model, nil))
	require.NoError(t, disk.CutPower(fault.PowerCut{}))
	log, visited, replay := openLog(t, disk.FS(), smallOptions)
	require.Equal(t, model.prepared, replay.LastLSN)
	model.checkReplay(t, visited, replay)
	_, damagedCount, err := log.Verify()
	require.NoError(t, err)
	require.Zero(t, damagedCount)
}

func TestPowerCutAtEveryStepLosesNoPreparedRecord(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		operations := rapid.SliceOfN(rapid.Custom(generateOperation), 4, 14).Draw(t, "operations")
		seed := rapid.Uint64().Draw(t, "seed")
		for step, isComplete := 1, false; !isComplete; step++ {
			disk, model := newDisk(), newLogModel()
			disk.FailFromMutation(step)
			isComplete = runProcess(t, disk, model, operations)
			require.NoError(t, disk.CutPower(fault.PowerCut{Torn: seed%4 != 0, Seed: seed + uint64(step)}))
			checkRecovery(t, disk, model)
		}
	})
}

func TestRepeatedFailuresLoseNoPreparedRecord(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		disk, model := newDisk(), newLogModel()
		for range 25 {
			// Small steps interrupt Open itself.
			step := rapid.IntRange(1, 40).Draw(t, "step")
			injections := []func(int){disk.FailFromMutation, disk.FailFromMutation, disk.FailSync, disk.FailWrite}
			injections[rapid.IntRange(0, len(injections)-1).Draw(t, "injection")](step)
			runProcess(t, disk, model, rapid.SliceOfN(rapid.Custom(generateOperation), 0, 20).Draw(t, "operations"))
			if rapid.Bool().Draw(t, "isProcessCrash") {
				disk.Crash()
			} else {
				require.NoError(t, disk.CutPower(fault.PowerCut{Torn: true, Seed: rapid.Uint64().Draw(t, "seed")}))
			}
		}
		checkRecovery(t, disk, model)
	})
}

func TestLyingDiskGivesAShorterLog(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		var now time.Duration
		disk := fault.NewDisk(func() time.Duration { now += time.Millisecond; return now })
		log, _, _ := openLog(t, disk.FS(), smallOptions)
		model := newLogModel()
		checkpoints := model.checkpoints
		for _, run := range rapid.SliceOfN(rapid.Custom(generateOperation), 1, 60).Draw(t, "operations") {
			require.NoError(t, run(log, model))
			if model.checkpoints[0].live != nil {
				checkpoints = append(checkpoints, model.checkpoints[0])
			}
		}
		lostTime := time.Duration(rapid.Int64Range(1, int64(now/time.Millisecond)).Draw(t, "lostMilliseconds")) * time.Millisecond
		require.NoError(t, disk.CutPower(fault.PowerCut{Torn: true, LoseSynced: lostTime, Seed: rapid.Uint64().Draw(t, "seed")}))
		model.prepared, model.checkpoints = 0, checkpoints
		checkRecovery(t, disk, model)
	})
}
