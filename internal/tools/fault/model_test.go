package fault

import (
	"bytes"
	"io/fs"
	"maps"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

// modelState keeps a volatile and a durable copy of everything. Contents are immutable.
type modelState struct {
	time                          time.Duration
	volatileNames, durableNames   map[string]int
	volatileFiles, durableContent map[int][]byte
}

func (s modelState) clone() modelState {
	return modelState{
		s.time, maps.Clone(s.volatileNames), maps.Clone(s.durableNames), maps.Clone(s.volatileFiles), maps.Clone(s.durableContent),
	}
}

// diskUnderTest is the part of Disk that the model drives.
type diskUnderTest interface {
	FS() vfs.FS
	Crash()
	CutPower(PowerCut) error
}

// powerCutMachine applies each action to a disk and to the model.
type powerCutMachine struct {
	modelState
	history    []modelState // since the last power cut
	disk       diskUnderTest
	handles    map[int]vfs.File // by file ID; they stay open across renames and removes
	lastFileID int
}

var modelNames = []string{"a", "b", "c", "log/a", "log/b"}

func resizeContent(content []byte, size int) []byte {
	resized := make([]byte, size)
	copy(resized, content)
	return resized
}

func (m *powerCutMachine) drawHandle(t *rapid.T) (int, vfs.File) {
	if len(m.handles) == 0 {
		t.Skip("no open file")
	}
	id := rapid.SampledFrom(slices.Sorted(maps.Keys(m.handles))).Draw(t, "fileID")
	return id, m.handles[id]
}

func (m *powerCutMachine) drawExistingName(t *rapid.T) string {
	if len(m.volatileNames) == 0 {
		t.Skip("no file")
	}
	return rapid.SampledFrom(slices.Sorted(maps.Keys(m.volatileNames))).Draw(t, "name")
}

func drawOffset(t *rapid.T, label string) int {
	return rapid.IntRange(0, 3).Draw(t, label+"Sectors")*vfs.SectorSize + rapid.SampledFrom([]int{0, 1, 700}).Draw(t, label+"Bytes")
}

func (m *powerCutMachine) Create(t *rapid.T) {
	name := rapid.SampledFrom(modelNames).Draw(t, "name")
	file, err := m.disk.FS().Create(name)
	require.NoError(t, err)
	if m.volatileNames[name] == 0 {
		m.lastFileID++
		m.volatileNames[name] = m.lastFileID
	}
	id := m.volatileNames[name]
	if m.handles[id] != nil {
		require.NoError(t, m.handles[id].Close())
	}
	m.handles[id], m.volatileFiles[id] = file, nil
}

func (m *powerCutMachine) Write(t *rapid.T) {
	id, file := m.drawHandle(t)
	offset := drawOffset(t, "offset")
	data := bytes.Repeat([]byte{rapid.Byte().Draw(t, "value")}, 1+drawOffset(t, "length"))
	_, err := file.WriteAt(data, int64(offset))
	require.NoError(t, err)
	m.volatileFiles[id] = resizeContent(m.volatileFiles[id], max(len(m.volatileFiles[id]), offset+len(data)))
	copy(m.volatileFiles[id][offset:], data)
}

func (m *powerCutMachine) WriteAndSyncAll(t *rapid.T) {
	m.Write(t)
	for _, id := range slices.Sorted(maps.Keys(m.handles)) {
		m.syncFile(t, id)
	}
	m.syncDirectory(t, ".")
	m.syncDirectory(t, "log")
}

func (m *powerCutMachine) Truncate(t *rapid.T) {
	id, file := m.drawHandle(t)
	size := drawOffset(t, "size")
	require.NoError(t, file.Truncate(int64(size)))
	m.volatileFiles[id] = resizeContent(m.volatileFiles[id], size)
}

func (m *powerCutMachine) Sync(t *rapid.T) {
	id, _ := m.drawHandle(t)
	m.syncFile(t, id)
}

func (m *powerCutMachine) syncFile(t *rapid.T, id int) {
	require.NoError(t, m.handles[id].Sync())
	m.durableContent[id] = m.volatileFiles[id]
}

func (m *powerCutMachine) SyncDirectory(t *rapid.T) {
	m.syncDirectory(t, rapid.SampledFrom([]string{".", "log"}).Draw(t, "directory"))
}

func (m *powerCutMachine) syncDirectory(t *rapid.T, directory string) {
	require.NoError(t, m.disk.FS().SyncDirectory(directory))
	for _, name := range modelNames {
		if path.Dir(name) == directory {
			m.durableNames[name] = m.volatileNames[name]
		}
	}
}

func (m *powerCutMachine) Remove(t *rapid.T) {
	name := m.drawExistingName(t)
	require.NoError(t, m.disk.FS().Remove(name))
	delete(m.volatileNames, name)
}

func (m *powerCutMachine) Rename(t *rapid.T) {
	oldName := m.drawExistingName(t)
	newName := path.Join(path.Dir(oldName), rapid.SampledFrom([]string{"a", "b"}).Draw(t, "newBase"))
	require.NoError(t, m.disk.FS().Rename(oldName, newName))
	id := m.volatileNames[oldName]
	delete(m.volatileNames, oldName)
	m.volatileNames[newName] = id
}

func (m *powerCutMachine) AdvanceClock(t *rapid.T) {
	m.time += time.Duration(rapid.SampledFrom([]int{1, 2, 6, 16}).Draw(t, "seconds")) * time.Second
}

func (m *powerCutMachine) Crash(t *rapid.T) {
	m.disk.Crash()
	m.reopenFiles(t)
}

func (m *powerCutMachine) CutPower(t *rapid.T) {
	cut := PowerCut{
		Torn:       rapid.Bool().Draw(t, "torn"),
		LoseSynced: time.Duration(rapid.SampledFrom([]int{0, 0, 1, 3, 10}).Draw(t, "loseSeconds")) * time.Second,
		Seed:       rapid.Uint64().Draw(t, "seed"),
	}
	require.NoError(t, m.disk.CutPower(cut))
	past := m.history[0]
	for _, state := range m.history {
		if state.time <= m.time-cut.LoseSynced {
			past = state
		}
	}
	m.volatileNames, m.volatileFiles = map[string]int{}, map[int][]byte{}
	for name, id := range past.durableNames {
		if id == 0 {
			continue
		}
		m.volatileNames[name], m.volatileFiles[id] = id, past.durableContent[id]
		if cut.Torn {
			actual, err := vfs.ReadFile(m.disk.FS(), name)
			require.NoError(t, err)
			requireTornMixture(t, actual, past.durableContent[id], past.volatileFiles[id])
			m.volatileFiles[id] = actual
		}
	}
	m.durableNames, m.durableContent, m.history = maps.Clone(m.volatileNames), maps.Clone(m.volatileFiles), nil
	m.reopenFiles(t)
}

func requireTornMixture(t *rapid.T, actual, durable, volatile []byte) {
	size := len(actual)
	require.True(t, size == len(volatile) || len(durable) <= size && size <= max(len(durable), len(volatile)), "size %d", size)
	for start := 0; start < size; start += vfs.SectorSize {
		end := min(start+vfs.SectorSize, size)
		isDurable := bytes.Equal(actual[start:end], resizeContent(durable, size)[start:end])
		isVolatile := start < len(volatile) && bytes.Equal(actual[start:end], resizeContent(volatile, size)[start:end])
		require.True(t, isDurable || isVolatile, "sector at offset %d", start)
	}
}

// reopenFiles checks that the previous run's handles are unusable, and replaces them.
func (m *powerCutMachine) reopenFiles(t *rapid.T) {
	for _, file := range m.handles {
		_, err := file.WriteAt([]byte{1}, 0)
		require.Error(t, err)
		require.NoError(t, file.Close())
	}
	clear(m.handles)
	for name, id := range m.volatileNames {
		file, err := m.disk.FS().Open(name)
		require.NoError(t, err)
		m.handles[id] = file
	}
}

func (m *powerCutMachine) Check(t *rapid.T) {
	for _, name := range modelNames {
		actual, err := vfs.ReadFile(m.disk.FS(), name)
		if id := m.volatileNames[name]; id == 0 {
			require.ErrorIs(t, err, fs.ErrNotExist)
		} else {
			require.NoError(t, err)
			require.True(t, bytes.Equal(m.volatileFiles[id], actual), "content of %s", name)
		}
	}
	m.history = append(m.history, m.clone())
}

func runPowerCutMachine(t *rapid.T, newDisk func(now func() time.Duration) diskUnderTest) {
	m := &powerCutMachine{
		modelState: modelState{0, map[string]int{}, map[string]int{}, map[int][]byte{}, map[int][]byte{}},
		handles:    map[int]vfs.File{},
	}
	m.disk = newDisk(func() time.Duration { return m.time })
	require.NoError(t, m.disk.FS().MakeDirectory("log"))
	for range 3 {
		t.Repeat(rapid.StateMachineActions(m))
	}
	for _, file := range m.handles {
		require.NoError(t, file.Close())
	}
}

func TestPowerCutMatchesModelInMemory(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		runPowerCutMachine(t, func(now func() time.Duration) diskUnderTest { return NewDisk(now) })
	})
}

