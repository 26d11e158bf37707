package incident

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/node/holder"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// fileTree maps the names of a node's files to their content.
type fileTree map[string][]byte

// diskHistory is what one node's directory has held.
type diskHistory struct {
	// earlierRun is from a clean stop, sameRun from the middle of the last run, and final from its end.
	earlierRun, sameRun, final fileTree
	// restoreOlderMark puts back the mark of sameRun.
	restoreOlderMark func()
}

func (s *scenario) readTree(target *sim.Node) fileTree {
	s.t.Helper()
	tree := fileTree{}
	for _, directory := range []string{".", "log", "tables", "quarantine", holder.Directory} {
		names, err := target.Disk.FS().List(directory)
		require.True(s.t, err == nil || errors.Is(err, fs.ErrNotExist), "%v", err)
		for _, name := range names {
			if directory != "." || !slices.Contains([]string{"log", "tables", "quarantine", holder.Directory}, name) {
				tree[path.Join(directory, name)] = s.readFile(target, path.Join(directory, name))
			}
		}
	}
	return tree
}

// writeTree gives a stopped node a disk with exactly the files of tree.
func (s *scenario) writeTree(target *sim.Node, tree fileTree) {
	s.t.Helper()
	target.Disk.Wipe()
	for _, name := range slices.Sorted(maps.Keys(tree)) {
		require.NoError(s.t, target.Disk.FS().MakeDirectory(path.Dir(name)))
		require.NoError(s.t, vfs.WriteAtomic(target.Disk.FS(), name, tree[name]))
	}
}

// replaceSubtree returns t with the file or directory name as source has it.
func (t fileTree) replaceSubtree(name string, source fileTree) fileTree {
	isSelected := func(file string, _ []byte) bool {
		return name == "." || file == name || strings.HasPrefix(file, name+"/")
	}
	result := maps.Clone(t)
	maps.DeleteFunc(result, isSelected)
	for file, content := range source {
		if isSelected(file, nil) {
			result[file] = content
		}
	}
	return result
}

// buildHistories gives every kind of file to the nodes, and ends their processes with shutDown.
func (s *scenario) buildHistories(shutDown shutdown) (histories map[*sim.Node]*diskHistory, writes []*sim.Call) {
	histories = make(map[*sim.Node]*diskHistory)
	s.fillQuarantine(s.a)
	writes = s.writeTable(6)
	s.stopNodes(s.Nodes...)
	for _, target := range s.Nodes {
		histories[target] = &diskHistory{earlierRun: s.readTree(target)}
	}
	s.startNodes(s.Nodes...)
	s.waitUntilHealthy()
	writes = append(writes, s.writeTable(6)...)
	for _, target := range s.Nodes {
		histories[target].sameRun, histories[target].restoreOlderMark = s.readTree(target), target.SnapshotMark()
	}
	writes = append(writes, s.writeKeys(12)...)
	// All three stay in the write set.
	for _, target := range s.Nodes {
		s.cutFromMeta(target)
	}
	shutDown(s, s.Nodes...)
	s.BreakStalledLinks()
	s.Heal()
	for _, target := range s.Nodes {
		histories[target].final = s.readTree(target)
	}
	return histories, writes
}

// mistake returns what a node's files become when an operator mishandles the file or directory name, or nil if that
// changes nothing.
type mistake func(history *diskHistory, name string) fileTree

func truncateFile(keptShare float64) mistake {
	return func(history *diskHistory, name string) fileTree {
		content, isFile := history.final[name]
		if !isFile {
			return nil
		}
		return history.final.replaceSubtree(name, fileTree{name: content[:int(keptShare*float64(len(content)))]})
	}
}

func replaceWithOlder(getOlder func(*diskHistory) fileTree) mistake {
	return func(history *diskHistory, name string) fileTree {
		if _, isFile := history.final[name]; isFile && getOlder(history)[name] == nil {
			return nil
		}
		return history.final.replaceSubtree(name, getOlder(history))
	}
}

// deniedMistake makes a file unreadable, and sameRunMistake is undetectable without a marker or a mark.
const deniedMistake, sameRunMistake = "unreadable", "from the same run"

