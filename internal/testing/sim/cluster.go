// Package sim runs the shipped node, replica, log, table, metadata and recovery code on one goroutine, with a
// simulated clock, network and disk. A seed replays a run exactly.
//
// Consensus is modelled: the metadata log is one sequence, to which only the newest leader can commit, while
// deposed leaders run on until they notice. The Raft wiring has its own tests in package consensus.
package sim

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Options configures a simulated cluster.
type Options struct {
	Seed uint64
	// ClusterID defaults to "sim".
	ClusterID string
	// Nodes defaults to 3, and Partitions to 1.
	Nodes, Partitions int
	KeyHash           model.KeyHash
	// Node i is in rack i mod Racks, which defaults to Nodes. Rack i is in zone i mod Zones, unless that is 0.
	Racks, Zones int
	// Version, if not 0, is the cluster version of the bootstrap. See also VersionWithoutLineage.
	Version model.ClusterVersion
	// WritesTableFormat1 gives the nodes the tables that cluster versions 1 and 2 have left.
	WritesTableFormat1 bool
	// AwaitsRestore selects the bootstrap of `salvor restore`.
	AwaitsRestore bool
	// Manual selects manual recovery.
	Manual bool
	// Configure, if not nil, changes the settings, which default to GetDefaultSettings.
	Configure func(*config.Settings)
	// Trace, if not nil, receives a line for each fault, record change and client result.
	Trace func(line string)
}

// GetDefaultSettings returns the product's settings, scaled down to small logs and a short isolation timeout.
func GetDefaultSettings() config.Settings {
	settings := config.DefaultSettings()
	settings.IsolationTimeout = 5 * time.Second
	settings.LogSize, settings.MemoryTableSize, settings.CacheSize = 512<<10, 64<<10, 256<<10
	return settings
}

// Cluster is a simulated cluster. Its methods either act at the present simulated time or advance it.
type Cluster struct {
	Config *config.Cluster
	// Nodes is indexed by model.NodeID.
	Nodes []*Node
	// Filter, if not nil, decides the fate of each message between nodes or to and from the metadata leader.
	Filter func(from, to Address, message wire.Message) Fate
	// permitsNewFormats is set once the cluster has had a version above that of the last release.
	permitsNewFormats bool
	// HasSteadyLatency suppresses the random latency spikes of disks, links and commits.
	HasSteadyLatency bool
	// Store is unused unless the setting archive is ArchiveURL.
	Store *ObjectStore
	// Coverage counts the faults injected and the decisions reached, by name.
	Coverage map[string]int

	options Options
	random  *rand.Rand
	logger  *slog.Logger
	scheduler
	network       network
	meta          metaGroup
	clients       clientState
	checker       checker
	confirmations confirmationMonitor
	// duplicates lists the machines that share an ID with an element of Nodes, which has that ID's registered run.
	duplicates []*Node
	// runs keeps ended runs too.
	runs map[model.RunID]*nodeRun
	// monitor is nil except in a random schedule.
	monitor    *monitor
	wallClocks wallClockState
	// oracle is nil except in a schedule with transactions.
	oracle *transactionOracle
}

// NewCluster starts a cluster. Its partitions become healthy once it runs.
func NewCluster(options Options) *Cluster {
	options.Nodes, options.Partitions = max(options.Nodes, model.ReplicaCount), max(options.Partitions, 1)
	c := &Cluster{
		Config:   &config.Cluster{ID: cmp.Or(options.ClusterID, "sim"), Partitions: options.Partitions, KeyHash: options.KeyHash, Recovery: config.RecoveryAuto, Settings: GetDefaultSettings()},
		Coverage: make(map[string]int), options: options, runs: make(map[model.RunID]*nodeRun),
		random: rand.New(rand.NewPCG(options.Seed, 0)), logger: slog.New(slog.DiscardHandler),
	}
	c.Store = &ObjectStore{MemoryStore: archive.NewMemoryStore(func() int64 { return wallClockOrigin + int64(c.now+c.Store.ClockError) })}
	c.Store.monitor.damagedObjects = map[string][]byte{}
	if options.Manual {
		c.Config.Recovery = config.RecoveryManual
	}
	if options.Configure != nil {
		options.Configure(&c.Config.Settings)
	}
	c.confirmations.entries = make(map[model.Revision]*committedEntry)
	c.checker.receipts = make(map[observedEntry]*Call)
	c.checker.partitions = make([]partitionTruth, options.Partitions)
	c.clients.routes = make([]wire.Route, options.Partitions)
	for index := range options.Nodes {
		rack := fmt.Sprintf("r%d", index%cmp.Or(options.Racks, options.Nodes))
		c.Config.Nodes = append(c.Config.Nodes, config.Node{Name: fmt.Sprintf("n%d", index), Rack: rack})
		c.Nodes = append(c.Nodes, &Node{ID: model.NodeID(index), Disk: fault.NewDisk(c.Now), cluster: c})
	}
	c.checkError(c.Config.SpreadOverZones(options.Zones))
	c.permitsNewFormats = options.Version == 0
	c.meta.minVersion = min(cmp.Or(options.Version, model.MinClusterVersion), model.MinClusterVersion)
	c.meta.archive = c.newArchive()
	c.ElectLeader()
	if options.Version != 0 {
		c.GetLeader().SetMemberSoftware("m0", model.Software{Min: options.Version, Max: options.Version})
	}
	bootstrap := api.BootstrapOptions{IgnoresArchive: true, AwaitsRestore: options.AwaitsRestore} // The store is new.
	c.meta.leader.handle(func() { c.GetLeader().BootstrapWithOptions(c.Config, bootstrap, func(api.Bootstrap, error) {}) })
	for _, node := range c.Nodes {
		node.Start()
	}
	if !c.RunUntil(operatorTimeout, func() bool { return c.GetState().Definition != nil }) {
		panic("the bootstrap stored no definition")
	}
	return c
}

// Close releases the memory of the running nodes' block caches.
func (c *Cluster) Close() {
	for _, node := range c.listMachines() {
		node.endRun(false)
	}
}

// Run advances the simulated time by duration, or until a safety check fails.
func (c *Cluster) Run(duration time.Duration) {
	c.RunUntil(duration, func() bool { return false })
}

// RunUntil advances the simulated time until condition holds, and reports whether it did within timeout. It
// checks safety and condition after every step.
func (c *Cluster) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := c.now + timeout
	for c.Err() == nil {
		if condition() {
			return true
		}
		if !c.step(deadline) {
			break
		}
		c.checkReplicas()
		if c.monitor != nil {
			c.monitor.checkRuns()
		}
	}
	return false
}

// drawDuration returns a duration from low to high.
func (c *Cluster) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(c.random.Int64N(int64(high-low)+1))
}

// drawLatency returns about typical, and now and then up to a hundred times that.
func (c *Cluster) drawLatency(typical time.Duration) time.Duration {
	if c.random.IntN(50) == 0 && !c.HasSteadyLatency {
		return c.drawDuration(typical, 100*typical)
	}
	return c.drawDuration(typical/2, 2*typical)
}

func (c *Cluster) tracef(format string, arguments ...any) {
	if c.options.Trace != nil {
		c.options.Trace(fmt.Sprintf("%10.6f ", c.now.Seconds()) + fmt.Sprintf(format, arguments...))
	}
}

// countFault records an injected fault.
func (c *Cluster) countFault(kind string, target any) {
	c.Coverage["fault "+kind]++
	c.tracef("fault %s %v", kind, target)
}
