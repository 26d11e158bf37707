package server

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinecrest-freight/salvor/internal/config"
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/transport"
)

const (
	// closeTimeout bounds how long a stopping node waits for its last messages and its background work.
	closeTimeout = 500 * time.Millisecond
	// syncBurst is the number of group commits that a quiet node runs without a pause.
	syncBurst     = 16
	nodeGCPercent = 200
	// baseMemorySize is the heap allowed for buffers and pending requests.
	baseMemorySize = 256 << 20
)

// NodeOptions configures a storage node.
type NodeOptions struct {
	Process
	// ClientListener accepts RESP connections.
	ClientListener net.Listener
	// SharedMemoryDirectory holds the log's high-water mark. It must be on tmpfs.
	SharedMemoryDirectory string
	TrustFsync            bool
}

// peer is the outbound connections to one node.
type peer struct {
	address proto.NodeAddress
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

	peers map[proto.NodeID]*peer
	// definition is nil until the run is registered.
	definition *proto.Definition
	clients    map[uint64]*transport.Conn
	lastClient uint64

	syncRequests chan struct{}
	work         sync.WaitGroup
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
	go reserveDescriptors()
	debug.SetGCPercent(nodeGCPercent)
	s := &nodeServer{
		processClock: newProcessClock(), endpoint: options.newEndpoint(),
		peers: make(map[proto.NodeID]*peer), clients: make(map[uint64]*transport.Conn),
		syncRequests: make(chan struct{}, 1), exitSignal: make(exitSignal, 1), clientMemory: transport.NewMemoryPool(clientMemorySize),
	}
	budget := options.getBudget()
	s.endpoint.DialQuotas = budget.newDialQuotas()
	running, stopRunning := context.WithCancel(context.Background())
	defer stopRunning()
	s.metas = newMetaLinks(s, cluster.Metas)
	monitor := options.startMonitor(s, &s.loop, s.exitOnError)
	defer monitor.stop()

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
		Address: cluster.Nodes[id].GetAddress(id), NewRun: proto.RunID(newRandomID()), TrustFsync: options.TrustFsync, Logger: options.Logger,
		TableFileCount: budget.TableFileCount,
		OnDefinition: func(definition *proto.Definition) {
			settings := &definition.Settings
			s.definition = definition
			logDifferences()
			if nodeCount := len(definition.NodeNames); nodeCount > budget.NodeCount {
				options.Logger.Error("the cluster has outgrown the file descriptor budget: update the cluster file, and restart",
					"nodes", nodeCount, "budgeted_nodes", budget.NodeCount)
			}
			syncLimiter.SetLimit(rate.Limit(settings.SyncRate))
			// Collections are rare while memory is plentiful, and keep the heap near what the settings allow.
			debug.SetMemoryLimit(int64(4*settings.MemoryTableSize+settings.CacheSize) + baseMemorySize)
		},
	})
	s.loop.flush, s.loop.stopped = s.node.Flush, err != nil
	s.loop.mutex.Unlock()
	if err != nil {
		return err
	}

	monitor.replayed.Store(true)
	respServer := options.newRESPServer(s.endpoint)
	s.work.Go(func() { s.runSyncs(running, syncLimiter) })
	go s.loop.runTicks(running, node.TickInterval, func() {
		s.metas.tick()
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
}

func (s *nodeServer) RunAfter(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { s.loop.run(callback) })
}

func (s *nodeServer) RequestSync() {
	select {
	case s.syncRequests <- struct{}{}:
	default:
	}
}

// runSyncs paces the group commits. Unpaced, a node syncs as often as its disk allows at any load. A record
// is prepared by its second commit, so they run in pairs (journal/sync-pacing.md).
func (s *nodeServer) runSyncs(ctx context.Context, limiter *rate.Limiter) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.syncRequests:
		}
		for more := true; more; {
			time.Sleep(limiter.ReserveN(time.Now(), 2).Delay())
			if more = s.syncLog(); more {
				more = s.syncLog()
			}
		}
	}
}

// syncLog runs one group commit, and reports whether another has work.
func (s *nodeServer) syncLog() bool {
	start := time.Now()
	prepared, more, err := s.node.SyncLog()
	s.counters.countSync(start)
	s.loop.run(func() { s.node.HandleSynced(prepared, err) })
	return more
}

func (p *peer) close() {
	if p.live != nil {
		p.live.Close()
	}
	if p.bulk != nil {
		p.bulk.Close()
	}
}

func (s *nodeServer) SetPeer(address proto.NodeAddress) {
	if known := s.peers[address.Node]; known != nil {
		if known.address == address {
			return
		}
		known.close()
	}
	s.peers[address.Node] = &peer{address: address}
}

func (s *nodeServer) SendLive(to proto.NodeID, message proto.Message) {
	target := s.peers[to]
	if target == nil {
		return
	}
	if target.live == nil {
		target.live = s.endpoint.NewLink(target.address.Name, target.address.Address, transport.ChannelLive, func() {
			s.loop.run(func() {
				if s.peers[to] == target {
					s.node.HandlePeerFailure(to)
				}
			})
		})
	}
	target.live.Send(message)
}

func (s *nodeServer) SendBulk(to proto.NodeID, message proto.Message) {
	target := s.peers[to]
	if target == nil {
		return
	}
	if target.bulk == nil {
		target.bulk = s.endpoint.NewBulkLink(target.address.Name, target.address.Address)
	}
	target.bulk.Send(message)
}

func (s *nodeServer) SendMeta(message proto.Message) { s.metas.send(message) }

func (s *nodeServer) SendClient(connection uint64, message proto.Message) {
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
		var from proto.NodeID
		var known bool
		receive := conn.Receive
		if channel == transport.ChannelBulk {
			receive = conn.ReceiveBulk
		}
		receiveMessages(receive, &s.loop, func(message proto.Message) {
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
	receiveMessages(conn.Receive, &s.loop, func(message proto.Message) {
		if batch, isBatch := message.(*proto.RequestBatch); isBatch {
			s.node.HandleRequests(id, batch)
		}
	})
	s.loop.run(func() { delete(s.clients, id) })
}

// receiveMessages runs handle on loop for each message, until receive fails.
func receiveMessages(receive func() (proto.Message, error), loop *eventLoop, handle func(proto.Message)) {
	for {
		message, err := receive()
		if err != nil {
			return
		}
		loop.run(func() { handle(message) })
	}
}
