package state

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestIsRebuildCommandReadsBothEncodings(t *testing.T) {
	for formatVersion, size := range map[byte]int{FormatVersion: 0, compressedFormatVersion: minCompressedSize} {
		for _, rebuild := range []*State{nil, {}} {
			command := Command{Rollback: strings.Repeat("x", size), Progress: []wire.Progress{{}}, Rebuild: rebuild, Policy: &RebuildPolicy{}}
			data := command.Encode()
			require.Equal(t, formatVersion, data[0])
			require.Equal(t, rebuild != nil, IsRebuildCommand(data))
		}
	}
	require.False(t, IsRebuildCommand(nil))
}
