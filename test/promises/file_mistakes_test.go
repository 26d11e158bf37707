package promises

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The scenarios of this file change the files of stopped processes. They approve nothing, so every lost write is a
// violation, and service must return once the mistake is undone.

// fileMistake creates the replacement of a file or directory at path, given the original and an older version.
type fileMistake struct {
	name    string
	replace func(path, originalPath, olderPath string) error
}

var (
	deleteFile   = fileMistake{"delete", func(string, string, string) error { return nil }}
	truncateFile = fileMistake{"truncate", func(path, originalPath, _ string) error {
		content, err := os.ReadFile(originalPath)
		if err != nil {
			return err
		}
		return os.WriteFile(path, content[:len(content)/8], 0o600)
	}}
	restoreOlderFile = fileMistake{"restore an older version of", func(path, _, olderPath string) error {
		return os.Rename(olderPath, path)
	}}
)

// pathSelector returns paths relative to the data directory of process.
type pathSelector func(c *cluster, process string, partition uint64) []string

func selectPath(path string) pathSelector {
	return func(*cluster, string, uint64) []string { return []string{path} }
}

func (c *cluster) listDataFiles(process, pattern string) (paths []string) {
	matches, err := filepath.Glob(c.getDataPath(process, pattern))
	require.NoError(c.t, err)
	for _, match := range matches {
		paths = append(paths, strings.TrimPrefix(match, c.getDataPath(process)+"/"))
	}
	require.NotEmpty(c.t, paths, "files of %s that match %s", process, pattern)
	return paths
}

// selectNewestSegments returns the two newest segments that hold records.
func selectNewestSegments(c *cluster, process string, _ uint64) []string {
	paths := slices.DeleteFunc(c.listDataFiles(process, "log/*.segment"), func(path string) bool {
		return strings.Trim(c.readFile(c.getDataPath(process, path)), "\x00") == ""
	})
	return paths[max(0, len(paths)-2):]
}

func selectTables(c *cluster, process string, partition uint64) []string {
	return c.listDataFiles(process, fmt.Sprint("tables/", partition, "-*.table"))
}

// applyMistake moves each of paths out of the data directory and replaces it. undoMistake moves it back.
func (c *cluster) applyMistake(mistake fileMistake, process string, paths []string) (undoMistake func()) {
	c.logStep("%s %v of %s", mistake.name, paths, process)
	originalDirectory := c.t.TempDir()
	getOriginalPath := func(path string) string { return filepath.Join(originalDirectory, filepath.Base(path)) }
	for _, path := range paths {
		require.NoError(c.t, os.Rename(c.getDataPath(process, path), getOriginalPath(path)))
		olderPath := filepath.Join(c.directory, process, "image", path)
		require.NoError(c.t, mistake.replace(c.getDataPath(process, path), getOriginalPath(path), olderPath))
	}
	return func() {
		c.logStep("put back %v of %s", paths, process)
		for _, path := range paths {
			require.NoError(c.t, os.RemoveAll(c.getDataPath(process, path)))
			require.NoError(c.t, os.Rename(getOriginalPath(path), c.getDataPath(process, path)))
		}
	}
}

// saveImagesOfEarlierRun saves an image of each process, and then lets every process run and write again.
func (c *cluster) saveImagesOfEarlierRun(processes []string) {
	c.requireExitCode(0, nil, "checkpoint")
	c.runLocal("stop", strings.Join(processes, " "))
	for _, process := range processes {
		c.saveImage(process)
	}
	c.restoreService()
	c.requireExitCode(0, nil, "checkpoint")
	c.requireSuccess("PUT", c.getKeys(), c.nodes...)
}

// exitPattern matches the error with which a node ends.
var exitPattern = regexp.MustCompile(`(?ms)^salvor node: .*`)

