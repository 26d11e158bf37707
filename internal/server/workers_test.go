package server

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkersRunEveryTaskAtOnceAndAreReused(t *testing.T) {
	const taskCount = 2 * maxIdleWorkerCount
	var group workerGroup
	for range 2 {
		var started sync.WaitGroup
		started.Add(taskCount + 1)
		for range taskCount {
			group.Go(func() {
				started.Done()
				started.Wait()
			})
		}
		require.Empty(t, group.idle)
		started.Done()
		group.running.Wait()
		require.Len(t, group.idle, maxIdleWorkerCount)
	}
	group.Wait()
	require.Empty(t, group.idle)
}
