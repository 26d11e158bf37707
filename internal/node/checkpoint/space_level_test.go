package checkpoint

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/mergequeue"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

func TestHighestRecentLevelOfTheFollowersApplies(t *testing.T) {
	store, err := table.Open(limitedFS{vfs.NewMemory(), 1 << 30}, table.Options{})
	require.NoError(t, err)
	defer store.Close()
	s, primary := newFullScheduler(2)
	s.env.Tables, s.env.FullNodes = engine.New(clockHost{}, store), nil
	require.Equal(t, mergequeue.SpaceSufficient, s.getSpace())

	s.NoteSpaceLevel(uint8(mergequeue.SpaceCritical))
	s.NoteSpaceLevel(uint8(mergequeue.SpaceLow))
	require.Equal(t, mergequeue.SpaceCritical, s.getSpace())

	primary.elapsed += lowSpaceTimeout
	require.Equal(t, mergequeue.SpaceSufficient, s.getSpace())
	s.NoteSpaceLevel(uint8(mergequeue.SpaceLow))
	require.Equal(t, mergequeue.SpaceLow, s.getSpace())
	s.NoteSpaceLevel(255)
	require.Equal(t, mergequeue.SpaceMinimal, s.getSpace())
}
