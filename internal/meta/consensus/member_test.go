package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestProposalsAreAppliedInOrderOnEveryMember(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 3, 5} {
		runParallelSubtest(t, fmt.Sprint(memberCount), func(t *testing.T) {
			g := startGroup(t, memberCount)
			for attempt := 1; !g.verifyProposalOrder(); attempt++ {
				require.Less(t, attempt, 3, "the leadership was disturbed during each attempt")
			}
			require.NotContains(t, g.getLogText(), "giving up leadership")
		})
	}
}

// verifyProposalOrder reports whether one term has lasted for all proposals, and every member names its leader. An ended
// term must have applied a prefix of them.
func (g *testGroup) verifyProposalOrder() bool {
	leader, term := g.waitForLeader()
	hasTermEnded := func() bool { return leader.machine.getLeaderTerm() != term }
	expected := g.getHistory()
	for index := range 1000 {
		expected = append(expected, strings.Repeat("x", index))
		leader.Propose(term, []byte(expected[len(expected)-1]))
	}
	waitUntil(g.t, "all proposals are applied", func() bool { return len(g.getHistory()) == len(expected) || hasTermEnded() })
	if hasTermEnded() {
		g.commit(fmt.Sprint("after term ", term))
		applied := g.getHistory()
		require.Equal(g.t, expected[:len(applied)-1], applied[:len(applied)-1])
		return false
	}
	require.Equal(g.t, expected, g.getHistory())
	g.waitForConvergence()
	for _, process := range g.getProcesses() {
		if process.GetLeader() != leader.config.Name { // A stall has made it campaign.
			return false
		}
	}
	return !hasTermEnded()
}

func TestLargeCommandsAreReplicated(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testLargeCommandsAreReplicated)
}

func testLargeCommandsAreReplicated(t *testing.T) {
	g := startGroup(t, 3)
	g.kill("m2")
	g.commit(strings.Repeat("a", fragmentSize))
	g.commit(strings.Repeat("bcd", maxAppendBytes/3+1))
	g.start("m2")
	g.waitForConvergence()
	require.Equal(t, 3, len(g.getHistory()))
}

func TestLargeLogTriggersASnapshot(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := startGroup(t, 1)
		for index := range minSnapshotLogSize / copyCount >> 20 {
			g.commit(fmt.Sprint(index, strings.Repeat("a", 1<<20)))
		}
		for _, process := range g.getProcesses() {
			waitUntil(t, "the log is compacted", func() bool {
				return process.snapshots.position.Load() != nil && process.log.getFileSize() < minSnapshotLogSize
			})
		}
		g.kill(g.names...)
		g.start(g.names...)
		g.commit("last")
		g.waitForConvergence()
	})
}

func TestAnyMajorityRestartsWithoutAnOperator(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testAnyMajorityRestartsWithoutAnOperator)
}

func testAnyMajorityRestartsWithoutAnOperator(t *testing.T) {
	g := startGroup(t, 3)
	g.kill(g.names...)
	for _, absent := range g.names {
		g.start(g.getOthers(absent)...)
		g.commit("without " + absent)
		g.waitForConvergence()
		g.kill(g.getOthers(absent)...)
	}
	require.Len(t, g.getHistory(), 4)
}

func TestStopHandsOverLeadership(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testStopHandsOverLeadership)
}

func testStopHandsOverLeadership(t *testing.T) {
	g := startGroup(t, 3)
	leader, term := g.waitForLeader()
	require.NoError(t, leader.Stop())
	require.NoError(t, leader.Stop())
	require.Zero(t, leader.machine.getLeaderTerm())
	require.False(t, leader.ConfirmLeadership(term))
	require.Empty(t, leader.GetLeader())
	require.NotEqual(t, leader.config.Name, g.commit("second"))
}

func TestIsolatedLeaderIsNotConfirmedAndLosesItsProposals(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testIsolatedLeaderIsNotConfirmedAndLosesItsProposals)
}

func testIsolatedLeaderIsNotConfirmedAndLosesItsProposals(t *testing.T) {
	g := startGroup(t, 3)
	leader, term := g.waitForLeader()
	g.setIsolated(leader.config.Name, true)
	leader.Propose(term, []byte("lost"))
	require.False(t, leader.ConfirmLeadership(term))
	waitUntil(t, "the isolated leader steps down", func() bool { return leader.machine.getLeaderTerm() == 0 })
	g.commit("second")
	g.setIsolated(leader.config.Name, false)
	g.waitForConvergence()
	require.Equal(t, []string{"first", "second"}, g.getHistory())
}

