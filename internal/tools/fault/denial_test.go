package fault

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

func TestDenialFailsTheOperationsThatLinuxWould(t *testing.T) {
	for name, test := range map[string]struct {
		denial   Denial
		errno    syscall.Errno
		expected []string
	}{
		"file":        {Denial{Paths: []string{"d/a"}}, syscall.EACCES, []string{"open", "read device"}},
		"directory":   {Denial{Paths: []string{"d/"}}, syscall.EACCES, []string{"open", "create", "list", "sync directory", "remove"}},
		"root":        {Denial{Paths: []string{"."}}, syscall.EACCES, []string{"open", "create", "list", "sync directory", "remove"}},
		"sibling":     {Denial{Paths: []string{"d2", "d/a2"}}, syscall.EACCES, nil},
		"descriptors": {Denial{Descriptors: true}, syscall.EMFILE, []string{"open", "create", "list", "sync directory", "read device"}},
	} {
		t.Run(name, func(t *testing.T) {
			disk := newFrozenDisk()
			fileSystem := disk.FS()
			file := createDurable(t, fileSystem, "d/a", []byte{1})
			createDurable(t, fileSystem, "d/old", nil)
			disk.SetDenial(test.denial)
			getError := func(_ any, err error) error { return err }
			var denied []string
			for operation, err := range map[string]error{
				"open": getError(fileSystem.Open("d/a")), "create": getError(fileSystem.Create("d/b")), "list": getError(fileSystem.List("d")),
				"sync directory": fileSystem.SyncDirectory("d"), "remove": fileSystem.Remove("d/old"),
				"read": getError(file.ReadAt([]byte{0}, 0)), "read device": getError(file.ReadDeviceAt([]byte{0}, 0)),
				"write": writeAt(file, []byte{1}, 0), "sync": file.Sync(),
			} {
				if err != nil {
					require.ErrorIs(t, err, test.errno, operation)
					denied = append(denied, operation)
				}
			}
			require.ElementsMatch(t, test.expected, denied)
		})
	}
}

// exhaustedFS runs out of descriptors as soon as it has opened a file.
type exhaustedFS struct {
	vfs.FS
	disk *Disk
}

func (e exhaustedFS) Open(name string) (vfs.File, error) {
	defer e.disk.SetDenial(Denial{Descriptors: true})
	return e.FS.Open(name)
}

func TestIncident43ExhaustionIsNoCorruptionOfAMirroredFile(t *testing.T) {
	disk := newFrozenDisk()
	require.NoError(t, vfs.WriteMirrored(disk.FS(), "a", []byte("value")))
	_, _, err := vfs.ReadMirrored(exhaustedFS{disk.FS(), disk}, "a")
	require.ErrorIs(t, err, syscall.EMFILE)
	require.NotErrorIs(t, err, vfs.ErrCorrupt)
}

func TestIncident39MirroredFileIsReadFromTheDevice(t *testing.T) {
	for _, mode := range Modes {
		disk := newFrozenDisk()
		require.NoError(t, vfs.WriteMirrored(disk.FS(), "a", []byte("value")))
		require.NoError(t, DamageCachedSector(disk.FS(), Sector{"a", 0}, mode, 0))
		value, degraded, err := vfs.ReadMirrored(disk.FS(), "a")
		require.NoError(t, err)
		require.Equal(t, "value", string(value))
		require.True(t, degraded, mode)
	}
}