// newNodeFileMistakes returns a scenario that makes each mistake on two replicas, and starts them without the third.
// Once it is undone, those two must serve the partition alone.
func newNodeFileMistakes(selectPaths pathSelector, mistakes ...fileMistake) func(*cluster) {
	return func(c *cluster) {
		for _, mistake := range mistakes {
			id, replicas := c.choosePartition()
			nodes, targets := replicas[:2], strings.Join(replicas[:2], " ")
			c.saveImagesOfEarlierRun(nodes)
			c.waitForState(id, "healthy")
			c.runLocal(c.chooseOne("stop", "kill", "power-cut --torn"), "all")
			paths := selectPaths(c, nodes[0], id)
			undoMistakes := []func(){c.applyMistake(mistake, nodes[0], paths), c.applyMistake(mistake, nodes[1], selectPaths(c, nodes[1], id))}
			holdsEntries, earlierLog := !strings.HasPrefix(paths[0], "tables"), c.readLog(nodes[0])
			lastDecree := c.getLastAcknowledgedDecree(id)
			c.runLocal("start metas", targets)
			c.runLoadFor(3000, 3000)
			c.runCommand(nil, "recover")
			for _, command := range []string{"GET", "PUT"} {
				c.executeOnKeys(nodes[0], command, c.getKeys(id))
			}
			if refusal := exitPattern.FindString(strings.TrimPrefix(c.readLog(nodes[0]), earlierLog)); refusal != "" {
				assert.True(c.t, slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(refusal, path) }),
					"the refusal %q names none of %v", refusal, paths)
			}
			// After new writes, the original log or identity would be an image of an earlier run.
			if !holdsEntries || c.getLastAcknowledgedDecree(id) == lastDecree {
				c.runLocal("stop", targets)
				for _, undoMistake := range undoMistakes {
					undoMistake()
				}
				c.runLocal("start", targets)
			}
			c.runCommand(nil, "recover", "--partition", fmt.Sprint(id), "--wait", "20s")
			c.requireSuccess("GET", c.getKeys(id), nodes...)
			c.requireSuccess("PUT", c.getKeys(id), nodes...)
			c.restoreService()
			c.requireExitCode(0, nil, "scrub", "--wait", "1m")
		}
	}
}

// runFilesDeletedWhileRunning deletes files under two running replicas, which then restart before the third. They
// cannot be put back, so the operator gives them up.
func runFilesDeletedWhileRunning(c *cluster) {
	for _, path := range []string{"identity", "log", "tables"} {
		id, replicas := c.choosePartition()
		c.requireExitCode(0, nil, "checkpoint")
		for _, node := range replicas[:2] {
			c.logStep("delete %s of %s", path, node)
			c.waitUntil("the deletion succeeds", func() (bool, any) { // The node may add a file meanwhile.
				err := os.RemoveAll(c.getDataPath(node, path))
				return err == nil, err
			})
		}
		c.runLoadFor(0, 4000)
		c.runLocal("kill nodes")
		c.runLocal("start", replicas[0], replicas[1])
		c.runLoadFor(3000, 3000)
		c.runCommand(nil, "recover")
		c.executeOnKeys(replicas[0], "GET", c.getKeys(id))
		for _, node := range c.getStatus().Nodes {
			if !node.Alive && slices.Contains(replicas[:2], node.Name) {
				require.NoError(c.t, os.WriteFile(c.getDataPath(node.Name, "accept-lost-files"), nil, 0o600))
			}
		}
		c.restoreService()
		c.requireExitCode(0, nil, "scrub", "--wait", "1m")
	}
}

// newMemberFileMistakes returns a scenario that makes each mistake on two members, after they have dropped a replica
// without the third. They start with that third member and the stale replica.
func newMemberFileMistakes(path string, mistakes ...fileMistake) func(*cluster) {
	return func(c *cluster) {
		for _, mistake := range mistakes {
			members := strings.Fields(c.chooseTargets("m", 3, 3))
			c.saveImagesOfEarlierRun(members[:2])
			id, replicas := c.choosePartition()
			c.runLocal("stop", members[2])
			c.createStaleCopy(id, replicas[0], "stop")
			c.runLocal(c.chooseOne("stop", "kill"), "all")
			window := refusalWindow{Partition: id, From: c.getTime(), Reason: "only a dropped replica is up"}
			undoMistakes := []func(){c.applyMistake(mistake, members[0], []string{path}), c.applyMistake(mistake, members[1], []string{path})}
			c.runLocal("start metas", replicas[0])
			c.runLoadFor(3000, 3000)
			hasLeader := c.getStatus().Leader != ""
			if hasLeader {
				c.runCommand(nil, "recover")
			}
			c.executeOnKeys(replicas[0], "GET", c.getKeys(id)[:5])
			c.closeWindow(window)
			c.runLocal("stop metas")
			c.t.Logf("%s %s: a leader answered: %v", mistake.name, path, hasLeader)
			if !hasLeader {
				for _, undoMistake := range undoMistakes {
					undoMistake()
				}
			}
			c.restoreService()
		}
	}
}

