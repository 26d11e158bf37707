package consensus

import (
	"fmt"
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

// compactAndRestart leaves the named members without any entry up to their last command.
func (g *testGroup) compactAndRestart(names ...string) {
	g.waitForConvergence()
	for _, name := range names {
		g.takeSnapshot(name)
	}
	g.kill(names...)
	g.start(names...)
}

func TestSnapshotHidesNoFork(t *testing.T) {
	t.Parallel()
	for name, hasLeader := range map[string]bool{"running majority": true, "simultaneous start": false} {
		t.Run(name, func(t *testing.T) {
			sockettest.Run(t, func(t *testing.T) {
				g := writeForkedLogs(t, startGroup(t, 3), "m0", "m1", "m2")
				g.start("m0", "m1")
				g.commit("without the intact member")
				g.compactAndRestart("m0", "m1")
				if hasLeader {
					g.waitForLeader()
				}
				g.start("m2")
				g.waitForStoredFork()
				require.False(t, g.getProcess("m2").hasJoined.Load())
			})
		})
	}
}

func TestCompactedRebuildSupersedesAFork(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		g := writeForkedLogs(t, startGroup(t, 3), "m0", "m1", "m2")
		g.start("m0", "m1")
		g.commit(rebuildCommand)
		g.commit("after the rebuild")
		g.compactAndRestart("m0", "m1")
		g.start("m2")
		g.commit("with the late member")
		g.waitForConvergence()
	})
}

func TestMemberBehindASnapshotIsNoFork(t *testing.T) {
	t.Parallel()
	for name, stopMember := range map[string]func(*testGroup){
		"command in its log":      func(g *testGroup) { g.kill("m2") },
		"command in its snapshot": func(g *testGroup) { g.takeSnapshot("m2"); g.kill("m2") },
		"uncommitted command": func(g *testGroup) {
			log := g.getProcess("m2").log
			g.kill(g.names...)
			last := log.getLast()
			entry := newProposal(last.Term, []byte("uncommitted"))
			entry.Term, entry.Index = last.Term, last.Index+1
			require.NoError(g.t, log.StoreLog(&entry))
			log.closeFile()
			g.start("m0", "m1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			sockettest.Run(t, func(t *testing.T) {
				g := startGroup(t, 3)
				stopMember(g)
				for round := range 3 {
					g.commit(fmt.Sprint("round ", round))
					g.compactAndRestart("m0", "m1")
				}
				g.start("m2")
				g.commit("with the late member")
				g.waitForConvergence()
				require.Contains(t, g.getLogText(), "installed a Raft snapshot")
				require.NotContains(t, g.getLogText(), forkAdvice)
			})
		})
	}
}

// A peer whose snapshot ends at its committed entry sends neither a checksum nor a digest.
func TestCommandOfAPeerIsComparedWithTheCommittedLog(t *testing.T) {
	m := &Member{storage: restartStorage(t, newDisk()), machine: &machineAdapter{}, config: Config{DecodeStamp: computeTestStamp}}
	for offset, entry := range []raft.Log{newProposal(2, []byte("own")), newLeaderMarker("m0"), newProposal(2, []byte("uncommitted"))} {
		entry.Term, entry.Index = 2, uint64(offset)+2
		require.NoError(t, m.log.StoreLog(&entry))
	}
	m.machine.applied.Store(&position{Term: 2, Index: 3})
	stamp := computeTestStamp([]byte("own"))
	require.Equal(t, commandID{2, stamp}, m.findLastCommandID(m.getCommitted().Position))
	for other, expected := range map[commandID]bool{{2, stamp}: false, {2, 0}: false, {2, 1}: true, {3, stamp}: true, {4, stamp}: false} {
		require.Equal(t, expected, m.contradictsCommand(other), "%+v", other)
	}
}

func TestSnapshotOfTheMetadataHoldsExactlyItsCommands(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		state, term, rebuildIndex := &metastate.State{}, uint64(2), uint64(0)
		stamps, electedTerms := map[uint64]uint64{}, map[uint64]uint64{}
		kinds := rapid.SliceOfN(rapid.SampledFrom([]string{"command", "election", "rebuild"}), 1, 30).Draw(t, "kinds")
		for offset, kind := range kinds {
			index, command := uint64(offset)+2, &metastate.Command{Stamp: term}
			switch kind {
			case "election":
				term++
				electedTerms[index] = term
				continue
			case "rebuild":
				command.Rebuild, rebuildIndex = &metastate.State{TermOffset: state.TermOffset + term}, index
			}
			stamps[index] = term
			state.Apply(model.Revision{Term: term, Index: index}, command)
		}
		store, endIndex := &snapshotStore{decodeLeaderships: metastate.DecodeLeaderships}, uint64(len(kinds))+1
		store.storeStamps(endIndex, metastate.EncodeVersioned(state))
		for index := uint64(2); index <= endIndex; index++ {
			for stamp := uint64(1); stamp <= term; stamp++ {
				if elected, isElection := electedTerms[index]; isElection && stamp >= elected {
					continue // No history has a command of a leadership before its election.
				}
				expected := len(stamps) > 0 && index >= rebuildIndex && stamps[index] != stamp
				require.Equal(t, expected, store.stamps.Load().lacksCommand(commandID{index, stamp}), "index %d, stamp %d", index, stamp)
			}
		}
	})
}
