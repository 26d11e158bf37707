package server

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/node/traffic"
	"github.com/pinecrest-freight/salvor/internal/platform/memory"
	"github.com/pinecrest-freight/salvor/internal/platform/poller"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const (
	// closeTimeout bounds how long a stopping node waits for its last messages and its background work.
	closeTimeout = 500 * time.Millisecond
)

// NodeOptions configures a storage node.
type NodeOptions struct {
	Process
	// ClientListener accepts RESP connections, and ClusterClientListener those of cluster clients. The latter is nil if the node has no such port.
	ClientListener, ClusterClientListener net.Listener
	// SharedMemoryDirectory holds the log's high-water mark. It must be on tmpfs.
	SharedMemoryDirectory string
	TrustFsync            bool
	// Simulation is nil in real time.
	Simulation poller.Simulation
}

// nodeServer implements node.Driver. Once runLoop has started, only its goroutine uses the fields that change.
type nodeServer struct {
	processClock
	exitSignal
	poller       *poller.Poller
	phase        loopPhase
	node         *node.Node
	endpoint     *transport.Endpoint
	metas        *metaLinks
	counters     nodeCounters
	traffic      *traffic.Recorder
	clientMemory *transport.MemoryPool

	peers map[model.NodeID]*peer
	// definition is nil until the run is registered.
	definition *model.Definition
	clients    map[uint64]clientConn
	lastClient atomic.Uint64

	log  logDriver
	work workerGroup
}

// definitionTimeout is how long a node without a current definition lets RESP clients wait for its registration, before it accepts
// them and refuses their commands on several keys.
const definitionTimeout = 2 * time.Second