var mistakes = map[string]mistake{
	"deleted":             func(history *diskHistory, name string) fileTree { return history.final.replaceSubtree(name, nil) },
	"emptied":             truncateFile(0),
	"halved":              truncateFile(0.5),
	"from an earlier run": replaceWithOlder(func(history *diskHistory) fileTree { return history.earlierRun }),
	sameRunMistake:        replaceWithOlder(func(history *diskHistory) fileTree { return history.sameRun }),
	deniedMistake:         func(history *diskHistory, _ string) fileTree { return history.final },
}

var allShutdowns = map[string]shutdown{
	"clean stop": (*scenario).stopNodes, "process crash": (*scenario).killNodes, "power cut": (*scenario).cutPower,
}

// listTargets returns every directory and every file of history. The last file of the log comes first among its files,
// so that one index selects corresponding files of different nodes.
func (h *diskHistory) listTargets() []string {
	names := slices.Sorted(maps.Keys(h.final))
	slices.Reverse(names)
	isQuarantined := func(name string) bool { return strings.HasPrefix(name, "quarantine/") }
	quarantined := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isQuarantined(name) })
	return slices.Concat([]string{".", "log", "tables", "quarantine", holder.Directory}, slices.DeleteFunc(names, isQuarantined), quarantined)
}

// fileCase is one mistake on the nodes affected, which are a, or a and b.
type fileCase struct {
	*scenario
	histories map[*sim.Node]*diskHistory
	writes    []*sim.Call
	// names holds the mishandled file or directory of each affected node.
	names map[*sim.Node]string
	// resemblesBadSectors is set if an older segment lacks just one frame. Two zeroed sectors look the same, so the
	// node starts, and repairs its log.
	resemblesBadSectors bool
}

// startOrRefuse starts target, and requires that a refusal names the cause and changes nothing.
func (c *fileCase) startOrRefuse(target *sim.Node, denial fault.Denial) {
	before := c.readTree(target)
	if inspection, err := target.Inspect(); err == nil && inspection.Log.UnidentifiedLoss && inspection.Log.Loss == nil {
		c.resemblesBadSectors = true
	}
	target.Disk.SetDenial(denial)
	target.Start()
	if target.ExitErr != nil {
		target.Disk.SetDenial(fault.Denial{})
		require.True(c.t, maps.EqualFunc(before, c.readTree(target), slices.Equal), "the refusal changed files: %v", target.ExitErr)
		topName, _, _ := strings.Cut(c.names[target], "/")
		require.ErrorContains(c.t, target.ExitErr, topName)
	}
}

// isReadable reports whether every write can be read. The history's check covers the values.
func (c *fileCase) isReadable() bool {
	return c.GetPartitionState(0) != wire.StateDead &&
		!slices.ContainsFunc(c.writes, func(write *sim.Call) bool { return !c.Get(write.Key).IsOK() })
}

func (c *fileCase) waitUntilReadable() {
	c.t.Helper()
	for deadline := c.Now() + waitTimeout; !c.isReadable(); c.Run(time.Second) {
		require.Less(c.t, c.Now(), deadline, "the writes stay unreadable: %+v", c.diagnosePartition(0))
	}
	c.requireValues(c.writes...)
}

// runFileCase makes one mistake and starts a and b. With undoes, an operator then puts the files back if the two do not
// serve everything, and they must do so without c. Otherwise c starts, and the operator accepts each loss of files.
// It reports whether the target exists.
func runFileCase(s *scenario, shutdownName, mistakeName string, targetIndex, affectedCount int, undoes bool) bool {
	c := &fileCase{scenario: s, names: map[*sim.Node]string{}}
	c.histories, c.writes = s.buildHistories(allShutdowns[shutdownName])
	if targetIndex >= len(c.histories[s.a].listTargets()) {
		return false
	}
	pair := []*sim.Node{s.a, s.b}
	for _, target := range pair[:affectedCount] {
		targets := c.histories[target].listTargets()
		name := targets[min(targetIndex, len(targets)-1)]
		if tree := mistakes[mistakeName](c.histories[target], name); tree != nil {
			c.names[target], target.HasLostSyncedWrites = name, name == "." || strings.HasPrefix(name, "log")
			s.writeTree(target, tree)
		}
	}
	s.description = fmt.Sprint(slices.Sorted(maps.Values(c.names)))
	isSecondLossyDisk := len(c.names) == 2 && shutdownName == "power cut" && mistakeName == sameRunMistake &&
		(c.names[s.a] == "." || strings.HasPrefix(c.names[s.a], "log"))
	if len(c.names) == 0 || isSecondLossyDisk {
		return true
	}
	for _, target := range pair {
		var denial fault.Denial
		if name, isAffected := c.names[target]; isAffected && mistakeName == deniedMistake {
			denial.Paths = []string{name}
		}
		c.startOrRefuse(target, denial)
	}
	s.Run(3 * time.Second)
	if undoes && !c.resemblesBadSectors {
		c.undoMistake()
	} else {
		c.acceptMistake(shutdownName == "power cut")
	}
	return true
}

