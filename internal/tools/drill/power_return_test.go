package drill

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// The figures of different releases are comparable only under one schedule.
func TestDarkSiteScheduleIsFixed(t *testing.T) {
	scenario, err := LoadScenario("dark-site")
	require.NoError(t, err)
	cluster := config.NewCluster(scenario.Cluster.Partitions)
	cluster.AddLoopbackProcesses(3, scenario.Cluster.Nodes, scenario.Cluster.Racks, func(index int) int { return 1 + index })
	power := scenario.Steps[slices.IndexFunc(scenario.Steps, step.startsProbes)].PowerReturn
	starts := power.planStarts(cluster, scenario.Seed)
	var late, gone []string
	for _, node := range cluster.Nodes {
		if index := slices.IndexFunc(starts, func(start plannedStart) bool { return start.name == node.Name }); index < 0 {
			gone = append(gone, node.Name)
		} else if starts[index].delay >= power.Spread {
			late = append(late, node.Name)
		}
	}
	require.Equal(t, [][]string{{"n2", "n5", "n16", "n27"}, {"n8", "n34", "n35"}}, [][]string{late, gone})
}
