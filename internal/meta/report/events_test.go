package report

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

type testSource metastate.State

func (s *testSource) GetState() *metastate.State    { return (*metastate.State)(s) }
func (*testSource) GetNodeName(model.NodeID) string { return "" }

func TestEventPagesCountEachRecentEventOnce(t *testing.T) {
	const partitionCount = eventsPerPage + 1
	var partition metastate.Partition
	partition.AppendEvent(&metastate.Event{Kind: metastate.EventSeal, Time: 1})
	partition.AppendEvent(&metastate.Event{Kind: metastate.EventSeal, Rule: "seal", Time: int64(time.Hour)})
	reporter := NewReporter(&testSource{Partitions: slices.Repeat([]metastate.Partition{partition}, partitionCount)})

	query, counts := api.EventQuery{Since: time.Unix(1, 0)}, []int{}
	for {
		page := reporter.ListEvents(query)
		require.Len(t, page.Groups, 1)
		counts = append(counts, page.Groups[0].Count)
		if page.NextPartition == nil {
			break
		}
		query.FirstPartition = *page.NextPartition
	}
	require.Equal(t, []int{eventsPerPage / 2, eventsPerPage / 2, 1}, counts)
}
