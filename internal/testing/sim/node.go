package sim

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	diskLatency = 300 * time.Microsecond
	// tableBlockSize gives small tables several blocks.
	tableBlockSize = 4096
)

// Node is a simulated machine with one storage node.
type Node struct {
	ID   model.NodeID
	Disk *fault.Disk
	// TrustFsync applies from the next start.
	TrustFsync bool
	// HasLostSyncedWrites is set once the disk has lied or was restored.
	HasLostSyncedWrites bool
	// ExitErr is why the last run failed, or nil.
	ExitErr error
	// OnExit, if not nil, runs after a run has ended by itself.
	OnExit func()

	cluster *Cluster
	mark    memoryMark
	run     *nodeRun
	// poweredOff is set while the machine does not even refuse connections.
	poweredOff bool
	// powerCutAt is the time of the last power cut, or 0.
	powerCutAt time.Duration
	// metaCutEnd is the time until which this machine alone loses its messages to and from the metadata service.
	metaCutEnd time.Duration
	slowness   slowness
}

// nodeRun implements node.Driver.
type nodeRun struct {
	*process
	machine *Node
	id      model.RunID
	node    *node.Node
	// leader is the metadata leader that the run is connected to, or nil.
	leader *metaLeader
	// syncing is set while a group commit runs, and syncRequested when another must follow it.
	syncing, syncRequested bool
	// syncedLSN is the result of the last group commit.
	syncedLSN    wal.LSN
	stalledUntil time.Duration
	storeDelay   time.Duration
	trustsFsync  bool
	// peerRuns holds the runs of the peers that the metadata service has announced.
	peerRuns map[model.NodeID]model.RunID
	// reportedRevision is the revision in the run's last heartbeat.
	reportedRevision model.Revision
	// isTimeWitness is set if the run has had the true time as its trusted one.
	isTimeWitness bool
	// confirmedCommits holds, by partition, the committed point before the run applied its last unconfirmed record.
	confirmedCommits map[model.PartitionID]model.Decree
	// highestMark is the highest remote mark that the run has sent.
	highestMark uint64
	// hasLostMarkedFrame outlasts the registered end of the run, which was below highestMark.
	hasLostMarkedFrame bool
}

// Address returns the node's network address.
func (n *Node) Address() Address { return Address(n.ID) }

// IsRunning reports whether the node's process exists.
func (n *Node) IsRunning() bool { return n.run != nil }

// GetReplica returns the running node's copy of partition, or nil.
func (n *Node) GetReplica(partition model.PartitionID) *replica.Replica {
	if n.run == nil {
		return nil
	}
	return n.run.node.GetReplica(partition)
}

// Start starts the node's process, unless it runs.
func (n *Node) Start() {
	if n.run != nil {
		return
	}
	c := n.cluster
	c.tracef("start n%d", n.ID)
	run := &nodeRun{process: c.newProcess(n.Address()), machine: n, id: model.RunID(c.random.Uint64() | 1), trustsFsync: n.TrustFsync}
	run.peerRuns, run.confirmedCommits = make(map[model.NodeID]model.RunID), make(map[model.PartitionID]model.Decree)
	self := c.Config.Nodes[n.ID]
	run.node, n.ExitErr = node.Start(run, node.Options{
		ClusterID: c.Config.ID, PartitionCount: c.Config.Partitions, Settings: c.Config.Settings, FS: n.Disk.FS(), HighWaterMark: &n.mark,
		Address: wire.NodeAddress{Node: n.ID, Name: self.Name, Rack: self.Rack}, NewRun: run.id, TrustFsync: n.TrustFsync,
		Zone: self.Zone, HostName: self.Host, TableBlockSize: tableBlockSize, Logger: c.logger, Archive: run.newArchiveAccess(),
		TableStepSize:      int64(c.Config.Settings.MemoryTableSize) / 24, // The ratio of the product's defaults.
		WritesTableFormat1: c.options.WritesTableFormat1,
	})
	n.poweredOff = false
	if n.ExitErr != nil {
		c.tracef("n%d failed to start: %v", n.ID, n.ExitErr)
		run.ended = true
		n.Disk.Crash()
		return
	}
	n.run, c.runs[run.id], run.flush = run, run, run.node.Flush
	if c.monitor != nil {
		c.monitor.addRun(run)
	}
	run.startTicks(node.TickInterval, run.node.Tick)
	run.connectToLeader()
}

