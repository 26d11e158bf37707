package consensus

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

const (
	needsAllPeers     = "every other member must be reachable"
	needsValidQuorum  = "committed entries may be missing from all of them"
	needsLostEntries  = "has lost entries that may be committed"
	onlyOnTwoMembers  = "committed by m0 and m1 only"
	frameSectorOffset = firstFrameOffset / vfs.SectorSize
)

// destroySectors makes consecutive sectors unreadable. A negative firstSector counts from the file's end.
func destroySectors(t require.TestingT, fileSystem vfs.FS, name string, firstSector, count int64) {
	if firstSector < 0 {
		content, err := vfs.ReadFile(fileSystem, name)
		require.NoError(t, err)
		firstSector += int64(len(content)) / vfs.SectorSize
	}
	for sector := firstSector; sector < firstSector+count; sector++ {
		require.NoError(t, fault.DamageSector(fileSystem, fault.Sector{File: name, Offset: sector * vfs.SectorSize}, fault.ModeEIO, 0))
	}
}

// startWithStaleMember returns a stopped group whose last command is on m0 and m1, but not on m2.
func startWithStaleMember(t *testing.T) *testGroup {
	g := startGroup(t, 3)
	g.takeSnapshot("m0")
	g.kill("m2")
	g.commit(onlyOnTwoMembers)
	g.waitForConvergence()
	g.kill("m0", "m1")
	return g
}

func TestMemberThatLostAnEntryDoesNotElectAMemberThatLacksIt(t *testing.T) {
	t.Parallel()
	type testCase struct {
		explanation string
		damage      func(*testing.T, *fault.Disk)
	}
	destroy := func(name string, firstSector int64) func(*testing.T, *fault.Disk) {
		return func(t *testing.T, disk *fault.Disk) { destroySectors(t, disk.FS(), name, firstSector, copyCount) }
	}
	remove := func(name string) func(*testing.T, *fault.Disk) {
		return func(t *testing.T, disk *fault.Disk) { require.NoError(t, disk.FS().Remove(name)) }
	}
	for name, test := range map[string]testCase{
		"wiped":            {needsAllPeers, func(_ *testing.T, disk *fault.Disk) { disk.Wipe() }},
		"state damaged":    {needsAllPeers, destroy(stateFileName, 0)},
		"state missing":    {needsAllPeers, remove(stateFileName)},
		"log headers":      {needsAllPeers, destroy(logFileName, 0)},
		"log missing":      {needsAllPeers, remove(logFileName)},
		"first log frame":  {needsLostEntries, destroy(logFileName, frameSectorOffset)},
		"last log frame":   {needsLostEntries, destroy(logFileName, -copyCount)},
		"snapshot frame":   {needsLostEntries, destroy(snapshotFileName, frameSectorOffset)},
		"snapshot headers": {needsLostEntries, destroy(snapshotFileName, 0)},
		"snapshot missing": {needsLostEntries, remove(snapshotFileName)},
	} {
		runParallelSubtest(t, name, func(t *testing.T) {
			g := startWithStaleMember(t)
			test.damage(t, g.disks["m0"])
			g.start("m0", "m2")
			g.requireNoLeader(test.explanation)
			g.cutPower(1, "m0")
			g.start("m0", "m1")
			g.commit("after the recovery")
			g.waitForConvergence()
			g.kill(g.names...)
			g.start("m0", "m2")
			g.commit("with the vote of m0")
			g.waitForConvergence()
		})
	}
}

func TestDamagedMemberVotesForAMemberThatHasItsEntries(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testDamagedMemberVotesForAMemberThatHasItsEntries)
}

func testDamagedMemberVotesForAMemberThatHasItsEntries(t *testing.T) {
	g := startWithStaleMember(t)
	destroySectors(t, g.disks["m0"].FS(), snapshotFileName, frameSectorOffset, copyCount)
	g.start("m0", "m1")
	require.Equal(t, "m1", g.commit("after the recovery"))
	g.waitForConvergence()
}

func TestDamagedSoleMemberDoesNotLead(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testDamagedSoleMemberDoesNotLead)
}

func testDamagedSoleMemberDoesNotLead(t *testing.T) {
	g := startGroup(t, 1)
	g.kill("m0")
	destroySectors(t, g.disks["m0"].FS(), logFileName, -copyCount, copyCount)
	g.start("m0")
	g.requireNoLeader("the only member has lost committed entries")
	require.NoError(t, g.getProcess("m0").Stop())
	require.Len(t, g.leaders, 1)
}

func TestRestoredDiskIsDetectedByAPeer(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testRestoredDiskIsDetectedByAPeer)
}

