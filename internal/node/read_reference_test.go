package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// tableReadCounter counts the reads of tables from the device.
type tableReadCounter struct {
	vfs.FS
	readCount int
}

type countedTable struct {
	vfs.File
	counter *tableReadCounter
}

func (c *tableReadCounter) Open(name string) (vfs.File, error) {
	file, err := c.FS.Open(name)
	if err != nil || !strings.HasPrefix(name, "tables/") {
		return file, err
	}
	return countedTable{file, c}, nil
}

func (f countedTable) ReadDeviceAt(buffer []byte, offset int64) (int, error) {
	f.counter.readCount++
	return f.File.ReadDeviceAt(buffer, offset)
}

func TestStalledReadOfAPeerCausesAReadOfATable(t *testing.T) {
	options := newTestOptions()
	counter := &tableReadCounter{FS: options.FS}
	options.FS = counter
	driver := startPrimaryWithOptions(t, options)
	n := driver.node
	n.HandleRequests(1, &wire.RequestBatch{Requests: []wire.Request{{
		Operation: wire.OperationSet, Key: []byte("d"), Write: model.WriteID{Writer: 1, Sequence: 1}, Deadline: model.Deadline{Ballot: 1, Time: int64(time.Hour)},
	}}})
	driver.runUntilIdle()
	n.GetReplica(0).RequestCheckpoint()
	driver.runUntilIdle()
	n.Tick()
	driver.runUntilIdle()
	require.NotEmpty(t, n.GetReplica(0).GetManifest().Files)

	n.driver, n.health.readStall, counter.readCount = &receiverRecorder{Driver: driver}, 3*time.Second, 0
	for range 2 { // The second probe arrives while the read runs.
		n.handleProbe(1, &wire.PeerProbe{Padding: make([]byte, n.selectPaddingSize(time.Second))})
	}
	driver.runUntilIdle()
	require.Equal(t, 1, counter.readCount)
}
