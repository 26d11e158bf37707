package consensus

import (
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

const rebuildCommand = "rebuild"

// forkGroup returns a group in which m0 and m1 run on images and have committed a command. The stopped m2 has committed
// another at the same index. With hasElection, both commands also have the same term.
func forkGroup(t *testing.T, hasElection bool) *testGroup {
	g := startGroup(t, 3)
	g.waitForRecordedRuns()
	images := g.readDirectories()
	if hasElection {
		leader, term := g.waitForLeader()
		g.setIsolated(leader.config.Name, true)
		waitUntil(t, "another member leads", func() bool { _, newest := g.findLeader(); return newest > term })
		g.setIsolated(leader.config.Name, false)
	}
	g.commit("lost")
	g.waitForConvergence()
	intact := g.getProcess("m2")
	waitUntil(t, "m2 has saved the commit", func() bool { return intact.state.getSaved().Committed == intact.log.getLast() })
	g.kill(g.names...)
	for _, name := range g.getOthers("m2") {
		g.replaceFiles(name, images[name], fileNames...)
	}
	g.history = g.history[:1]
	clear(g.leaders)
	g.start("m0", "m1")
	g.commit("restored")
	g.waitForConvergence()
	return g
}

func TestIntactMemberStopsARestoredMajority(t *testing.T) {
	t.Parallel()
	for name, hasElection := range map[string]bool{"lower term": false, "same term": true} {
		runParallelSubtest(t, name, func(t *testing.T) {
			g := forkGroup(t, hasElection)
			g.start("m2")
			for _, name := range g.names {
				waitUntil(t, name+" has stored the fork", func() bool { return g.getProcess(name).state.getSaved().IsForked })
			}
			for _, name := range g.getOthers("m2") {
				<-g.getProcess(name).Done()
				require.ErrorIs(t, g.getProcess(name).Err(), errForked)
			}
			g.kill(g.names...)
			g.logText.Reset()
			g.start("m0", "m1")
			g.requireNoLeader("cannot join the metadata group: " + forkAdvice)
			require.Equal(t, DiskRestored, g.getProcess("m0").GetDisk())
		})
	}
}

func TestRebuildSupersedesTheEntriesOfALateMember(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testRebuildSupersedesTheEntriesOfALateMember)
}

func testRebuildSupersedesTheEntriesOfALateMember(t *testing.T) {
	g := forkGroup(t, true)
	for _, process := range g.getProcesses() {
		applied := process.getCommitted().Position
		process.SetRebuildEntry(applied.Term, applied.Index)
	}
	g.start("m2")
	g.waitForConvergence()
	g.commit("with the late member")
	g.waitForConvergence()
}

// commitUnappliedRebuild blocks Apply until every running member has saved the commit of rebuildCommand. It returns false
// if the leadership ends first.
func (g *testGroup) commitUnappliedRebuild() bool {
	leader, term := g.waitForLeader()
	for _, process := range g.getProcesses() {
		process.Member.machine.mutex.Lock()
		defer process.Member.machine.mutex.Unlock()
	}
	leader.Propose(term, []byte(rebuildCommand))
	isSaved := func() bool {
		for _, process := range g.getProcesses() {
			var entry raft.Log
			if process.log.GetLog(process.state.getSaved().Committed.Index, &entry) != nil || string(entry.Data) != rebuildCommand {
				return false
			}
		}
		return true
	}
	waitUntil(g.t, "the commit is saved or its term ends", func() bool {
		elected := leader.Member.machine.elected.Load()
		return isSaved() || elected == nil || elected.term != term
	})
	return isSaved()
}

// The test's state machine never calls SetRebuildEntry, as if each member had crashed before it applied the rebuild.
func TestRebuildIsSavedWithItsCommit(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testRebuildIsSavedWithItsCommit)
}

func testRebuildIsSavedWithItsCommit(t *testing.T) {
	g := forkGroup(t, true)
	waitUntil(t, "the rebuild is committed", g.commitUnappliedRebuild)
	for _, process := range g.getProcesses() {
		require.NotZero(t, process.state.getSaved().Rebuild)
	}
	g.kill("m0", "m1")
	g.start(g.names...)
	g.commit("with the late member")
	g.waitForConvergence()
}

func TestAppendNeverReplacesACommittedEntry(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testAppendNeverReplacesACommittedEntry)
}

func testAppendNeverReplacesACommittedEntry(t *testing.T) {
	g := startGroup(t, 3)
	follower := g.getProcess("m2")
	committed := follower.getCommitted().Position
	request := newHeartbeat("m0", 0)
	request.Entries = []*raft.Log{{Term: committed.Term + 1000, Index: committed.Index}}
	require.False(t, follower.replacesCommitted(request), "a deposed leader may lack the entry")

	request.Term = committed.Term + 1000
	responses := make(chan raft.RPCResponse, 1)
	follower.instance.Load().filterRPC(raft.RPC{Command: request, RespChan: responses}, nil)
	require.ErrorIs(t, (<-responses).Error, errForked)
}

// restoreFromBeforeGrowth returns a group of five in which the stopped m0 and m1 have disks from before the growth, and
// a function that starts them with the members of that time.
func restoreFromBeforeGrowth(t *testing.T) (g *testGroup, startRestored func(...string)) {
	g = startChangeableGroup(t, 3)
	oldNames := g.names
	g.kill(oldNames...)
	images := g.readDirectories()
	g.start(g.names...)
	g.addMembers("m3", "m4")
	g.commit("with five members")
	g.waitForConvergence()
	g.kill("m0", "m1")
	return g, func(names ...string) {
		for _, name := range names {
			g.replaceFiles(name, images[name], fileNames...)
			config := g.createConfig(name)
			config.Members = oldNames
			g.startWithConfig(config)
		}
	}
}

func TestMembersFromBeforeTheGrowthAreStale(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g, startRestored := restoreFromBeforeGrowth(t)
		for _, name := range []string{"m0", "m1"} {
			startRestored(name)
			waitUntil(t, "the disk of "+name+" is stale", func() bool { return g.getProcess(name).state.getSaved().Disk == diskStale })
		}
		g.commit("without a second leader")
	})
}

// A group that the previous release has grown stores no configuration, and an earlier image has fewer founders.
func TestImageWithFewerFoundersIsStale(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startGroup(t, 5)
		g.kill("m0")
		image := g.disks["m0"].Snapshot()
		g.start("m0")
		g.commit("with a later run")
		g.waitForConvergence()
		g.kill("m0")
		g.disks["m0"].Restore(image)
		g.setIsolated("m0", true)
		g.start("m0")
		restored := g.getProcess("m0")
		waitUntil(t, "m0 has loaded its files", restored.isLoaded.Load)
		require.NoError(t, restored.state.update(func(state *memberState) { state.Members = g.names[:3] }))
		g.setIsolated("m0", false)
		waitUntil(t, "the disk of m0 is stale", func() bool { return restored.state.getSaved().Disk == diskStale })
	})
}

func TestStaleMemberDiscardsTheEntriesOfItsOwnLeader(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g, startRestored := restoreFromBeforeGrowth(t)
		g.kill("m2", "m3", "m4")
		history := g.getHistory()
		g.history = g.history[:1]
		clear(g.leaders)
		startRestored("m0", "m1")
		g.commit("with the old members")
		g.waitForConvergence()
		for _, name := range []string{"m0", "m1"} {
			require.NoError(t, g.getProcess(name).Stop())
		}
		g.kill("m0", "m1")

		g.history = history
		clear(g.leaders)
		g.start(g.names...)
		g.commit("after the correction")
		g.waitForConvergence()
	})
}