// osDisk runs the wrapper over the operating system, which reuses inode numbers, with a simulated clock.
type osDisk struct {
	t      *rapid.T
	device device
	now    func() time.Duration
	run    *faultFS
}

func (d *osDisk) FS() vfs.FS { return d.run }

func (d *osDisk) Crash() {
	if d.run != nil {
		require.NoError(d.t, d.run.stop())
	}
	var err error
	d.run, err = openFaultFS(d.device, d.now, func(operation, string) error { return nil }, func() {
		_, err := d.device.compactUndoLog(d.now())
		require.NoError(d.t, err)
	})
	require.NoError(d.t, err)
}

func (d *osDisk) CutPower(cut PowerCut) error {
	defer d.Crash()
	return d.device.cutPower(cut, d.now())
}

func TestPowerCutMatchesModelOnOS(t *testing.T) {
	t.Parallel()
	propertytest.Check(t, func(r *rapid.T) {
		runPowerCutMachine(r, func(now func() time.Duration) diskUnderTest {
			directory := t.TempDir()
			osDevice, err := openOSDevice(directory, t.TempDir())
			require.NoError(r, err)
			disk := &osDisk{t: r, device: osDevice, now: now}
			disk.Crash()
			r.Cleanup(func() { require.NoError(r, disk.run.stop()) })
			return disk
		})
	})
}
