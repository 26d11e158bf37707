package table

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

func FuzzParseName(f *testing.F) {
	f.Add("7-1000001-16-0-4096-1f2e3d4c5b6a7988.table")
	f.Add("7-1-16-2-0-0.partial")
	f.Fuzz(func(t *testing.T, name string) {
		if key, complete, ok := parseName(name); ok {
			require.Equal(t, directory+"/"+name, key.GetPath(complete))
		}
	})
}

func buildFuzzImage(f *testing.F) (*vfs.Memory, *model.Manifest, []model.Entry) {
	image, entries := vfs.NewMemory(), generateEntries(0, 12, 20, 1)
	store := openStore(f, image, Options{BlockSize: minBlockSize})
	manifest := flushEntries(f, store, &model.Manifest{}, generateEntries(0, 12, 20, 2), 1)
	return image, flushEntries(f, store, manifest, entries, 2), entries
}

// FuzzFileContent replaces the newer table of a manifest with arbitrary bytes.
func FuzzFileContent(f *testing.F) {
	image, manifest, entries := buildFuzzImage(f)
	path := GetKey(testPartition, &manifest.Files[0]).GetPath(true)
	original, err := vfs.ReadFile(image, path)
	require.NoError(f, err)
	f.Add(original)
	f.Add(original[:len(original)/2])
	f.Fuzz(func(t *testing.T, data []byte) {
		disk := image.Clone()
		require.NoError(t, vfs.WriteAtomic(disk, path, data))
		store := openStore(t, disk, Options{})
		for _, entry := range entries {
			if value, _, err := store.Get(testPartition, manifest, entry.Key); AsCorruption(err) == nil {
				require.NoError(t, err)
				require.Equal(t, entry.Value, value)
			}
		}
	})
}

// FuzzManifest reads real files through an arbitrary manifest. Errors are expected; wrong bytes are not.
func FuzzManifest(f *testing.F) {
	image, seed, entries := buildFuzzImage(f)
	f.Add(model.Append(nil, seed))
	seed.Gaps = []model.Gap{{Lost: model.LostBlock{Keys: newKeyRange("a", "z")}, Depth: 1}}
	f.Add(model.Append(nil, seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		var manifest model.Manifest
		if model.Decode(data, &manifest) != nil {
			return
		}
		store := openStore(t, image.Clone(), Options{})
		if value, found, _ := store.Get(testPartition, &manifest, entries[0].Key); found {
			require.Len(t, value, len(entries[0].Value))
		}
		pairs, _ := store.Scan(testPartition, &manifest, nil, 100, false)
		require.LessOrEqual(t, len(pairs), len(entries))
		require.Equal(t, len(manifest.Files), len(AcceptGaps(&manifest, nil).Files))
	})
}
