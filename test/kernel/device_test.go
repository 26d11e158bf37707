package kernel

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	// imageSize is the size of a sparse file.
	imageSize        = 4 << 30
	conditionTimeout = 60 * time.Second
	pollInterval     = 20 * time.Millisecond
)

// device is a mounted file system on a loop device whose faults the test chooses.
type device struct {
	t *testing.T
	// directory holds the image, and the files that control its server.
	directory                  string
	fileSystemType, mountPoint string
	// extraOptions is appended to the options of the next mount.
	extraOptions string
}

func runProgram(t *testing.T, arguments ...string) {
	t.Helper()
	output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput()
	require.NoError(t, err, "%v: %s", arguments, output)
}

// mountDevice creates a file system, and mounts it at mountPoint until the test ends.
func mountDevice(t *testing.T, fileSystemType, mountPoint string) *device {
	d := &device{t: t, directory: t.TempDir(), fileSystemType: fileSystemType, mountPoint: mountPoint}
	for name, size := range map[string]int64{imageName: imageSize, badSectorsName: imageSize / vfs.SectorSize} {
		require.NoError(t, os.WriteFile(d.getPath(name), nil, 0o600))
		require.NoError(t, os.Truncate(d.getPath(name), size))
	}
	options := map[string][]string{"ext4": {"-b", "4096", "-J", "size=16"}, "xfs": {"-b", "size=4096"}}[fileSystemType]
	runProgram(t, append([]string{"mkfs." + fileSystemType, "-q", d.getPath(imageName)}, options...)...)
	require.NoError(t, os.Mkdir(d.getPath(mountPointName), 0o700))
	require.NoError(t, os.MkdirAll(mountPoint, 0o700))
	d.startServer()
	d.mountFileSystem()
	t.Cleanup(d.unmountFileSystem)
	return d
}

func (d *device) getPath(name string) string { return filepath.Join(d.directory, name) }

// startServer mounts the FUSE file system, and starts its server as a separate process outside this mount namespace.
// The last process to leave the namespace unmounts every device and waits for that I/O before its descriptors
// close. If it held a FUSE connection, it would wait for itself, and no signal could end it.
func (d *device) startServer() {
	connection, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	require.NoError(d.t, err)
	defer connection.Close()
	options := fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", connection.Fd())
	require.NoError(d.t, unix.Mount("image", d.getPath(mountPointName), "fuse", 0, options))
	executable, err := os.Executable()
	require.NoError(d.t, err)
	server := exec.Command("nsenter", "--mount="+os.Getenv(namespaceVariable), executable)
	server.Env, server.Stderr = append(os.Environ(), serverVariable+"="+d.directory), os.Stderr
	server.ExtraFiles = []*os.File{connection}
	input, err := server.StdinPipe()
	require.NoError(d.t, err)
	output, err := server.StdoutPipe()
	require.NoError(d.t, err)
	require.NoError(d.t, server.Start())
	d.t.Cleanup(func() {
		assert.NoError(d.t, unix.Unmount(d.getPath(mountPointName), unix.MNT_DETACH))
		assert.NoError(d.t, input.Close())
		assert.NoError(d.t, server.Wait())
	})
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(d.t, err, "the FUSE server did not start")
}

// mountFileSystem attaches a free loop device, which detaches itself at unmount.
func (d *device) mountFileSystem() {
	options := map[string]string{"ext4": "loop,noinit_itable", "xfs": "loop"}[d.fileSystemType] + d.extraOptions
	runProgram(d.t, "mount", "--no-mtab", "-t", d.fileSystemType, "-o", options, d.getPath(mountPointName+"/"+imageName), d.mountPoint)
}

// unmountFileSystem retries, because a child of a parallel test holds this process's descriptors until its exec.
func (d *device) unmountFileSystem() {
	require.EventuallyWithT(d.t, func(t *assert.CollectT) { assert.NoError(t, unix.Unmount(d.mountPoint, 0)) }, conditionTimeout, pollInterval)
}

// remountFileSystem empties the page cache. No file may be open.
func (d *device) remountFileSystem() {
	d.unmountFileSystem()
	d.mountFileSystem()
}

func (d *device) evictFile(name string) {
	file, err := os.Open(filepath.Join(d.mountPoint, name))
	require.NoError(d.t, err)
	defer file.Close()
	require.NoError(d.t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// mapFile maps every page of a file, as a backup agent may. The kernel ignores advice to evict such pages.
func (d *device) mapFile(name string) (unmap func()) {
	file, err := os.Open(filepath.Join(d.mountPoint, name))
	require.NoError(d.t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(d.t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
	require.NoError(d.t, err)
	unmap = sync.OnceFunc(func() { assert.NoError(d.t, unix.Munmap(mapping)) })
	d.t.Cleanup(unmap)
	return unmap
}

// findSector returns the index in the image of the sector at offset of a synced file.
func (d *device) findSector(name string, offset int64) int64 {
	const fibmapRequest = 1
	file, err := os.Open(filepath.Join(d.mountPoint, name))
	require.NoError(d.t, err)
	defer file.Close()
	block := int32(offset / vfs.SectorSize)
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fibmapRequest, uintptr(unsafe.Pointer(&block)))
	require.Zero(d.t, errno)
	require.Positive(d.t, block, "offset %d of %s has no block", offset, name)
	return int64(block)
}

// damageSector makes the device fail reads of the sector at offset of a file, until it is written.
func (d *device) damageSector(name string, offset int64) {
	badSectors, err := os.OpenFile(d.getPath(badSectorsName), os.O_WRONLY, 0)
	require.NoError(d.t, err)
	defer badSectors.Close()
	_, err = badSectors.WriteAt([]byte{1}, d.findSector(name, offset))
	require.NoError(d.t, err)
}

// failWrites makes the device fail each write that contains content, until acceptWrites.
func (d *device) failWrites(content []byte, errno syscall.Errno) {
	encoded, err := json.Marshal(writeFault{Content: content, Errno: errno})
	require.NoError(d.t, err)
	require.NoError(d.t, os.WriteFile(d.getPath(writeFaultName), encoded, 0o600))
}

func (d *device) waitForFailedWrite() {
	require.Eventually(d.t, func() bool { return os.Remove(d.getPath(failedWriteName)) == nil }, conditionTimeout, pollInterval,
		"no write contained the chosen content")
}

func (d *device) acceptWrites() { require.NoError(d.t, os.Remove(d.getPath(writeFaultName))) }
