package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func loadStorage(fileSystem vfs.FS) (storage, snapshot, error) {
	config := Config{ClusterID: "test", Name: "m0", Members: []string{"m0"}, FS: fileSystem, Logger: slog.New(slog.DiscardHandler)}
	s, err := openStorage(config, func(error) {})
	if err != nil {
		return storage{}, snapshot{}, err
	}
	value, err := s.load(config)
	return s, value, err
}

// storageModel applies random operations to a storage, and holds the entries that they should leave.
type storageModel struct {
	storage
	disk *fault.Disk
	// entries starts at index 2.
	entries []*raft.Log
	term    uint64
}

func newStorageModel(t *rapid.T) *storageModel {
	model := &storageModel{disk: newDisk(), term: 1}
	model.reload(t)
	require.NoError(t, model.state.update(func(state *memberState) { state.Disk = diskValid }))
	for range rapid.IntRange(0, 8).Draw(t, "operationCount") {
		expected, err := model.mutate(t)
		require.NoError(t, err)
		model.entries = expected
	}
	return model
}

func getSnapshotData(index uint64) []byte { return bytes.Repeat([]byte{byte(index)}, 5000) }

func (m *storageModel) reload(t *rapid.T) {
	var value snapshot
	var err error
	m.storage, value, err = loadStorage(m.disk.FS())
	require.NoError(t, err)
	if value.position.Index > 0 {
		require.Equal(t, getSnapshotData(value.position.Index), value.data)
	}
}

// mutate compacts, appends or overwrites a suffix, and returns the entries that a success leaves.
func (m *storageModel) mutate(t *rapid.T) ([]*raft.Log, error) {
	base, last := m.snapshots.getPosition().Index, m.log.getLast().Index
	if last > base && rapid.IntRange(0, 3).Draw(t, "operation") == 0 {
		index := rapid.Uint64Range(base+1, last).Draw(t, "snapshotIndex")
		if err := m.snapshots.write(snapshot{position: getPosition(m.entries[index-2]), data: getSnapshotData(index)}); err != nil {
			return m.entries, err
		}
		return m.entries, m.log.DeleteRange(m.log.getFirst().Index, index)
	}
	m.term++
	m.state.term.Store(m.term)
	first := last + 1 - rapid.Uint64Range(0, last-base).Draw(t, "overwriteCount")
	expected := slices.Clone(m.entries[:first-2])
	for offset, size := range rapid.SliceOfN(rapid.IntRange(0, 9000), 1, 3).Draw(t, "sizes") {
		expected = append(expected, &raft.Log{
			Term: m.term, Index: first + uint64(offset), Data: bytes.Repeat([]byte{byte(m.term)}, size), Extensions: []byte{1},
		})
	}
	if first <= last {
		require.NoError(t, m.log.DeleteRange(first, last))
	}
	return expected, m.log.StoreLogs(expected[first-2:])
}

func getLastPosition(entries []*raft.Log) position {
	if len(entries) == 0 {
		return initialPosition
	}
	return getPosition(entries[len(entries)-1])
}

// holds reports whether the snapshot and the log together hold exactly expected.
func (m *storageModel) holds(expected []*raft.Log) bool {
	base := m.snapshots.getPosition().Index
	actual := m.log.entries[base+1-m.log.getFirst().Index:]
	return m.log.getLast() == getLastPosition(expected) && bytes.Equal(encodeEntries(expected[base-1:]), encodeEntries(actual))
}

func (m *storageModel) requireNoLoss(t *rapid.T) {
	require.Equal(t, diskValid, m.state.getSaved().Disk)
	require.Zero(t, m.state.getSaved().Floor)
}

func (m *storageModel) cutPower(t *rapid.T) {
	require.NoError(t, m.disk.CutPower(fault.PowerCut{Torn: true, Seed: rapid.Uint64().Draw(t, "tearSeed")}))
}

func (m *storageModel) corrupt(t *rapid.T, sectorCount int) {
	_, err := m.disk.Corrupt(fault.Corruption{
		Sectors: sectorCount, Mode: rapid.SampledFrom(fault.Modes).Draw(t, "mode"), Seed: rapid.Uint64().Draw(t, "seed"),
	})
	require.NoError(t, err)
}

