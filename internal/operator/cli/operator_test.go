package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// fakeLeader answers each path with a fixed response or a func(api.Request) any. An api.Error is a 409.
type fakeLeader struct {
	responses map[string]any
	mutex     sync.Mutex
	requests  map[string][]api.Request
}

// startFakeLeader points SALVOR_CLUSTER at a cluster whose one member is the fake.
func startFakeLeader(t *testing.T, responses map[string]any) *fakeLeader {
	leader := &fakeLeader{responses: responses, requests: map[string][]api.Request{}}
	server := httptest.NewServer(leader)
	t.Cleanup(server.Close)
	cluster := config.NewCluster(64)
	cluster.AddLoopbackProcesses(1, 3, 3, func(index int) int { return 1 + index })
	cluster.Metas[0].AdminAddress = server.Listener.Addr().String()
	path := filepath.Join(t.TempDir(), "cluster.yaml")
	require.NoError(t, cluster.Save(path))
	t.Setenv(clusterVariable, path)
	return leader
}

func (l *fakeLeader) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	var request api.Request
	_ = json.NewDecoder(httpRequest.Body).Decode(&request)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.requests[httpRequest.URL.Path] = append(l.requests[httpRequest.URL.Path], request)
	response := l.responses[httpRequest.URL.Path]
	if compute, isFunction := response.(func(api.Request) any); isFunction {
		response = compute(request)
	}
	if _, isError := response.(api.Error); isError {
		writer.WriteHeader(http.StatusConflict)
	}
	_ = json.NewEncoder(writer).Encode(response)
}

func (l *fakeLeader) getRequests(path string) []api.Request {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.requests[path]
}

func requireOutput(t *testing.T, result commandResult, exitCode int, fragments ...string) {
	t.Helper()
	t.Log(result.stdout)
	require.Equal(t, exitCode, result.exitCode, result.stderr)
	for _, fragment := range fragments {
		require.Contains(t, strings.Join(strings.Fields(result.stdout), " "), fragment)
	}
}

func newUnprovenPartition(id int) api.PartitionDiagnosis {
	dropTime := time.Date(2026, 3, 1, 4, 5, 6, 0, time.UTC)
	return api.PartitionDiagnosis{
		ID: model.PartitionID(id), State: "dead", Verdict: "unproven", Rule: "none",
		Reason:     "n4 left the write set at ballot 7; the remaining members acknowledged writes after that",
		WaitingFor: []string{fmt.Sprintf("n%d", id%200), "n399"},
		DropHistory: []api.Event{
			{Epoch: 3, Ballot: 7, Time: dropTime, Kind: "drop", Dropped: []string{"n4"}, WriteSet: []string{"n17", "n399"}},
		},
		Survivors: []api.Survivor{{Node: "n4", Ballot: 6, Committed: 1230, Prepared: 1234}},
		Loss: &api.Loss{
			BestCopy: api.Point{Ballot: 6, Decree: 1234}, FirstDecree: 1235, LastDecree: 3400, LastDecreeSource: "decree_limit",
			CommittedThrough: 1290, FromTime: dropTime, ToTime: dropTime.Add(time.Minute), Keys: []api.Text{api.Text("a\x1b[2J")},
			Token: "17-abc",
		},
	}
}

func TestDiagnosisOfOnePartitionEndsWithTheApprovalCommand(t *testing.T) {
	startFakeLeader(t, map[string]any{
		api.PathDiagnose: api.Diagnosis{Partitions: []api.PartitionDiagnosis{newUnprovenPartition(17)}},
	})
	result := runCommandLine(t, "diagnose", "--partition", "17")
	requireOutput(t, result, exitNotAllWell,
		"> n4 6 committed 1230, prepared 1234 2026-03-01T04:05:06.000Z 7 drop, without n4: write set n17 n399",
		"n4 6 1230 1234 no no 0", "At risk decrees 1235 to 3400",
		"Certainly lost decrees 1235 to 1290", `"a\x1b[2J"`, "power on or repair n17 n399")
	require.True(t, strings.HasSuffix(result.stdout, "salvor recover --partition 17 --accept-loss 17-abc\n"))
}

func TestLossReportStatesEmptyRestartAndLostBlocks(t *testing.T) {
	empty, damaged := newUnprovenPartition(1), newUnprovenPartition(2)
	empty.Loss.BestCopy = api.Point{}
	damaged.State, damaged.Verdict = "healthy", "damaged"
	damaged.Loss = &api.Loss{
		LastDecreeSource: "block", KeyRanges: []api.KeyRange{{Start: api.Text("k"), File: "7.table", Block: 3}}, Token: "t",
	}
	startFakeLeader(t, map[string]any{api.PathDiagnose: func(request api.Request) any {
		return api.Diagnosis{Partitions: []api.PartitionDiagnosis{empty, damaged}[*request.Partition-1:][:1]}
	}})
	requireOutput(t, runCommandLine(t, "diagnose", "--partition", "1"), exitNotAllWell, "restarts the partition EMPTY")
	result := runCommandLine(t, "diagnose", "--partition", "2")
	requireOutput(t, result, exitNotAllWell, `"k" to the last key (block 3 of 7.table)`)
	require.NotContains(t, result.stdout, "EMPTY")
}

