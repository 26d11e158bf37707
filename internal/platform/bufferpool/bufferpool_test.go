package bufferpool

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

func TestReusedBufferHasTheRequestedSize(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		size := min(1<<rapid.IntRange(10, maxClass).Draw(t, "class")+rapid.IntRange(-1, maxPaddingSize+1).Draw(t, "excess"), MaxSize)
		buffer := Get(size)
		require.Len(t, *buffer, size)
		require.LessOrEqual(t, cap(*buffer), 2*max(size, MinSize))
		require.Zero(t, reflect.ValueOf(*buffer).Pointer()%Alignment)
		Put(buffer)
	})
}