// endRun ends the process. If closesConnections is set, its peers notice.
func (n *Node) endRun(closesConnections bool) {
	run := n.run
	if run == nil {
		return
	}
	n.run, run.ended = nil, true
	n.Disk.Crash()
	_ = run.node.Close() // Its files already fail; this only releases memory.
	if !closesConnections {
		return
	}
	for _, peer := range n.cluster.listMachines() {
		if peer.run != nil {
			if index := slices.IndexFunc(peer.run.links, func(l *link) bool { return l.to == run.process && !l.isBulk }); index >= 0 {
				peer.run.links[index].onBreak()
			}
		}
	}
	if leader := run.leader; leader != nil {
		n.cluster.transmit(run.getMetaLink(), false, func() { leader.handleDisconnect(run) })
	}
}

// Kill is SIGKILL.
func (n *Node) Kill() {
	n.cluster.countFault("process crash", n.Address())
	n.endRun(true)
}

// Stop begins a clean shutdown.
func (n *Node) Stop() {
	if run := n.run; run != nil {
		n.cluster.countFault("clean stop", n.Address())
		run.runAfter(0, run.node.Stop)
	}
}

// CutPower ends the process silently, and loses the shared memory and what cut describes.
func (n *Node) CutPower(cut fault.PowerCut) {
	kind := "power cut"
	if cut.LoseSynced > 0 {
		kind, n.HasLostSyncedWrites = "lying disk", true
	} else if cut.Torn {
		kind = "torn power cut"
	}
	n.cluster.countFault(kind, n.Address())
	n.endRun(false)
	n.mark, n.poweredOff, n.powerCutAt = memoryMark{}, true, n.cluster.now
	if err := n.Disk.CutPower(cut); err != nil {
		panic(err)
	}
}

// Reboot loses the shared memory of a stopped node.
func (n *Node) Reboot() { n.CutPower(fault.PowerCut{}) }

// Wipe kills the process and empties its disk.
func (n *Node) Wipe() {
	n.cluster.countFault("wipe", n.Address())
	n.endRun(true)
	n.Disk.Wipe()
}

// Restore kills the process and replaces its disk with image.
func (n *Node) Restore(image fault.Image) {
	n.cluster.countFault("restored image", n.Address())
	n.endRun(true)
	n.Disk.Restore(image)
	n.HasLostSyncedWrites = true
}

// Pause freezes the process.
func (n *Node) Pause() {
	if n.run != nil {
		n.cluster.countFault("pause", n.Address())
		n.run.paused = true
	}
}

// Resume thaws the process.
func (n *Node) Resume() {
	if n.run != nil && n.run.paused {
		n.cluster.tracef("resume n%d", n.ID)
		n.run.resume()
	}
}

// StallDisk makes the running node's new disk work wait for duration.
func (n *Node) StallDisk(duration time.Duration) {
	if n.run != nil {
		n.cluster.countFault("stalled disk", n.Address())
		n.run.stalledUntil = n.cluster.now + duration
	}
}

// StallTableRead makes one read of a table of the running node last for duration. Other disk work continues.
func (n *Node) StallTableRead(duration time.Duration) {
	count := n.run.node.GetTableReads().StartRead()
	n.cluster.After(duration, func() { count.Add(-1) })
}

func (r *nodeRun) Exit(err error) {
	r.cluster.tracef("n%d exits: %v", r.machine.ID, err)
	r.cluster.After(0, func() {
		if machine := r.machine; machine.run == r {
			machine.ExitErr = err
			machine.endRun(true)
			if machine.OnExit != nil {
				machine.OnExit()
			}
		}
	})
}

func (r *nodeRun) Go(work, done func()) {
	r.runAfter(max(r.machine.slowness.diskLatency, r.stalledUntil-r.cluster.now)+r.cluster.drawLatency(diskLatency), func() {
		work()
		r.runAfter(r.cluster.drawLatency(diskLatency)+r.takeStoreDelay(), done)
	})
}

func (r *nodeRun) RunAfter(delay time.Duration, callback func()) { r.runAfter(delay, callback) }

