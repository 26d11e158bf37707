package main

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/bench/internal/generated"
	"github.com/pinecrest-freight/salvor/bench/internal/must"
)

// windowsPerCycle is the number of intervals of a merge cycle among which the peak is taken. It bounds the ratio of peak to mean.
const windowsPerCycle = 20

// tableEvent is the completion of a table, which the node has written or received.
type tableEvent struct {
	time time.Time
	size float64
}

func listTables(directory string) map[string]bool {
	names := map[string]bool{}
	for _, path := range must.Get(filepath.Glob(filepath.Join(directory, "*.table"))) {
		names[filepath.Base(path)] = true
	}
	return names
}

// watchMergeCycles sends the tables that node n0 completes in cycleCount cycles, and then calls done. A cycle ends once every table
// that existed at its start is deleted, whatever the merge policy.
func watchMergeCycles(cycleCount int, done func()) <-chan []tableEvent {
	directory := filepath.Join(filepath.Dir(clusterFile), "n0", "data", "tables")
	descriptor := must.Get(unix.InotifyInit())
	must.Get(unix.InotifyAddWatch(descriptor, directory, unix.IN_MOVE|unix.IN_DELETE))
	reader := bufio.NewReader(os.NewFile(uintptr(descriptor), "inotify"))
	result := make(chan []tableEvent, 1)
	go func() {
		var events []tableEvent
		for range cycleCount {
			for remaining := listTables(directory); len(remaining) > 0; {
				if name, mask := readNotification(reader); mask&unix.IN_MOVED_TO == 0 {
					delete(remaining, name)
				} else if strings.HasSuffix(name, ".table") { // The name is PARTITION-BALLOT-SEQUENCE-PART-SIZE-DIGEST.table.
					events = append(events, tableEvent{time.Now(), must.Get(strconv.ParseFloat(strings.Split(name, "-")[4], 64))})
				}
			}
		}
		result <- events
		done()
	}()
	return result
}

func readNotification(reader io.Reader) (name string, mask uint32) {
	var header unix.InotifyEvent
	must.Succeed(binary.Read(reader, binary.NativeEndian, &header))
	if header.Mask&unix.IN_Q_OVERFLOW != 0 {
		log.Fatal("the inotify queue has overflowed")
	}
	paddedName := make([]byte, header.Len)
	must.Get(io.ReadFull(reader, paddedName))
	return unix.ByteSliceToString(paddedName), header.Mask
}

// formatTableTraffic gives the write amplification as the bytes of new tables over those of the written keys and values.
func formatTableTraffic(events []tableEvent, start time.Time, elapsed time.Duration, cycleCount, writeCount int) string {
	windows := make([]float64, cycleCount*windowsPerCycle)
	var totalSize float64
	for _, event := range events {
		windows[min(int(event.time.Sub(start).Seconds()/elapsed.Seconds()*float64(len(windows))), len(windows)-1)] += event.size
		totalSize += event.size
	}
	return fmt.Sprintf("new tables %.0f MB/s a node, write amplification %.1f, peak over mean %.1f",
		totalSize/1e6/elapsed.Seconds(), totalSize/float64(writeCount*(generated.KeySize+generated.ValueSize)), slices.Max(windows)*float64(len(windows))/totalSize)
}
