package holder

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryOfAnotherOwnerIsRefused(t *testing.T) {
	f, owner := newFixture(t), Owner{ClusterID: "first", Origin: 7}
	f.store.clusterID = owner.ClusterID
	entries := f.fillThreeFrames()
	f.template.Origin = owner.Origin // The upgrade has been finalized.
	f.sendEntry(10)
	for expected, claimed := range map[string]Owner{"not to cluster second": {ClusterID: "second"}, "another bootstrap": {ClusterID: "first", Origin: 8}} {
		_, err := Open(f, Options{FS: f.disk.FS(), Owner: claimed})
		require.ErrorContains(t, err, expected)
	}
	for _, claimed := range []Owner{owner, {ClusterID: "first"}} {
		var err error
		f.Holder, err = Open(f, Options{FS: f.disk.FS(), Owner: claimed})
		require.NoError(t, err)
		require.Equal(t, owner.Origin, f.GetSummary().Origin) // A node without a definition shows it to the leader.
		f.requireEntries(entries)
	}
}
