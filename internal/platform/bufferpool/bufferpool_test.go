package bufferpool

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestReusedBufferHasTheRequestedSize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := min(1<<rapid.IntRange(10, maxClass).Draw(t, "class")+rapid.IntRange(-1, headerSize+1).Draw(t, "excess"), MaxSize)
		buffer := Get(size)
		require.Len(t, *buffer, size)
		require.LessOrEqual(t, cap(*buffer), 2*max(size, MinSize))
		Put(buffer)
	})
}
