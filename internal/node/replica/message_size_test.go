package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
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
	r.ApplyRecord(newOpenRecord(model.RolePrimary, model.RoleBackup))
	recorder := &sizeRecorder{testHost: r.host}
	r.env.Host = recorder
	manifest := &model.Manifest{Files: []model.TableFile{{LargestKey: strings.Repeat("k", model.MaxKeySize)}}}
	r.primary.checkpoints.flush = &tableJob{offer: wire.Offer{Manifest: manifest}}
	r.sendPrepare(r.primary.followers[0], wire.Prepare{Probe: true, Checkpoint: manifest}, 0)
	require.Greater(t, recorder.size, int64(2*model.MaxKeySize))
}
