package consensus

import (
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func restartStorage(t *testing.T, disk *fault.Disk) storage {
	require.NoError(t, disk.CutPower(fault.PowerCut{}))
	s, _, err := loadStorage(disk.FS())
	require.NoError(t, err)
	return s
}

func appendEntry(s storage, term, index uint64) error {
	s.state.term.Store(max(term, s.state.term.Load()))
	return s.log.StoreLog(&raft.Log{Term: term, Index: index})
}

// createValidDisk returns a disk whose log ends with an uncommitted entry of term 3 at index 3.
func createValidDisk(t *testing.T) *fault.Disk {
	disk := newDisk()
	s := restartStorage(t, disk)
	require.NoError(t, s.state.update(func(state *memberState) { state.Disk = diskValid }))
	require.NoError(t, appendEntry(s, 2, 2))
	require.NoError(t, appendEntry(s, 3, 3))
	return disk
}

func writeLocalSnapshot(s storage, term, index uint64) error {
	sink, err := s.snapshots.Create(raft.SnapshotVersionMax, index, term, raft.Configuration{}, 0, nil)
	if err != nil {
		return err
	}
	return sink.Close()
}

type storageStep func(storage) error

func newAppendStep(term, index uint64) storageStep {
	return func(s storage) error { return appendEntry(s, term, index) }
}

// shortRuns follow createValidDisk. They end before the first periodic update of LogEnd.
var shortRuns = map[string][]storageStep{
	"one append":                   {newAppendStep(3, 4)},
	"overwrite with an older term": {newAppendStep(2, 3), newAppendStep(4, 4)},
	"append before a snapshot": {
		newAppendStep(3, 4), newAppendStep(3, 5), func(s storage) error { return writeLocalSnapshot(s, 3, 4) },
	},
	"append after a snapshot": {
		newAppendStep(3, 4), func(s storage) error { return writeLocalSnapshot(s, 3, 4) }, newAppendStep(3, 5),
	},
}

func runSteps(s storage, steps []storageStep) error {
	for _, step := range steps {
		if err := step(s); err != nil {
			return err
		}
	}
	return nil
}

func TestIncident45LogFromBeforeAShortRunIsRecognised(t *testing.T) {
	for description, steps := range shortRuns {
		t.Run(description, func(t *testing.T) {
			disk := createValidDisk(t)
			olderLog, err := vfs.ReadFile(disk.FS(), logFileName)
			require.NoError(t, err)
			s := restartStorage(t, disk)
			require.NoError(t, runSteps(s, steps))
			currentLog, err := vfs.ReadFile(disk.FS(), logFileName)
			require.NoError(t, err)

			require.NoError(t, vfs.WriteAtomic(disk.FS(), logFileName, olderLog))
			for range 2 {
				require.Equal(t, diskIncomplete, restartStorage(t, disk).state.getSaved().Disk)
			}

			require.NoError(t, vfs.WriteAtomic(disk.FS(), logFileName, currentLog))
			restored := restartStorage(t, disk)
			require.Equal(t, diskValid, restored.state.getSaved().Disk)
			require.Equal(t, s.log.getLast(), restored.log.getLast())
		})
	}
}

func TestCrashInAShortRunIsNotTakenForAnOlderLog(t *testing.T) {
	for description, steps := range shortRuns {
		for failingMutation, isComplete := 1, false; !isComplete; failingMutation++ {
			disk := createValidDisk(t)
			disk.Crash()
			disk.FailFromMutation(failingMutation)
			s, _, err := loadStorage(disk.FS())
			isComplete = err == nil && runSteps(s, steps) == nil
			require.NoError(t, disk.CutPower(fault.PowerCut{Torn: true, Seed: uint64(failingMutation)}))
			state := restartStorage(t, disk).state.getSaved()
			require.Equal(t, diskValid, state.Disk, "%s, failure from mutation %d", description, failingMutation)
			require.Zero(t, state.Floor, "%s, failure from mutation %d", description, failingMutation)
		}
	}
}
