package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// newManifestOfSize returns a manifest at decree whose encoding has nearly size bytes.
func newManifestOfSize(decree model.Decree, size int) *model.Manifest {
	manifest, key := &model.Manifest{Position: model.Position{Decree: decree}}, strings.Repeat("k", model.MaxKeySize)
	for range size / (2*len(key) + 100) {
		manifest.Files = append(manifest.Files, model.TableFile{SmallestKey: key, LargestKey: key})
	}
	return manifest
}

// The log panics at a record above its limit.
func TestStateWithAReplacedCheckpointFitsInALogRecord(t *testing.T) {
	cluster := enginetest.NewMemoryCluster(t, 4096, 1)
	defer cluster.Close()
	env := &Environment{}
	env.Tables = cluster.Nodes[0].Engine
	fetched, deferredCount := newManifestOfSize(2, maxManifestSize), 0
	for size := 64 << 10; size <= maxManifestSize; size += 64 << 10 {
		r := New(env, 0)
		r.assembly, r.log.manifest = &assemblyState{}, newManifestOfSize(1, size)
		if r.mayDeferReadBack(fetched) {
			deferredCount++
			header := &model.LogHeader{State: &model.ReplicaState{Manifest: fetched, Replaced: r.log.manifest}}
			require.Less(t, len(model.Append(nil, header)), wal.MaxRecordLength)
		}
	}
	require.Positive(t, deferredCount)
}
