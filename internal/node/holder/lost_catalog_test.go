package holder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The node has recorded no Options.MinNewest, as after a power cut that closely follows its first entry.
func TestMissingCatalogIsALossOnlyBesideFrames(t *testing.T) {
	for _, hasFrames := range []bool{false, true} {
		f := newFixture(t)
		require.NoError(t, f.store.storeReserve())
		if hasFrames {
			f.fillThreeFrames()
		}
		require.NoError(t, f.disk.FS().Remove(catalogFile))
		f.restart()
		require.Equal(t, hasFrames, f.listLog().Loss != "")
	}
}

func TestScrubRewritesTheCatalog(t *testing.T) {
	for _, damage := range []func(*fixture){
		func(f *fixture) { require.NoError(t, f.disk.FS().Remove(catalogFile)) },
		func(f *fixture) { f.overwriteSectors(catalogFile, 0, 2) },
	} {
		f := newFixture(t)
		entries := f.fillThreeFrames()
		damage(f)
		f.Tick(1, true)
		f.Tick(1+scrubInterval, true)
		f.finishWork()
		f.restart()
		f.requireEntries(entries)
		require.Len(t, f.listLog().Entries, len(entries))
	}
}

// A listing can show a frame whose write has failed, and which the next one overwrites.
func TestReadOfAnOverwrittenFrameFails(t *testing.T) {
	f := newFixture(t)
	f.sendEntry(10)
	failed := model.HeldEntry{Revision: model.Revision{Term: 9, Index: 9}}
	chunk := model.SnapshotChunk{Snapshot: model.HeldSnapshot{Revision: failed.Revision, Size: 1}, Data: []byte{1}}
	require.NoError(t, f.store.writeFrame(model.Append(nil, &batch{Entries: []model.HeldEntry{failed}, Chunks: []model.SnapshotChunk{chunk}})))
	require.Len(t, f.listLog().Entries, 2)
	f.sendEntry(10)
	for _, request := range []*wire.HeldLogRequest{{Entries: []model.Revision{failed.Revision}}, {Snapshot: &chunk.Snapshot}} {
		f.HandleReadRequest(request)
		require.Contains(t, f.finishWork().(*wire.HeldLogReply).Failure, "the node holds no")
	}
}
