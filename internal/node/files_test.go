package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// readObservingFS calls beforeRead, unless it is nil, before each read of the device.
type readObservingFS struct {
	vfs.FS
	beforeRead func(name string)
}

type readObservingFile struct {
	vfs.File
	owner *readObservingFS
	name  string
}

func (f *readObservingFS) Open(name string) (vfs.File, error) {
	file, err := f.FS.Open(name)
	return readObservingFile{file, f, name}, err
}

func (f readObservingFile) ReadDeviceAt(buffer []byte, offset int64) (int, error) {
	if f.owner.beforeRead != nil {
		f.owner.beforeRead(f.name)
	}
	return f.File.ReadDeviceAt(buffer, offset)
}

func TestSlowDiskWithManyLogFilesIsNotStalled(t *testing.T) {
	const segmentCount, latency = 20, 2500 * time.Millisecond
	const minReadCount = 6 // The identity, two copies of the catalog, and three sectors of one segment.
	fileSystem := &readObservingFS{FS: vfs.NewMemory()}
	n, driver := startSteppedNode(t, fileSystem)
	var readNames map[string]bool
	var readLatency time.Duration
	var wasStalled bool
	fileSystem.beforeRead = func(name string) {
		if strings.HasSuffix(name, ".segment") {
			readNames[name] = true
		}
		for end := driver.now + readLatency; driver.now < end; {
			driver.now += TickInterval
			n.tickFiles(driver.now)
			wasStalled = wasStalled || n.isDiskStalled()
		}
	}
	runCheck := func() (duration time.Duration) {
		start := driver.now
		n.runAfterFileCheck(func() { duration = driver.now - start })
		driver.finishDiskWork()
		return duration
	}
	for readNames = map[string]bool{}; len(readNames) < segmentCount; runCheck() {
		n.appendRecord(&model.LogHeader{}, make([]byte, 8<<10))
	}

	readNames, readLatency = map[string]bool{}, latency
	for range segmentCount {
		duration := runCheck()
		require.False(t, wasStalled)
		require.LessOrEqual(t, duration, fileCheckInterval+minReadCount*latency, "a task waits for the check")
	}
	require.Len(t, readNames, segmentCount)

	readLatency = 3 * n.env.StallTimeout
	runCheck()
	require.True(t, wasStalled)
}
