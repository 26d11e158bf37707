package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/transfer"
)

// newReplicaBehindUnrecordedApproval returns a replica with the checkpoint own, which has committed an install of cluster
// version 1. That install has applied the approval of block, and the record has no deletion of it.
func newReplicaBehindUnrecordedApproval(own *proto.Manifest, block proto.LostBlock) *Replica {
	installed := &proto.Manifest{
		Position: proto.Position{Decree: 8}, Files: []proto.TableFile{{ID: proto.FileID{Ballot: 2}}},
		AcceptedBlocks: []proto.LostBlock{{File: block.File, Block: block.Block}},
	}
	r := &Replica{log: entryLog{manifest: own}, record: &proto.Record{}, committed: 9}
	r.trackInstall(&proto.Entry{Kind: proto.EntryInstall, Decree: 9, Key: proto.Append(nil, installed)})
	return r
}

func TestApprovalOfClusterVersion1IsNotUndone(t *testing.T) {
	file := proto.TableFile{ID: proto.FileID{Ballot: 1}, SmallestKey: "b", LargestKey: "m"}
	block := proto.LostBlock{File: file.ID, Block: 3, Keys: proto.KeyRange{Start: []byte("c"), End: []byte("e")}}
	refuses := func(r *Replica, operation proto.Operation, key string) bool {
		return r.needsDeletedRange(&proto.Request{Operation: operation, Key: []byte(key)})
	}
	prepareFlush := func(r *Replica) transfer.BuildRequest {
		request := transfer.BuildRequest{Base: r.log.manifest, Entries: r.log.entries}
		r.applyDeletions(&request)
		return request
	}

	t.Run("the checkpoint has the file", func(t *testing.T) {
		r := newReplicaBehindUnrecordedApproval(&proto.Manifest{Files: []proto.TableFile{file}}, block)
		require.True(t, refuses(r, proto.OperationGet, "m"))
		require.True(t, refuses(r, proto.OperationScan, "a"))
		require.False(t, refuses(r, proto.OperationGet, "n"))
		require.False(t, refuses(r, proto.OperationScan, "n"))
		require.False(t, refuses(r, proto.OperationSet, "d"))
		require.Equal(t, []proto.LostBlock{{File: file.ID, Block: 3}}, prepareFlush(r).Accepted)
	})
	t.Run("the checkpoint has the gap", func(t *testing.T) {
		r := newReplicaBehindUnrecordedApproval(&proto.Manifest{Gaps: []proto.Gap{{Lost: block}}}, block)
		require.False(t, refuses(r, proto.OperationGet, "d"))
		require.True(t, r.getReadManifest().IsEmpty())
		require.Equal(t, []proto.LostBlock{block}, prepareFlush(r).Accepted)
	})
	t.Run("the checkpoint has neither", func(t *testing.T) {
		r := newReplicaBehindUnrecordedApproval(&proto.Manifest{}, block)
		require.True(t, refuses(r, proto.OperationGet, "z"))
		later := proto.Entry{Kind: proto.EntrySet, Decree: 10, Key: []byte("d")}
		r.log.appendEntry(proto.Entry{Kind: proto.EntrySet, Decree: 8, Key: []byte("d")}, 1)
		r.log.appendEntry(later, 2)
		request := prepareFlush(r)
		require.Equal(t, []proto.Entry{later}, request.Entries)
		require.Len(t, request.Base.Gaps, 1)
		require.False(t, request.Base.Gaps[0].Accepted)
		require.Len(t, request.Base.AcceptedBlocks, 1)
	})
}
