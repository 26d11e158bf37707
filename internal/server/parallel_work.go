package server

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const maxPlanThreadCount = 16

// RunParallel takes part in the work, and waits for no thread that has yet to start.
func (s *metaServer) RunParallel(count int, work func(index int)) {
	var takenCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(count)
	takeWork := func() {
		for index := int(takenCount.Add(1)) - 1; index < count; index = int(takenCount.Add(1)) - 1 {
			work(index)
			unfinished.Done()
		}
	}
	for range min(count, maxPlanThreadCount, runtime.GOMAXPROCS(0)) - 1 {
		go takeWork()
	}
	takeWork()
	unfinished.Wait()
}
