package consensus

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// waitTimeout bounds a wait in simulated time.
const waitTimeout = 20 * time.Second

func runParallelSubtest(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		sockettest.Run(t, test)
	})
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, waitTimeout, time.Millisecond, "timeout waiting until %s", description)
}

func newDisk() *fault.Disk { return fault.NewDisk(func() time.Duration { return 0 }) }

type testProcess struct {
	*Member
	machine *testMachine
}

// testGroup runs members within sockettest.Run. It asserts that no term has two leaders, and that all members
// apply the same commands, across restarts.
type testGroup struct {
	t     testing.TB
	names []string
	disks map[string]*fault.Disk
	// replaceAfter is the argument of each started member's SetReplaceAfter.
	replaceAfter time.Duration

	mutex     sync.Mutex
	processes map[string]testProcess
	// addresses holds the address of each member that has moved, and originals its process at the former one.
	addresses map[string]string
	originals map[string]testProcess
	// changes receives a value, if it has room, before each change of the members.
	changes  chan struct{}
	isolated map[string]bool
	streams  map[[2]string][]net.Conn
	history  []string
	leaders  map[uint64]string
	logText  strings.Builder
}

func newGroup(t testing.TB, memberCount int) *testGroup {
	require.NotNil(t, sockettest.FindNetwork(t), "a group needs sockettest.Run")
	g := &testGroup{
		t: t, disks: map[string]*fault.Disk{}, processes: map[string]testProcess{},
		isolated: map[string]bool{}, streams: map[[2]string][]net.Conn{}, leaders: map[uint64]string{},
		addresses: map[string]string{}, originals: map[string]testProcess{},
	}
	for index := range memberCount {
		g.names = append(g.names, fmt.Sprintf("m%d", index))
		g.disks[g.names[index]] = newDisk()
	}
	t.Cleanup(func() {
		for _, process := range g.getProcesses() {
			g.kill(process.config.Name)
		}
		if t.Failed() {
			t.Log(g.getLogText())
		}
	})
	return g
}

// startGroup returns a running group in which every member has applied one command.
func startGroup(t testing.TB, memberCount int) *testGroup {
	g := newGroup(t, memberCount)
	g.start(g.names...)
	g.commit("first")
	g.waitForConvergence()
	return g
}

func (g *testGroup) recordCommand(index int, command string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if index == len(g.history) {
		g.history = append(g.history, command)
	}
	assert.True(g.t, index < len(g.history) && g.history[index] == command, "command %d differs from the one applied earlier", index)
}

func (g *testGroup) recordLeader(term uint64, name string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	assert.NotContains(g.t, g.leaders, term)
	g.leaders[term] = name
}

// Write collects the members' log lines.
func (g *testGroup) Write(line []byte) (int, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if bytes.Contains(line, []byte("changing the metadata members")) {
		select {
		case g.changes <- struct{}{}:
		default:
		}
	}
	return g.logText.Write(line)
}

func (g *testGroup) getLogText() string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.logText.String()
}

func (g *testGroup) getHistory() []string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Clone(g.history)
}

func (g *testGroup) getProcess(name string) testProcess {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.processes[name]
}

func (g *testGroup) getProcesses() (processes []testProcess) {
	for _, name := range g.names {
		if process := g.getProcess(name); process.Member != nil {
			processes = append(processes, process)
		}
	}
	return processes
}

func (g *testGroup) getOthers(name string) []string {
	return slices.DeleteFunc(slices.Clone(g.names), func(other string) bool { return other == name })
}

func (g *testGroup) createConfig(name string) Config {
	listener := porttest.OpenListener(g.t)
	var locations []model.MetaMember
	for _, member := range g.names {
		locations = append(locations, g.getLocation(member))
	}
	return Config{
		ClusterID: "test", Name: name, Address: g.getLocation(name).Address, Members: g.names, Locations: locations, FS: g.disks[name].FS(), Listener: listener,
		Dial: func(ctx context.Context, peer, address string) (net.Conn, error) {
			return g.dialAddress(ctx, name, peer, address)
		},
		Logger: slog.New(slog.NewTextHandler(g, nil)).With("member", name),

		IsRebuild: func(command []byte) bool { return string(command) == rebuildCommand },

		DecodeStamp: computeTestStamp, DecodeLeaderships: decodeTestLeaderships,
	}
}

func (g *testGroup) getLocation(name string) model.MetaMember {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return model.MetaMember{Name: name, Address: cmp.Or(g.addresses[name], name+":7400")}
}

