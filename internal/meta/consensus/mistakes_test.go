package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

var fileNames = []string{stateFileName, logFileName, snapshotFileName}

// directoryImage maps each of fileNames that exists to its content.
type directoryImage map[string][]byte

func (g *testGroup) readDirectory(name string) directoryImage {
	image := directoryImage{}
	for _, fileName := range fileNames {
		content, err := vfs.ReadFile(g.disks[name].FS(), fileName)
		if !errors.Is(err, fs.ErrNotExist) {
			require.NoError(g.t, err)
			image[fileName] = content
		}
	}
	return image
}

func (g *testGroup) readDirectories() map[string]directoryImage {
	images := map[string]directoryImage{}
	for _, name := range g.names {
		images[name] = g.readDirectory(name)
	}
	return images
}

// replaceFiles makes each of files what it is in image, which may lack it.
func (g *testGroup) replaceFiles(name string, image directoryImage, files ...string) {
	fileSystem := g.disks[name].FS()
	require.NoError(g.t, fileSystem.MakeDirectory(directoryName))
	for _, fileName := range files {
		if content, exists := image[fileName]; exists {
			require.NoError(g.t, vfs.WriteAtomic(fileSystem, fileName, content))
		} else if err := fileSystem.Remove(fileName); !errors.Is(err, fs.ErrNotExist) {
			require.NoError(g.t, err)
		}
	}
}

func (g *testGroup) waitForRecordedRuns() {
	for _, process := range g.getProcesses() {
		for _, peer := range g.getProcesses() {
			waitUntil(g.t, "every run is recorded", func() bool {
				return peer == process || process.state.getSaved().PeerRuns[peer.config.Name] == peer.state.getSaved().getRun()
			})
		}
	}
}

func (g *testGroup) commitAndCompact(command string) {
	g.commit(command)
	g.waitForConvergence()
	for _, name := range g.names {
		g.takeSnapshot(name)
	}
	g.commit(command + ", after the snapshot")
	g.waitForConvergence()
	g.waitForRecordedRuns()
}

// agedGroup holds the disks of a stopped group whose last command is on m0 and m1 only, and earlier versions of them.
type agedGroup struct {
	history                           []string
	current, earlierInRun, earlierRun map[string]directoryImage
}

func createAgedGroup(t *testing.T) (aged agedGroup) {
	g := newGroup(t, 3)
	g.start(g.names...)
	g.commitAndCompact("in the first run")
	g.kill(g.names...)
	aged.earlierRun = g.readDirectories()
	g.start(g.names...)
	g.commitAndCompact("in the second run")
	g.kill("m2")
	aged.earlierInRun = g.readDirectories()
	g.commit(onlyOnTwoMembers)
	g.waitForConvergence()
	require.NoError(t, errors.Join(g.getProcess("m0").Stop(), g.getProcess("m1").Stop()))
	aged.current, aged.history = g.readDirectories(), g.getHistory()
	return aged
}

// mistake replaces or denies files of a member.
type mistake struct {
	files []string
	// getImage returns the files' replacements. If it is nil, deniedPath becomes unreadable.
	getImage   func(name string) directoryImage
	deniedPath string
	// cause matches the explanation that an affected member gives.
	cause string
}

func listMistakes(aged, otherCluster agedGroup) map[string]mistake {
	getNothing := func(string) directoryImage { return nil }
	getEarlierRun := func(name string) directoryImage { return aged.earlierRun[name] }
	getOtherMember := func(string) directoryImage { return aged.current["m2"] }
	getOtherCluster := func(name string) directoryImage { return otherCluster.current[name] }
	mistakes := map[string]mistake{
		"raft deleted":          {files: fileNames, getImage: getNothing, cause: "wiped or restored"},
		"raft of earlier run":   {files: fileNames, getImage: getEarlierRun, cause: "wiped or restored"},
		"raft of other member":  {files: fileNames, getImage: getOtherMember, cause: `belongs to member "m2"`},
		"raft of other cluster": {files: fileNames, getImage: getOtherCluster, cause: "different groups"},
		"raft unreadable":       {deniedPath: directoryName, cause: "permission denied"},
		"log earlier in run": {
			files: []string{logFileName}, cause: "raft/log is an older version",
			getImage: func(name string) directoryImage { return aged.earlierInRun[name] },
		},
	}
	for _, file := range fileNames {
		add := func(kind, cause string, getImage func(string) directoryImage) {
			mistakes[file+" "+kind] = mistake{files: []string{file}, getImage: getImage, cause: cause}
		}
		add("deleted", file, getNothing)
		add("of earlier run", file+"|wiped or restored", getEarlierRun)
		add("of other member", `another data directory|belongs to member "m2"`, getOtherMember)
		add("of other cluster", "another data directory", getOtherCluster)
		for kind, getSize := range map[string]func(int) int{
			"emptied": func(int) int { return 0 }, "cut to a sector": func(int) int { return vfs.SectorSize },
			"cut by a frame": func(size int) int { return size - copyCount*vfs.SectorSize },
		} {
			add(kind, file, func(name string) directoryImage {
				content := aged.current[name][file]
				return directoryImage{file: content[:getSize(len(content))]}
			})
		}
		mistakes[file+" unreadable"] = mistake{deniedPath: file, cause: file + ".*permission denied"}
	}
	return mistakes
}

// tryStart starts a member, and logs a refusal to start or a later failure.
func (g *testGroup) tryStart(name string) {
	config, machine := g.createConfig(name), &testMachine{group: g, name: name}
	member, err := Start(config, machine)
	if err != nil {
		_, _ = fmt.Fprintf(g, "member=%s has exited: %v\n", name, err)
		return
	}
	go func() {
		<-member.Done()
		_, _ = fmt.Fprintf(g, "member=%s has exited: %v\n", name, member.Err())
	}()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.processes[name] = testProcess{member, machine}
}

