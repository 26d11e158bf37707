package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/pinecrest-freight/salvor/bench/internal/must"
)

// resourceUsage sums the counters of some processes. readCalls includes the reads of sockets.
type resourceUsage struct{ cpuSeconds, readCalls, deviceReadBytes, deviceWriteBytes float64 }

// readUsage takes process IDs that white space separates.
func readUsage(pids string) (usage resourceUsage) {
	for pid := range strings.FieldsSeq(pids) {
		process := must.Get(procfs.NewProc(must.Get(strconv.Atoi(pid))))
		counters := must.Get(process.IO())
		usage.cpuSeconds += must.Get(process.Stat()).CPUTime()
		usage.readCalls += float64(counters.SyscR)
		usage.deviceReadBytes += float64(counters.ReadBytes)
		usage.deviceWriteBytes += float64(counters.WriteBytes)
	}
	return usage
}

func (u resourceUsage) formatIncrease(initial resourceUsage, requestCount int) string {
	count := float64(requestCount)
	return fmt.Sprintf("each %.0f us of CPU, %.1f read calls, %.1f kB from and %.1f kB to disk", (u.cpuSeconds-initial.cpuSeconds)*1e6/count,
		(u.readCalls-initial.readCalls)/count, (u.deviceReadBytes-initial.deviceReadBytes)/1e3/count, (u.deviceWriteBytes-initial.deviceWriteBytes)/1e3/count)
}