// RunNode runs a storage node until ctx ends, and then stops it cleanly. It returns an error when the node
// goes out of service.
func RunNode(ctx context.Context, options NodeOptions) error {
	cluster := options.Cluster
	id, found := cluster.FindNode(options.Name)
	if !found {
		return fmt.Errorf("the cluster file has no node %q", options.Name)
	}
	mark, err := OpenHighWaterMark(options.SharedMemoryDirectory, false)
	if err != nil {
		return fmt.Errorf("open the shared memory mark: %w", err)
	}
	defer mark.Close()
	address, run := cluster.Nodes[id].GetAddress(id), model.RunID(newRandomID())
	if err := mark.bindAddress(options.SharedMemoryDirectory, run, address.Address); err != nil {
		return err
	}
	events, err := poller.NewSimulated(options.Simulation)
	if err != nil {
		return err
	}
	go reserveDescriptors()
	go adaptGCPercent(ctx, computeNodeGCPercent)
	s := &nodeServer{
		processClock: options.newClock(), endpoint: options.newEndpoint(),
		peers: make(map[model.NodeID]*peer), clients: make(map[uint64]clientConn),
		poller: events, log: logDriver{limiter: rate.NewLimiter(rate.Limit(cluster.Settings.SyncRate), syncBurst)},
		exitSignal: make(exitSignal, 1), clientMemory: transport.NewMemoryPool(clientMemorySize), traffic: traffic.NewRecorder(options.Logger, statusLabels[:]),
	}
	budget := options.getBudget()
	s.endpoint.DialQuotas, s.endpoint.LiveTraffic = budget.newDialQuotas(), &transport.TrafficCounter{}
	s.endpoint.Loop = transport.NewLoop(events, s.endpoint.LiveTraffic)
	running, stopRunning := context.WithCancel(context.Background())
	defer stopRunning()
	s.metas = &metaLinks{server: s}
	monitor := options.startMonitor(s, s, s.exitOnError)
	defer monitor.stop()

	respServer := options.newRESPServer(s.endpoint)
	respServer.RequireDefinition()
	definitionWait, endDefinitionWait := context.WithCancel(ctx)
	defer endDefinitionWait()

	// The connections to the metadata service open while the log is replayed. Their events wait for the loop.
	s.metas.start(running, options.directory)
	s.work.Go(func() { options.keepMemberList(running, address.Address) })
	logDifferences := sync.OnceFunc(func() {
		for _, difference := range cluster.DescribeDifferences(config.ListSettings(s.definition.Recovery, s.definition.Settings)) {
			options.Logger.Warn("the stored setting applies", "difference", difference)
		}
	})
	s.node, err = node.Start(s, node.Options{
		ClusterID: cluster.ID, PartitionCount: cluster.Partitions, Settings: cluster.Settings, FS: options.FS, HighWaterMark: mark,
		Address: address, NewRun: run, TrustFsync: options.TrustFsync, Logger: options.Logger, Traffic: s.traffic,
		TableFileCount: budget.TableFileCount, StartThreadCount: runtime.GOMAXPROCS(0), TakeLiveByteCounts: s.endpoint.LiveTraffic.TakeByteCounts,
		Zone: cluster.Nodes[id].Zone, HostName: cluster.Nodes[id].Host, SharesHost: cluster.CountNodesOnHost(cluster.Nodes[id]) > 1,
		AutoCacheSize: memory.GetCacheSize(cluster.CountNodesOnHost(cluster.Nodes[id])),
		Archive:       newArchiveAccess(running, budget.ArchiveCount), ClusterClientPort: cluster.Nodes[id].ClusterClientPort,
		OnDefinition: func(definition *model.Definition) {
			settings := &definition.Settings
			s.definition = definition
			logDifferences()
			respServer.SetDefinition(definition)
			endDefinitionWait()
			if nodeCount := len(definition.NodeNames); nodeCount > budget.NodeCount {
				options.Logger.Error("the cluster has outgrown the file descriptor budget: update the cluster file, and restart",
					"nodes", nodeCount, "budgeted_nodes", budget.NodeCount)
			}
			s.log.limiter.SetLimit(rate.Limit(settings.SyncRate))
			s.traffic.SlowLog.SetThreshold(settings.SlowRequestThreshold)
		},
	})
	if err == nil {
		s.log.worker, err = events.NewWorker(s.runSync)
	}
	if err != nil {
		s.phase = loopClosed
		events.Close()
		return err
	}

	monitor.replayed.Store(true)
	respServer.SetLocalNode(s)
	if stored := s.node.GetDefinition(); stored != nil {
		respServer.SetDefinition(stored)
		respServer.NoteRestart()
		endDefinitionWait()
	}
	startRouting := sync.OnceFunc(respServer.StartRouting)
	s.repeatEvent(node.TickInterval, func() {
		s.metas.tick()
		for _, peer := range respServer.ListSilentNodes() {
			s.node.WatchPrimary(peer)
		}
		if s.node.HasLease() && !s.node.DefersMaintenance() { // Further subscribers would slow a mass recovery and its third copies.
			startRouting()
		}
		s.node.Tick()
		s.updateBatchInterval()
	})
	s.postEvent(func() {}) // The first iteration flushes what Start has produced.
	go s.runLoop()
	go func() { s.exitOnError(s.endpoint.Serve(options.Listener, s.serveConn)) }()
	go func() {
		_ = sleep.ForDuration(definitionWait, definitionTimeout)
		if options.ClusterClientListener != nil {
			go func() { s.exitOnError(respServer.ServeClusterClients(options.ClusterClientListener)) }()
		}
		s.exitOnError(respServer.Serve(options.ClientListener))
	}()

	select {
	case err = <-s.exitSignal:
	case <-ctx.Done():
		// RESP stops second, so that peers see the node leave at once, and its own clients are still answered.
		s.run(s.node.Stop)
		err = <-s.exitSignal
		respServer.Close()
	}
	s.run(s.startDraining)
	stopRunning()
	return cmp.Or(err, s.close(options.Listener))
}

// startDraining ends the node's events and its connections. The loop outlasts them, so that the last responses are written.
func (s *nodeServer) startDraining() {
	s.phase = loopDraining
	for _, other := range s.peers {
		other.close()
	}
	for _, conn := range s.clients {
		conn.CloseAfterFlush(closeTimeout)
	}
	s.poller.RunAfter(closeTimeout, func() { s.phase = loopClosed })
}

// close closes listener, and the node's files if its background work ends in time.
func (s *nodeServer) close(listener net.Listener) error {
	err := listener.Close()
	idle := make(chan struct{})
	go func() {
		s.work.Wait()
		close(idle)
	}()
	select {
	case <-idle:
		return cmp.Or(err, s.node.Close())
	case <-time.After(closeTimeout):
		return err // A compaction is still running. Its output is in no manifest.
	}
}
