package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

func TestClientReadThatHasWaitedTooLongDoesNotStart(t *testing.T) {
	c := enginetest.NewMemoryCluster(t, enginetest.BlockSize, 1)
	defer c.Close()
	const readCount, readDuration = 1000, 10 * time.Millisecond
	errorCounts, node := map[error]int{}, c.Nodes[0]
	countResult := func(err error) {
		if errorCounts[err]++; err == nil {
			c.Time += readDuration
		}
	}
	for range readCount {
		node.LookupForClient(enginetest.Partition, nil, nil, func(_ table.Version, err error) { countResult(err) })
		node.ListKeys(enginetest.Partition, &model.Manifest{}, nil, table.KeyQuery{Limit: 1}, func(_ table.KeyPage, err error) { countResult(err) })
	}
	start := c.Time
	c.RunFor(0)
	require.Less(t, c.Time-start, 2*time.Second)
	require.Positive(t, errorCounts[nil])
	require.Equal(t, 2*readCount, errorCounts[nil]+errorCounts[engine.ErrOverloaded]+errorCounts[engine.ErrScansOverloaded])
}