func (c *fileCase) undoMistake() {
	for _, target := range c.Nodes {
		target.Disk.SetDenial(fault.Denial{})
	}
	isServing := c.isReadable()
	for _, target := range []*sim.Node{c.a, c.b} {
		name, isAffected := c.names[target]
		if isAffected && (!target.IsRunning() || !isServing) {
			c.stopNodes(target)
			c.writeTree(target, c.readTree(target).replaceSubtree(name, c.histories[target].final))
			c.startNodes(target)
		}
	}
	c.waitUntilReadable()
	c.startNodes(c.c)
	c.verifyLosslessRecovery()
}

// acceptMistake requires full recovery, unless c has lost power and is the only witness.
func (c *fileCase) acceptMistake(hasLostPower bool) {
	c.startNodes(c.c)
	for _, target := range c.Nodes {
		target.Disk.SetDenial(fault.Denial{})
		if !target.IsRunning() {
			require.NoError(c.t, vfs.WriteAtomic(target.Disk.FS(), node.AcceptFile, nil))
			c.startNodes(target)
			require.NotContains(c.t, c.listFiles(target, "."), node.AcceptFile)
		}
	}
	if !c.RunUntil(waitTimeout/3, c.IsHealthy) && hasLostPower && len(c.names) == 2 {
		diagnosis := c.requireUnproven()
		require.Contains(c.t, diagnosis.Reason, getName(c.c)+" is the only witness")
		c.approveLoss(0, diagnosis.Loss)
	} else {
		require.Empty(c.t, c.GetLeader().GetHistory(0).Approvals)
	}
	c.waitUntilReadable()
	c.verifyRecovery(0)
}

func TestIncident45NoMishandledFileLosesAWriteSilently(t *testing.T) {
	t.Parallel()
	for shutdownName := range allShutdowns {
		for mistakeName := range mistakes {
			for variant := range 4 {
				affectedCount, undoes := 1+variant%2, variant < 2
				t.Run(fmt.Sprintf("%s/%s/%d copies/undone=%v", shutdownName, mistakeName, affectedCount, undoes), func(t *testing.T) {
					t.Parallel()
					for targetIndex, exists := 0, true; exists; targetIndex++ {
						runScenario(t, sim.Options{}, func(s *scenario) {
							exists = runFileCase(s, shutdownName, mistakeName, targetIndex, affectedCount, undoes)
						})
					}
				})
			}
		}
	}
}

func TestIncident45ShortLogIsNoWitness(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		histories, writes := s.buildHistories((*scenario).killNodes)
		for _, target := range []*sim.Node{s.a, s.b} {
			s.writeTree(target, histories[target].sameRun)
		}
		s.startNodes(s.a, s.b)
		for _, survivor := range s.requireUnproven(s.c).Survivors {
			require.False(s.t, survivor.Witness)
		}
		s.startNodes(s.c)
		s.waitUntilHealthy()
		s.requireSealAt(recovery.RuleVerifiedTail, writes[len(writes)-1])
		s.verifyLosslessRecovery()
	})
}

