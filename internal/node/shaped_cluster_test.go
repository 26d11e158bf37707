package node

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/rereplication"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/ioscheduler"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// These follow the drill rebuild-storm and its fault layer.
const (
	shapedNodeCount, shapedCopyCount, shapedPartitionSize = 9, 3, 1600 << 10
	shapedWriteRate, shapedWriteSize, shapedAckSize       = 5400, 356, 60
	shapedBurstTime, shapedHopTime                        = 5 * time.Millisecond, 100 * time.Microsecond
	shapedShiftInterval                                   = 100 * time.Millisecond
	shapedCommitInterval, shapedCommitSize                = 2500 * time.Microsecond, 16 << 10
)

// shapedWorkload describes the resources and the live traffic of a shapedCluster.
type shapedWorkload struct {
	linkRate, diskRate int64
	// hostNodeCount nodes share each link, or 1 if that is 0.
	hostNodeCount int
	// The first tenth of each second has burstFactor times the write rate of the rest.
	burstFactor float64
	// largeShare of the writes have 64 KiB.
	largeShare float64
	// Each process pauses for a tenth of the time, for meanPause on average.
	meanPause time.Duration
	// All processes stall together for half of the time, for meanStall on average. They then compete for the processors, which
	// adds meanHopDelay to each message.
	meanStall, meanHopDelay time.Duration
	// extraHopTime is added to each message.
	extraHopTime time.Duration
	// The messages of each node wait for a further delay, which changes every shapedShiftInterval and has this mean.
	meanShift time.Duration
	// hasNoBurst replaces the token buckets by plain queues.
	hasNoBurst bool
	// hasLoneSource puts all partitions on node 0, and partitionSize replaces shapedPartitionSize.
	hasLoneSource bool
	partitionSize int
	// makesThirdCopies replaces the second copies.
	makesThirdCopies bool
	// isReadOnly hides the latencies from the controllers, as if the live traffic consisted of reads.
	isReadOnly bool
}

// shapedCluster simulates the transfers and the budgets of nodes whose links and disks are token buckets. Live writes
// are modelled: they only pass through those buckets.
type shapedCluster struct {
	shapedWorkload
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	// events is in descending order of time.
	events    []shapedEvent
	nodes     []*shapedNode
	latencies []time.Duration
}

type shapedEvent struct {
	time   time.Duration
	action func()
}

// tokenBucket serves its reservations in order.
type tokenBucket struct {
	rate               int64
	burstTime, emptyAt time.Duration
}

func (b *tokenBucket) reserveBytes(now time.Duration, size int64) (delay time.Duration) {
	b.emptyAt = max(b.emptyAt, now-b.burstTime) + ioscheduler.GetTransferTime(size, b.rate)
	return max(b.emptyAt-now, 0)
}

// shapedNode implements the Driver and the transfer.Host of a Node that has only tables and a budget.
type shapedNode struct {
	Driver
	cluster           *shapedCluster
	node              Node
	inbound, outbound *tokenBucket
	disk              tokenBucket
	// diskDelay is how long the running work has waited for the disk.
	diskDelay, pausedUntil, shift time.Duration
	commitWaiters                 []func()
	fetchCount                    int
}

// shapedFS charges the bytes that a sync or a write-back sends to the disk.
type shapedFS struct {
	vfs.FS
	owner *shapedNode
}

type shapedFile struct {
	vfs.File
	owner      *shapedNode
	dirtyBytes int64
}

func (f shapedFS) Create(name string) (vfs.File, error) {
	file, err := f.FS.Create(name)
	return &shapedFile{File: file, owner: f.owner}, err
}

func (f *shapedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.dirtyBytes += int64(len(data))
	if f.owner.fetchCount > 0 {
		return len(data), nil // No node reads a copy.
	}
	return f.File.WriteAt(data, offset)
}

func (f *shapedFile) Sync() error { return f.WriteBack() }

func (f *shapedFile) WriteBack() error {
	if n := f.owner; f.dirtyBytes > 0 {
		n.diskDelay, f.dirtyBytes = n.disk.reserveBytes(n.Now(), f.dirtyBytes), 0
	}
	return nil
}

