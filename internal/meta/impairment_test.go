package meta

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestWriteSetOpensWithTwoMembersDespiteTwoImpairedReplicas(t *testing.T) {
	l, driver := newTestLeader()
	receiveHeartbeats(l, nil, 0, 1, 2)
	for _, session := range l.nodes.ListSessions()[1:] {
		l.nodes.HandleRenewalRequest(session, &wire.Heartbeat{Sequence: 1, Health: &wire.HealthReport{Impairment: wire.ImpairmentSlowDisk}})
		require.True(t, l.nodes.IsImpaired(session.GetNode()))
	}
	record := l.GetRecord(0)
	record.Sealed = true
	for index := range record.Copies {
		record.Copies[index].Role = model.RoleAssembler
		l.executor.HandleChangeRequest(l.nodes.ListSessions()[index], wire.ChangeRequest{Kind: wire.ChangeAssembled, Ballot: 5, Since: 1}, false)
	}
	driver.now += time.Second
	l.ReadClock()
	l.planning.PlanDirty()
	require.Len(t, l.proposals.Next.Changes[0].Record.WriteSet, 2)
}