// RequestSync charges a slow disk's latency after the write, and only if there was one. As on a real disk, a record that
// arrives meanwhile then needs a whole further group commit.
func (r *nodeRun) RequestSync() {
	r.syncRequested = r.syncing
	if r.syncing {
		return
	}
	r.syncing = true
	r.runAfter(max(r.stalledUntil-r.cluster.now, 0)+r.cluster.drawLatency(diskLatency), func() {
		prepared, hasMore, err := r.node.SyncLog()
		if r.cluster.monitor != nil {
			r.cluster.monitor.observeSync(r, err)
		}
		latency := r.cluster.drawLatency(diskLatency)
		if prepared != r.syncedLSN || err != nil {
			r.syncedLSN, latency = prepared, latency+r.machine.slowness.diskLatency
		}
		r.runAfter(latency, func() {
			r.syncing = false
			if r.node.HandleSynced(prepared, err); hasMore || r.syncRequested {
				r.RequestSync()
			}
		})
	})
}

func (r *nodeRun) SetPeer(address wire.NodeAddress) { r.peerRuns[address.Node] = address.Run }

func (r *nodeRun) SendLive(to model.NodeID, message wire.Message) { r.sendPeer(to, false, message) }
func (r *nodeRun) SendBulk(to model.NodeID, message wire.Message) { r.sendPeer(to, true, message) }

func (r *nodeRun) sendPeer(to model.NodeID, isBulk bool, message wire.Message) {
	if batch, isReplication := message.(*wire.Replication); isReplication {
		r.highestMark = max(r.highestMark, batch.Marks.Mark.LSN)
	}
	reportFailure := func() {
		if !isBulk {
			r.runAfter(r.cluster.drawLatency(networkLatency), func() { r.node.HandlePeerFailure(to) })
		}
	}
	if machine := r.findPeer(to); machine.run != nil {
		target := machine.run
		r.cluster.send(r.getLink(target.process, isBulk, reportFailure), message, func(received wire.Message) {
			target.node.HandlePeerMessage(r.machine.ID, received)
		})
	} else if !machine.poweredOff {
		reportFailure()
	}
}

func (r *nodeRun) getMetaLink() *link { return r.getLink(r.leader.process, false, r.reconnect) }

func (r *nodeRun) SendMeta(message wire.Message) {
	switch message := message.(type) {
	case *wire.Heartbeat:
		r.reportedRevision = message.Applied
		r.isTimeWitness = r.isTimeWitness || r.cluster.isTrueTime(message.Time.Trusted)
	case *wire.TaskReply:
		if dump := message.Dump; dump != nil {
			r.cluster.tracef("%v dumps generation %d, run %d of %d, revision %v; run %d is registered",
				r.address, dump.Generation, dump.Address.Run, dump.Runs, dump.Newest, r.cluster.GetState().GetNode(r.machine.ID).Address.Run)
		}
	}
	if leader := r.leader; leader != nil && r.cluster.now >= r.machine.metaCutEnd {
		r.cluster.send(r.getMetaLink(), message, func(received wire.Message) { leader.handleNodeMessage(r, received) })
	}
}

// reconnect models a broken connection to the metadata leader.
func (r *nodeRun) reconnect() {
	if leader := r.leader; leader != nil {
		leader.runAfter(0, func() { leader.handleDisconnect(r) })
	}
	r.leader = nil
	r.connectToLeader()
}

// connectToLeader connects the run to the newest leader, as soon as the two can reach each other.
func (r *nodeRun) connectToLeader() {
	c := r.cluster
	r.runAfter(c.drawLatency(10*networkLatency), func() {
		leader := c.meta.leader
		switch {
		case leader == nil || leader == r.leader:
		case leader.paused || c.isBlocked(r.address, Meta) || c.isBlocked(Meta, r.address):
			r.runAfter(50*time.Millisecond, r.connectToLeader)
		default:
			r.leader = leader
			leader.getConnection(r) // A member numbers a connection before the node can send on it.
			r.node.HandleMetaConnected()
		}
	})
}

// CountRepairedBlocks returns node.Summary.RepairedBlockCount of the running process.
func (n *Node) CountRepairedBlocks() int64 { return n.run.node.GetSummary().RepairedBlockCount }
