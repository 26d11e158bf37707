package cli

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/inspect"
	"github.com/pinecrest-freight/salvor/internal/server"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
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
			_, err := cluster.RunTask(wire.TaskCheckpoint)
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
	// Block 4 is the root page, which follows the payload. Without it no other block can be checked.
	requireOutput(t, runInspect(t, marks, "--json --verify-tables", directories...), exitDone,
		`"provisional":true`, `"verdict":"proven"`, `"bad_blocks":[4]`, `"bad_tables":[]`, `"loss":null`)
	requireOutput(t, runInspect(t, marks, "--partition 0", directories[0]), exitDone,
		"unproven none", "n1 n2", "Provisional loss report", "decrees 15 to 1099511627840") // n0 is a backup, and may lack a raised limit.
	requireOutput(t, runInspect(t, marks, "--partition 1", directories[0]), exitDone, "no matching record")
	require.Equal(t, before, readTrees(t, append(directories, marks)...))
}

func TestInspectVerifiesATailByTheSharedMemoryMark(t *testing.T) {
	cluster, directories := exportDisks(t)
	marks, err := os.MkdirTemp("/dev/shm", "salvor-test-")
	require.NoError(t, err)
	defer os.RemoveAll(marks)
	mark, err := server.OpenHighWaterMark(marks, false)
	require.NoError(t, err)
	defer mark.Close()
	inspection, err := cluster.Nodes[1].Inspect()
	require.NoError(t, err)
	for lsn, expected := range map[wal.LSN]string{
		inspection.Log.LastLSN: "unproven verified_tail decree 14", inspection.Log.LastLSN + 1: "unproven none",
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
	requireOutput(t, result, exitFailed, `"verdict":"unproven","rule":"two_witnesses"`, `"waiting_for":["n0"]`, `"may_be_superseded":true`)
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

// listExportedKeys returns the sources of the keys that result has printed.
func listExportedKeys(t *testing.T, result commandResult) map[string]string {
	sources := map[string]string{}
	for line := range strings.Lines(result.stdout) {
		var write exportedWrite
		require.NoError(t, json.Unmarshal([]byte(line), &write))
		require.Len(t, write.Value, 1000)
		sources[string(write.Key)] = write.Source
	}
	return sources
}

func TestIncident54InspectExportsTheWritesOfADisk(t *testing.T) {
	_, directories := exportDisks(t)
	before := readTrees(t, directories...)
	result := runInspect(t, t.TempDir(), "--export", directories[1])
	requireOutput(t, result, exitDone, `"node":"n1"`, `"decree":14`)
	sources := listExportedKeys(t, result)
	require.Len(t, sources, 13)
	require.Equal(t, []string{"table", "log"}, []string{sources["key10"], sources["key11"]})
	require.Len(t, runInspect(t, t.TempDir(), "--export --json", directories[1:]...).decodeDocument(t)["writes"], 26)
	require.Empty(t, runInspect(t, t.TempDir(), "--export --partition 1", directories[1]).stdout)

	damaged := runInspect(t, t.TempDir(), "--export", directories[0])
	require.Equal(t, exitFailed, damaged.exitCode)
	require.Contains(t, damaged.stderr, "the export is incomplete: partition 0 lacks the keys from")
	require.Equal(t, map[string]string{"key11": "log", "key12": "log"}, listExportedKeys(t, damaged))
	require.Equal(t, before, readTrees(t, directories...))
}

func TestExportOmitsOnlyTheKeysOfABadBlock(t *testing.T) {
	_, directories := exportDisks(t)
	tables, err := filepath.Glob(filepath.Join(directories[1], "tables", "*.table"))
	require.NoError(t, err)
	content, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	content[0] ^= 1
	require.NoError(t, os.WriteFile(tables[0], content, 0o600))
	result := runInspect(t, t.TempDir(), "--export", directories[1])
	require.Equal(t, exitFailed, result.exitCode)
	sources := listExportedKeys(t, result)
	require.NotContains(t, sources, "key0")
	require.Contains(t, sources, "key9")
}

func TestInspectNamesNodesFromTheDisksAndNotFromTheClusterFile(t *testing.T) {
	cluster, _ := exportDisks(t)
	inspection, err := cluster.Nodes[0].Inspect()
	require.NoError(t, err)
	slices.Reverse(cluster.Config.Nodes)
	report, err := inspect.BuildReport([]inspect.Input{{Inspection: inspection}}, cluster.Config)
	require.NoError(t, err)
	require.Equal(t, new(model.NodeID(0)), report.Directories[0].NodeIndex)
	require.Equal(t, []string{"n1", "n2"}, report.Partitions[0].WaitingFor)
}

func TestIncident40MarkOutsideTmpfsIsRefused(t *testing.T) {
	_, err := server.OpenHighWaterMark("/proc/absent/mark", false)
	require.ErrorContains(t, err, "absent/mark is not on tmpfs")
}
