package consensus

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestIncident49IntactDisksServeAfterAStartOnEmptyDirectories(t *testing.T) {
	t.Parallel()
	for emptyCount := 1; emptyCount <= 3; emptyCount++ {
		runParallelSubtest(t, fmt.Sprint(emptyCount), func(t *testing.T) {
			g := startWithStaleMember(t)
			intact := maps.Clone(g.disks)
			for _, name := range g.names[:emptyCount] {
				g.disks[name] = newDisk()
			}
			clear(g.leaders)
			g.start(g.names...)
			if emptyCount == 2 {
				g.requireNoLeader(needsValidQuorum)
			} else {
				g.waitForLeader()
				g.waitForRecordedRuns()
			}
			g.kill(g.names...)
			g.disks = intact
			clear(g.leaders)
			g.start(g.names...)
			g.commit("on the intact disks")
			g.waitForConvergence()
		})
	}
}

func TestIncident49IntactDiskNeverJoinsAGroupCreatedOnEmptyDirectories(t *testing.T) {
	t.Parallel()
	for name, intactNames := range map[string][]string{"one intact": {"m0"}, "two intact": {"m0", "m2"}} {
		runParallelSubtest(t, name, func(t *testing.T) {
			g := startWithStaleMember(t)
			intact := maps.Clone(g.disks)
			for _, name := range g.names {
				g.disks[name] = newDisk()
			}
			clear(g.leaders)
			g.start(g.names...)
			g.waitForLeader()
			g.waitForRecordedRuns()
			g.kill(g.names...)

			clear(g.leaders)
			for _, name := range intactNames {
				g.disks[name] = intact[name]
			}
			g.start(g.names...)
			leader, _ := g.waitForLeader()
			require.Equal(t, len(intactNames) == 2, slices.Contains(leader.machine.getCommands(), onlyOnTwoMembers))
			for _, name := range []string{"m0", "m1"} {
				waitUntil(t, name+" names the cause", func() bool { return g.hasLogged(name, "different groups") })
			}
			g.kill(g.names...)

			g.disks = intact
			clear(g.leaders)
			g.start("m0", "m2") // of these, only m0 holds the last command
			g.commit("on the intact disks")
			g.waitForConvergence()
		})
	}
}

func TestIncident50CopyOfAMemberIsRefusedAndEvictsNobody(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testIncident50CopyOfAMemberIsRefusedAndEvictsNobody)
}

func testIncident50CopyOfAMemberIsRefusedAndEvictsNobody(t *testing.T) {
	g := startGroup(t, 3)
	g.waitForRecordedRuns()
	original := g.getProcess("m0")
	copyGroup := newGroup(t, 3)
	copyGroup.replaceFiles("m0", g.readDirectory("m0"), fileNames...)
	for range 2 {
		config := copyGroup.createConfig("m0")
		config.Dial = func(ctx context.Context, peer, _ string) (net.Conn, error) { return g.dial(ctx, "copy", peer) }
		copyGroup.startWithConfig(config)
		copyGroup.requireNoLeader("runs on a copy of its data directory")
		require.False(t, copyGroup.getProcess("m0").hasJoined.Load())
		copyGroup.kill("m0")
		copyGroup.logText.Reset()
	}
	require.True(t, g.hasLogged("m1", "runs on a copy of its data directory"))

	g.kill("m1", "m2")
	g.start("m1")
	g.commit("with the vote of the original")
	require.NoError(t, original.Err())
}

func TestIncident50CopyThatOnlyOnePeerDialsDoesNotJoin(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testIncident50CopyThatOnlyOnePeerDialsDoesNotJoin)
}

func testIncident50CopyThatOnlyOnePeerDialsDoesNotJoin(t *testing.T) {
	g := startGroup(t, 3)
	g.waitForRecordedRuns()
	g.kill("m2")
	// The copy and m2 have a cluster file in which m0 has the copy's address.
	moved := newGroup(t, 3)
	moved.disks["m2"] = g.disks["m2"]
	moved.replaceFiles("m0", g.readDirectory("m0"), fileNames...)
	moved.start("m2")
	config := moved.createConfig("m0")
	config.Address = copyAddress
	config.Dial = func(ctx context.Context, peer, _ string) (net.Conn, error) {
		return map[string]*testGroup{"m1": g, "m2": moved}[peer].dial(ctx, "m0", peer)
	}
	moved.startWithConfig(config)
	moved.requireNoLeader("another process runs as this member")
	require.False(t, moved.getProcess("m0").hasJoined.Load())
}

func TestIncident47OrderOfMembersIsNoIdentity(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testIncident47OrderOfMembersIsNoIdentity)
}

func testIncident47OrderOfMembersIsNoIdentity(t *testing.T) {
	g := startWithStaleMember(t)
	for index, name := range g.names {
		config := g.createConfig(name)
		config.Members = slices.Concat(g.names[index+1:], g.names[:index+1])
		g.startWithConfig(config)
	}
	g.commit("with another order on each member")
	g.waitForConvergence()
}

func TestIncident47IntactMemberIgnoresTheListOfItsFile(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testIncident47IntactMemberIgnoresTheListOfItsFile)
}

func testIncident47IntactMemberIgnoresTheListOfItsFile(t *testing.T) {
	g := startWithStaleMember(t)
	config := g.createConfig("m0")
	config.Members = []string{"m0"}
	g.startWithConfig(config)
	g.requireNoLeader("a majority of members with valid disks is not reachable")
	g.start("m2")
	g.commit("with the founders' quorum")
	g.waitForConvergence()
}

// The previous release grew a group by a restart with a longer list.
func TestIncident47LongerListGivesAStaleMemberNoQuorum(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testIncident47LongerListGivesAStaleMemberNoQuorum)
}

func testIncident47LongerListGivesAStaleMemberNoQuorum(t *testing.T) {
	g := startWithStaleMember(t)
	for _, name := range []string{"m3", "m4"} {
		g.names, g.disks[name] = append(g.names, name), newDisk()
	}
	g.start("m2", "m3", "m4")
	g.requireNoLeader("a majority of members with valid disks is not reachable")
	g.start("m0")
	g.commit("with the founders' quorum")
	require.Equal(t, []string{"first", onlyOnTwoMembers, "with the founders' quorum"}, g.getHistory())
	for _, name := range []string{"m3", "m4"} {
		require.False(t, g.getProcess(name).hasJoined.Load(), name)
	}
}

func TestIncident47WipedMemberWithAnotherListIsRefusedUntilItIsCorrected(t *testing.T) {
	t.Parallel()
	for name, members := range map[string][]string{"five names": {"m0", "m1", "m2", "m3", "m4"}, "another name": {"m0", "m1", "m9"}} {
		runParallelSubtest(t, name, func(t *testing.T) {
			g := startWithStaleMember(t)
			g.disks["m0"].Wipe()
			config := g.createConfig("m0")
			config.Members = members
			g.startWithConfig(config)
			g.start("m1", "m2")
			g.commit("without m0")
			waitUntil(t, "m0 names both lists", func() bool { return g.hasLogged("m0", `m2\W*\].*m[49]\W*\]|m[49]\W*\].*m2\W*\]`) })
			require.False(t, g.getProcess("m0").hasJoined.Load())
			g.kill("m0")
			g.start("m0")
			g.waitForConvergence()
		})
	}
}