func TestProposalOfAnEndedTermIsNotAppliedInALaterTerm(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testProposalOfAnEndedTermIsNotAppliedInALaterTerm)
}

func testProposalOfAnEndedTermIsNotAppliedInALaterTerm(t *testing.T) {
	g := startGroup(t, 1)
	leader, term := g.waitForLeader()
	leader.Member.machine.active.Load().cancel(errProposalOverflow)
	waitUntil(t, "the member leads a later term", func() bool { return leader.machine.getLeaderTerm() > term })
	require.False(t, leader.ConfirmLeadership(term))
	leader.Propose(term, []byte("refused by Propose"))
	require.NoError(t, leader.instance.Load().raft.ApplyLog(newProposal(term, []byte("already queued in the library")), 0).Error())
	g.commit("second")
	require.Equal(t, []string{"first", "second"}, g.getHistory())
}

func TestProposalOverflowEndsTheTermWithoutAGap(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testProposalOverflowEndsTheTermWithoutAGap)
}

func testProposalOverflowEndsTheTermWithoutAGap(t *testing.T) {
	g := startGroup(t, 1)
	leader, term := g.waitForLeader()
	expected := g.getHistory()
	leader.log.writeMutex.Lock()
	for index := range 2 * maxQueuedProposals {
		expected = append(expected, fmt.Sprint(index))
		leader.Propose(term, []byte(fmt.Sprint(index)))
	}
	leader.log.writeMutex.Unlock()
	waitUntil(t, "the member leads a later term", func() bool { return leader.machine.getLeaderTerm() > term })
	history := g.getHistory()
	require.Less(t, len(history), len(expected))
	require.Equal(t, expected[:len(history)], history)
}

// compactPast makes name, which is down or isolated, miss entries that the others hold only in a snapshot.
func (g *testGroup) compactPast(name string) {
	g.commit("in the snapshot")
	for _, other := range g.getOthers(name) {
		process := g.getProcess(other)
		waitUntil(g.t, other+" has applied the command", func() bool {
			return slices.Contains(process.machine.getCommands(), "in the snapshot")
		})
		g.takeSnapshot(other)
	}
	g.kill(g.getOthers(name)...) // a restart drops the trailing entries
	g.start(g.getOthers(name)...)
	g.commit("after the snapshot")
}

func TestLaggingMemberCatchesUpFromASnapshot(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testLaggingMemberCatchesUpFromASnapshot)
}

func testLaggingMemberCatchesUpFromASnapshot(t *testing.T) {
	g := startGroup(t, 3)
	g.kill("m2")
	g.compactPast("m2")
	g.start("m2")
	g.waitForConvergence()
	require.Contains(t, g.getLogText(), "installed a Raft snapshot")
	g.kill(g.names...)
	g.start("m1", "m2")
	g.commit("last")
	g.waitForConvergence()
}

func TestSnapshotReplacesALongerDivergentLog(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testSnapshotReplacesALongerDivergentLog)
}

func testSnapshotReplacesALongerDivergentLog(t *testing.T) {
	g := startGroup(t, 3)
	leader, term := g.waitForLeader()
	g.setIsolated(leader.config.Name, true)
	for range 100 {
		leader.Propose(term, []byte("lost"))
	}
	waitUntil(t, "the isolated leader has appended", func() bool { return leader.log.getLast().Index > 100 })
	g.compactPast(leader.config.Name)
	g.setIsolated(leader.config.Name, false)
	g.waitForConvergence()
	require.NotContains(t, g.getHistory(), "lost")
}

func TestStartRefusesInvalidConfigAndForeignDirectory(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testStartRefusesInvalidConfigAndForeignDirectory)
}

func testStartRefusesInvalidConfigAndForeignDirectory(t *testing.T) {
	g := startGroup(t, 3)
	g.kill(g.names...)
	for expected, change := range map[string]func(*Config){
		`belongs to member "m0" of cluster "test", not to member "m0" of cluster "other"`: func(c *Config) { c.ClusterID = "other" },
		`belongs to member "m0" of cluster "test", not to member "m1"`:                    func(c *Config) { c.Name = "m1" },
		"has 0 members": func(c *Config) { c.Members = nil },
		"distinct":      func(c *Config) { c.Members = []string{"m0", "m1", "m1"} },
	} {
		config := g.createConfig("m0")
		change(&config)
		_, err := Start(config, nil)
		require.ErrorContains(t, err, expected)
	}
}
