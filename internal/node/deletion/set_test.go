package deletion

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component/componenttest"
	"github.com/pinecrest-freight/salvor/internal/node/install"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// testReplica is an install.Replica that panics in each method beyond its view.
type testReplica struct {
	*componenttest.View
	unimplemented
}

type unimplemented struct{ install.Replica }

func newTestSet(view *componenttest.View) *Set {
	return new(NewSet(nil, view, new(install.NewInstaller(nil, testReplica{View: view}))))
}

// newSetBehindUnrecordedApproval returns the set of a replica with the checkpoint own, which has committed an install of cluster
// version 1. That install has applied the approval of block, and the record has no deletion of it.
func newSetBehindUnrecordedApproval(own *model.Manifest, block model.LostBlock) *Set {
	installed := &model.Manifest{
		Position: model.Position{Decree: 8}, Files: []model.TableFile{{ID: model.FileID{Ballot: 2}}},
		AcceptedBlocks: []model.LostBlock{{File: block.File, Block: block.Block}},
	}
	set := newTestSet(&componenttest.View{Manifest: own, Record: &model.Record{}, Committed: 9})
	set.installer.TrackInstall(&model.Entry{Kind: model.EntryInstall, Decree: 9, Key: model.Append(nil, installed)})
	return set
}

func TestApprovalOfClusterVersion1IsNotUndone(t *testing.T) {
	file := model.TableFile{ID: model.FileID{Ballot: 1}, SmallestKey: "b", LargestKey: "m"}
	block := model.LostBlock{File: file.ID, Block: 3, Keys: model.KeyRange{Start: []byte("c"), End: []byte("e")}}
	refuses := func(set *Set, operation wire.Operation, key string) bool {
		return set.NeedsDeletedRange(&wire.Request{Operation: operation, Key: []byte(key)})
	}
	prepareFlush := func(set *Set) engine.BuildRequest {
		request := engine.BuildRequest{Base: set.replica.GetManifest(), Entries: set.replica.GetEntriesThrough(set.replica.GetLastDecree())}
		set.ApplyDeletions(&request)
		return request
	}

	t.Run("the checkpoint has the file", func(t *testing.T) {
		set := newSetBehindUnrecordedApproval(&model.Manifest{Files: []model.TableFile{file}}, block)
		require.True(t, refuses(set, wire.OperationGet, "m"))
		require.True(t, refuses(set, wire.OperationScan, "a"))
		require.False(t, refuses(set, wire.OperationGet, "n"))
		require.False(t, refuses(set, wire.OperationScan, "n"))
		require.False(t, refuses(set, wire.OperationSet, "d"))
		require.True(t, set.NeedsDeletedRange(&wire.Request{Operation: wire.OperationSet, Key: []byte("d"), Options: &wire.Options{ReturnsValue: true}}))
		require.Equal(t, []model.LostBlock{{File: file.ID, Block: 3}}, prepareFlush(set).Accepted)
	})
	t.Run("the checkpoint has the gap", func(t *testing.T) {
		set := newSetBehindUnrecordedApproval(&model.Manifest{Gaps: []model.Gap{{Lost: block}}}, block)
		require.False(t, refuses(set, wire.OperationGet, "d"))
		require.True(t, set.GetReadManifest().IsEmpty())
		require.Equal(t, []model.LostBlock{block}, prepareFlush(set).Accepted)
	})
	t.Run("the checkpoint has neither", func(t *testing.T) {
		set := newSetBehindUnrecordedApproval(&model.Manifest{}, block)
		require.True(t, refuses(set, wire.OperationGet, "z"))
		later := model.Entry{Kind: model.EntrySet, Decree: 10, Key: []byte("d")}
		set.replica.(*componenttest.View).Entries = []model.Entry{{Kind: model.EntrySet, Decree: 8, Key: []byte("d")}, later}
		request := prepareFlush(set)
		require.Equal(t, []model.Entry{later}, request.Entries)
		require.Len(t, request.Base.Gaps, 1)
		require.False(t, request.Base.Gaps[0].Accepted)
		require.Len(t, request.Base.AcceptedBlocks, 1)
	})
}
