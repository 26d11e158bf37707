package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestDeletesWaitOnlyOnceForAMerge(t *testing.T) {
	r := newTestReplica(t)
	record := newOpenRecord(model.RolePrimary, model.RoleBackup)
	record.WriteSet = []model.Member{{Node: 0}, {Node: 1}}
	r.ApplyRecord(record)
	r.env.FullNodes, r.env.Identity.Definition = []model.NodeID{0}, &model.Definition{NodeNames: []string{"n0", "n1"}}
	const keySize = minRewriteSize + 1
	require.True(t, r.admitDelete(keySize, 0))
	require.False(t, r.admitDelete(keySize, 0))
	r.host.elapsed += maxDeleteWait + 1
	require.True(t, r.admitDelete(keySize, 0))

	// The flush of those deletes enlarges the tables, and so their share.
	r.log.manifest = &model.Manifest{Files: []model.TableFile{{Size: rewriteSizeDivisor * keySize}}}
	for range 3 {
		require.True(t, r.admitDelete(keySize, 0))
	}
}
