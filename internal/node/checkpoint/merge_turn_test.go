package checkpoint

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
		flush := store.NewFlush(0, &model.Manifest{}, []model.Entry{{Kind: model.EntrySet, Decree: 1, Key: []byte("key")}}, nil, model.FileID{})
		_, err = flush.Advance()
		require.NoError(t, err)
		stored := &model.Manifest{Files: flush.GetResult().Output}

		s, primary := newFullScheduler(test.backup)
		s.env.Tables = engine.New(clockHost{}, store)
		if !test.hasOtherPartition {
			primary.Manifest = stored
		}
		s.compaction = &tableJob{offer: wire.Offer{Manifest: stored}, offeredAt: primary.Now()}
		s.tickFullDisk(primary.Now())
		require.NotNil(t, s.compaction, name)

		primary.elapsed += fullOfferTimeout + 1
		s.tickFullDisk(primary.Now())
		require.Equal(t, test.yields, s.compaction == nil, name)
		require.Equal(t, test.yields, s.mustAwaitOtherMerge(), name)
		primary.elapsed += mergeTurnTimeout
		require.False(t, s.mustAwaitOtherMerge(), name)
		require.NoError(t, store.Close())
	}
}

// The disks are not full yet, so the garbage of both partitions would grow until they are.
func TestPrimaryGivesUpAnOutputThatALowerNodeHasDeclined(t *testing.T) {
	for decliner, yields := range map[model.NodeID]bool{0: true, 2: false} {
		store, err := table.Open(limitedFS{vfs.NewMemory(), 0}, table.Options{})
		require.NoError(t, err)
		flush := store.NewFlush(0, &model.Manifest{}, []model.Entry{{Kind: model.EntrySet, Decree: 1, Key: []byte("key")}}, nil, model.FileID{})
		_, err = flush.Advance()
		require.NoError(t, err)

		s, primary := newFullScheduler(0)
		s.env.Tables, s.env.FullNodes = engine.New(clockHost{}, store), nil
		s.compaction = &tableJob{offer: wire.Offer{Manifest: &model.Manifest{Files: flush.GetResult().Output}}, offeredAt: primary.Now()}
		primary.elapsed += declinedOfferTimeout + 1
		s.maybeYieldMerge(primary.Now())
		require.NotNil(t, s.compaction, "a follower that is still fetching has not declined")

		primary.decliners = []model.NodeID{decliner}
		s.maybeYieldMerge(primary.Now())
		require.Equal(t, yields, s.compaction == nil, "node %d", decliner)
		require.NoError(t, store.Close())
	}
}