func testRestoredDiskIsDetectedByAPeer(t *testing.T) {
	g := startGroup(t, 3)
	g.kill("m0")
	image := g.disks["m0"].Snapshot()
	g.start("m0")
	g.commit("second")
	g.waitForConvergence()
	waitUntil(t, "m2 has recorded the run of m0", func() bool {
		return g.getProcess("m2").state.getSaved().PeerRuns["m0"] == g.getProcess("m0").state.getSaved().getRun()
	})
	g.kill("m2")
	g.commit(onlyOnTwoMembers)
	g.kill("m0", "m1")
	g.disks["m0"].Restore(image)
	for range 3 { // the restored disk's sequence passes the recorded one
		g.start("m0")
		waitUntil(t, "m0 has started a run", func() bool { return len(g.getProcess("m0").state.getSaved().Runs) > 0 })
		g.kill("m0")
	}
	g.start("m0", "m2")
	g.requireNoLeader(needsAllPeers)
	g.start("m1")
	g.commit("after the recovery")
	g.waitForConvergence()
}

// restoreUnknownToStaleMember returns a stopped group in which only m1 can tell that the disk of m0 is old.
func restoreUnknownToStaleMember(t *testing.T) *testGroup {
	g := startGroup(t, 3)
	g.kill(g.names...)
	image := g.disks["m0"].Snapshot()
	g.start("m0", "m1")
	g.commit(onlyOnTwoMembers)
	g.kill("m0", "m1")
	g.disks["m0"].Restore(image)
	return g
}

func TestRestoredDiskIsDeclaredByTheOperator(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testRestoredDiskIsDeclaredByTheOperator)
}

func testRestoredDiskIsDeclaredByTheOperator(t *testing.T) {
	g := restoreUnknownToStaleMember(t)
	config := g.createConfig("m0")
	config.Restored = true
	g.startWithConfig(config)
	g.start("m2")
	g.requireNoLeader(needsAllPeers)
	g.kill("m0")
	g.start("m0", "m1") // the declaration is durable
	g.commit("after the recovery")
	g.waitForConvergence()
}

func TestLateContradictionStopsTheMember(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testLateContradictionStopsTheMember)
}

func testLateContradictionStopsTheMember(t *testing.T) {
	g := restoreUnknownToStaleMember(t)
	clear(g.leaders) // no running member can detect this rollback, so the group repeats a term
	g.start("m0", "m2")
	g.waitForLeader()
	g.kill("m2")
	g.start("m1")
	<-g.getProcess("m0").Done()
	require.ErrorContains(t, g.getProcess("m0").Err(), "took part with an old data directory")
	require.Equal(t, diskStale, g.getProcess("m0").state.getSaved().Disk)
}

func TestTwoWipedMembersNeverFormAGroup(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testTwoWipedMembersNeverFormAGroup)
}

func testTwoWipedMembersNeverFormAGroup(t *testing.T) {
	g := startGroup(t, 3)
	g.kill(g.names...)
	g.disks["m0"].Wipe()
	g.disks["m1"].Wipe()
	g.start("m0", "m1")
	g.requireNoLeader(needsAllPeers)
	expected, err := vfs.ReadFile(g.disks["m2"].FS(), logFileName)
	require.NoError(t, err)
	g.start("m2")
	g.requireNoLeader("a majority of members with valid disks is not reachable")
	g.kill("m0")
	g.start("m0")
	g.requireNoLeader(needsValidQuorum)
	actual, err := vfs.ReadFile(g.disks["m2"].FS(), logFileName)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestTwoWipedMembersOfFiveRecover(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testTwoWipedMembersOfFiveRecover)
}

func testTwoWipedMembersOfFiveRecover(t *testing.T) {
	g := startGroup(t, 5)
	g.kill("m0", "m1")
	g.disks["m0"].Wipe()
	g.disks["m1"].Wipe()
	g.start("m0", "m1")
	g.waitForConvergence()
	g.kill("m2", "m3")
	g.commit("with the votes of m0 and m1")
	g.waitForConvergence()
}

func TestWipedMemberVotesNeitherAgainNorBeforeItHasCaughtUp(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testWipedMemberVotesNeitherAgainNorBeforeItHasCaughtUp)
}

func testWipedMemberVotesNeitherAgainNorBeforeItHasCaughtUp(t *testing.T) {
	g := startGroup(t, 3)
	leader, term := g.waitForLeader()
	wiped := g.getOthers(leader.config.Name)[0]
	candidate := g.getOthers(leader.config.Name)[1]
	g.kill(wiped)
	g.disks[wiped].Wipe()
	g.start(wiped)
	g.waitForConvergence()
	process := g.getProcess(wiped)
	request := &raft.RequestVoteRequest{
		RPCHeader: newHeader(candidate), Term: term, LastLogTerm: term, LastLogIndex: 100, LeadershipTransfer: true,
	}
	requestVote := func() bool {
		var response raft.RequestVoteResponse
		require.NoError(t, g.getProcess(candidate).newNetwork(t.Context(), nil).RequestVote("",
			raft.ServerAddress(wiped), request, &response))
		return response.Granted
	}
	require.False(t, requestVote())

	require.NoError(t, process.state.update(func(state *memberState) {
		state.Floor, state.IsCatchingUp = position{Term: term + 100}, true
	}))
	request.Term, request.LastLogTerm = term+101, term+100
	require.False(t, requestVote())
}

