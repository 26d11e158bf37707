package consensus

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

// commitWithoutLateMember commits commands until the leader has awaited every member for one, and returns that leader.
func (g *testGroup) commitWithoutLateMember() string {
	for attempt := 0; ; attempt++ {
		leader, term := g.waitForLeader()
		leading := leader.Member.machine.active.Load()
		if leading == nil {
			continue
		}
		hasLateMember := func() bool {
			leading.barrier.mutex.Lock()
			defer leading.barrier.mutex.Unlock()
			leading.barrier.timeout = time.Hour
			return slices.ContainsFunc(leading.barrier.members, func(member saveProgress) bool { return member.isLate })
		}
		hadLateMember := hasLateMember()
		g.commit(fmt.Sprint("lost ", attempt))
		if !hadLateMember && !hasLateMember() && leader.machine.getLeaderTerm() == term {
			return leader.config.Name
		}
	}
}

func TestCommitJustBeforeAPowerCutRevealsARestore(t *testing.T) {
	t.Parallel()
	for name, isLeader := range map[string]bool{"intact leader": true, "intact follower": false} {
		runParallelSubtest(t, name, func(t *testing.T) {
			g := startGroup(t, 3)
			g.waitForRecordedRuns()
			images := g.readDirectories()
			intact := g.commitWithoutLateMember()
			if !isLeader {
				intact = g.getOthers(intact)[0]
			}
			restored := g.getOthers(intact)
			g.cutPower(0, intact)
			g.kill(restored...)
			for _, name := range restored {
				g.replaceFiles(name, images[name], fileNames...)
			}
			g.history = g.history[:1]
			clear(g.leaders)
			g.start(restored...)
			g.commit("restored")
			g.waitForConvergence()

			g.start(intact)
			for _, name := range g.names {
				waitUntil(t, name+" has stored the fork", func() bool { return g.getProcess(name).state.getSaved().IsForked })
			}
		})
	}
}

func TestBarrierAwaitsAMemberUnlessItIsLateOrUnreachable(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		barrier := newCommitBarrier(ctx, 1, func() position { return position{} })
		var saveDuration atomic.Int64
		go barrier.runSaves(&barrier.members[0], func(position) (bool, error) {
			duration := time.Duration(saveDuration.Load())
			if duration < 0 {
				return false, io.EOF
			}
			time.Sleep(duration)
			return true, nil
		})
		const quick, slow, unreachable = 100 * time.Millisecond, time.Second, -1
		for index, step := range []struct{ saveDuration, expectedWait time.Duration }{
			{quick, firstCommitSaveTimeout}, {quick, quick}, {slow, commitSaveTimeout}, {slow, 0}, {quick, 0}, {quick, quick}, {unreachable, 0},
		} {
			saveDuration.Store(int64(step.saveDuration))
			start := time.Now()
			require.True(t, barrier.awaitSaves(position{Index: uint64(index + 1)}))
			require.Equal(t, step.expectedWait, time.Since(start), "step %d", index)
			time.Sleep(2 * slow)
		}
		cancel()
		require.False(t, barrier.awaitSaves(position{Index: 100}))
	})
}

func TestSkippedBarrierRequestsTheSaveWithoutAwaitingIt(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		member, start := &Member{machine: &machineAdapter{}}, time.Now()
		leading := &leadership{barrier: newCommitBarrier(t.Context(), 1, func() position { return position{} })}
		member.SetCommitBarrier(false)
		require.True(t, member.machine.passBarrier(leading, position{Index: 1}))
		require.Zero(t, time.Since(start))
		require.Equal(t, position{Index: 1}, leading.barrier.required)
	})
}

// A barrier without a timeout would let one member's disk stop every failover.
func TestGroupCommitsWhileAFollowerDiskIsStalled(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testGroupCommitsWhileAFollowerDiskIsStalled)
}

func testGroupCommitsWhileAFollowerDiskIsStalled(t *testing.T) {
	g, gates := newGroup(t, 3), map[string]*channelMutex{}
	for _, name := range g.names {
		config := g.createConfig(name)
		gates[name] = new(channelMutex)
		config.FS = stallingFS{config.FS, gates[name]}
		g.startWithConfig(config)
	}
	gate := gates[g.getOthers(g.commit("first"))[0]]
	g.waitForConvergence()
	gate.Lock()
	defer gate.Unlock()
	g.commit("during the stall")
}
