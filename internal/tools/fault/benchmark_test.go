package fault

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// BenchmarkWrite compares the operating system's files with and without the layer.
func BenchmarkWrite(b *testing.B) {
	const preallocatedBytes = 64 << 20
	for _, workload := range []struct {
		name               string
		oldContent         []byte // nil to append
		writeBytes         int
		writesBetweenSyncs int
	}{
		{"4KiB-over-zeros-sync", []byte{0}, 4 << 10, 1},
		{"4KiB-over-data-sync", []byte{1}, 4 << 10, 1},
		{"4KiB-over-zeros", []byte{0}, 4 << 10, 1 << 30},
		{"4KiB-over-data", []byte{1}, 4 << 10, 1 << 30},
		{"256KiB-append", nil, 256 << 10, 64},
	} {
		for _, variant := range []string{"plain", "layer"} {
			b.Run(workload.name+"/"+variant, func(b *testing.B) {
				process := getDirectories(b.TempDir())
				fileSystem, err := vfs.NewOS(process.data)
				require.NoError(b, err)
				if variant == "layer" {
					fileSystem = process.openLayer(b).FS()
				}
				file := createDurable(b, fileSystem, "a", bytes.Repeat(workload.oldContent, preallocatedBytes))
				data := bytes.Repeat([]byte{2}, workload.writeBytes)
				b.SetBytes(int64(len(data)))
				for index := 0; b.Loop(); index++ {
					offset := int64(index * len(data))
					if workload.oldContent != nil {
						offset %= preallocatedBytes
					}
					mustSucceed(writeAt(file, data, offset))
					if (index+1)%workload.writesBetweenSyncs == 0 {
						mustSucceed(file.Sync())
					}
				}
			})
		}
	}
}

func BenchmarkOpen(b *testing.B) {
	process := getDirectories(b.TempDir())
	for b.Loop() {
		require.NoError(b, process.openLayer(b).Close())
	}
}

// BenchmarkSimulatedSchedule is a new disk, 100 synced writes and a torn power cut.
func BenchmarkSimulatedSchedule(b *testing.B) {
	data := bytes.Repeat([]byte{1}, 200)
	for b.Loop() {
		var now time.Duration
		disk := NewDisk(func() time.Duration { return now })
		file, err := disk.FS().Create("a")
		mustSucceed(err)
		mustSucceed(disk.FS().SyncDirectory("."))
		for index := range int64(100) {
			now += 10 * time.Millisecond
			mustSucceed(file.Sync())
			mustSucceed(writeAt(file, data, index*vfs.SectorSize))
		}
		mustSucceed(disk.CutPower(PowerCut{Torn: true}))
	}
}
