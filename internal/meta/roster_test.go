package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestUpgradeWaitsForADecommissionedNodeThatServes(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		l, _ := newTestLeader()
		for node := range testNames {
			l.State.Nodes[node].Software.Max = model.MaxClusterVersion
		}
		l.State.Nodes[0].Software.Max, l.State.Nodes[0].Decommissioned = model.MinClusterVersion, true
		if receiveHeartbeats(l, nil, 0, 1, 2); isSilent {
			l.nodes.MarkStopped(l.nodes.GetSession(0))
		}
		var refusal error
		l.FinalizeUpgrade(func(_ api.Upgrade, err error) { refusal = err })
		require.ErrorContains(t, refusal, "supports version 6 on "+testNames[0], "silent: %t", isSilent)
	}
}
