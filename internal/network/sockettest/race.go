//go:build race

package sockettest

import (
	"runtime"
	"sync"
)

var (
	threadLimitMutex sync.Mutex
	// bubbleCount counts the running bubbles. originalThreadCount is GOMAXPROCS before the first of them.
	bubbleCount, originalThreadCount int
)

// limitThreads sets GOMAXPROCS to 1 until every caller has called restore. Go 1.26 runs all timers of a bubble in one
// context of the race detector, which can crash if two threads run timers at once.
func limitThreads() (restore func()) {
	threadLimitMutex.Lock()
	defer threadLimitMutex.Unlock()
	if bubbleCount++; bubbleCount == 1 {
		originalThreadCount = runtime.GOMAXPROCS(1)
	}
	return func() {
		threadLimitMutex.Lock()
		defer threadLimitMutex.Unlock()
		if bubbleCount--; bubbleCount == 0 {
			runtime.GOMAXPROCS(originalThreadCount)
		}
	}
}
