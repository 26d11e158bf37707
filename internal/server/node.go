package server

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// closeTimeout bounds how long a stopping node waits for its last messages and its background work.
	closeTimeout = 500 * time.Millisecond
)

// NodeOptions configures a storage node.
type NodeOptions struct {
	Process
	// ClientListener accepts RESP connections.
	ClientListener net.Listener
	// SharedMemoryDirectory holds the log's high-water mark. It must be on tmpfs.
	SharedMemoryDirectory string
	TrustFsync            bool
	// PrefersLatency turns cycles off. That saves a request up to three of them, and is off by default because it doubles the
	// CPU time. It suits spare cores and clients that wait for each reply (journal/cycle-period.md).
	PrefersLatency bool
}

// peer is the outbound connections to one node.
type peer struct {
	address wire.NodeAddress
	live    *transport.Link
	bulk    *transport.BulkLink
}

// nodeServer implements node.Driver. Its loop guards node, peers and clients.
type nodeServer struct {
	processClock
	exitSignal
	loop         eventLoop
	node         *node.Node
	endpoint     *transport.Endpoint
	metas        *metaLinks
	counters     nodeCounters
	clientMemory *transport.MemoryPool

	peers map[model.NodeID]*peer
	// definition is nil until the run is registered.
	definition *model.Definition
	clients    map[uint64]*transport.Conn
	lastClient uint64

	cycle cycleState
	work  sync.WaitGroup
}

// RunNode runs a storage node until ctx ends, and then stops it cleanly. It returns an error when the node
// goes out of service.
func RunNode(ctx context.Context, options NodeOptions) error {
	cluster := options.Cluster
	id, found := cluster.FindNode(options.Name)
	if !found {
		return fmt.Errorf("the cluster file has no node %q", options.Name)
	}
	mark, err := OpenMark(options.SharedMemoryDirectory, false)
	if err != nil {
		return fmt.Errorf("open the shared memory mark: %w", err)
	}
	defer mark.Close()
	address, run := cluster.Nodes[id].GetAddress(id), model.RunID(newRandomID())
	if err := mark.bindAddress(options.SharedMemoryDirectory, run, address.Address); err != nil {
		return err
	}
	poller, err := transport.NewPoller()
	if err != nil {
		return err
	}
	raiseTimerSlack()
	go reserveDescriptors()
	go adaptGCPercent(ctx, computeNodeGCPercent)
	s := &nodeServer{
		processClock: options.newClock(), endpoint: options.newEndpoint(),
		peers: make(map[model.NodeID]*peer), clients: make(map[uint64]*transport.Conn),
		cycle:      cycleState{poller: poller, parallelism: newParallelism(), syncRequests: make(chan struct{}, 1)},
		exitSignal: make(exitSignal, 1), clientMemory: transport.NewMemoryPool(clientMemorySize),
	}
	s.cycle.budget.isUnlimited = options.PrefersLatency
	budget := options.getBudget()
	s.endpoint.DialQuotas, s.endpoint.LiveTraffic, s.endpoint.Poller = budget.newDialQuotas(), &transport.TrafficCounter{}, poller
	// The poller outlasts the node, so that the last responses are written.
	polling, stopPolling := context.WithCancel(context.Background())
	defer time.AfterFunc(closeTimeout, stopPolling)
	go s.runCycles(polling)
	go s.cycle.parallelism.applyThreadCounts(polling)
	running, stopRunning := context.WithCancel(context.Background())
	defer stopRunning()
	s.metas = newMetaLinks(s, cluster.Metas)
	monitor := options.startMonitor(s, &s.loop, s.exitOnError)
	defer monitor.stop()

	respServer := options.newRESPServer(s.endpoint)

	// The connections to the metadata service open while the log is replayed. Their events wait for the loop.
	s.loop.mutex.Lock()
	s.metas.start(running)
	syncLimiter := rate.NewLimiter(rate.Limit(cluster.Settings.SyncRate), syncBurst)
	logDifferences := sync.OnceFunc(func() {
		for _, difference := range cluster.DescribeDifferences(config.ListSettings(s.definition.Recovery, s.definition.Settings)) {
			options.Logger.Warn("the stored setting applies", "difference", difference)
		}
	})
	s.node, err = node.Start(s, node.Options{
		ClusterID: cluster.ID, PartitionCount: cluster.Partitions, Settings: cluster.Settings, FS: options.FS, Mark: mark,
		Address: address, NewRun: run, TrustFsync: options.TrustFsync, Logger: options.Logger,
		TableFileCount: budget.TableFileCount, StartThreadCount: runtime.GOMAXPROCS(0), TakeLiveByteCounts: s.endpoint.LiveTraffic.TakeByteCounts, Zone: cluster.Nodes[id].Zone,
		Archive: newArchiveAccess(running, budget.ArchiveCount),
		OnDefinition: func(definition *model.Definition) {
			settings := &definition.Settings
			s.definition = definition
			logDifferences()
			respServer.SetLease(settings.Lease)
			respServer.SetReturnedSizeLimits(definition.HasVersion(model.ReturnedSizeLimitVersion))
			if nodeCount := len(definition.NodeNames); nodeCount > budget.NodeCount {
				options.Logger.Error("the cluster has outgrown the file descriptor budget: update the cluster file, and restart",
					"nodes", nodeCount, "budgeted_nodes", budget.NodeCount)
			}
			syncLimiter.SetLimit(rate.Limit(settings.SyncRate))
		},
	})
	s.loop.flush, s.loop.stopped = s.flushEvents, err != nil
	s.loop.mutex.Unlock()
	if err != nil {
		return err
	}

	monitor.replayed.Store(true)
	s.work.Go(func() { s.runSyncs(running, syncLimiter) })
	startRouting := sync.OnceFunc(respServer.StartRouting)
	go s.loop.runTicks(running, node.TickInterval, func() {
		s.metas.tick()
		for _, peer := range respServer.ListSilentNodes() {
			s.node.WatchPeer(peer)
		}
		if s.node.HasLease() && !s.node.IsDeferring() { // Further subscribers would slow a mass recovery.
			startRouting()
		}
		s.node.Tick()
	})
	go func() { s.exitOnError(s.endpoint.Serve(options.Listener, s.serveConn)) }()
	go func() { s.exitOnError(respServer.Serve(options.ClientListener)) }()

	select {
	case err = <-s.exitSignal:
	case <-ctx.Done():
		// RESP stops second, so that peers see the node leave at once, and its own clients are still answered.
		s.loop.run(s.node.Stop)
		err = <-s.exitSignal
		respServer.Close()
	}
	s.loop.stop()
	stopRunning()
	return cmp.Or(err, s.close(options.Listener))
}

