package web

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/operator/web/webtest"
)

const (
	partitionCount = 48_000
	markupKey      = `<img src=x onerror="document.title='markup'"><b>parcel</b>`
)

// fakeLeader describes a cluster in which every eighth partition is dead. It fails the test on any other endpoint.
type fakeLeader struct {
	t          *testing.T
	isRefusing atomic.Bool
	// keptDecree is the best copy of every loss report. hasRackReturned makes rack r1 alive.
	keptDecree      atomic.Uint64
	hasRackReturned atomic.Bool
	// isRecovered empties the diagnosis. hasLostBlock makes partition 1 damaged.
	isRecovered, hasLostBlock atomic.Bool
	// diagnosis, if it is set, replaces the single loss report.
	diagnosis atomic.Pointer[api.Diagnosis]
}

// getPartitionLists returns the encoded answer to api.PathPartitions for each value of hasLostBlock.
var getPartitionLists = sync.OnceValue(func() map[bool][]byte {
	partitions := make([]api.Partition, partitionCount)
	for index := range partitions {
		partitions[index].State = "healthy"
		if index%8 == 0 {
			partitions[index].State = "dead"
		}
	}
	lists := map[bool][]byte{}
	for _, hasLostBlock := range []bool{false, true} {
		partitions[1].Damaged = hasLostBlock
		lists[hasLostBlock], _ = json.Marshal(api.PartitionList{Partitions: partitions}) // It has no value that can fail.
	}
	return lists
})

func (l *fakeLeader) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	request := api.Request{Partition: new(model.PartitionID)}
	_ = json.NewDecoder(httpRequest.Body).Decode(&request)
	var response any
	switch path := httpRequest.URL.Path; {
	case l.isRefusing.Load():
		writer.WriteHeader(http.StatusConflict)
		response = api.Error{Message: "the service was rolled back"}
	case path == api.PathStatus:
		status := api.Status{
			Leader: "m0", Alarms: []string{}, Partitions: api.PartitionCounts{Healthy: 42_000, Dead: 6000},
			Metas: []api.MetaStatus{{Name: "m0", Role: api.MemberVoter, Alive: true}, {Name: "m1", Role: api.MemberStandby}},
			Rebuild: api.RebuildStatus{
				BytesRemaining: 2e9, BytesPerSecond: 5e7, EstimatedSeconds: 40, LimitingNode: "n7", LiveP99Milliseconds: 3.5,
				Waits: []api.PendingWait{{Description: "7 start a third copy"}},
			},
		}
		for index := range 400 {
			status.Nodes = append(status.Nodes, api.NodeStatus{
				Name: fmt.Sprintf("n%d", index), Rack: fmt.Sprintf("r%d", index%20), Alive: index%2 == 0 || index%20 == 1 && l.hasRackReturned.Load(),
			})
		}
		if l.hasLostBlock.Load() {
			status.Partitions.Damaged = 1
		}
		response = status
	case path == api.PathPartitions:
		_, _ = writer.Write(getPartitionLists()[l.hasLostBlock.Load()])
		return
	case path == api.PathDiagnose && l.isRecovered.Load():
		response = api.Diagnosis{}
	case path == api.PathDiagnose && l.diagnosis.Load() != nil:
		response = l.diagnosis.Load()
	case path == api.PathDiagnose:
		response = api.Diagnosis{Partitions: []api.PartitionDiagnosis{{
			ID: *request.Partition, State: "dead", Verdict: "unproven", Rule: "none",
			WaitingFor: []string{"n1", "n3"}, Survivors: []api.Survivor{{Node: "n4"}},
			Loss: &api.Loss{
				BestCopy:    api.Point{Decree: model.Decree(l.keptDecree.Load())},
				FirstDecree: 1235, LastDecree: 3400, Keys: []api.Text{api.Text(markupKey)}, KeyRanges: []api.KeyRange{},
			},
		}}}
	case path == api.PathMember || path == api.PathView:
		response = api.MemberReport{Leader: "m0"}
	case path == api.PathHistory:
		response = api.History{DropHistory: []api.Event{{Kind: "drop", Dropped: []string{"n4"}, WriteSet: []string{"n1", "n3"}}}}
	default:
		l.t.Errorf("the page requested %s", path)
	}
	_ = json.NewEncoder(writer).Encode(response)
}

func newTestHandler(t *testing.T) (leader *fakeLeader, handler http.Handler, path string) {
	leader = &fakeLeader{t: t}
	server := httptest.NewServer(leader)
	t.Cleanup(server.Close)
	cluster := config.NewCluster(partitionCount)
	cluster.Metas = []config.Meta{{Name: "m0", AdminAddress: server.Listener.Addr().String()}}
	client := admin.NewClient(cluster)
	client.RequestTimeout = webtest.Timeout
	handler, path = NewHandler(client, cluster)
	return leader, handler, path
}

func TestOnlyReadsWithALoopbackHostAndThePathAreAnswered(t *testing.T) {
	_, handler, path := newTestHandler(t)
	for requestLine, expected := range map[string]int{
		"GET 127.0.0.1:1" + path:                            http.StatusOK,
		"GET localhost:2" + path + "main.js":                http.StatusOK,
		"GET [::1]:3" + path + "api/partition?id=47999":     http.StatusOK,
		"GET localhost" + path + "api/partition?id=48000":   http.StatusBadRequest,
		"GET localhost" + path + "api/partition?id=x":       http.StatusBadRequest,
		"GET localhost/api/overview":                        http.StatusNotFound,
		"POST localhost" + path + "api/overview":            http.StatusMethodNotAllowed,
		"GET other.invalid" + path:                          http.StatusForbidden,
		"GET localhost.other.invalid" + path + "api/triage": http.StatusForbidden,
	} {
		method, target, _ := strings.Cut(requestLine, " ")
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(method, "http://"+target, nil))
		require.Equal(t, expected, recorder.Code, requestLine)
	}
}
