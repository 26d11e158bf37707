package resp

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestWriteStartsOnlyWithMemoryForItsReply(t *testing.T) {
	f := startServer(t, routertest.Start(t, 6), defaultLimits)
	client := f.dialServer()
	f.server.sharedBytes.Add(defaultLimits.sharedBytes)
	client.sendInput("SET key value GET\n")
	client.requireLines("-TRYAGAIN.*")
	require.Zero(t, f.cluster.GetApplyCount([]byte("key")))
	f.server.sharedBytes.Add(-defaultLimits.sharedBytes)
	client.sendInput("SET key value GET\n")
	client.requireLines(`\$-1`)
}

func TestWritesToADeadPartitionLeaveReservationsToOthers(t *testing.T) {
	limits := defaultLimits
	limits.sharedBytes, limits.requestTimeout = 8*model.MaxValueSize, time.Hour
	f := startServer(t, routertest.Start(t, 6), limits)
	f.cluster.Nodes[0].Intercept(func(*wire.Request) *wire.Response { return nil })
	for range cap(f.server.reservationSlots) {
		f.dialServer().sendInput("SET %s value GET\n", f.cluster.FindKey(0))
	}
	f.cluster.Nodes[0].WaitForRequests(int64(cap(f.server.reservationSlots)))
	client := f.dialServer()
	client.sendInput("%s", strings.Repeat("SET "+string(f.cluster.FindKey(1))+" value XX GET\n", 50))
	f.cluster.SetRoute(0, wire.RouteUnavailable, 0)
	for range 50 {
		client.requireLines(`\$-1`)
	}
}
