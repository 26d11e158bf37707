package checkpoint

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestDeletesWaitOnlyOnceForAMerge(t *testing.T) {
	s, primary := newFullScheduler(0)
	const keySize = minRewriteSize + 1
	require.True(t, s.AdmitDelete(keySize, 0))
	require.False(t, s.AdmitDelete(keySize, 0))
	primary.elapsed += maxDeleteWait + 1
	require.True(t, s.AdmitDelete(keySize, 0))

	// The flush of those deletes enlarges the tables, and so their share.
	primary.Manifest = &model.Manifest{Files: []model.TableFile{{Size: rewriteSizeDivisor * keySize}}}
	for range 3 {
		require.True(t, s.AdmitDelete(keySize, 0))
	}
}
