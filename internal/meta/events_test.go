package meta

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/config"
)

func TestEventPagesCountEachRecentEventOnce(t *testing.T) {
	const partitionCount = eventsPerPage + 1
	var partition Partition
	partition.appendEvent(&Event{Kind: EventSeal, Time: 1})
	partition.appendEvent(&Event{Kind: EventSeal, Rule: "seal", Time: int64(time.Hour)})
	service := NewService(nil, config.NewCluster(partitionCount), nil)
	service.state.Partitions = slices.Repeat([]Partition{partition}, partitionCount)
	leader := &Leader{Service: service}
	leader.partitions = slices.Grow(leader.partitions, partitionCount)[:partitionCount]

	query, counts := admin.EventQuery{Since: time.Unix(1, 0)}, []int{}
	for {
		page := leader.ListEvents(query)
		require.Len(t, page.Groups, 1)
		counts = append(counts, page.Groups[0].Count)
		if page.NextPartition == nil {
			break
		}
		query.FirstPartition = *page.NextPartition
	}
	require.Equal(t, []int{eventsPerPage / 2, eventsPerPage / 2, 1}, counts)
}
