package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
)

func TestSeedFixesTheFailingNodes(t *testing.T) {
	hour := &plan{Scenario: scenarioHour, NodeCount: 40, Seed: 1, IsLocal: true}
	hour.addServers(nil, 10)
	require.Equal(t, []string{"n6", "n12", "n18", "n31"}, hour.listNames(roleLost))

	outage := &plan{Scenario: scenarioOutage, NodeCount: 40, Seed: 1, IsLocal: true}
	outage.addServers(nil, 10)
	require.Len(t, outage.listNames(roleReturning), 16)
	require.Len(t, outage.listNames(roleLate), 4)
	for index := range 30 {
		require.Equal(t, outage.Machines[index].Role == roleSurviving, outage.Machines[index+10].Role == roleSurviving, "a rack fails as a whole")
	}
}

// n0 is the lone source of both partitions, of 1,000 bytes each. It sends 20 bytes a second to n1 for 60 s, and has then finished one.
func TestUnfinishedPhasesAreExtrapolatedAndLabelled(t *testing.T) {
	p := &plan{
		Scenario: scenarioHour, NodeCount: 4, PartitionCount: 2, Schedule: schedule{Fault: 100, Replace: 101, LoadInterval: 1},
		Machines: []machine{
			{Name: "n0", Role: roleSurviving}, {Name: "n1", Role: roleSurviving}, {Name: "n2", Role: roleLost}, {Name: "n3", Role: roleLost},
			{Name: "prober", Role: roleProber}, {Name: "operator", Role: roleOperator},
		},
	}
	copies := []string{"n0", "n2", "n3"}
	records := map[string][]record{
		"operator": {{Time: 99, Partitions: []api.Partition{{ID: 0, Copies: copies}, {ID: 1, Copies: copies}}}},
		"prober": {
			{Stall: &stall{Partition: 0, Start: 100.1, Error: "READONLY"}}, {Stall: &stall{Partition: 1, Start: 100.1, Error: "READONLY"}},
			{Stall: &stall{Partition: 0, Start: 100.1, End: 150, Error: "READONLY"}}, {Stall: &stall{Partition: 0, Start: 155, End: 156, Error: "TRYAGAIN"}},
		},
	}
	for _, node := range p.Machines[:p.NodeCount] {
		records[node.Name] = []record{{Bare: &bareLimits{SendRate: 100, DuplexRate: 50}}}
	}
	for second := range int64(61) {
		records["operator"] = append(records["operator"], record{Time: 100 + float64(second), Status: &statusSample{
			TableBytes: 6000, Partitions: api.PartitionCounts{ReadOnly: 2}, SentBytes: []int64{20 * second, 0, 0, 0}, ReceivedBytes: []int64{0, 20 * second, 0, 0},
		}})
	}

	var output strings.Builder
	printReport(&output, p, records)
	for _, expected := range []string{
		"| Fault: partitions with 1 running copies are writable | 2 | 20 | the busiest source's bytes over its link | 50 | unfinished | unfinished |",
		"| Fault: sources have finished their second copies | 1 | 20 | the busiest source's bytes over its link | unfinished | unfinished | unfinished; EXTRAPOLATED 100 |",
		"| Partitions have three copies | 2 | 40 | all missing bytes over all links | unfinished | unfinished | unfinished; EXTRAPOLATED 200 |",
		"| n0 | unfinished | 1 of 2 |",
		"Apart from the fault, 1 probes failed",
		"The history: NOT CHECKED",
	} {
		require.Contains(t, output.String(), expected)
	}
}