func newShapedCluster(t *testing.T, workload shapedWorkload, seed uint64) *shapedCluster {
	c := &shapedCluster{shapedWorkload: workload, t: t, random: rand.New(rand.NewPCG(seed, 0))}
	for id := range model.NodeID(shapedNodeCount) {
		n := &shapedNode{cluster: c}
		n.inbound, n.outbound, n.disk.rate = &tokenBucket{rate: c.linkRate}, &tokenBucket{rate: c.linkRate}, c.diskRate
		n.node.options.SharesHost = c.hostNodeCount > 1
		if !c.hasNoBurst {
			n.inbound.burstTime, n.outbound.burstTime, n.disk.burstTime = shapedBurstTime, shapedBurstTime, shapedBurstTime
		}
		if int(id)%max(c.hostNodeCount, 1) > 0 {
			n.inbound, n.outbound = c.nodes[id-1].inbound, c.nodes[id-1].outbound
		}
		store, err := table.Open(shapedFS{vfs.NewMemory(), n}, table.Options{})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		n.node.driver, n.node.env.Node, n.node.env.Tables = n, id, engine.New(n, store)
		n.node.identity.phase, n.node.identity.current.Definition = phaseRegistered, &model.Definition{Version: 3}
		c.nodes = append(c.nodes, n)
		n.runPeriodically(TickInterval, func() {
			n.node.tickBudget()
			n.node.env.Tables.Tick()
		})
		n.runPeriodically(shapedCommitInterval, n.commitLog)
		if c.meanShift > 0 {
			n.runPeriodically(shapedShiftInterval, func() { n.shift = c.drawDuration(c.meanShift) })
		}
		if c.meanPause > 0 {
			n.pauseRepeatedly()
		}
	}
	if c.meanStall > 0 {
		c.stallRepeatedly()
	}
	c.sendWrites()
	return c
}

func (c *shapedCluster) stallRepeatedly() {
	stall := c.drawDuration(c.meanStall)
	for _, n := range c.nodes {
		n.pausedUntil = c.now + stall
	}
	c.runAfter(stall+c.drawDuration(c.meanStall), c.stallRepeatedly)
}

func (c *shapedCluster) drawDuration(mean time.Duration) time.Duration {
	return time.Duration(c.random.ExpFloat64() * float64(mean))
}

func (c *shapedCluster) runAfter(delay time.Duration, action func()) {
	index, _ := slices.BinarySearchFunc(c.events, c.now+delay, func(event shapedEvent, at time.Duration) int { return cmp.Compare(at, event.time) })
	c.events = slices.Insert(c.events, index, shapedEvent{c.now + delay, action})
}

// measureP99 runs the cluster for duration, and returns the p99 of the writes that end meanwhile.
func (c *shapedCluster) measureP99(duration time.Duration) time.Duration {
	c.latencies = nil
	for end := c.now + duration; c.now < end; {
		next := c.events[len(c.events)-1]
		c.events, c.now = c.events[:len(c.events)-1], next.time
		next.action()
	}
	slices.Sort(c.latencies)
	return c.latencies[len(c.latencies)*99/100]
}

// startRebuild measures the write p99, and then starts copies without end.
func (c *shapedCluster) startRebuild() (baselineP99 time.Duration) {
	value := make([]byte, cmp.Or(c.partitionSize, shapedPartitionSize))
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	manifests := make([]*model.Manifest, shapedNodeCount*shapedCopyCount)
	for partition := range model.PartitionID(len(manifests)) {
		request := engine.BuildRequest{Entries: []model.Entry{{Kind: model.EntrySet, Decree: 1, Value: value}}, Position: model.Position{Decree: 1}}
		c.nodes[c.getSource(partition)].node.env.Tables.Build(partition, request, func(manifest *model.Manifest, err error) {
			require.NoError(c.t, err)
			manifests[partition] = manifest
		})
	}
	c.measureP99(time.Second)
	baselineP99 = c.measureP99(5 * time.Second)
	for _, n := range c.nodes {
		n.node.budget.assigned = wire.Budget{Active: true, LatencyFactor: rereplication.DefaultLatencyFactor}
	}
	for partition, manifest := range manifests {
		c.copyRepeatedly(model.PartitionID(partition), manifest)
	}
	return baselineP99
}

func (c *shapedCluster) getSource(partition model.PartitionID) int {
	if c.hasLoneSource {
		return 0
	}
	return int(partition % shapedNodeCount)
}

// getMeanReceivedBytes returns the rebuild bytes of an average node.
func (c *shapedCluster) getMeanReceivedBytes() (size int64) {
	for _, n := range c.nodes {
		size += n.node.env.Tables.Scheduler.Inbound.GetTraffic().RebuildBytes / shapedNodeCount
	}
	return size
}

// copyRepeatedly copies partition to the node with the fewest fetches, and deletes it there.
func (c *shapedCluster) copyRepeatedly(partition model.PartitionID, manifest *model.Manifest) {
	source := c.getSource(partition)
	candidates := slices.DeleteFunc(c.random.Perm(shapedNodeCount), func(index int) bool { return index == source })
	target := c.nodes[slices.MinFunc(candidates, func(a, b int) int { return c.nodes[a].fetchCount - c.nodes[b].fetchCount })]
	target.fetchCount++
	urgency := transfer.SecondCopy
	if c.makesThirdCopies {
		urgency = transfer.Rebuild
	}
	target.node.env.Tables.Fetch(partition, manifest, model.NodeID(source), urgency, func(err error) {
		require.NoError(c.t, err)
		target.fetchCount--
		target.node.env.Tables.Retain(partition, nil)
		c.runAfter(TickInterval/10, func() { c.copyRepeatedly(partition, manifest) })
	})
}