// runUnrelatedFiles adds what file systems, editors and operators leave in a directory. All of it must stay.
func runUnrelatedFiles(c *cluster) {
	c.requireExitCode(0, nil, "checkpoint")
	c.runLocal(c.chooseOne("stop", "kill"), "all")
	var paths []string
	for _, pattern := range []string{"*/data", "*/data/log", "*/data/tables", "*/data/raft"} {
		directories, err := filepath.Glob(filepath.Join(c.directory, pattern))
		require.NoError(c.t, err)
		for _, directory := range directories {
			entries, err := os.ReadDir(directory)
			require.NoError(c.t, err)
			require.NoError(c.t, os.Mkdir(filepath.Join(directory, "lost+found"), 0o700))
			for _, name := range []string{"notes.txt", ".nfs0001", "lost+found/#12", entries[len(entries)-1].Name() + ".bak"} {
				paths = append(paths, filepath.Join(directory, name))
				require.NoError(c.t, os.WriteFile(filepath.Join(directory, name), []byte("unrelated"), 0o600))
			}
		}
	}
	c.restoreService()
	c.requireExitCode(0, nil, "checkpoint")
	c.requireExitCode(0, nil, "scrub", "--wait", "1m")
	for _, path := range paths {
		require.FileExists(c.t, path)
	}
}

var clusterIDPattern = regexp.MustCompile(`(?m)^id: "?'?(\w+)`)

func runImageWithMemory(c *cluster) {
	_, replicas := c.choosePartition()
	c.revertToSnapshot(replicas[0])
}

// revertToSnapshot saves the directory and the shared memory of node, as a snapshot of a virtual machine does. It restores
// both after further writes and a power cut of all processes.
func (c *cluster) revertToSnapshot(node string) {
	savedMemory := c.t.TempDir()
	sharedMemory := filepath.Join("/dev/shm", "salvor-"+clusterIDPattern.FindStringSubmatch(c.readFile(c.getClusterFile()))[1], node)
	c.runLocal("pause all") // No process notices the pause, so the node stays in every write set.
	c.saveImage(node)
	require.NoError(c.t, os.CopyFS(savedMemory, os.DirFS(sharedMemory)))
	c.runLocal("resume all")
	c.waitUntilHealthy()
	c.requireSuccess("PUT", c.getKeys(), c.nodes...)
	c.runLocal("power-cut all")
	c.restoreImage(node)
	require.NoError(c.t, os.CopyFS(sharedMemory, os.DirFS(savedMemory)))
}

// startOnEmptyDirectories starts processes as if their disks were not mounted. mountDisks ends them, and mounts the disks.
func (c *cluster) startOnEmptyDirectories(processes ...string) (mountDisks func()) {
	for _, process := range processes {
		require.NoError(c.t, os.Rename(c.getDataPath(process), c.getDataPath(process)+".unmounted"))
		require.NoError(c.t, os.Mkdir(c.getDataPath(process), 0o700))
	}
	c.runLocal("start all")
	return func() {
		c.runLocal(c.chooseOne("stop", "kill"), strings.Join(processes, " "))
		for _, process := range processes {
			require.NoError(c.t, os.RemoveAll(c.getDataPath(process)))
			require.NoError(c.t, os.Rename(c.getDataPath(process)+".unmounted", c.getDataPath(process)))
		}
	}
}

func runEmptyMountPoints(c *cluster) {
	for _, affectsAllNodes := range []bool{false, true} {
		id, nodes := c.choosePartition()
		if affectsAllNodes {
			nodes = c.nodes
		}
		c.runLocal(c.chooseOne("stop", "kill", "power-cut --torn"), strings.Join(nodes, " "))
		window := refusalWindow{Partition: id, From: c.getTime(), Reason: "every replica runs on an empty directory"}
		for range 1 + c.random.IntN(2) {
			mountDisks := c.startOnEmptyDirectories(nodes...)
			c.runLoadFor(2000, 2000)
			c.runCommand(nil, "recover")
			c.executeOnKeys(nodes[0], "GET", c.getKeys(id)[:5])
			mountDisks()
		}
		c.closeWindow(window)
		c.restoreService()
	}
}

func runAllMountPointsEmpty(c *cluster) {
	c.runLocal(c.chooseOne("stop", "kill", "power-cut --torn"), "all")
	start := c.getTime()
	mountDisks := c.startOnEmptyDirectories(append([]string{"m0", "m1", "m2"}, c.nodes...)...)
	c.runLoadFor(5000, 5000)
	require.Zero(c.t, c.getStatus().Partitions["healthy"], "healthy partitions of a cluster without its disks")
	mountDisks()
	for _, node := range c.nodes {
		c.closeWindow(refusalWindow{Node: node, From: start, Reason: "every process runs on an empty directory"})
	}
}
