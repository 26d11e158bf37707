package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// newReplicaBehindUnrecordedApproval returns a replica with the checkpoint own, which has committed an install of cluster
// version 1. That install has applied the approval of block, and the record has no deletion of it.
func newReplicaBehindUnrecordedApproval(own *model.Manifest, block model.LostBlock) *Replica {
	installed := &model.Manifest{
		Position: model.Position{Decree: 8}, Files: []model.TableFile{{ID: model.FileID{Ballot: 2}}},
		AcceptedBlocks: []model.LostBlock{{File: block.File, Block: block.Block}},
	}
	r := &Replica{log: entryLog{manifest: own}, record: &model.Record{}, committed: 9}
	r.trackInstall(&model.Entry{Kind: model.EntryInstall, Decree: 9, Key: model.Append(nil, installed)})
	return r
}

func TestApprovalOfClusterVersion1IsNotUndone(t *testing.T) {
	file := model.TableFile{ID: model.FileID{Ballot: 1}, SmallestKey: "b", LargestKey: "m"}
	block := model.LostBlock{File: file.ID, Block: 3, Keys: model.KeyRange{Start: []byte("c"), End: []byte("e")}}
	refuses := func(r *Replica, operation wire.Operation, key string) bool {
		return r.needsDeletedRange(&wire.Request{Operation: operation, Key: []byte(key)})
	}
	prepareFlush := func(r *Replica) engine.BuildRequest {
		request := engine.BuildRequest{Base: r.log.manifest, Entries: r.log.entries}
		r.applyDeletions(&request)
		return request
	}

	t.Run("the checkpoint has the file", func(t *testing.T) {
		r := newReplicaBehindUnrecordedApproval(&model.Manifest{Files: []model.TableFile{file}}, block)
		require.True(t, refuses(r, wire.OperationGet, "m"))
		require.True(t, refuses(r, wire.OperationScan, "a"))
		require.False(t, refuses(r, wire.OperationGet, "n"))
		require.False(t, refuses(r, wire.OperationScan, "n"))
		require.False(t, refuses(r, wire.OperationSet, "d"))
		require.True(t, r.needsDeletedRange(&wire.Request{Operation: wire.OperationSet, Key: []byte("d"), Options: &wire.Options{ReturnsValue: true}}))
		require.Equal(t, []model.LostBlock{{File: file.ID, Block: 3}}, prepareFlush(r).Accepted)
	})
	t.Run("the checkpoint has the gap", func(t *testing.T) {
		r := newReplicaBehindUnrecordedApproval(&model.Manifest{Gaps: []model.Gap{{Lost: block}}}, block)
		require.False(t, refuses(r, wire.OperationGet, "d"))
		require.True(t, r.getReadManifest().IsEmpty())
		require.Equal(t, []model.LostBlock{block}, prepareFlush(r).Accepted)
	})
	t.Run("the checkpoint has neither", func(t *testing.T) {
		r := newReplicaBehindUnrecordedApproval(&model.Manifest{}, block)
		require.True(t, refuses(r, wire.OperationGet, "z"))
		later := model.Entry{Kind: model.EntrySet, Decree: 10, Key: []byte("d")}
		r.log.appendEntry(model.Entry{Kind: model.EntrySet, Decree: 8, Key: []byte("d")}, 1)
		r.log.appendEntry(later, 2)
		request := prepareFlush(r)
		require.Equal(t, []model.Entry{later}, request.Entries)
		require.Len(t, request.Base.Gaps, 1)
		require.False(t, request.Base.Gaps[0].Accepted)
		require.Len(t, request.Base.AcceptedBlocks, 1)
	})
}