func TestHealthyClusterExitsWithZero(t *testing.T) {
	startFakeLeader(t, map[string]any{
		api.PathDiagnose: func(request api.Request) any {
			if request.Partition == nil {
				return api.Diagnosis{Partitions: []api.PartitionDiagnosis{}}
			}
			return api.Diagnosis{Partitions: []api.PartitionDiagnosis{{State: "healthy", Verdict: "proven"}}}
		},
		api.PathRecover: api.Recovery{},
	})
	requireOutput(t, runCommandLine(t, "diagnose", "--json"), exitDone, `"partitions":[]`)
	requireOutput(t, runCommandLine(t, "diagnose", "--partition", "0"), exitDone, "Partition 0 is healthy")
	requireOutput(t, runCommandLine(t, "recover", "--json"), exitDone, `"recovered":[],"unrecovered":[]`)
}

func TestRecoverReportsDeadPartitions(t *testing.T) {
	startFakeLeader(t, map[string]any{api.PathRecover: api.Recovery{
		Recovered: []api.Recovered{{ID: 1, RecoveryPoint: api.Point{Ballot: 7, Decree: 9}}}, Unrecovered: []model.PartitionID{17},
	}})
	requireOutput(t, runCommandLine(t, "recover"), exitNotAllWell, "partition 1 at decree 9 (ballot 7)", "Still dead: 1 partition (17)")
	result := runCommandLine(t, "recover", "--json")
	require.Equal(t, exitNotAllWell, result.exitCode)
	require.Equal(t, []any{17.0}, result.decodeDocument(t)["unrecovered"])
}

func TestBulkApprovalSendsNoRequest(t *testing.T) {
	leader := startFakeLeader(t, nil)
	for _, arguments := range []string{
		"--accept-loss t", "--partition all --accept-loss t", "--partition 1,2 --accept-loss t", "--partition 1-9 --accept-loss t",
		"--partition 1 --partition 2 --accept-loss t", "--partition 1 --accept-loss t --accept-loss u", "--partition 1 --accept-loss t,u",
		"--partition 1 2 --accept-loss t", "--partition 1 --accept-loss=", "--all --accept-loss t",
	} {
		require.Equal(t, exitUsage, runCommandLine(t, strings.Fields("recover "+arguments)...).exitCode, arguments)
	}
	require.Empty(t, leader.getRequests(api.PathApprove))
	require.Empty(t, leader.getRequests(api.PathRecover))
}

func TestApprovalNamesTheOperatorAndFollowsThePartition(t *testing.T) {
	leader := startFakeLeader(t, map[string]any{
		api.PathApprove: func(request api.Request) any {
			if request.Token != "current" {
				return api.Error{Message: "the report has changed"}
			}
			return api.Recovery{Recovered: []api.Recovered{{ID: 17}}}
		},
		api.PathRecover: api.Recovery{},
	})
	result := runCommandLine(t, "recover", "--partition", "17", "--accept-loss", "stale", "--json")
	require.Equal(t, exitFailed, result.exitCode)
	require.Contains(t, result.decodeDocument(t)["error"], "the report has changed")
	require.Empty(t, leader.getRequests(api.PathRecover))

	requireOutput(t, runCommandLine(t, "recover", "--partition", "17", "--accept-loss", "current\r"), exitDone, "Recovered 1 partition in")
	require.Regexp(t, `^.+@.+$`, leader.getRequests(api.PathApprove)[1].Operator)
	require.EqualValues(t, 17, *leader.getRequests(api.PathRecover)[0].Partition)
}

func TestStatusPartitionsAndHistoryPrintTheirFacts(t *testing.T) {
	status := api.Status{Leader: "m0", Partitions: api.PartitionCounts{Healthy: 60, Dead: 4}, Alarms: []string{"n3 contradicts a seal"}}
	status.Conditions = append(status.Partitions.ListConditions(), api.NewCondition(api.ConditionNodeAlarm, api.SubjectCluster, status.Alarms[0]))
	for index := range 400 {
		status.Nodes = append(status.Nodes, api.NodeStatus{
			Name: fmt.Sprintf("n%d", index), Rack: fmt.Sprintf("r%d", index%4), Alive: index%4 > 1, Decommissioned: index == 0,
			Draining: index == 2,
		})
	}
	startFakeLeader(t, map[string]any{
		api.PathStatus:       status,
		api.PathDecommission: struct{}{},
		api.PathPartitions: api.PartitionList{Partitions: []api.Partition{
			{ID: 0, State: "degraded", Primary: new("n1"), Replicas: []string{"n1", "n2"}}, {ID: 1, State: "dead"},
		}},
		api.PathHistory: api.History{Partition: 17, Events: []api.Event{{
			Epoch: 4, Kind: "approval", Operator: "ada@host", RecoveryPoint: &api.Point{Ballot: 6, Decree: 1234},
			Loss: newUnprovenPartition(17).Loss,
		}}},
	})
	requireOutput(t, runCommandLine(t, "status"), exitDone, "60 healthy", "200 of 399 alive", "whole racks down r1 r0", "and 187 more",
		"draining until restart n2", "ALARM: n3 contradicts a seal", "Next: salvor diagnose")
	requireOutput(t, runCommandLine(t, "partitions"), exitDone, "0 degraded n1 n1 n2 - 1 dead - - -")
	requireOutput(t, runCommandLine(t, "partitions", "--json"), exitDone, `"primary":null,"replicas":[]`)
	requireOutput(t, runCommandLine(t, "history", "--partition", "17"), exitDone,
		"sealed at decree 1234 (ballot 6), approved by ada@host", "1235 to 3400")
	requireOutput(t, runCommandLine(t, "decommission", "n1", "n2"), exitDone, "Decommissioned n1 n2")
}

