package history

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// MergeFiles returns the operations of one cluster's histories, with times in Unix nanoseconds.
//
// Files from one boot of one machine share a monotonic clock, and are compared exactly. Other files are
// compared by wall clocks that differ by at most clockSkew: the operations on a key that more than one
// clock recorded are widened by half of clockSkew at each end.
func MergeFiles(files []*File, clockSkew time.Duration) ([]Operation, error) {
	wallOffsets := map[string]int64{}
	writers := map[uint64]bool{}
	operationCount := 0
	for _, file := range files {
		if first := files[0]; file.Cluster != first.Cluster || file.KeyMap != first.KeyMap {
			return nil, fmt.Errorf("histories are from different clusters: %q with %s, and %q with %s",
				first.Cluster, first.KeyMap, file.Cluster, file.KeyMap)
		}
		if writers[file.writer] {
			return nil, fmt.Errorf("the history of writer %x is given twice", file.writer)
		}
		writers[file.writer] = true
		wallOffsets[file.clock] = file.wallOffset
		operationCount += len(file.Operations)
	}
	var sharedKeys map[string]bool
	if len(wallOffsets) > 1 {
		sharedKeys = findKeysWithSeveralClocks(files)
	}
	merged := make([]Operation, 0, operationCount)
	for _, file := range files {
		offset := wallOffsets[file.clock]
		for _, operation := range file.Operations {
			var margin int64
			if sharedKeys[operation.Key] {
				margin = int64(clockSkew+1) / 2
			}
			operation.Call += offset - margin
			operation.Return += offset + margin
			merged = append(merged, operation)
		}
	}
	return merged, nil
}

func findKeysWithSeveralClocks(files []*File) map[string]bool {
	clocks, sharedKeys := map[string]string{}, map[string]bool{}
	for _, file := range files {
		for index := range file.Operations {
			key := file.Operations[index].Key
			if clock, exists := clocks[key]; !exists {
				clocks[key] = file.clock
			} else if clock != file.clock {
				sharedKeys[key] = true
			}
		}
	}
	return sharedKeys
}

// ListWrittenKeys returns the sorted keys that have an acknowledged or unknown write, or a failed final read.
func ListWrittenKeys(files []*File) []string {
	keys := map[string]bool{}
	for _, file := range files {
		for index := range file.Operations {
			if write := &file.Operations[index]; write.Kind.IsWrite() && write.Outcome != Failed || write.Final && write.Outcome != OK {
				keys[write.Key] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(keys))
}