func TestIncident45IdentityIsTakenFromTheLog(t *testing.T) {
	variants := map[string]mistake{}
	for _, name := range []string{"deleted", "halved", "from an earlier run"} {
		variants[name] = mistakes[name]
	}
	runVariants(t, sim.Options{}, variants, func(s *scenario, apply mistake) {
		histories, _ := s.buildHistories((*scenario).killNodes)
		generation := s.getGeneration(s.a)
		s.writeTree(s.a, apply(histories[s.a], "identity"))
		s.startNodes(s.a)
		s.waitForReader(s.a)
		require.Equal(s.t, generation, s.getGeneration(s.a))
		s.startNodes(s.b, s.c)
		s.verifyLosslessRecovery()
	})
}

func TestIncident45TablesWithoutIdentityAndLogAreRefused(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		histories, _ := s.buildHistories((*scenario).stopNodes)
		s.writeTree(s.a, fileTree{}.replaceSubtree("tables", histories[s.a].final))
		s.a.Start()
		require.ErrorContains(s.t, s.a.ExitErr, `"identity" is missing`)
	})
}

func TestIncident45LogOfAnotherNodeIsRefused(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		histories, _ := s.buildHistories((*scenario).stopNodes)
		tree := histories[s.a].final.replaceSubtree("log", histories[s.b].final)
		for cause, mistaken := range map[string]fileTree{
			"log/catalog belongs to log": tree, "belongs to node " + getName(s.b): tree.replaceSubtree("identity", nil),
		} {
			s.writeTree(s.a, mistaken)
			s.a.Start()
			require.ErrorContains(s.t, s.a.ExitErr, cause)
		}
	})
}

func TestLostOrOlderMarkCostsNoWrite(t *testing.T) {
	changes := map[string]func(*sim.Node, *diskHistory){
		"deleted": func(target *sim.Node, _ *diskHistory) { target.DeleteMark() },
		"older":   func(_ *sim.Node, history *diskHistory) { history.restoreOlderMark() },
	}
	runVariants(t, sim.Options{}, changes, func(s *scenario, change func(*sim.Node, *diskHistory)) {
		histories, _ := s.buildHistories((*scenario).killNodes)
		change(s.a, histories[s.a])
		change(s.b, histories[s.b])
		s.startNodes(s.a, s.b)
		s.waitForWriteSet(s.a, s.b)
		s.startNodes(s.c)
		s.verifyLosslessRecovery()
	})
}

func TestUnrelatedFilesAreIgnoredAndKept(t *testing.T) {
	runVariants(t, sim.Options{}, allShutdowns, func(s *scenario, shutDown shutdown) {
		histories, _ := s.buildHistories(shutDown)
		unrelated := fileTree{}
		for _, directory := range []string{".", "log", "tables", "quarantine"} {
			for _, name := range []string{"README", "notes.tmp", "1.segment", "1-2.table", "p0-1"} {
				unrelated[path.Join(directory, name)] = []byte("unrelated")
			}
		}
		for _, target := range s.Nodes {
			tree := maps.Clone(unrelated)
			for name, content := range histories[target].final {
				tree[name], tree[name+".bak"] = content, content
			}
			s.writeTree(target, tree)
		}
		s.startNodes(s.Nodes...)
		s.waitUntilHealthy()
		s.writeTable(6)
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksRepaired)
		list, err := sim.RunCommand(s.Cluster, (*meta.Leader).ListQuarantine)
		require.NoError(s.t, err)
		require.Empty(s.t, list.Errors)
		require.Len(s.t, list.Items, 1)
		s.verifyLosslessRecovery()
		for _, target := range s.Nodes {
			require.Subset(s.t, s.readTree(target), unrelated)
		}
	})
}

// A running node holds its log in memory and has peers for its tables, so it replaces what is deleted under it.
func TestFilesDeletedUnderARunningNodeAreReplaced(t *testing.T) {
	directories := map[string]string{"identity": "identity", "log": "log/", "tables": "tables/"}
	runVariants(t, sim.Options{}, directories, func(s *scenario, prefix string) {
		s.writeTable(6)
		s.writeKeys(3)
		for _, name := range slices.Sorted(maps.Keys(s.readTree(s.b))) {
			if strings.HasPrefix(name, prefix) {
				require.NoError(s.t, s.b.Disk.FS().Remove(name))
			}
		}
		s.Run(5 * time.Second)
		s.waitUntilHealthy()
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.verifySoleCopy(s.b)
	})
}