func (g *testGroup) killAll() {
	for _, process := range g.getProcesses() {
		g.kill(process.config.Name)
	}
}

// hasLogged reports whether one log line of the member matches pattern.
func (g *testGroup) hasLogged(name, pattern string) bool {
	expression := regexp.MustCompile(pattern)
	return slices.ContainsFunc(strings.Split(g.getLogText(), "\n"), func(line string) bool {
		return strings.Contains(line, "member="+name) && expression.MatchString(line)
	})
}

// The machines assert that no member applies a command in place of a committed one.
func TestIncident45MistakesOnMembersLoseNothingAndCanBeUndone(t *testing.T) {
	t.Parallel()
	var aged, other agedGroup
	sockettest.Run(t, func(t *testing.T) { aged, other = createAgedGroup(t), createAgedGroup(t) })
	for description, mistake := range listMistakes(aged, other) {
		for _, affected := range [][]string{{"m0"}, {"m0", "m1"}} {
			runParallelSubtest(t, fmt.Sprint(description, affected), func(t *testing.T) {
				g := newGroup(t, 3)
				g.history = slices.Clone(aged.history)
				for _, name := range g.names {
					g.replaceFiles(name, aged.current[name], fileNames...)
				}
				for _, name := range affected {
					if mistake.getImage == nil {
						g.disks[name].SetDenial(fault.Denial{Paths: []string{mistake.deniedPath}})
					} else {
						g.replaceFiles(name, mistake.getImage(name), mistake.files...)
					}
				}
				for _, name := range g.names {
					g.tryStart(name)
				}
				for _, name := range affected {
					waitUntil(t, name+" names the cause", func() bool { return g.hasLogged(name, mistake.cause) })
				}
				switch {
				case len(affected) == 1:
					g.commit("despite the mistake")
				case description == "raft of other cluster": // the two disks are a majority of their own group
					waitUntil(t, "m2 refuses them", func() bool { return g.hasLogged("m2", mistake.cause) })
					require.False(t, g.getProcess("m2").hasJoined.Load())
				default:
					for _, name := range affected {
						waitUntil(t, name+" refuses", func() bool { return g.hasLogged(name, "has exited|cannot join|no metadata leader") })
					}
					require.Empty(t, g.leaders)
				}

				g.killAll()
				clear(g.leaders)
				for _, name := range affected {
					g.disks[name].SetDenial(fault.Denial{})
					g.replaceFiles(name, aged.current[name], mistake.files...)
				}
				g.start(g.names...)
				g.commit("after the undo")
				g.waitForConvergence()
			})
		}
	}
}

func TestUnrelatedFilesAreIgnoredAndKept(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testUnrelatedFilesAreIgnoredAndKept)
}

func testUnrelatedFilesAreIgnoredAndKept(t *testing.T) {
	g := startWithStaleMember(t)
	unrelated := []string{"notes.txt", "lost+found/1", "raft/log.bak", "raft/state~", "raft/old/log"}
	for _, name := range g.names {
		fileSystem := g.disks[name].FS()
		require.NoError(t, errors.Join(fileSystem.MakeDirectory("lost+found"), fileSystem.MakeDirectory("raft/old")))
		for _, file := range append(unrelated, "raft/log.tmp", "raft/state.tmp", "raft/snapshot.tmp") {
			require.NoError(t, vfs.WriteAtomic(fileSystem, file, []byte("unrelated")))
		}
	}
	g.start(g.names...)
	g.commitAndCompact("second")
	for _, file := range unrelated {
		content, err := vfs.ReadFile(g.disks["m0"].FS(), file)
		require.NoError(t, err)
		require.Equal(t, "unrelated", string(content))
	}
}

func TestRestoredMajorityGivesWayToTheMoreRecentLog(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testRestoredMajorityGivesWayToTheMoreRecentLog)
}

func testRestoredMajorityGivesWayToTheMoreRecentLog(t *testing.T) {
	g := startGroup(t, 3)
	g.waitForRecordedRuns()
	images := g.readDirectories()
	g.commit("after the images")
	g.waitForConvergence()
	g.kill(g.names...)
	for _, name := range g.getOthers("m2") {
		g.replaceFiles(name, images[name], fileNames...)
	}
	g.start("m2")
	waitUntil(t, "m2 has loaded its files", func() bool { return len(g.getProcess("m2").state.getSaved().Runs) == 2 })
	g.start("m0", "m1")
	g.commit("after the restore")
	g.waitForConvergence()
}

// The election in TestRestoredMajorityGivesWayToTheMoreRecentLog can have the right result by chance.
func TestStartedMemberWithAnOlderLogDoesNotCampaignAtFirst(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testStartedMemberWithAnOlderLogDoesNotCampaignAtFirst)
}

func testStartedMemberWithAnOlderLogDoesNotCampaignAtFirst(t *testing.T) {
	g := startGroup(t, 1)
	g.commit("first")
	process := g.getProcess("m0")
	g.kill("m0")
	stopped := process.instance.Load()
	stopped.log.failedAt.Store(nil)
	stopped.joinedAt, stopped.latestLog = time.Now().Add(time.Hour), stopped.log.getLast()
	require.True(t, stopped.isEligible())
	stopped.latestLog.Index++
	require.False(t, stopped.isEligible())
	stopped.joinedAt = time.Now().Add(-2 * electionTimeout)
	require.True(t, stopped.isEligible())
}
