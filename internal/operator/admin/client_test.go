package admin

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

// startServer returns the address at which handler serves until the test ends.
func startServer(t *testing.T, handler http.HandlerFunc) string {
	return sockettest.ServeHTTP(t, porttest.OpenListener(t), handler)
}

// newTestClient returns a client of one fake member per handler.
func newTestClient(t *testing.T, handlers ...http.HandlerFunc) *Client {
	cluster := config.NewCluster(4)
	for index, handler := range handlers {
		cluster.Metas = append(cluster.Metas, config.Meta{
			Name: "m" + string(rune('0'+index)), AdminAddress: startServer(t, handler),
		})
	}
	return NewClient(cluster)
}

// newScriptedMember answers with each response in turn, and then repeats the last. An Error is a 503.
func newScriptedMember(responses ...any) http.HandlerFunc {
	var requestCount atomic.Int64
	return func(writer http.ResponseWriter, _ *http.Request) {
		response := responses[min(int(requestCount.Add(1)), len(responses))-1]
		if _, isError := response.(api.Error); isError {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(writer).Encode(response)
	}
}

func serveFrozenMember(_ http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	<-request.Context().Done()
}

func serveCrashedMember(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

var notLeader = api.Error{Message: "not the leader"}

func TestFrozenAndCrashedMembersDoNotBlockAnElectedLeader(t *testing.T) {
	sockettest.Run(t, testFrozenAndCrashedMembersDoNotBlockAnElectedLeader)
}

func testFrozenAndCrashedMembersDoNotBlockAnElectedLeader(t *testing.T) {
	client := newTestClient(t, serveFrozenMember, serveCrashedMember, newScriptedMember(notLeader, notLeader, api.Status{Leader: "m2"}))
	client.RequestTimeout = time.Hour
	status, err := client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, "m2", status.Leader)
}

func TestNoLeaderErrorDescribesEachMember(t *testing.T) {
	sockettest.Run(t, testNoLeaderErrorDescribesEachMember)
}

func testNoLeaderErrorDescribesEachMember(t *testing.T) {
	client := newTestClient(t, serveFrozenMember, newScriptedMember(api.Error{Message: "not the leader", Leader: "m0"}), http.NotFound)
	client.ElectionTimeout, client.RequestTimeout = 0, time.Second
	_, err := client.GetPartitions(t.Context())
	require.ErrorIs(t, err, ErrNoLeader)
	require.Regexp(t,
		`(?s)2 of the 3 members.*m0 at .*: no answer within 1s.*m1 at .*: not the leader \(it follows m0\).*m2 at .*HTTP status 404`,
		err.Error())
}

func TestOnlyAnOlderLeaderRefusesACommandThatItLacks(t *testing.T) {
	sockettest.Run(t, testOnlyAnOlderLeaderRefusesACommandThatItLacks)
}

func testOnlyAnOlderLeaderRefusesACommandThatItLacks(t *testing.T) {
	newOlderMember := func(status any) http.HandlerFunc {
		mux := http.NewServeMux()
		mux.Handle(api.PathStatus, newScriptedMember(status))
		return mux.ServeHTTP
	}
	_, err := newTestClient(t, newScriptedMember(notLeader), newOlderMember(api.Status{})).GetPartitions(t.Context())
	require.ErrorContains(t, err, "leader m1 runs an older program")
	_, err = newTestClient(t, newScriptedMember(notLeader, notLeader, api.PartitionList{}), newOlderMember(notLeader)).GetPartitions(t.Context())
	require.NoError(t, err)
}

func TestRefusalIsFinal(t *testing.T) {
	sockettest.Run(t, testRefusalIsFinal)
}

func testRefusalIsFinal(t *testing.T) {
	requests := make(chan api.Request, 2)
	client := newTestClient(t, serveFrozenMember, func(writer http.ResponseWriter, request *http.Request) {
		var decoded api.Request
		_ = json.NewDecoder(request.Body).Decode(&decoded)
		requests <- decoded
		writer.WriteHeader(http.StatusConflict)
		_ = json.NewEncoder(writer).Encode(api.Error{Message: "the report has changed"})
	})
	_, err := client.Approve(t.Context(), 0, "token", "ada@host")
	require.Equal(t, &RefusalError{StatusCode: http.StatusConflict, Message: "the report has changed"}, err)
	require.Equal(t, api.Request{Partition: new(model.PartitionID(0)), Token: "token", Operator: "ada@host", PartitionCount: 4}, <-requests)
	require.Empty(t, requests)
}

func TestRecoverAllMergesAnswersAcrossALeaderOutage(t *testing.T) {
	sockettest.Run(t, testRecoverAllMergesAnswersAcrossALeaderOutage)
}

func testRecoverAllMergesAnswersAcrossALeaderOutage(t *testing.T) {
	client := newTestClient(t, newScriptedMember(
		api.Recovery{Recovered: []api.Recovered{{ID: 3}, {ID: 1, RecoveryPoint: api.Point{Decree: 5}}}, Unrecovered: []model.PartitionID{2}},
		notLeader,
		api.Recovery{Unrecovered: []model.PartitionID{1, 2}},
		api.Recovery{Recovered: []api.Recovered{{ID: 2}}, Unrecovered: []model.PartitionID{1}},
		api.Recovery{Recovered: []api.Recovered{{ID: 1, RecoveryPoint: api.Point{Decree: 9}}}},
	))
	client.ElectionTimeout = 0
	var recoveredCounts []int
	recovery, err := client.RecoverAll(t.Context(), time.Hour, func(r *api.Recovery) {
		recoveredCounts = append(recoveredCounts, len(r.Recovered))
	})
	require.NoError(t, err)
	require.Equal(t, []int{2, 1, 2, 3}, recoveredCounts)
	require.Equal(t, &api.Recovery{Recovered: []api.Recovered{{ID: 1, RecoveryPoint: api.Point{Decree: 9}}, {ID: 2}, {ID: 3}}}, recovery)
}

func TestRecoverAllFinishesWorkInProgressAfterTheWait(t *testing.T) {
	sockettest.Run(t, testRecoverAllFinishesWorkInProgressAfterTheWait)
}

func testRecoverAllFinishesWorkInProgressAfterTheWait(t *testing.T) {
	client := newTestClient(t, newScriptedMember(
		api.Recovery{Unrecovered: []model.PartitionID{1, 2}, InProgress: 1},
		api.Recovery{Recovered: []api.Recovered{{ID: 1}}, Unrecovered: []model.PartitionID{2}},
	))
	recovery, err := client.RecoverAll(t.Context(), 0, nil)
	require.NoError(t, err)
	require.Equal(t, &api.Recovery{Recovered: []api.Recovered{{ID: 1}}, Unrecovered: []model.PartitionID{2}}, recovery)
}

func TestRecoverAllReturnsWhenNothingAdvances(t *testing.T) {
	sockettest.Run(t, testRecoverAllReturnsWhenNothingAdvances)
}

func testRecoverAllReturnsWhenNothingAdvances(t *testing.T) {
	client := newTestClient(t, newScriptedMember(api.Recovery{Unrecovered: []model.PartitionID{1}, InProgress: 1}))
	client.StallTimeout = 100 * time.Millisecond
	recovery, err := client.RecoverAll(t.Context(), 0, nil)
	require.NoError(t, err)
	require.Equal(t, 1, recovery.InProgress)
}

func TestTaskKeepsItsIDUntilDone(t *testing.T) {
	sockettest.Run(t, testTaskKeepsItsIDUntilDone)
}

func testTaskKeepsItsIDUntilDone(t *testing.T) {
	taskIDs := make(chan uint64, 3)
	answer := newScriptedMember(api.TaskState{}, notLeader, api.TaskState{Done: true, BlocksChecked: 7})
	client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
		var decoded api.Request
		_ = json.NewDecoder(request.Body).Decode(&decoded)
		taskIDs <- decoded.TaskID
		answer(writer, request)
	})
	state, err := client.Scrub(t.Context(), nil)
	require.NoError(t, err)
	require.EqualValues(t, 7, state.BlocksChecked)
	first := <-taskIDs
	require.NotZero(t, first)
	require.Equal(t, []uint64{first, first}, []uint64{<-taskIDs, <-taskIDs})
}

