package cli

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/fault"
	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/server"
	"github.com/pinecrest-freight/salvor/internal/sim"
	"github.com/pinecrest-freight/salvor/internal/vfs"
	"github.com/pinecrest-freight/salvor/internal/wal"
)

// exportDisks returns the data directories of a simulated cluster after a power cut. Its one partition has a
// table, and entries through decree 14. The first directory has a bad sector in each of its table's blocks.
func exportDisks(t *testing.T) (cluster *sim.Cluster, directories []string) {
	cluster = sim.NewCluster(sim.Options{})
	t.Cleanup(cluster.Close)
	cluster.SetValueSize(1000)
	require.True(t, cluster.RunUntil(time.Minute, cluster.IsHealthy))
	for index := range 13 {
		require.True(t, cluster.Put(fmt.Sprint("key", index)).IsOK())
		if index == 10 {
			_, err := cluster.RunTask(proto.TaskCheckpoint)
			require.NoError(t, err)
		}
	}
	_, err := cluster.Nodes[0].Disk.Corrupt(fault.Corruption{Sectors: 100, Files: "table"})
	require.NoError(t, err)
	for _, node := range cluster.Nodes {
		node.CutPower(fault.PowerCut{})
		directory := t.TempDir()
		names := []string{"identity"}
		for _, parent := range []string{"log", "tables"} {
			require.NoError(t, os.Mkdir(filepath.Join(directory, parent), 0o700))
			children, err := node.Disk.FS().List(parent)
			require.NoError(t, err)
			for _, child := range children {
				names = append(names, parent+"/"+child)
			}
		}
		for _, name := range names {
			content, err := vfs.ReadFile(node.Disk.FS(), name)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		}
		directories = append(directories, directory)
	}
	return cluster, directories
}

// readTrees maps each path under directories to its modification time and content.
func readTrees(t *testing.T, directories ...string) map[string]string {
	tree := map[string]string{}
	for _, directory := range directories {
		require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
			var content []byte
			if err == nil && !info.IsDir() {
				content, err = os.ReadFile(path)
			}
			tree[path] = info.ModTime().String() + string(content)
			return err
		}))
	}
	return tree
}

// runInspect gives each directory markDirectory, so that no test reads the machine's shared memory.
func runInspect(t *testing.T, markDirectory, flags string, directories ...string) commandResult {
	arguments := strings.Fields("inspect " + flags)
	for _, directory := range directories {
		arguments = append(arguments, directory, "--shared-memory-dir", markDirectory)
	}
	return runCommandLine(t, arguments...)
}

func TestInspectDecidesAndChangesNothing(t *testing.T) {
	_, directories := exportDisks(t)
	marks := t.TempDir()
	// A start would delete this file.
	require.NoError(t, os.WriteFile(filepath.Join(directories[1], "log", "0000000099-16.tmp"), []byte("unfinished"), 0o600))
	before := readTrees(t, append(directories, marks)...)

	requireOutput(t, runInspect(t, marks, "--verify-tables", directories...), exitDone,
		"n0 1 no intact 1 0 0", "1 table with bad blocks", "Provisional decisions", "proven two_witnesses decree 14")
	requireOutput(t, runInspect(t, marks, "--json --verify-tables", directories...), exitDone,
		`"provisional":true`, `"verdict":"proven"`, `"bad_blocks":[3]`, `"bad_tables":[]`, `"loss":null`)
	requireOutput(t, runInspect(t, marks, "--partition 0", directories[0]), exitDone,
		"unproven none", "n1 n2", "Provisional loss report", "decrees 15 to 1024")
	requireOutput(t, runInspect(t, marks, "--partition 1", directories[0]), exitDone, "no matching record")
	require.Equal(t, before, readTrees(t, append(directories, marks)...))
}

func TestInspectVerifiesATailByTheSharedMemoryMark(t *testing.T) {
	cluster, directories := exportDisks(t)
	marks, err := os.MkdirTemp("/dev/shm", "salvor-test-")
	require.NoError(t, err)
	defer os.RemoveAll(marks)
	mark, err := server.OpenMark(marks, false)
	require.NoError(t, err)
	defer mark.Close()
	inspection, err := cluster.Nodes[1].Inspect()
	require.NoError(t, err)
	for lsn, expected := range map[wal.LSN]string{
		inspection.Log.LastLSN: " proven verified_tail decree 14", inspection.Log.LastLSN + 1: "unproven none",
	} {
		mark.Store(inspection.Identity.LogID, inspection.Identity.Run, lsn)
		requireOutput(t, runInspect(t, marks, "", directories[1]), exitDone, expected)
	}
}

func TestInspectReportsTheReadableDirectoriesAndFailsForTheOthers(t *testing.T) {
	_, directories := exportDisks(t)
	lock, err := vfs.LockDirectory(directories[0])
	require.NoError(t, err)
	defer lock.Close()
	missing := filepath.Join(t.TempDir(), "missing")
	result := runInspect(t, t.TempDir(), "--json", append(directories, t.TempDir(), missing)...)
	requireOutput(t, result, exitFailed, `"verdict":"proven"`)
	require.Len(t, result.decodeDocument(t)["directories"], 2)
	for _, expected := range []string{"in use by another process", "neither a node's identity nor its log", "no such file"} {
		require.Contains(t, result.stderr, expected)
	}
	require.NoDirExists(t, missing)
}

func TestInspectNeverCountsOneDiskAsTwoWitnesses(t *testing.T) {
	_, directories := exportDisks(t)
	image := t.TempDir()
	require.NoError(t, os.CopyFS(image, os.DirFS(directories[1])))
	result := runInspect(t, t.TempDir(), "", directories[1], image)
	require.Equal(t, exitFailed, result.exitCode)
	require.Contains(t, result.stderr, "both belong to node n1")

	// The log names its node too.
	require.NoError(t, os.Remove(filepath.Join(image, "identity")))
	require.Contains(t, runInspect(t, t.TempDir(), "", directories[1], image).stderr, "both belong to node n1")
	require.Equal(t, exitUsage, runInspect(t, t.TempDir(), image, directories[1]).exitCode)
}
