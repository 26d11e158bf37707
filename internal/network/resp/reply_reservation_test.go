package resp

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// startServerWithPreviousValue returns a fixture in which each key of node 0 has the value previous before a write.
func startServerWithPreviousValue(t *testing.T, previous string) *fixture {
	f := startFixture(t)
	f.cluster.Nodes[0].Intercept(func(request *wire.Request) *wire.Response {
		if request.Options == nil {
			return f.cluster.ApplyRequest(request)
		}
		if limit := request.Options.ReturnedSizeLimit; 0 < limit && limit < len(previous) {
			return &wire.Response{Found: true, Verdict: wire.VerdictValueTooLarge, ValueSize: len(previous)}
		}
		response := f.cluster.ApplyRequest(request)
		response.Found, response.Value = true, []byte(previous)
		return response
	})
	return f
}

func TestWriteStartsOnlyWithMemoryForItsReply(t *testing.T) {
	sockettest.Run(t, testWriteStartsOnlyWithMemoryForItsReply)
}

func testWriteStartsOnlyWithMemoryForItsReply(t *testing.T) {
	f := startServerWithPreviousValue(t, strings.Repeat("p", 100_000))
	client, key := f.dialServer(), f.cluster.FindKey(0)
	f.server.sharedBytes.Add(defaultLimits.sharedBytes)
	client.sendInput("SET %s value GET\n", key)
	client.requireLines("-TRYAGAIN.*")
	require.Zero(t, f.cluster.GetApplyCount(key))
	f.server.sharedBytes.Add(-defaultLimits.sharedBytes)

	client.sendInput("SET %[1]s first GET\nSET %[1]s second\nGET %[1]s\n", key)
	client.requireLines(`\$100000`, "p+", `\+OK`, `\$6`, "second")
	require.Equal(t, 2, f.cluster.GetApplyCount(key))
}

func TestWritesToASilentNodeLeaveReservationsToOthers(t *testing.T) {
	sockettest.Run(t, testWritesToASilentNodeLeaveReservationsToOthers)
}

func testWritesToASilentNodeLeaveReservationsToOthers(t *testing.T) {
	const connectionCount = 8
	limits := defaultLimits
	limits.sharedBytes, limits.requestTimeout = 8*model.MaxValueSize, time.Hour
	f := startServer(t, routertest.Start(t, 6), limits)
	f.cluster.Nodes[0].IgnoreRequests()
	for range connectionCount {
		f.dialServer().sendInput("SET %s value GET\n", f.cluster.FindKey(0))
	}
	f.cluster.Nodes[0].WaitForRequests(connectionCount)
	client := f.dialServer()
	client.sendInput("%s", strings.Repeat("SET "+string(f.cluster.FindKey(1))+" value XX GET\n", 50))
	for range 50 {
		client.requireLines(`\$-1`)
	}
}