func (g *testGroup) dial(ctx context.Context, source, target string) (net.Conn, error) {
	return g.dialAddress(ctx, source, target, "")
}

func (g *testGroup) dialAddress(ctx context.Context, source, target, address string) (net.Conn, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	process := g.processes[target]
	if moved := g.addresses[target]; moved != "" && moved != address {
		process = g.originals[target]
	}
	if process.Member == nil || process.ctx.Err() != nil || g.isolated[source] || g.isolated[target] {
		return nil, fmt.Errorf("%s cannot reach %s", source, target)
	}
	stream, err := sockettest.Dial(ctx, process.config.Listener.Addr().String())
	if err == nil {
		g.streams[[2]string{source, target}] = append(g.streams[[2]string{source, target}], stream)
	}
	return stream, err
}

func (g *testGroup) setIsolated(name string, isIsolated bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isolated[name] = isIsolated
	for endpoints, streams := range g.streams {
		if isIsolated && slices.Contains(endpoints[:], name) {
			for _, stream := range streams {
				stream.Close()
			}
			delete(g.streams, endpoints)
		}
	}
}

func (g *testGroup) start(names ...string) {
	for _, name := range names {
		g.startWithConfig(g.createConfig(name))
	}
}

func (g *testGroup) startWithConfig(config Config) {
	machine := &testMachine{group: g, name: config.Name}
	member, err := Start(config, machine)
	require.NoError(g.t, err)
	member.SetReplaceAfter(g.replaceAfter)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.processes[config.Name] = testProcess{member, machine}
}

// kill stops members without a handover.
func (g *testGroup) kill(names ...string) {
	for _, name := range names {
		g.getProcess(name).cancel(io.EOF)
	}
	for _, name := range names {
		process := g.getProcess(name)
		<-process.Done()
		assert.Zero(g.t, process.machine.getLeaderTerm())
		g.mutex.Lock()
		delete(g.processes, name)
		g.mutex.Unlock()
	}
}

// cutPower tears the unsynced writes of members that may be in the middle of any operation.
func (g *testGroup) cutPower(seed uint64, names ...string) {
	for _, name := range names {
		require.NoError(g.t, g.disks[name].CutPower(fault.PowerCut{Torn: true, Seed: seed}))
	}
	g.kill(names...)
}

// findLeader returns the leader of the highest term. The term is zero if there is none.
func (g *testGroup) findLeader() (leader testProcess, term uint64) {
	for _, process := range g.getProcesses() {
		if leaderTerm := process.machine.getLeaderTerm(); leaderTerm > term {
			leader, term = process, leaderTerm
		}
	}
	return leader, term
}

func (g *testGroup) waitForLeader() (leader testProcess, term uint64) {
	g.t.Helper()
	waitUntil(g.t, "a leader is confirmed", func() bool {
		leader, term = g.findLeader()
		return term != 0 && leader.ConfirmLeadership(term)
	})
	return leader, term
}

// commit returns the name of the leader that has applied command.
func (g *testGroup) commit(command string) string {
	g.t.Helper()
	for {
		leader, term := g.waitForLeader()
		isApplied := func() bool { return slices.Contains(leader.machine.getCommands(), command) }
		if !isApplied() { // the proposal of an ended term may have been committed
			leader.Propose(term, []byte(command))
		}
		waitUntil(g.t, "the proposal is applied or its term ends", func() bool {
			return isApplied() || leader.machine.getLeaderTerm() != term
		})
		if isApplied() {
			return leader.config.Name
		}
	}
}

// waitForConvergence waits until every running member holds every command that any member ever applied.
func (g *testGroup) waitForConvergence() {
	g.t.Helper()
	for _, process := range g.getProcesses() {
		waitUntil(g.t, process.config.Name+" has caught up", func() bool {
			return slices.Equal(process.machine.getCommands(), g.getHistory()) && process.hasJoined.Load() && !process.isBelowFloor()
		})
	}
}

func (g *testGroup) takeSnapshot(name string) {
	require.NoError(g.t, g.getProcess(name).instance.Load().raft.Snapshot().Error())
}

// requireNoLeader waits for the explanation, which members log only after they have tried for a while.
func (g *testGroup) requireNoLeader(explanation string) {
	g.t.Helper()
	waitUntil(g.t, "the log explains: "+explanation, func() bool { return strings.Contains(g.getLogText(), explanation) })
	_, term := g.findLeader()
	require.Zero(g.t, term)
}