func TestLeaderReplacesItsDamagedSnapshot(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testLeaderReplacesItsDamagedSnapshot)
}

func testLeaderReplacesItsDamagedSnapshot(t *testing.T) {
	g := startGroup(t, 3)
	g.kill("m2")
	g.compactPast("m2")
	for _, name := range g.getOthers("m2") {
		destroySectors(t, g.disks[name].FS(), snapshotFileName, frameSectorOffset, copyCount)
	}
	g.disks["m2"].Wipe()
	g.start("m2")
	g.waitForConvergence()
}

func TestDiskFailureStopsTheMember(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testDiskFailureStopsTheMember)
}

func testDiskFailureStopsTheMember(t *testing.T) {
	g := startGroup(t, 3)
	leader, term := g.waitForLeader()
	g.disks[leader.config.Name].FailSync(1)
	leader.Propose(term, []byte("not synced"))
	<-leader.Done()
	require.ErrorIs(t, leader.Err(), syscall.EIO)
	require.ErrorIs(t, leader.Stop(), syscall.EIO)
	g.commit("second")
	require.Equal(t, []string{"first", "second"}, g.getHistory())
}

func TestGroupFormsAfterAPowerCutAtAnyStepOfItsCreation(t *testing.T) {
	t.Parallel()
	for step := 1; step <= 36; step++ {
		runParallelSubtest(t, fmt.Sprint(step), func(t *testing.T) {
			g := newGroup(t, 3)
			g.disks["m0"].FailFromMutation(step)
			g.start(g.names...)
			waitUntil(t, "m0 has failed or the group has a leader", func() bool {
				_, term := g.findLeader()
				return term != 0 || g.getProcess("m0").Err() != nil
			})
			g.cutPower(uint64(step), g.names...)
			g.start(g.names...)
			g.commit("first")
			g.waitForConvergence()
		})
	}
}

// The group's machines assert that no applied command is ever lost or changed.
func TestRandomFaultsUnderLoadLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		runParallelSubtest(t, fmt.Sprint(seed), func(t *testing.T) {
			g := startGroup(t, 3+2*int(seed%2))
			random := rand.New(rand.NewPCG(seed, 0))
			for round := range 10 {
				stopLoad := g.startLoad(round)
				g.commit(fmt.Sprint("round ", round))
				g.injectFault(random)
				g.commit(fmt.Sprint("after round ", round))
				stopLoad()
				g.commit(fmt.Sprint("end of round ", round))
				g.waitForConvergence()
			}
		})
	}
}

func (g *testGroup) startLoad(round int) (stop func()) {
	done := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		ticker := time.NewTicker(2 * time.Millisecond)
		defer ticker.Stop()
		for index := 0; ; index++ {
			select {
			case <-done:
				return
			case <-ticker.C:
			}
			if leader, term := g.findLeader(); term != 0 {
				leader.Propose(term, []byte(fmt.Sprint(round, index, strings.Repeat("x", index%8*700))))
			}
		}
	})
	stop = sync.OnceFunc(func() { close(done); group.Wait() })
	g.t.Cleanup(stop)
	return stop
}

func (g *testGroup) injectFault(random *rand.Rand) {
	target := g.names[random.IntN(len(g.names))]
	switch random.IntN(6) {
	case 0:
		g.cutPower(random.Uint64(), g.names...)
		g.start(g.getOthers(target)...)
		g.commit(fmt.Sprint("majority ", random.Uint64()))
	case 1:
		g.cutPower(random.Uint64(), g.names...)
		for _, name := range g.names {
			_, err := g.disks[name].Corrupt(fault.Corruption{
				Sectors: 1, Mode: fault.Modes[random.IntN(len(fault.Modes))], Seed: random.Uint64(),
			})
			require.NoError(g.t, err)
		}
		g.start(g.getOthers(target)...)
	case 2:
		g.kill(target)
		g.disks[target].Wipe()
	case 3:
		g.kill(target)
		_, err := g.disks[target].Corrupt(fault.Corruption{Sectors: 30, Seed: random.Uint64()})
		require.NoError(g.t, err)
	case 4:
		g.takeSnapshot(target)
		g.cutPower(random.Uint64(), target)
	default:
		leader, _ := g.waitForLeader()
		g.setIsolated(leader.config.Name, true)
		g.commit(fmt.Sprint("isolated ", random.Uint64()))
		g.setIsolated(leader.config.Name, false)
		return
	}
	g.start(target)
}
