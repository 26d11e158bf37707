package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestLostBlockOfAReplacedCheckpointIsNoDamage(t *testing.T) {
	for _, operation := range []wire.Operation{wire.OperationGet, wire.OperationScan, wire.OperationDelete} {
		for isReplaced, expected := range map[bool]wire.Status{false: wire.StatusDamaged, true: wire.StatusTryAgain} {
			r, cluster := newPrimary(t), enginetest.NewMemoryCluster(t, 4096, 1)
			r.env.Tables = cluster.Nodes[0].Engine
			r.switchManifest(&model.Manifest{Gaps: []model.Gap{{Lost: model.LostBlock{Keys: model.KeyRange{Start: []byte("a"), End: []byte("z")}}}}})
			request := r.newRequest(operation)
			request.Limit = 1
			if r.sendRequest(request); isReplaced {
				r.switchManifest(&model.Manifest{})
			}
			cluster.RunUntil(func() bool { return len(r.host.responses) > 0 })
			require.Equal(t, expected, r.host.responses[0].Status, "operation %d", operation)
			cluster.Close()
		}
	}
}