// close ends the connections, and closes the node's files if its background work ends in time.
func (s *nodeServer) close(listener net.Listener) error {
	err := listener.Close()
	for _, other := range s.peers {
		other.close()
	}
	for _, conn := range s.clients {
		conn.CloseAfterFlush(closeTimeout)
	}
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

func (s *nodeServer) Go(work, done func()) {
	s.work.Go(func() {
		work()
		s.loop.run(done)
	})
	// The goroutine that is woken last runs first, so the threads are restored before work can occupy the only one.
	if s.cycle.parallelism.isSerial.Load() && s.node.IsWritingLargeFiles() {
		s.cycle.parallelism.setSerial(false)
	}
}

func (s *nodeServer) RunAfter(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { s.loop.run(callback) })
}

func (p *peer) close() {
	if p.live != nil {
		p.live.Close()
	}
	if p.bulk != nil {
		p.bulk.Close()
	}
}

func (s *nodeServer) SetPeer(address wire.NodeAddress) {
	if known := s.peers[address.Node]; known != nil {
		if known.address == address {
			return
		}
		if known.close(); known.live != nil {
			s.cycle.budget.peerCount--
		}
	}
	s.peers[address.Node] = &peer{address: address}
}

func (s *nodeServer) SendLive(to model.NodeID, message wire.Message) {
	target := s.peers[to]
	if target == nil {
		return
	}
	if target.live == nil {
		s.cycle.budget.peerCount++
		target.live = s.endpoint.NewLink(target.address.Name, target.address.Address, transport.ChannelLive, func() {
			s.loop.run(func() {
				if s.peers[to] == target {
					s.node.HandlePeerFailure(to)
				}
			})
		})
	}
	s.cycle.budget.chargePacket(s.Now())
	target.live.Send(message)
}

func (s *nodeServer) SendBulk(to model.NodeID, message wire.Message) {
	target := s.peers[to]
	if target == nil {
		return
	}
	if target.bulk == nil {
		target.bulk = s.endpoint.NewBulkLink(target.address.Name, target.address.Address)
	}
	target.bulk.Send(message)
}

func (s *nodeServer) SendMeta(message wire.Message) { s.metas.send(message) }

func (s *nodeServer) SendClient(connection uint64, message wire.Message) {
	s.counters.countResponses(message)
	if conn := s.clients[connection]; conn != nil {
		conn.Send(message)
	}
}

func (s *nodeServer) IsCongested(connection uint64) bool {
	conn := s.clients[connection]
	return conn != nil && conn.IsCongested()
}

func (s *nodeServer) serveConn(raw net.Conn, peerName string, channel transport.Channel) {
	conn := transport.NewConn(raw)
	defer conn.Close()
	switch channel {
	case transport.ChannelClient:
		s.serveClient(conn)
	case transport.ChannelLive, transport.ChannelBulk:
		var from model.NodeID
		var known bool
		receive := conn.Receive
		if channel == transport.ChannelBulk {
			receive = conn.ReceiveBulk
		}
		receiveMessages(receive, &s.loop, func(message wire.Message) {
			if !known { // The definition that names the peer may arrive after its connection.
				from, known = s.definition.FindNode(peerName)
			}
			if known {
				s.node.HandlePeerMessage(from, message)
			}
		})
	}
}

func (s *nodeServer) serveClient(conn *transport.Conn) {
	s.clientMemory.AddConn(conn)
	var id uint64
	s.loop.run(func() {
		s.lastClient++
		id, s.clients[s.lastClient] = s.lastClient, conn
	})
	receiveMessages(conn.Receive, &s.loop, func(message wire.Message) {
		if batch, isBatch := message.(*wire.RequestBatch); isBatch {
			s.node.HandleRequests(id, batch)
		}
	})
	s.loop.run(func() { delete(s.clients, id) })
}

// receiveMessages runs handle on loop for each message, until receive fails.
func receiveMessages(receive func() (wire.Message, error), loop *eventLoop, handle func(wire.Message)) {
	for {
		message, err := receive()
		if err != nil {
			return
		}
		loop.run(func() { handle(message) })
	}
}
