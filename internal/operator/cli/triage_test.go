package cli

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func newProvenPartition(id int) api.PartitionDiagnosis {
	return api.PartitionDiagnosis{
		ID: model.PartitionID(id), State: "dead", Verdict: "proven", RecoveryPoint: &api.Point{Ballot: 7, Decree: 9},
	}
}

func TestDiagnosisWithEveryCauseFitsOneScreen(t *testing.T) {
	var status api.Status
	for index := range 400 {
		status.Nodes = append(status.Nodes, api.NodeStatus{Name: fmt.Sprintf("n%d", index), Rack: fmt.Sprintf("r%d", index%20)})
	}
	diagnosis := api.Diagnosis{Unresponsive: []string{"n300"}}
	for id := range 6000 {
		diagnosis.Partitions = append(diagnosis.Partitions, newUnprovenPartition(id))
	}
	partitions := diagnosis.Partitions
	partitions[0] = newProvenPartition(0)
	partitions[1].Verdict = "damaged"
	partitions[2].Verdict, partitions[2].Loss.LastDecreeSource = "damaged", "block"
	partitions[3].Rule, partitions[3].Survivors[0].Witness = "seal", true
	partitions[4].Survivors, partitions[4].WaitingFor = nil, nil
	partitions[5].Survivors[0].Witness = true
	partitions[6].Survivors[0].Witness, partitions[6].Survivors[0].TailVerified = true, true
	startFakeLeader(t, map[string]any{api.PathStatus: status, api.PathDiagnose: diagnosis})
	result := runCommandLine(t, "diagnose")
	requireOutput(t, result, exitNotAllWell, "n300", "Needing attention: 5999 partitions", "5993 unproven 7 only stale", "1 proven 0",
		"r19 304 304 0 0 | n399 4 4 0 0", "196 more", "salvor recover --wait 5m",
		"1 may need an approval; read a loss report: salvor diagnose --partition 4")
	require.LessOrEqual(t, strings.Count(result.stdout, "\n"), 24)
	for line := range strings.Lines(result.stdout) {
		require.LessOrEqual(t, len(line), 100, line)
	}

	result = runCommandLine(t, "diagnose", "--json")
	require.Equal(t, exitNotAllWell, result.exitCode)
	require.Len(t, result.decodeDocument(t)["partitions"], 6000)
}

func TestFailoverAsksForNoAction(t *testing.T) {
	startFakeLeader(t, map[string]any{
		api.PathStatus:   api.Status{},
		api.PathDiagnose: api.Diagnosis{Partitions: []api.PartitionDiagnosis{newProvenPartition(3)}},
	})
	require.Equal(t, "Failing over: 1 partition. Nothing is lost, and no action is needed.\n", runCommandLine(t, "diagnose").stdout)
}

func TestTimelinePutsAStaleSurvivorBeforeItsDrop(t *testing.T) {
	var output strings.Builder
	printTimeline(&output, []api.Event{
		{Kind: "open", Ballot: 7, WriteSet: []string{"n0", "n1", "n2"}},
		{Kind: "drop", Ballot: 7, Dropped: []string{"n0"}, WriteSet: []string{"n1", "n2"}},
		{Kind: "add", Ballot: 7, WriteSet: []string{"n0", "n1", "n2"}},
		{Kind: "drop", Ballot: 7, Dropped: []string{"n1"}, WriteSet: []string{"n0", "n2"}},
	}, []api.Survivor{{Node: "n0", Ballot: 7}, {Node: "n1", Ballot: 7}})
	require.Regexp(t, `(?s)add.*> n1.*without n1.*> n0`, output.String())
}

func TestKeySelectsItsPartition(t *testing.T) {
	leader := startFakeLeader(t, map[string]any{api.PathDiagnose: api.Diagnosis{}})
	require.Equal(t, exitDone, runCommandLine(t, "diagnose", "--key", `parcel\x00`).exitCode)
	require.Equal(t, model.KeyMap{PartitionCount: 64}.FindPartition([]byte("parcel\x00")), *leader.getRequests(api.PathDiagnose)[0].Partition)
	require.Equal(t, exitUsage, runCommandLine(t, "diagnose", "--key", `a\q`).exitCode)
	require.Equal(t, exitUsage, runCommandLine(t, "diagnose", "--key", strings.Repeat("k", model.MaxKeySize+1)).exitCode)
	require.Equal(t, exitUsage, runCommandLine(t, "diagnose", "--key", "a", "--partition", "1").exitCode)
}

