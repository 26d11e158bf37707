package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

// createForkedDisks returns a stopped group whose logs have an election after one command. That is "lost" on m2, and
// "restored" on the others. The members in committedNames have saved that the election is committed.
func createForkedDisks(t *testing.T, committedNames ...string) *testGroup {
	return writeForkedLogs(t, startGroup(t, 3), committedNames...)
}

// writeForkedLogs is createForkedDisks for the running group g.
func writeForkedLogs(t *testing.T, g *testGroup, committedNames ...string) *testGroup {
	g.waitForRecordedRuns()
	processes := g.getProcesses()
	g.kill(g.names...)
	latest := slices.MaxFunc(processes, func(a, b testProcess) int { return comparePositions(a.log.getLast(), b.log.getLast()) })
	prefix, term := slices.Clone(latest.log.entries[1:]), latest.log.getLast().Term+100
	for _, process := range processes {
		command := "restored"
		if process.config.Name == "m2" {
			command = "lost"
		}
		entries := slices.Clone(prefix)
		for offset, entry := range []raft.Log{newProposal(term, []byte(command)), {Type: raft.LogNoop}, newLeaderMarker("m0")} {
			entry.Term, entry.Index = term+uint64(min(offset, 1)), entries[len(entries)-1].Index+1
			entries = append(entries, &entry)
		}
		process.state.term.Store(term + 1)
		require.NoError(t, process.log.StoreLogs(entries))
		process.log.closeFile()
		if last := process.log.getLast(); slices.Contains(committedNames, process.config.Name) {
			require.NoError(t, process.state.saveProgress(last, last))
		}
	}
	return g
}

func (g *testGroup) waitForStoredFork() {
	for _, name := range g.names {
		waitUntil(g.t, name+" has stored the fork", func() bool { return g.getProcess(name).state.getSaved().IsForked })
	}
}

func TestEqualLastEntriesHideNoFork(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testEqualLastEntriesHideNoFork)
}

func testEqualLastEntriesHideNoFork(t *testing.T) {
	g := createForkedDisks(t, "m0", "m1", "m2")
	g.start("m0", "m1")
	g.commit("without the intact member")
	g.start("m2")
	g.waitForStoredFork()
	require.False(t, g.getProcess("m2").hasJoined.Load())
}

// Without stamps, only the digest shows the difference in a handshake.
func TestEqualLastEntriesWithoutStampsHideNoFork(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testEqualLastEntriesWithoutStampsHideNoFork)
}

func testEqualLastEntriesWithoutStampsHideNoFork(t *testing.T) {
	g := createForkedDisks(t, "m0", "m1", "m2")
	startWithoutStamps := func(name string) {
		config := g.createConfig(name)
		config.DecodeStamp, config.DecodeLeaderships = nil, nil
		g.startWithConfig(config)
	}
	startWithoutStamps("m0")
	startWithoutStamps("m1")
	g.commit("without the intact member")
	startWithoutStamps("m2")
	g.waitForStoredFork()
	require.False(t, g.getProcess("m2").hasJoined.Load())
}

func TestRebuildSupersedesAForkWithEqualLastEntries(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testRebuildSupersedesAForkWithEqualLastEntries)
}

func testRebuildSupersedesAForkWithEqualLastEntries(t *testing.T) {
	g := createForkedDisks(t, "m0", "m1", "m2")
	g.start("m0", "m1")
	waitUntil(t, "the rebuild is committed", g.commitUnappliedRebuild)
	g.start("m2")
	g.commit("with the late member")
	g.waitForConvergence()
}

// No handshake compares the differing commands, since no member has saved their commit when the first leader is elected.
func TestAppendFindsAForkBeforeItsPreviousEntry(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testAppendFindsAForkBeforeItsPreviousEntry)
}

func testAppendFindsAForkBeforeItsPreviousEntry(t *testing.T) {
	g := createForkedDisks(t)
	g.start("m0", "m1")
	g.commit("without the intact member")
	g.start("m2")
	g.waitForStoredFork()
	require.NotContains(t, g.getProcess("m2").machine.getCommands(), "restored")
	require.NotContains(t, g.getProcess("m2").machine.getCommands(), "lost")
}

// createCompactedLog stores commands from index 2 on in term 2, over other entries, and keeps those after firstIndex.
func createCompactedLog(t require.TestingT, commands []string, firstIndex uint64) *logStore {
	s, _, err := loadStorage(newDisk().FS())
	require.NoError(t, err)
	var entries []*raft.Log
	for offset, command := range commands {
		entries = append(entries, &raft.Log{Term: 2, Index: uint64(offset) + 2, Data: []byte(command)})
	}
	require.NoError(t, s.log.StoreLog(&raft.Log{Term: 1, Index: 2, Data: fmt.Append(nil, "replaced ", firstIndex)}))
	if firstIndex > 1 && firstIndex%2 == 0 { // An installed snapshot.
		s.log.reset(getPosition(entries[firstIndex-2]))
		entries = entries[firstIndex-1:]
	}
	require.NoError(t, s.log.StoreLogs(entries))
	if s.log.getFirst().Index < firstIndex {
		require.NoError(t, s.log.DeleteRange(1, firstIndex+maxTrailingEntries))
	}
	require.Equal(t, firstIndex, s.log.getFirst().Index)
	return s.log
}

func TestDigestComparesTheEntriesThatBothLogsHold(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		commands := make([]string, maxTrailingEntries+100)
		senderFirst, receiverFirst := rapid.Uint64Range(1, 50).Draw(t, "senderFirst"), rapid.Uint64Range(1, 50).Draw(t, "receiverFirst")
		end := rapid.Uint64Range(2, 100).Draw(t, "end")
		request := &raft.AppendEntriesRequest{PrevLogTerm: 2, PrevLogEntry: end}
		createCompactedLog(t, commands, senderFirst).attachDigest(request)
		digest := getAttachedDigest(request)
		require.False(t, createCompactedLog(t, commands, receiverFirst).contradictsDigest(digest))

		index := rapid.Uint64Range(2, 100).Draw(t, "differingIndex")
		commands[index-2] = "other"
		receiver := createCompactedLog(t, commands, receiverFirst)
		if index > end || index <= max(senderFirst, receiverFirst) {
			require.False(t, receiver.contradictsDigest(digest))
		} else if receiverFirst <= senderFirst || 2*(end-index) < end-receiverFirst {
			require.True(t, receiver.contradictsDigest(digest))
		}
		digest.End.Term++
		require.False(t, receiver.contradictsDigest(digest), "Raft replaces an entry of another term")
	})
}
