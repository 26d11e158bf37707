package vfs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListFindsTheLastRelocationOfAFile(t *testing.T) {
	base := NewMemory()
	require.NoError(t, base.MakeDirectory("tables"))
	require.NoError(t, WriteAtomic(base, "tables/a.relocated", []byte("first")))
	require.NoError(t, WriteAtomic(base, "tables/a.relocated.relocated", []byte("second")))
	relocating := NewRelocating(base)
	names, err := relocating.List("tables")
	require.NoError(t, err)
	require.Equal(t, []string{"a"}, names)
	content, err := ReadFile(relocating, "tables/a")
	require.NoError(t, err)
	require.Equal(t, "second", string(content))
}
