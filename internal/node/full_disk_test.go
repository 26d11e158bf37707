package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func TestIncident67IdentityIsStoredOnAFullDiskThatLacksSpaceForTheDefinition(t *testing.T) {
	disk := fault.NewDisk(func() time.Duration { return 0 })
	identity := model.Identity{Version: formatVersion, Run: 1}
	require.NoError(t, storeIdentity(disk.FS(), &identity, nil))
	disk.SetFreeBytes(new(int64(0)))
	identity.Run, identity.Definition = 2, &model.Definition{NodeNames: slices.Repeat([]string{"storage-node-000"}, 400)}
	require.NoError(t, storeIdentity(disk.FS(), &identity, nil))
	stored, err := readIdentity(disk.FS())
	require.NoError(t, err)
	require.Equal(t, identity.Run, stored.Run)
}
