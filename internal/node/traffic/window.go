package traffic

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// maxKeyCount bounds the keys of a Window. A key's count is too low by at most 1/maxKeyCount of the window's requests.
	maxKeyCount = 1024
	// maxWindowCount bounds the time and memory that concurrent callers can take.
	maxWindowCount = 4
)

// Window counts the requests for each partition exactly, and those for the busiest keys by the Misra-Gries algorithm.
type Window struct {
	openedAt   time.Duration
	partitions map[model.PartitionID]*partitionCounts
	// keys is nil unless the window counts keys.
	keys map[string]*keyCount
}

type partitionCounts struct{ readCount, writeCount int }

type keyCount struct {
	partition model.PartitionID
	// weight is that of Misra-Gries. requestCount counts the requests since the key's insertion, and is at least weight.
	weight, requestCount int
}

// OpenWindow starts to count requests, until CloseWindow.
func (r *Recorder) OpenWindow(now time.Duration, countsKeys bool) (*Window, error) {
	if len(r.windows) == maxWindowCount {
		return nil, fmt.Errorf("the node is at its limit of %d concurrent `salvor top` commands", maxWindowCount)
	}
	window := &Window{openedAt: now, partitions: make(map[model.PartitionID]*partitionCounts)}
	if countsKeys {
		window.keys = make(map[string]*keyCount)
	}
	r.windows = append(r.windows, window)
	return window, nil
}

// CloseWindow ends the counting, after which any goroutine may use window.
func (r *Recorder) CloseWindow(window *Window) {
	r.windows = slices.DeleteFunc(r.windows, func(other *Window) bool { return other == window })
}

func (w *Window) addRequest(request *Request) {
	if request.Status == wire.StatusWrongNode || request.Status == wire.StatusInvalid {
		return // Another node counts the retry of the first, and the partition of either may not exist.
	}
	counts := w.partitions[request.Partition]
	if counts == nil {
		counts = &partitionCounts{}
		w.partitions[request.Partition] = counts
	}
	if request.Operation.IsWrite() {
		counts.writeCount++
	} else {
		counts.readCount++
	}
	if w.keys != nil && request.Operation.HasKey() {
		w.addKey(request.Key, request.Partition)
	}
}

func (w *Window) addKey(key []byte, partition model.PartitionID) {
	if count := w.keys[string(key)]; count != nil {
		count.weight++
		count.requestCount++
	} else if len(w.keys) < maxKeyCount {
		w.keys[string(key)] = &keyCount{partition, 1, 1}
	} else {
		for other, count := range w.keys {
			if count.weight--; count.weight == 0 {
				delete(w.keys, other)
			}
		}
	}
}

// ComputeRates returns the unsorted rates of a window that was closed at closedAt.
func (w *Window) ComputeRates(closedAt time.Duration) api.Top {
	seconds := (closedAt - w.openedAt).Seconds()
	top := api.Top{HidesKeys: w.keys == nil}
	for id, counts := range w.partitions {
		top.Partitions = append(top.Partitions, api.PartitionRate{
			ID: id, ReadsPerSecond: float64(counts.readCount) / seconds, WritesPerSecond: float64(counts.writeCount) / seconds,
		})
	}
	for key, count := range w.keys {
		top.Keys = append(top.Keys, api.KeyRate{Key: api.Text(key), Partition: count.partition, OperationsPerSecond: float64(count.requestCount) / seconds})
	}
	return top
}