func TestTaskStateSelectsTheExitCode(t *testing.T) {
	for _, test := range []struct {
		arguments string
		state     api.TaskState
		exitCode  int
		fragment  string
	}{
		{"scrub", api.TaskState{Done: true, BlocksRepaired: 2}, exitDone, "2 repaired"},
		{"scrub", api.TaskState{Done: true, BlocksRepaired: 2, Unreachable: []string{"n2"}}, exitNotAllWell, "unreachable: n2"},
		{"scrub", api.TaskState{Done: true, BlocksUnrepairable: 1}, exitNotAllWell, "1 unrepairable"},
		{"scrub", api.TaskState{Done: true, Errors: []string{"n1: EIO"}}, exitNotAllWell, "n1: EIO"},
		{"scrub --wait 1s --json", api.TaskState{BlocksChecked: 5}, exitNotAllWell, `"done":false`},
		{"checkpoint", api.TaskState{Done: true}, exitDone, "installed"},
		{"checkpoint --json", api.TaskState{Done: true, Errors: []string{"n1: ENOSPC"}}, exitFailed, `{"error":"n1: ENOSPC"}`},
	} {
		startFakeLeader(t, map[string]any{api.PathScrub: test.state, api.PathCheckpoint: test.state})
		requireOutput(t, runCommandLine(t, strings.Fields(test.arguments)...), test.exitCode, test.fragment)
	}
}

func TestQuarantineExportReadsEveryPageOfEveryReadableItem(t *testing.T) {
	startFakeLeader(t, map[string]any{
		api.PathQuarantineList: api.QuarantineList{Items: []api.QuarantineItem{
			{Node: "n0", Name: "bad", Partition: 1}, {Node: "n1", Name: "good", Partition: 2},
		}},
		api.PathQuarantineExport: func(request api.Request) any {
			switch {
			case request.Name == "bad":
				return api.Error{Message: "checksum mismatch"}
			case request.Cursor == nil:
				return api.QuarantinePage{Writes: []api.QuarantinedWrite{{Key: api.Text("first")}}, Cursor: []byte{1}}
			default:
				return api.QuarantinePage{Writes: []api.QuarantinedWrite{{Key: api.Text("second\n")}}}
			}
		},
	})
	require.Equal(t, 2, strings.Count(runCommandLine(t, "quarantine", "list").stdout, "\n"))
	require.Contains(t, runCommandLine(t, "quarantine", "list", "--partition", "64").stderr, "partition 64 does not exist")
	require.Len(t, runCommandLine(t, "quarantine", "list", "--json").decodeDocument(t)["items"], 2)

	result := runCommandLine(t, "quarantine", "export", "--partition", "2")
	requireOutput(t, result, exitDone, `{"partition":2,"node":"n1","item":"good"`, `"key":"first"`, `"key":"second\\n"`)
	require.Equal(t, 2, strings.Count(result.stdout, "\n"))

	result = runCommandLine(t, "quarantine", "export", "--json")
	require.Equal(t, exitFailed, result.exitCode)
	require.Len(t, result.decodeDocument(t)["writes"], 2)
	require.Contains(t, result.decodeDocument(t)["error"], "export bad from n0: checksum mismatch")
}

func TestSuggestedApprovalRepeatsTheCredential(t *testing.T) {
	var output strings.Builder
	printPartitionDiagnosis(&output, newUnprovenPartition(17), suggester{"c.yaml", "ada.pem"})
	require.Contains(t, output.String(), "--accept-loss 17-abc --cluster c.yaml --credential ada.pem\n")
}

func TestDrainTimeoutStatesWhetherTheNodeIsDraining(t *testing.T) {
	for expected, state := range map[string]api.DrainState{
		"n0 is not safe to stop":                                    {StopCheck: api.StopCheck{AtRisk: []model.PartitionID{3}}},
		"n0 is draining until it restarts, and still holds 2 roles": {StopCheck: api.StopCheck{OK: true}, RoleCount: 2},
	} {
		startFakeLeader(t, map[string]any{api.PathDrain: state})
		result := runCommandLine(t, "drain", "n0", "--wait", "0s")
		require.Equal(t, exitFailed, result.exitCode)
		require.Regexp(t, expected+".*not finished within --wait", result.stderr)
	}
}
