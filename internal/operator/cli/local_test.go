package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/tools/local"
	"github.com/pinecrest-freight/salvor/internal/tools/local/localtest"
)

func TestLocalCommandsOnAStoppedCluster(t *testing.T) {
	directory := localtest.CreateDirectory(t)
	_, err := local.Create(directory, local.Options{Nodes: 4, Racks: 2})
	require.NoError(t, err)
	for _, test := range []struct {
		arguments string
		exitCode  int
		fragment  string
	}{
		{"kill r1 m0", exitDone, `{"targets":["m0","n1","n3"]}`},
		{"power-cut n0 --torn --lose-synced 500ms --seed 7", exitDone, `"seed":7`},
		{"corrupt n0 --sectors 1 --mode eio", exitDone, `"sectors":[]`},
		{"limit nodes --bandwidth 20MB/s --disk-latency 5ms --disk-free 100MB", exitDone, "n3"},
		{"isolate n0 --from n1,metas --one-way", exitDone, "n0"},
		{"corrupt n0 --sectors 1 --cached", exitDone, `"sectors":[]`},
		{"sync-fail n0 --files table --no-space --unreadable --partial --seed 7", exitDone, `"seed":7`},
		{"sync-fail n0 --files raft", exitUsage, "unknown file class"},
		{"evict-cache nodes", exitDone, "n3"},
		{"deny n0 --path tables,log --descriptors", exitDone, "n0"},
		{"deny n0", exitUsage, "nothing to deny"},
		{"deny n0 --path ../n1", exitUsage, "not relative to the data directory"},
		{"allow n0", exitDone, "n0"},
		{"heal", exitDone, "n3"},
		{"wipe all", exitDone, "n3"},
		{"down", exitDone, "n3"},
		{"up --nodes 5", exitFailed, "nodes: 4 in the cluster, 5 requested"},
		{"kill", exitUsage, "expected a TARGET"},
		{"kill n4", exitUsage, "unknown target"},
		{"isolate n0 --from r9", exitUsage, "unknown target"},
		{"corrupt n0", exitUsage, "sectors"},
		{"corrupt n0 --sectors 1 --mode melt", exitUsage, "melt"},
		{"power-cut n0 --lose-synced 1h", exitUsage, "1h"},
		{"limit n0 --bandwidth fast", exitUsage, "expected a size"},
	} {
		result := runCommandLine(t, append(strings.Fields("local --json "+test.arguments), "--dir", directory)...)
		requireOutput(t, result, test.exitCode, test.fragment)
	}
}
