package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// limitedFS reports freeBytes, whatever it stores.
type limitedFS struct {
	vfs.FS
	freeBytes int64
}

func (f limitedFS) GetFreeBytes() (int64, error) { return f.freeBytes, nil }

// clockHost is a transfer.Host that only tells the time.
type clockHost struct{ transfer.Host }

func (clockHost) Now() time.Duration { return 0 }

// Two primaries that each hold a merge's output have no room for each other's. Exactly one of them must yield.
func TestPrimaryGivesUpAnOutputThatMayBlockAnotherMerge(t *testing.T) {
	for name, test := range map[string]struct {
		backup                    model.NodeID
		freeBytes                 int64
		hasOtherPartition, yields bool
	}{
		"the backup has a lower ID":  {0, 0, true, true},
		"the backup has a higher ID": {2, 0, true, false},
		"another output fits":        {0, 1 << 30, true, false},
		"no other partition":         {0, 0, false, false},
	} {
		store, err := table.Open(limitedFS{vfs.NewMemory(), test.freeBytes}, table.Options{})
		require.NoError(t, err)
		flush := store.NewFlush(0, &model.Manifest{}, newHistory(1), nil, model.FileID{})
		_, err = flush.Advance()
		require.NoError(t, err)
		stored := &model.Manifest{Files: flush.GetResult().Output}

		r, record := newTestReplica(t), newOpenRecord(model.RoleNone, model.RolePrimary)
		record.WriteSet = []model.Member{{Node: 1}, {Node: test.backup}}
		r.env.Node, r.env.Tables = 1, engine.New(clockHost{}, store)
		r.ApplyRecord(record)
		r.env.FullNodes, r.env.Identity.Definition = []model.NodeID{1}, &model.Definition{NodeNames: []string{"n0", "n1", "n2"}}
		if !test.hasOtherPartition {
			r.log.manifest = stored
		}
		state := &r.primary.checkpoints
		state.compaction = &tableJob{offer: wire.Offer{Manifest: stored}, offeredAt: r.host.Now()}
		r.tickFullDisk(r.host.Now())
		require.NotNil(t, state.compaction, name)

		r.host.elapsed += fullOfferTimeout + 1
		r.tickFullDisk(r.host.Now())
		require.Equal(t, test.yields, state.compaction == nil, name)
		require.Equal(t, test.yields, r.mustAwaitOtherMerge(), name)
		r.host.elapsed += mergeTurnTimeout
		require.False(t, r.mustAwaitOtherMerge(), name)
		require.NoError(t, store.Close())
	}
}