func TestInterruptedWriteIsAtomicAndIsNotDamage(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		model := newStorageModel(t)
		for range 4 {
			model.disk.FailFromMutation(rapid.IntRange(1, 12).Draw(t, "failingStep"))
			expected, err := model.mutate(t)
			if rapid.Bool().Draw(t, "isPowerCut") {
				model.cutPower(t)
			} else {
				model.disk.Crash()
			}
			model.reload(t)
			if err == nil || model.holds(expected) {
				model.entries = expected
			}
			require.True(t, model.holds(model.entries))
			if rapid.Bool().Draw(t, "isSecondPowerCut") { // whatever a restart has read is durable
				model.cutPower(t)
				model.reload(t)
				require.True(t, model.holds(model.entries))
			}
			model.requireNoLoss(t)
		}
	})
}

func TestOneBadSectorAfterAPowerCutLosesNothing(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		model := newStorageModel(t)
		model.cutPower(t)
		model.corrupt(t, 1)
		model.reload(t)
		require.True(t, model.holds(model.entries))
		model.requireNoLoss(t)
	})
}

func TestDamageIsNeverTakenForTheEndOfTheLog(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		model := newStorageModel(t)
		model.disk.Crash()
		model.corrupt(t, rapid.IntRange(2, 12).Draw(t, "sectorCount"))
		model.reload(t)
		state := model.state.getSaved()
		isDistrusted := state.Disk == diskStale || state.Disk == diskIncomplete
		require.True(t, model.holds(model.entries) || isDistrusted || state.Floor == getLastPosition(model.entries),
			"log ends at %v with floor %v, expected %v", model.log.getLast(), state.Floor, getLastPosition(model.entries))
	})
}

func TestTermAndVoteAreDurableOnceUsed(t *testing.T) {
	disk := newDisk()
	restart := func() storage {
		require.NoError(t, disk.CutPower(fault.PowerCut{}))
		s, _, err := loadStorage(disk.FS())
		require.NoError(t, err)
		return s
	}
	s := restart()
	require.NoError(t, s.state.SetUint64([]byte(currentTermKey), 5))
	require.NoError(t, s.state.SetUint64([]byte("LastVoteTerm"), 5))
	require.NoError(t, s.state.Set([]byte("LastVoteCand"), []byte("m1")))
	s = restart()
	require.Equal(t, []any{uint64(5), uint64(5), "m1"}, []any{s.state.term.Load(), s.state.getSaved().VoteTerm, s.state.getSaved().Vote})
	require.NoError(t, s.state.SetUint64([]byte(currentTermKey), 7))
	require.NoError(t, s.log.StoreLog(&raft.Log{Term: 6, Index: 2}))
	require.Equal(t, uint64(7), restart().state.term.Load())
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	fileSystem := vfs.NewMemory()
	require.NoError(t, fileSystem.MakeDirectory(directoryName))
	file := frameFile{name: logFileName, header: fileHeader{commonHeader: commonHeader{Version: formatVersion + 1}}}
	require.NoError(t, vfs.WriteAtomic(fileSystem, logFileName, file.encodeHeader(0)))
	_, _, err := loadStorage(fileSystem)
	require.ErrorContains(t, err, "format version is 3, expected 1 to 2")
}

// FuzzLoadLog puts payload behind valid checksums, and overwrites part of the file with patch.
func FuzzLoadLog(f *testing.F) {
	payload := encodeEntries([]*raft.Log{{Term: 2, Index: 2, Data: []byte("command")}, {Term: 2, Index: 3}})
	f.Add(payload, []byte{}, uint16(0))
	f.Add(payload[:30], []byte{1}, uint16(firstFrameOffset))
	f.Fuzz(func(t *testing.T, payload, patch []byte, patchOffset uint16) {
		fileSystem := vfs.NewMemory()
		require.NoError(t, fileSystem.MakeDirectory(directoryName))
		writer, err := createFrameFile(fileSystem, logFileName, 0, initialPosition, initialPosition)
		require.NoError(t, err)
		require.NoError(t, errors.Join(writer.writeFrame(payload), writer.commit()))
		file, err := fileSystem.Open(logFileName)
		require.NoError(t, err)
		_, err = file.WriteAt(patch, int64(patchOffset))
		require.NoError(t, err)
		if s, _, err := loadStorage(fileSystem); err == nil && len(s.log.entries) > 1 {
			require.Equal(t, payload, encodeEntries(s.log.entries[1:]))
		}
	})
}

func FuzzReadMessage(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, writeMessage(&seed, peerStatus{Disk: diskValid, Term: 3}))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := bytes.NewReader(data)
		if readMessage(reader, &peerStatus{}) == nil {
			require.Equal(t, len(data)-2-int(binary.LittleEndian.Uint16(data)), reader.Len(), "bytes of the RPCs that follow")
		}
	})
}
