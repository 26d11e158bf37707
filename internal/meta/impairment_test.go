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
	l.updateHealth(l.getSession(1), eventBlamed)
	l.updateHealth(l.getSession(2), eventBlamed)
	record := l.getRecord(0)
	record.Sealed = true
	for index := range record.Copies {
		record.Copies[index].Role = model.RoleAssembler
		l.handleChangeRequest(l.sessions[index], wire.ChangeRequest{Kind: wire.ChangeAssembled, Ballot: 5, Since: 1})
	}
	l.now = driver.now + time.Second
	l.planPartition(0)
	require.Len(t, l.command.Changes[0].Record.WriteSet, 2)
}
