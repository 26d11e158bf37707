package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// receiverRecorder records the peers that a node sends to.
type receiverRecorder struct {
	Driver
	receivers []model.NodeID
}

func (r *receiverRecorder) SendLive(to model.NodeID, _ wire.Message) {
	r.receivers = append(r.receivers, to)
}

func TestOverduePeersAreProbedInTurns(t *testing.T) {
	n, driver := startRegisteredNode(t)
	recorder := &receiverRecorder{Driver: driver}
	n.driver = recorder
	for range 3 {
		for peer := model.NodeID(1); peer <= 10; peer++ {
			n.WatchPeer(peer)
		}
		n.sendProbes(0)
	}
	require.Equal(t, []model.NodeID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 1, 2}, recorder.receivers)
}
