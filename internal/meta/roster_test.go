package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// Only the previous program rebuilds at cluster version 3, so the test sets Record.Rebuilt itself.
func TestUpgradeIsRefusedWhileAPartitionIsUnproven(t *testing.T) {
	l, _ := newTestLeader()
	for node := range testNames {
		l.State.Nodes[node].Software.Max = model.ConfirmedLogVersion
	}
	receiveHeartbeats(l, nil, 0, 1, 2)
	var refusal error
	l.GetRecord(0).Rebuilt = true
	l.FinalizeUpgrade(func(_ api.Upgrade, err error) { refusal = err })
	require.ErrorContains(t, refusal, "has not recovered since `salvor meta rebuild`")
	require.Nil(t, l.proposals.Next.Definition)

	l.GetRecord(0).Rebuilt = false
	l.FinalizeUpgrade(func(_ api.Upgrade, err error) { require.NoError(t, err) })
	require.Equal(t, model.ConfirmedLogVersion, l.definitions.GetNewest().Version)
}

func TestUpgradeWaitsForADecommissionedNodeThatServes(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		l, _ := newTestLeader()
		for node := range testNames {
			l.State.Nodes[node].Software.Max = model.ConfirmedLogVersion
		}
		l.State.Nodes[0].Software.Max, l.State.Nodes[0].Decommissioned = model.MinClusterVersion, true
		if receiveHeartbeats(l, nil, 0, 1, 2); isSilent {
			l.nodes.MarkStopped(l.nodes.GetSession(0))
		}
		var refusal error
		l.FinalizeUpgrade(func(_ api.Upgrade, err error) { refusal = err })
		require.ErrorContains(t, refusal, "supports version 4 on "+testNames[0], "silent: %t", isSilent)
	}
}