func TestWaitUntilHealthyOutlastsALeaderOutage(t *testing.T) {
	sockettest.Run(t, testWaitUntilHealthyOutlastsALeaderOutage)
}

func testWaitUntilHealthyOutlastsALeaderOutage(t *testing.T) {
	client := newTestClient(t, newScriptedMember(notLeader,
		api.Status{Partitions: api.PartitionCounts{Healthy: 3, Degraded: 1}}, api.Status{Partitions: api.PartitionCounts{Healthy: 4}}))
	client.ElectionTimeout = 0
	require.NoError(t, client.WaitUntilHealthy(t.Context()))
}

func TestWaitForStatusReportsTheLastAnswer(t *testing.T) {
	sockettest.Run(t, testWaitForStatusReportsTheLastAnswer)
}

func testWaitForStatusReportsTheLastAnswer(t *testing.T) {
	client := newTestClient(t, newScriptedMember(api.Status{Partitions: api.PartitionCounts{Healthy: 3, Dead: 1}}))
	ctx, cancel := context.WithCancel(t.Context())
	err := client.WaitForStatus(ctx, func(*api.Status) bool { cancel(); return false })
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorContains(t, err, "3 healthy, 0 degraded, 0 read-only, 1 dead")
}

func TestMembersAreSoughtThroughTheNodesIfOtherProcessesHaveTheirAddresses(t *testing.T) {
	sockettest.Run(t, func(t *testing.T) {
		client := newTestClient(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusMisdirectedRequest)
			_ = json.NewEncoder(writer).Encode(api.Error{Message: "another cluster"})
		})
		_, err := client.GetStatus(t.Context())
		require.ErrorContains(t, err, "another cluster")

		moved := config.Meta{Name: "m1", AdminAddress: startServer(t, newScriptedMember(api.Status{Leader: "m1"}))}
		client.cluster.Nodes = []config.Node{{Address: startServer(t, newScriptedMember(model.MemberList{Index: 2, Members: []config.Meta{moved}}))}}
		status, err := client.GetStatus(t.Context())
		require.NoError(t, err)
		require.Equal(t, "m1", status.Leader)
	})
}
