package replica

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// sizeRecorder sums the sizes by which the node would split its messages.
type sizeRecorder struct {
	*testHost
	size int64
}

func (h *sizeRecorder) GetOutbox(_ model.NodeID, size int64) *wire.Replication {
	h.size += size
	return &h.outbox
}

func TestManifestsCountTowardTheMessageSize(t *testing.T) {
	r := newTestReplica(t)
	cluster := enginetest.NewMemoryCluster(t, 4096, 1)
	defer cluster.Close()
	r.env.Tables = cluster.Nodes[0].Engine
	r.ApplyRecord(newOpenRecord(model.RolePrimary, model.RoleBackup))
	request := r.newRequest(wire.OperationSet)
	request.Key = bytes.Repeat([]byte("k"), model.MaxKeySize)
	r.sendRequest(request)
	r.syncLog()
	r.receiveAck(1, 1)
	r.RequestCheckpoint()
	cluster.RunUntil(func() bool { return len(r.primary.checkpoints.ListOffers()) > 0 })
	manifest := r.primary.checkpoints.ListOffers()[0].Manifest

	recorder := &sizeRecorder{testHost: r.host}
	r.env.Host = recorder
	r.sendPrepare(r.primary.followers[0], wire.Prepare{Probe: true, Checkpoint: manifest}, 0)
	// The offer and the checkpoint each name the key as the smallest and the largest.
	require.Greater(t, recorder.size, int64(4*model.MaxKeySize))
}
