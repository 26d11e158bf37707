package transfer_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// failingStore fails each read after the first readLimit.
type failingStore struct {
	archive.Store
	readLimit int
}

func (s *failingStore) ReadAt(name string, buffer []byte, offset int64) error {
	if s.readLimit--; s.readLimit < 0 {
		return errors.New("the store is unreachable")
	}
	return s.Store.ReadAt(name, buffer, offset)
}

func TestSecondCopyFetchesFromTheArchiveBesideItsSource(t *testing.T) {
	const unlimited = 1 << 30
	for name, variant := range map[string]struct {
		urgency                        transfer.Urgency
		readLimit                      int
		isAbsent, isDamaged, isSharing bool
	}{
		"second copy":        {urgency: transfer.SecondCopy, readLimit: unlimited, isSharing: true},
		"third copy":         {urgency: transfer.Rebuild, readLimit: unlimited},
		"table not archived": {urgency: transfer.SecondCopy, readLimit: unlimited, isAbsent: true},
		"damaged object":     {urgency: transfer.SecondCopy, readLimit: unlimited, isDamaged: true},
		"unreachable store":  {urgency: transfer.SecondCopy},
		"store that fails":   {urgency: transfer.SecondCopy, readLimit: 1},
	} {
		t.Run(name, func(t *testing.T) {
			c, manifest := enginetest.NewLargeTable(t, 2)
			file, target := manifest.Files[0], c.Nodes[1]
			content := c.Nodes[0].ReadFile(file)
			stored := archive.New(&failingStore{archive.NewMemoryStore(func() int64 { return 0 }), variant.readLimit}, "cluster", 1)
			if variant.isDamaged {
				require.NoError(t, stored.PutTable(enginetest.Partition, &file, bytes.NewReader(make([]byte, len(content)))))
			} else if !variant.isAbsent {
				require.NoError(t, stored.PutTable(enginetest.Partition, &file, bytes.NewReader(content)))
			}
			target.FindArchive = func(model.PartitionID) *archive.Archive { return stored }
			var sourceBytes int64
			c.Filter = func(_, _ model.NodeID, message wire.Message) bool {
				if reply, isReply := message.(*wire.BlockReply); isReply && !reply.Declined {
					sourceBytes += reply.Count * file.BlockSize
				}
				return true
			}
			require.NoError(t, target.FetchManifest(manifest, 0, variant.urgency))
			require.True(t, bytes.Equal(content, target.ReadFile(file)))
			require.Empty(t, target.GetLostBlocks(enginetest.Partition, manifest))
			if variant.isSharing {
				require.Positive(t, sourceBytes)
				require.Less(t, sourceBytes, file.Size*3/4)
			} else {
				require.Equal(t, getPayloadBytes(file), sourceBytes)
			}
		})
	}
}
