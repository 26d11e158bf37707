package sim

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

var (
	trafficNodeCount      = flag.Int("traffic-nodes", 0, "nodes of TestLeaderTrafficReport, which is skipped without them")
	trafficPartitionCount = flag.Int("traffic-partitions", 48_000, "partitions of TestLeaderTrafficReport")
)

const (
	trafficRackCount = 40
	// frameOverhead is the length and the checksum that the transport adds to a message.
	frameOverhead = 8
)

// getThreadTime returns the CPU time of the calling thread, to which newTrafficCluster locks the test.
func getThreadTime() time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value) // The clock exists.
	return time.Duration(value.Nano())
}

type trafficCount struct{ messageCount, byteCount int }

// trafficCounts is what the metadata leader has handled during one phase.
type trafficCounts struct {
	// sent and received are indexed by the type of the message. sent lacks what goes to stopped or paused nodes.
	sent, received map[string]trafficCount
	// routes is what one routing subscriber is sent.
	routes, entries trafficCount
	// nodeListCount counts the assignments that list down nodes.
	recordCount, changeRequestCount, nodeListCount int
	// loopTime is the CPU time of the leader's events, on one thread, without the encoding of the sent messages.
	loopTime time.Duration
}

func (t *trafficCount) addMessage(message wire.Message) {
	t.messageCount++
	t.byteCount += len(wire.AppendMessage(nil, message)) + frameOverhead
}

// sumSentBytes returns the bytes to all nodes and to subscriberCount routing subscribers.
func (t *trafficCounts) sumSentBytes(subscriberCount int) int {
	total := subscriberCount * t.routes.byteCount
	for _, count := range t.sent {
		total += count.byteCount
	}
	return total
}

// trafficCluster is a cluster with the product's timeouts, which counts the leader's traffic. It skips the checks of each step,
// whose cost grows with the replicas.
type trafficCluster struct {
	*Cluster
	t      *testing.T
	counts *trafficCounts
	// chargesLoopTime makes the leader's CPU time pass in the simulation too, so a run is not reproducible. While isLeaderBusy,
	// its events wait in backlog.
	chargesLoopTime, isLeaderBusy bool
	backlog                       []func()
}

func newTrafficCluster(t *testing.T, nodeCount, partitionCount int, changes ...func(*config.Settings)) *trafficCluster {
	c := &trafficCluster{t: t, Cluster: NewCluster(Options{
		Seed: 1, Nodes: nodeCount, Racks: trafficRackCount, Partitions: partitionCount,
		Configure: func(settings *config.Settings) {
			settings.IsolationTimeout, settings.ReplaceLoneAfter = config.DefaultSettings().IsolationTimeout, time.Hour
			for _, change := range changes {
				change(settings)
			}
		},
	})}
	runtime.LockOSThread()
	t.Cleanup(c.Close)
	c.HasSteadyLatency, c.Filter = true, c.countMessage
	c.meta.onPublish = func(message wire.Message) { c.counts.routes.addMessage(message) }
	c.SetLeaderEventLoop(c.runLeaderEvent)
	c.runPhaseUntil("bootstrap", c.isHealthy)
	c.runPhase("mark holders", 2*time.Second)
	return c
}

func (c *trafficCluster) runLeaderEvent(event func()) {
	if c.backlog = append(c.backlog, event); !c.isLeaderBusy {
		c.runLeaderBatch()
	}
}

func (c *trafficCluster) runLeaderBatch() {
	batch, startedAt, previousLoopTime := c.backlog, getThreadTime(), c.counts.loopTime
	if c.backlog, c.isLeaderBusy = nil, false; len(batch) == 0 {
		return
	}
	for _, event := range batch {
		event()
	}
	c.meta.leader.flush()
	if c.counts.loopTime += getThreadTime() - startedAt; c.chargesLoopTime {
		c.isLeaderBusy = true
		c.After(max(0, c.counts.loopTime-previousLoopTime), c.runLeaderBatch)
	}
}

func (c *trafficCluster) countMessage(from, to Address, message wire.Message) Fate {
	counts := c.counts.received
	if from == Meta && c.Nodes[to].IsRunning() && !c.Nodes[to].run.paused {
		counts = c.counts.sent
	} else if to != Meta {
		return Deliver
	}
	startedAt := getThreadTime()
	name := reflect.TypeOf(message).Elem().Name()
	count := counts[name]
	count.addMessage(message)
	counts[name] = count
	switch message := message.(type) {
	case *wire.Assignment:
		c.counts.recordCount += len(message.Records)
		c.counts.nodeListCount += min(1, len(message.DownNodes)+len(message.DownNodeBitmap))
	case *wire.Heartbeat:
		c.counts.changeRequestCount += len(message.Changes)
	}
	if from == Meta { // The network has just made the same copy.
		copiedAt := getThreadTime()
		copyMessage(message)
		c.counts.loopTime -= 2*getThreadTime() - startedAt - copiedAt
	}
	return Deliver
}

