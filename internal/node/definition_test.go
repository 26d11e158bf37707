package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

func TestMemoryTableTakesAtMostASixteenthOfTheMemory(t *testing.T) {
	definition := &model.Definition{Version: model.MaxClusterVersion, Settings: config.DefaultSettings()}
	for memorySize, expectedSize := range map[int64]model.ByteSize{0: 96 << 20, 32 << 30: 96 << 20, 512 << 20: 32 << 20, 16 << 20: 4 << 20} {
		options := Options{AutoCacheSize: memorySize / 4}
		require.NoError(t, options.applyDefinition(definition))
		require.Equal(t, expectedSize, options.Settings.MemoryTableSize, "%d bytes of memory", memorySize)
	}
}
