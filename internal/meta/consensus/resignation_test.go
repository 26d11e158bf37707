package consensus

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// stallingFS blocks each sync of a file while gate is locked.
type stallingFS struct {
	vfs.FS
	gate *channelMutex
}

type stallingFile struct {
	vfs.File
	gate *channelMutex
}

func (s stallingFS) Open(name string) (vfs.File, error) {
	file, err := s.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return stallingFile{file, s.gate}, nil
}

func (f stallingFile) Sync() error {
	f.gate.Lock()
	defer f.gate.Unlock()
	return f.File.Sync()
}

// startGroupWithStalledLeader returns a group whose leader cannot complete an append until endStall.
func startGroupWithStalledLeader(t *testing.T) (g *testGroup, leader testProcess, term uint64, endStall func()) {
	g, gates := newGroup(t, 3), map[string]*channelMutex{}
	for _, name := range g.names {
		config := g.createConfig(name)
		gates[name] = new(channelMutex)
		config.FS = stallingFS{config.FS, gates[name]}
		g.startWithConfig(config)
	}
	g.commit("first")
	leader, term = g.waitForLeader()
	gates[leader.config.Name].Lock()
	endStall = sync.OnceFunc(gates[leader.config.Name].Unlock)
	t.Cleanup(endStall)
	leader.Propose(term, []byte("stalled"))
	return g, leader, term, endStall
}

func (g *testGroup) waitForTermAfter(term uint64) {
	require.Eventually(g.t, func() bool {
		_, newest := g.findLeader()
		return newest > term
	}, time.Minute, 10*time.Millisecond, "no other member leads")
}

func TestLeaderWithAStalledDiskResigns(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testLeaderWithAStalledDiskResigns)
}

func testLeaderWithAStalledDiskResigns(t *testing.T) {
	g, leader, term, endStall := startGroupWithStalledLeader(t)
	g.waitForTermAfter(term)
	require.NotEqual(t, leader.config.Name, g.commit("during the stall"))

	endStall()
	g.commit("after the stall")
	g.waitForConvergence()
}

func TestLeaderThatIsDeposedDuringADiskStallEndsItsLeadership(t *testing.T) {
	t.Parallel()
	for name, staysIsolated := range map[string]bool{"reconnected": false, "isolated": true} {
		runParallelSubtest(t, name, func(t *testing.T) {
			g, leader, term, endStall := startGroupWithStalledLeader(t)
			waitUntil(t, "the append has started", func() bool { return leader.log.appendSequence.Load()%2 == 1 })
			g.setIsolated(leader.config.Name, true)
			g.waitForTermAfter(term)
			g.setIsolated(leader.config.Name, staysIsolated)
			waitUntil(t, "the deposed leader ends its leadership", func() bool { return leader.machine.getLeaderTerm() == 0 })

			endStall()
			g.setIsolated(leader.config.Name, false)
			g.commit("after the stall")
			g.waitForConvergence()
		})
	}
}

func TestLeaderKeepsLeadingIfEveryDiskHasStalled(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testLeaderKeepsLeadingIfEveryDiskHasStalled)
}

func testLeaderKeepsLeadingIfEveryDiskHasStalled(t *testing.T) {
	g := startGroup(t, 3)
	leader, term := g.waitForLeader()
	locks := []*channelMutex{&leader.log.writeMutex}
	for _, name := range g.getOthers(leader.config.Name) {
		locks = append(locks, &g.getProcess(name).state.writeMutex)
	}
	for _, lock := range locks {
		lock.Lock()
		defer lock.Unlock()
	}
	leader.Propose(term, []byte("stalled"))
	waitUntil(t, "the leader has decided", func() bool { return strings.Contains(g.getLogText(), "keeping the leadership") })
	require.Equal(t, term, leader.machine.getLeaderTerm())
	require.Zero(t, leader.resignationCount.Load())
}

// Heartbeats need new streams once slow appends have timed out on the pooled ones.
func TestHandshakeDoesNotWaitForTheDisk(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testHandshakeDoesNotWaitForTheDisk)
}

func testHandshakeDoesNotWaitForTheDisk(t *testing.T) {
	g := startGroup(t, 3)
	g.waitForRecordedRuns()
	for _, process := range g.getProcesses() {
		process.state.writeMutex.Lock()
		defer process.state.writeMutex.Unlock()
	}
	waitUntil(t, "a handshake succeeds", func() bool {
		stream, _, err := g.getProcess("m0").dialPeer(t.Context(), server{ID: "m1"}, purposeRaft)
		return err == nil && stream.Close() == nil
	})
}
