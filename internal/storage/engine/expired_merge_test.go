package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/mergequeue"
)

// The newer run has less than 1 MiB and less than half of the bytes, and its records may have replaced most of the older run.
func TestSmallPartitionIsMergedOnceItsExpiredShareIsReached(t *testing.T) {
	const expiresAt model.ClusterTime = 1000
	for newerSize, expected := range map[int64]mergequeue.Kind{800 << 10: mergequeue.Full, 400 << 10: mergequeue.None} {
		newer := model.TableFile{Size: newerSize, SSTableSize: newerSize}
		for index := range newer.ExpiryQuantiles {
			newer.ExpiryQuantiles[index] = expiresAt
		}
		request := CompactionRequest{Manifest: &model.Manifest{Files: []model.TableFile{newer, {Size: 1200 << 10, SSTableSize: 1200 << 10}}}}
		selectKind := func() mergequeue.Kind {
			merge, _ := request.SelectMerge(func(*model.TableFile) bool { return false })
			return merge.Kind
		}
		require.Equal(t, mergequeue.None, selectKind(), "before the expiry")
		request.ClusterTime, request.GarbageSize = expiresAt+1, newerSize
		require.Equal(t, expected, selectKind(), "%d bytes have expired", newerSize)
	}
}