func (c *trafficCluster) isHealthy() bool {
	return len(c.GetState().Partitions) > 0 && !slices.ContainsFunc(c.GetState().Partitions, func(stored metastate.Partition) bool {
		return stored.Record.Sealed || len(stored.Record.WriteSet) < model.ReplicaCount
	}) && c.GetLeader().GetStatus().Partitions.Healthy == c.Config.Partitions
}

func (c *trafficCluster) runPhase(name string, duration time.Duration) *trafficCounts {
	endsAt := c.now + duration
	return c.runPhaseUntil(name, func() bool { return c.now >= endsAt })
}

// runPhaseUntil checks isDone every 50 ms, and returns and logs the counts until then.
func (c *trafficCluster) runPhaseUntil(name string, isDone func() bool) *trafficCounts {
	counts := &trafficCounts{sent: map[string]trafficCount{}, received: map[string]trafficCount{}}
	pprof.SetGoroutineLabels(pprof.WithLabels(c.t.Context(), pprof.Labels("phase", name)))
	startedAt, firstEntry := c.now, len(c.meta.log)
	for c.counts = counts; !isDone(); {
		for deadline := c.now + 50*time.Millisecond; c.step(deadline); {
		}
		require.NoError(c.t, c.Err())
		require.Less(c.t, c.now-startedAt, 30*time.Second, "phase %q has not ended", name)
	}
	for _, entry := range c.meta.log[firstEntry:] {
		counts.entries.messageCount++
		counts.entries.byteCount += len(entry.command)
	}
	c.t.Logf("%s: %v simulated, %v in the loop; entries %v, routes of one subscriber %v, %d records, %d change requests, verdicts %+v", name,
		c.now-startedAt, counts.loopTime.Round(time.Millisecond), counts.entries, counts.routes, counts.recordCount, counts.changeRequestCount,
		c.GetLeader().GetFailureCounts())
	for _, kind := range slices.Sorted(maps.Keys(counts.sent)) {
		c.t.Logf("    sent %s %v", kind, counts.sent[kind])
	}
	for _, kind := range slices.Sorted(maps.Keys(counts.received)) {
		c.t.Logf("    received %s %v", kind, counts.received[kind])
	}
	return counts
}

// startWrites sends writesPerSecond writes for duration. A tenth of the partitions gets half of them.
func (c *trafficCluster) startWrites(writesPerSecond int, duration time.Duration) {
	random := rand.New(rand.NewPCG(2, 2))
	endsAt := c.now + duration
	var sendWrite func()
	sendWrite = func() {
		keyCount := 8 * c.Config.Partitions
		if random.IntN(2) == 0 {
			keyCount = c.Config.Partitions / 10
		}
		c.RouteWrite(wire.OperationSet, fmt.Sprint("key", random.IntN(keyCount)), clientTimeout)
		if c.now < endsAt {
			c.After(time.Second/time.Duration(writesPerSecond), sendWrite)
		}
	}
	sendWrite()
}

// areSurvivorsWritable reports whether each partition with two copies on running nodes has a route, and a write set of such nodes.
func (c *trafficCluster) areSurvivorsWritable() bool {
	isFrozen := func(node model.NodeID) bool { return c.Nodes[node].run.paused }
	return !slices.ContainsFunc(c.clients.routes, func(route wire.Route) bool {
		record, liveCount := c.GetRecord(route.Partition), 0
		for _, holder := range record.Copies {
			if !isFrozen(holder.Node) {
				liveCount++
			}
		}
		return liveCount >= 2 && (route.State != wire.RouteWritable || isFrozen(route.Node) ||
			slices.ContainsFunc(record.WriteSet, func(member model.Member) bool { return isFrozen(member.Node) }))
	})
}

