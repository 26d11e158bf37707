package consensus

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// stallingFS blocks each sync of a file while gate is locked.
type stallingFS struct {
	vfs.FS
	gate *sync.RWMutex
}

type stallingFile struct {
	vfs.File
	gate *sync.RWMutex
}

func (s stallingFS) Open(name string) (vfs.File, error) {
	file, err := s.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return stallingFile{file, s.gate}, nil
}

func (f stallingFile) Sync() error {
	f.gate.RLock()
	defer f.gate.RUnlock()
	return f.File.Sync()
}

func TestLeaderWithAStalledDiskResigns(t *testing.T) {
	t.Parallel()
	g, gates := newGroup(t, 3), map[string]*sync.RWMutex{}
	for _, name := range g.names {
		config := g.createConfig(name)
		gates[name] = new(sync.RWMutex)
		config.FS = stallingFS{config.FS, gates[name]}
		g.startWithConfig(config)
	}
	g.commit("first")
	leader, term := g.waitForLeader()
	gates[leader.config.Name].Lock()
	endStall := sync.OnceFunc(gates[leader.config.Name].Unlock)
	defer endStall()
	leader.Propose(term, []byte("stalled"))
	require.Eventually(t, func() bool {
		_, newest := g.findLeader()
		return newest > term
	}, time.Minute, 10*time.Millisecond, "no other member leads")
	require.NotEqual(t, leader.config.Name, g.commit("during the stall"))

	endStall()
	g.commit("after the stall")
	g.waitForConvergence()
}

func TestLeaderKeepsLeadingIfEveryDiskHasStalled(t *testing.T) {
	t.Parallel()
	for !verifyLeadershipWithStalledDisks(t) {
		t.Log("the leader has lost a follower before its decision")
	}
}

// verifyLeadershipWithStalledDisks requires that the leader of a new group does not resign, and reports whether it has considered that.
func verifyLeadershipWithStalledDisks(t *testing.T) bool {
	g := startAnotherGroup(t, 3)
	leader, term := g.waitForLeader()
	locks := []*sync.Mutex{&leader.log.writeMutex}
	for _, name := range g.getOthers(leader.config.Name) {
		locks = append(locks, &g.getProcess(name).state.writeMutex)
	}
	for _, lock := range locks {
		lock.Lock()
		defer lock.Unlock()
	}
	leader.Propose(term, []byte("stalled"))
	hasDecided := func() bool { return strings.Contains(g.getLogText(), "keeping the leadership") }
	require.Eventually(t, func() bool {
		return leader.machine.getLeaderTerm() != term || leader.countLivePeers() < leader.quorumSize || hasDecided()
	}, time.Minute, 10*time.Millisecond)
	require.Zero(t, leader.resignationCount.Load())
	return hasDecided()
}

// Heartbeats need new streams once slow appends have timed out on the pooled ones.
func TestHandshakeDoesNotWaitForTheDisk(t *testing.T) {
	g := startGroup(t, 3)
	g.waitForRecordedRuns()
	for _, process := range g.getProcesses() {
		process.state.writeMutex.Lock()
		defer process.state.writeMutex.Unlock()
	}
	waitUntil(t, "a handshake succeeds", func() bool {
		stream, _, err := g.getProcess("m0").dialPeer(t.Context(), "m1", false)
		return err == nil && stream.Close() == nil
	})
}
