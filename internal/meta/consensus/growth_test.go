package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// addTwoMembers makes every later start use five names.
func (g *testGroup) addTwoMembers() {
	for _, name := range []string{"m3", "m4"} {
		g.names, g.disks[name] = append(g.names, name), newDisk()
	}
}

func TestGrownGroupKeepsAnEntryThatOnlyTheOldQuorumHeld(t *testing.T) {
	g := startWithStaleMember(t)
	g.addTwoMembers()
	g.start("m2", "m3", "m4")
	g.requireNoLeader(needsAllPeers)

	g.start("m0", "m1")
	g.commit("with five members")
	g.waitForConvergence()
	g.kill("m0", "m1")
	g.commit("without the old quorum")
	g.waitForConvergence()
	require.Equal(t, []string{"first", onlyOnTwoMembers, "with five members", "without the old quorum"},
		g.getProcess("m4").machine.getCommands())
}

func TestOldQuorumServesAloneUntilItsMembersRestart(t *testing.T) {
	g := startGroup(t, 3)
	g.kill("m2")
	g.addTwoMembers()
	g.start("m2", "m3", "m4")
	require.Contains(t, []string{"m0", "m1"}, g.commit("during the change"))
	for _, name := range []string{"m2", "m3", "m4"} {
		require.False(t, g.getProcess(name).hasJoined.Load(), name)
	}
	for _, name := range []string{"m1", "m0"} {
		g.kill(name)
		g.start(name)
	}
	g.commit("after the change")
	g.waitForConvergence()
}

func TestGrowthIsReversibleOnlyUntilTheMemberJoins(t *testing.T) {
	g := startGroup(t, 3)
	oldNames := g.names
	createOldConfig := func() Config {
		config := g.createConfig("m2")
		config.Members = oldNames
		return config
	}
	g.kill("m2")
	g.addTwoMembers()
	g.start("m2")
	g.kill("m2")
	g.startWithConfig(createOldConfig())
	g.commit("with three members again")
	g.waitForConvergence()

	g.kill(oldNames...)
	g.start(g.names...)
	g.commit("with five members")
	g.waitForConvergence()
	g.kill("m2")
	_, err := Start(createOldConfig(), nil)
	require.ErrorContains(t, err, "only permitted change")
}

func TestOnlyThreeMembersGrowToFive(t *testing.T) {
	three := []string{"m0", "m1", "m2"}
	require.True(t, canAdoptMembers(three, []string{"m0", "m1", "m2", "m3", "m4"}))
	require.False(t, canAdoptMembers(three, []string{"m0", "m1", "m3"}))
	require.False(t, canAdoptMembers(three, []string{"m0", "m1", "m3", "m4", "m5"}))
	require.False(t, canAdoptMembers([]string{"m0"}, three))
}