func (c *shapedCluster) sendWrites() {
	burstFactor := max(c.burstFactor, 1)
	rate := shapedWriteRate / (0.9 + 0.1*burstFactor)
	if c.now%time.Second < time.Second/10 {
		rate *= burstFactor
	}
	c.runAfter(time.Duration(float64(time.Second)/rate), c.sendWrites)
	size, start, members, pendingCount := int64(shapedWriteSize), c.now, c.random.Perm(shapedNodeCount), model.ReplicaCount
	if c.random.Float64() < c.largeShare {
		size = 64 << 10
	}
	primary := c.nodes[members[0]]
	acknowledge := func() {
		if pendingCount--; pendingCount == 0 {
			c.latencies = append(c.latencies, c.now-start)
			if !c.isReadOnly {
				primary.node.env.Tables.Scheduler.AddWriteLatency(c.now - start)
			}
		}
	}
	primary.receiveLive(size, func() {
		primary.commitWaiters = append(primary.commitWaiters, acknowledge)
		for _, index := range members[1:model.ReplicaCount] {
			backup := c.nodes[index]
			primary.sendLive(backup, size, func() {
				backup.commitWaiters = append(backup.commitWaiters, func() { backup.sendLive(primary, shapedAckSize, acknowledge) })
			})
		}
	})
}

func (n *shapedNode) commitLog() {
	delay := n.disk.reserveBytes(n.Now(), shapedCommitSize)
	for _, waiter := range n.commitWaiters {
		n.RunAfter(delay, waiter)
	}
	n.commitWaiters = nil
}

func (n *shapedNode) runPeriodically(interval time.Duration, action func()) {
	var repeat func()
	repeat = func() {
		n.RunAfter(interval, repeat)
		action()
	}
	n.RunAfter(n.cluster.drawDuration(interval), repeat)
}

func (n *shapedNode) pauseRepeatedly() {
	c := n.cluster
	n.pausedUntil = max(n.pausedUntil, c.now+c.drawDuration(c.meanPause))
	c.runAfter(c.drawDuration(10*c.meanPause), n.pauseRepeatedly)
}

func (n *shapedNode) sendBytes(size int64, arrive func()) {
	n.cluster.runAfter(n.outbound.reserveBytes(n.Now(), size)+n.cluster.extraHopTime+n.shift+shapedHopTime+n.cluster.drawDuration(shapedHopTime+n.cluster.meanHopDelay), arrive)
}

func (n *shapedNode) sendLive(to *shapedNode, size int64, receive func()) {
	n.node.env.Tables.Scheduler.Outbound.ChargeLive(size)
	n.sendBytes(size, func() { to.receiveLive(size, receive) })
}

func (n *shapedNode) receiveLive(size int64, receive func()) {
	n.RunAfter(n.inbound.reserveBytes(n.Now(), size), func() {
		n.node.env.Tables.Scheduler.Inbound.ChargeLive(size)
		receive()
	})
}

func (n *shapedNode) SendBulk(to model.NodeID, message wire.Message) {
	target, size := n.cluster.nodes[to], int64(shapedAckSize)
	if reply, isReply := message.(*wire.BlockReply); isReply && reply.Buffer != nil {
		size += int64(len(*reply.Buffer))
	}
	n.sendBytes(size, func() {
		target.RunAfter(target.inbound.reserveBytes(n.Now(), size), func() { target.node.env.Tables.HandleMessage(n.node.env.Node, message) })
	})
}

func (n *shapedNode) Now() time.Duration { return n.cluster.now }

func (n *shapedNode) GetHolders(model.PartitionID) []model.NodeID { return nil }

func (n *shapedNode) RunAfter(delay time.Duration, callback func()) {
	n.cluster.runAfter(delay, func() {
		if n.Now() < n.pausedUntil {
			n.RunAfter(n.pausedUntil-n.Now(), callback)
			return
		}
		callback()
		n.node.updateBudgetIfDue()
	})
}

func (n *shapedNode) Go(work, done func()) {
	n.diskDelay = 0
	work()
	n.RunAfter(n.diskDelay+n.cluster.drawDuration(shapedHopTime), done)
}

func (n *shapedNode) GetWallTime() int64 { return int64(n.cluster.now) }