func TestDryRunOnlyDiagnoses(t *testing.T) {
	diagnose := func(request api.Request) any {
		partitions := []api.PartitionDiagnosis{newUnprovenPartition(17), newProvenPartition(18)}
		if request.Partition != nil {
			partitions = partitions[:1]
		}
		return api.Diagnosis{Partitions: partitions}
	}
	leader := startFakeLeader(t, map[string]any{api.PathStatus: api.Status{Leader: "m0"}, api.PathDiagnose: diagnose})
	requireOutput(t, runCommandLine(t, "recover", "--dry-run"), exitNotAllWell, "Would recover 1 partition", "partition 18 at decree 9",
		"Would stay dead: 1 partition (17)")
	requireOutput(t, runCommandLine(t, "recover", "--dry-run", "--partition", "17", "--accept-loss", "17-abc"), exitDone,
		"partition 17 at decree 1234", "1235 to 3400")
	require.Equal(t, exitFailed, runCommandLine(t, "recover", "--dry-run", "--partition", "17", "--accept-loss", "stale").exitCode)
	// Only the token of a report with blocks takes the suffix.
	require.Equal(t, exitFailed, runCommandLine(t, "recover", "--dry-run", "--partition", "17", "--accept-loss", "17-abc-noarchive").exitCode)
	require.Empty(t, leader.getRequests(api.PathRecover))
	require.Empty(t, leader.getRequests(api.PathApprove))
}

func TestReportMergesEveryPage(t *testing.T) {
	sealTime := time.Date(2026, 3, 1, 4, 5, 6, 0, time.UTC)
	startFakeLeader(t, map[string]any{
		api.PathStatus:   api.Status{},
		api.PathDiagnose: api.Diagnosis{Partitions: []api.PartitionDiagnosis{newUnprovenPartition(17)}},
		api.PathEvents: func(request api.Request) any {
			var query api.EventQuery
			_ = json.Unmarshal(request.Cursor, &query)
			page := api.EventPage{Groups: []api.EventGroup{
				{Kind: "seal", Rule: "two_witnesses", Count: 20, First: sealTime, Last: sealTime},
			}}
			if query.FirstPartition == 0 {
				page.NextPartition = new(model.PartitionID(32))
			} else {
				page.Approvals = []api.Approval{
					{Partition: 40, Event: api.Event{Operator: "ada\n```", Loss: newUnprovenPartition(40).Loss}},
				}
			}
			return page
		},
	})
	requireOutput(t, runCommandLine(t, "report"), exitDone, "| 2026-03-01T04:05:06.000Z | 0.0 | seal | 40 |", "lose synced writes | 40 |",
		"### Partition 40", "Approved by ada\\n```", "| 17 | unproven | 1235 to 3400 | 1290 |")
	require.Len(t, runCommandLine(t, "report", "--json").decodeDocument(t)["at_risk"], 1)
}

func TestReportOfManyApprovalsOpensWithOnePage(t *testing.T) {
	var page api.EventPage
	for id := range 420 {
		page.Approvals = append(page.Approvals, api.Approval{Partition: model.PartitionID(id), Event: api.Event{Loss: newUnprovenPartition(id).Loss}})
	}
	page.Approvals[300].Loss.BestCopy = api.Point{}
	startFakeLeader(t, map[string]any{api.PathStatus: api.Status{}, api.PathDiagnose: api.Diagnosis{}, api.PathEvents: page})
	text := runCommandLine(t, "report").stdout
	summary, _, _ := strings.Cut(text, "## Present state")
	require.Less(t, strings.Count(summary, "\n"), 30)
	require.Regexp(t, `restarts empty \| 1 \| 56 .*\n.*loses hours \| 419 \| 23464 `, summary)
	require.Equal(t, maxDetailedApprovals, strings.Count(text, "### Partition"))
	require.Equal(t, strings.Index(text, "### Partition"), strings.Index(text, "### Partition 300"))
}