// runOutage freezes half of the racks, and then reboots them. It returns the counts of the failure, of the following
// steady state, and of the return.
func (c *trafficCluster) runOutage() (failure, steady, recovery *trafficCounts) {
	frozenRacks := rand.New(rand.NewPCG(1, 1)).Perm(trafficRackCount)[:trafficRackCount/2]
	frozen := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return !slices.Contains(frozenRacks, int(node.ID)%trafficRackCount) })
	for _, node := range frozen {
		node.Pause()
	}
	frozenAt, writableAt := c.now, time.Duration(0)
	failure = c.runPhaseUntil("failure", func() bool {
		if writableAt == 0 && c.areSurvivorsWritable() {
			writableAt = c.now
			c.t.Logf("every partition with two live copies is writable within %v", writableAt-frozenAt)
		}
		return writableAt != 0 && c.now >= max(frozenAt+2*time.Second, writableAt+time.Second)
	})
	steady = c.runPhase("half down", time.Second)
	for _, node := range frozen {
		node.Reboot()
		node.Start()
	}
	return failure, steady, c.runPhaseUntil("return", c.isHealthy)
}

// TestLeaderTrafficReport logs the counts of a large cluster whose leader has one thread of this machine:
//
//	go test ./internal/testing/sim -run LeaderTrafficReport -v -timeout 0 -args -traffic-nodes 400 -traffic-partitions 48000
func TestLeaderTrafficReport(t *testing.T) {
	if *trafficNodeCount == 0 {
		t.Skip("needs -traffic-nodes")
	}
	c := newTrafficCluster(t, *trafficNodeCount, *trafficPartitionCount)
	c.chargesLoopTime = true
	c.runPhase("first searches for mark holders", 3*time.Second)
	c.runPhase("steady", 2*time.Second)
	failure, _, _ := c.runOutage()
	t.Logf("the failure costs %d bytes with each live node as a subscriber", failure.sumSentBytes(*trafficNodeCount/2))
}

func TestLeaderTrafficOfAnOutageFollowsTheChangedRecords(t *testing.T) {
	t.Parallel()
	const nodeCount, partitionCount = 120, 4800
	c := newTrafficCluster(t, nodeCount, partitionCount)
	idle := c.runPhase("idle", time.Second)
	require.Zero(t, idle.routes)
	require.Equal(t, idle.received["Heartbeat"].messageCount/nodeCount, idle.sent["Assignment"].messageCount/nodeCount)

	failure, halfDown, recovery := c.runOutage()
	require.Less(t, failure.routes.byteCount, partitionCount*3/2)
	require.Less(t, failure.entries.byteCount, 15*partitionCount)
	require.Less(t, failure.sumSentBytes(nodeCount/2), 700*partitionCount)
	require.Less(t, recovery.routes.byteCount, partitionCount*3/2)
	require.Zero(t, halfDown.entries)
	require.Zero(t, halfDown.nodeListCount, "the lists have not changed")
}

func TestDecreeLimitsShareTenEntriesPerSecond(t *testing.T) {
	t.Parallel()
	c := newTrafficCluster(t, 3, 90, func(settings *config.Settings) {
		settings.IsolationTimeout, settings.LogSize, settings.MemoryTableSize = time.Second, 16<<20, 8<<20 // No write waits for a flush.
	})
	c.startWrites(2000, 5*time.Second)
	c.runPhase("rising traffic", 2*time.Second)
	const seconds = 3
	steady := c.runPhase("steady traffic", seconds*time.Second)
	require.Greater(t, steady.changeRequestCount, 30*seconds)
	require.LessOrEqual(t, steady.entries.messageCount, 15*seconds)
	for _, call := range c.ListCalls() {
		if call.Answered && call.sentAt > c.now-seconds*time.Second {
			require.Less(t, call.answeredAt-call.sentAt, 50*time.Millisecond, "a write has waited for a batch of limits")
		}
	}
}

func TestPendingChangeRequestsAreNotRepeatedInEachHeartbeat(t *testing.T) {
	t.Parallel()
	c := newTrafficCluster(t, 3, 300)
	c.Nodes[0].Kill()
	c.runPhase("failure", time.Second)
	c.Filter = func(from, to Address, message wire.Message) Fate {
		if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat {
			c.HoldCommits(c.meta.commitsHeld || len(heartbeat.Changes) > 0)
		}
		return c.countMessage(from, to, message)
	}
	c.Nodes[0].Start()
	first := c.runPhase("promotions without a commit", 700*time.Millisecond)
	require.Equal(t, c.Config.Partitions, first.changeRequestCount)
	// The repetitions follow 8, 24 and 56 of these 100 renewals.
	require.Equal(t, 3*c.Config.Partitions, c.runPhase("repetitions", 10*time.Second).changeRequestCount)
}
