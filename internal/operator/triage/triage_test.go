package triage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

func newBlockedPartition(survivors []api.Survivor, waitingFor ...string) api.PartitionDiagnosis {
	return api.PartitionDiagnosis{Verdict: "unproven", Rule: "none", Survivors: survivors, WaitingFor: waitingFor, Loss: &api.Loss{BestCopy: api.Point{Decree: 1}}}
}

// Whether the last two members were sealed as they stopped is a matter of timing.
func TestStaleCopyOfASealedPartitionIsReportedAsStale(t *testing.T) {
	partition := newBlockedPartition([]api.Survivor{{}}, "n0")
	partition.Rule = "seal"
	cause, requiredCount := classifyPartition(&partition, false)
	require.Equal(t, causeNoWitness, cause)
	require.Equal(t, 1, requiredCount)
}

func TestNoSingleNodeProvesAPartitionWithoutWitnesses(t *testing.T) {
	nodes := []api.NodeStatus{
		{Name: "n0", Rack: "r0"}, {Name: "n1", Rack: "r0"}, {Name: "n2", Rack: "r1"}, {Name: "n3", Rack: "r2"}, {Name: "n4", Alive: true},
	}
	summary := Summarize(&api.Diagnosis{Partitions: []api.PartitionDiagnosis{
		newBlockedPartition(nil, "n0", "n1", "n2"),
		newBlockedPartition(nil, "n0", "n1"),
		newBlockedPartition([]api.Survivor{{Witness: true}}, "n3"),
		newBlockedPartition([]api.Survivor{{Witness: true}}, "n2", "n4"),
		newBlockedPartition([]api.Survivor{{}}),
	}}, nodes, false)
	require.Equal(t, []Step{{"n3", 1, 1, Exposure{}}, {"n0", 0, 1, Exposure{}}, {"n1", 2, 3, Exposure{}}}, summary.Nodes)
	require.Equal(t, []Step{{"r0", 2, 2, Exposure{}}, {"r2", 1, 3, Exposure{}}}, summary.Racks)
	require.Equal(t, 1, summary.UnprovableCount)
	require.Equal(t, []CauseCount{
		{Cause: causeNoWitness, Count: 1}, {Cause: causeLoneWitness, Count: 2}, {Cause: causeNoCopy, Count: 2},
	}, summary.Causes)
}

func TestEachStepIsTheBestAndItsTotalIsExact(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		var names []string
		for index := range 9 {
			names = append(names, fmt.Sprint(index))
		}
		requirements := rapid.SliceOf(rapid.Custom(func(t *rapid.T) requirement {
			return requirement{
				traffic:       1,
				nodes:         rapid.SliceOfNDistinct(rapid.SampledFrom(names), 0, 3, rapid.ID).Draw(t, "nodes"),
				requiredCount: rapid.IntRange(1, 3).Draw(t, "requiredCount"),
				alternatives:  rapid.SliceOfN(rapid.SliceOfN(rapid.SampledFrom(names), 1, 2), 0, 3).Draw(t, "alternatives"),
			}
		})).Draw(t, "requirements")
		unitCount := rapid.IntRange(1, len(names)).Draw(t, "unitCount")
		getUnitName := func(node string) string { return names[slices.Index(names, node)%unitCount] }
		countProven := func(units []string) (count int) {
			for _, required := range requirements {
				poweredNodes := slices.DeleteFunc(slices.Clone(required.nodes), func(node string) bool {
					return !slices.Contains(units, getUnitName(node))
				})
				hasAlternative := slices.ContainsFunc(required.alternatives, func(nodes []string) bool {
					return !slices.ContainsFunc(nodes, func(node string) bool { return !slices.Contains(units, getUnitName(node)) })
				})
				if len(poweredNodes) >= required.requiredCount || hasAlternative {
					count++
				}
			}
			return count
		}
		var powered []string
		for _, step := range planPowerOn(requirements, getUnitName) {
			for _, alternative := range names {
				require.LessOrEqual(t, countProven(append(powered, alternative)), step.TotalCount)
			}
			powered = append(powered, step.Name)
			require.Equal(t, countProven(powered), step.TotalCount)
		}
		require.Equal(t, countProven(names), countProven(powered))
	})
}

func TestTimelineSplitsAtAPause(t *testing.T) {
	newGroup := func(kind string, second int64, dropped ...string) api.EventGroup {
		return api.EventGroup{Kind: kind, Count: 1, First: time.Unix(second, 0), Last: time.Unix(second, 0), Dropped: dropped}
	}
	groups := []api.EventGroup{newGroup("seal", 60), newGroup("drop", 3, "n2"), newGroup("seal", 2), newGroup("drop", 1, "n10", "n2")}
	timeline := BuildTimeline(groups)
	require.Len(t, timeline, 3)
	require.Equal(t, api.EventGroup{
		Kind: "drop", Count: 2, First: time.Unix(1, 0), Last: time.Unix(3, 0), Dropped: []string{"n2", "n10"},
	}, timeline[0])
	require.Equal(t, []api.EventGroup{{Kind: "seal", Count: 2, First: time.Unix(2, 0), Last: time.Unix(60, 0)}}, CountDecisions(groups))
}

func TestPlanForALostBlockNamesTheDownNodeBesideALiveOne(t *testing.T) {
	partition := newBlockedPartition([]api.Survivor{{Witness: true}}, "n0", "n1")
	partition.Loss = &api.Loss{LastDecreeSource: recovery.SourceBlock}
	nodes := []api.NodeStatus{{Name: "n0", Alive: true}, {Name: "n1"}}
	summary := Summarize(&api.Diagnosis{Partitions: []api.PartitionDiagnosis{partition}}, nodes, false)
	require.Equal(t, []Step{{"n1", 1, 1, Exposure{}}}, summary.Nodes)
}
