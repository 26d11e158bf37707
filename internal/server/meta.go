package server

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/meta/consensus"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/discovery"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	routingKeepaliveInterval = 500 * time.Millisecond
	// firstLeaderDelay is the time in which a follower learns whether the nodes contradict its first leader.
	firstLeaderDelay     = 1500 * time.Millisecond
	clientExpiryInterval = time.Second
)

// MetaOptions configures a metadata member.
type MetaOptions struct {
	Process
	// AdminListener accepts operator requests.
	AdminListener net.Listener
	// Restored declares that the data directory is an old image.
	Restored bool
}

// metaServer implements meta.Driver and consensus.StateMachine. Its loop guards every field after it.
type metaServer struct {
	processClock
	// firstOwnIndex is the result of meta.Service.GetFirstOwnIndex at the last tick.
	firstOwnIndex atomic.Uint64

	exitSignal
	cluster *config.Cluster
	name    string
	logger  *slog.Logger
	keeper  *credentialKeeper
	// directory holds the list that this member has published.
	directory    *discovery.Directory
	clientMemory *transport.MemoryPool
	// leaderlessSince is the last reading of Now at which the member knew a leader, or was reading its disk.
	leaderlessSince atomic.Int64
	contacts        nodeContacts

	loop    eventLoop
	member  *consensus.Member
	service *meta.Service
	// metas is the applied configuration.
	metas []config.Meta
	// replacingList is nil unless other members have replaced this one, and run.
	replacingList *model.MemberList
	// term is nonzero while this member leads.
	term uint64
	// firstLeaderAt is when this process first knew a leader, or 0.
	firstLeaderAt time.Duration
	// lastSubmitted is closed once member has the newest proposal. It is nil before the first.
	lastSubmitted chan struct{}
	// nodeConns is indexed by meta.Connection.ID.
	nodeConns      map[uint64]*transport.Conn
	lastConnection uint64
	subscribers    routeSubscribers[*transport.Conn]
	// redirected holds the routing connections that get the routes once this member leads.
	redirected map[*transport.Conn]wire.RoutingRequest
	// listSubscribers holds the routing connections that have asked for member lists.
	listSubscribers map[*transport.Conn]struct{}
}

// RunMeta runs a metadata member until ctx ends or its disk fails.
func RunMeta(ctx context.Context, options MetaOptions) error {
	cluster, endpoint := options.Cluster, options.newEndpoint()
	go adaptGCPercent(ctx, func(liveBytes, _ uint64) int { return computeGCPercent(liveBytes) })
	s := &metaServer{
		processClock: options.newClock(), cluster: cluster, name: options.Name, logger: options.Logger, exitSignal: make(exitSignal, 1),
		nodeConns: make(map[uint64]*transport.Conn), listSubscribers: make(map[*transport.Conn]struct{}),
		redirected:   make(map[*transport.Conn]wire.RoutingRequest),
		clientMemory: transport.NewMemoryPool(clientMemorySize),
	}
	s.contacts.heardAt = make(map[string]time.Duration)
	s.service = meta.NewService(s, cluster, options.Logger)
	s.subscribers.setSource(s.service)
	s.service.SetMemberSoftware(options.Name, model.GetSoftware())
	if options.Credential != nil {
		s.service.SetCertificateExpiry(options.Name, options.Credential.GetExpiryTime())
	}
	endpoint.OnDial = func(name string, software model.Software) {
		go s.loop.run(func() { s.service.SetMemberSoftware(name, software) })
	}
	s.loop.flush = s.service.Flush
	monitor := options.startMonitor(s, &s.loop, s.exitOnError)
	defer monitor.stop()
	s.keeper, s.directory = monitor.keeper, options.directory

	raftListener := newConnListener(options.Listener.Addr())
	ownIndex, _ := cluster.FindMeta(options.Name)
	raftConfig := consensus.Config{
		ClusterID: cluster.ID, Name: options.Name, Address: cluster.Metas[ownIndex].Address, Locations: cluster.Metas, FS: options.FS, GetWallTime: s.GetWallTime,
		Listener: raftListener, Restored: options.Restored, Logger: options.Logger, CountClients: s.contacts.getCount,
		GetTrustedTime: s.encodeTrustedTime, GetFirstOwnIndex: s.firstOwnIndex.Load, IsRebuild: metastate.IsRebuildCommand,
		DecodeStamp: metastate.DecodeStamp, DecodeLeaderships: metastate.DecodeLeaderships,
		Dial: func(ctx context.Context, name, address string) (net.Conn, error) {
			return endpoint.Dial(ctx, name, address, transport.ChannelRaft)
		},
	}
	for _, member := range cluster.ListVoters() {
		raftConfig.Members = append(raftConfig.Members, member.Name)
	}
	var err error
	s.loop.run(func() {
		if s.member, err = consensus.Start(raftConfig, s); err == nil {
			s.updateMemberList()
		}
	})
	if err != nil {
		return err
	}

	monitor.replayed.Store(true)
	s.leaderlessSince.Store(int64(s.Now()))
	running, stopRunning := context.WithCancel(ctx)
	defer stopRunning()
	go s.loop.runTicks(running, meta.TickInterval, func() {
		if s.firstLeaderAt == 0 && s.member.GetLeader() != "" {
			s.firstLeaderAt = s.Now()
		}
		s.observeMembers()
		s.firstOwnIndex.Store(s.service.GetFirstOwnIndex())
		s.service.Tick()
	})
	go s.loop.runTicks(running, reachCheckInterval, func() { s.contacts.updateCount(s.Now()) })
	go s.watchReach(running)
	go s.pollOwnIndex(running)
	go s.watchReplacement(running, discovery.NewDirectory(cluster, options.Credential))
	go s.loop.runTicks(running, memberListInterval, s.updateMemberList)
	go s.directory.FollowEndpoints(running, func(ctx context.Context, member config.Meta) { s.pollMemberClock(ctx, member.Name) })
	go s.loop.runTicks(running, routingKeepaliveInterval, func() {
		s.PublishRoutes(s.service.NewRoutingReply())
	})
	if options.Credential != nil {
		go s.watchCertificate(running, options.Credential)
		go s.loop.runTicks(running, clientExpiryInterval, func() {
			s.service.SetClientExpiries(options.Credential.ListPeerExpiries(credentials.RoleClient))
		})
	}
	stopAdmin := options.serveHTTP(options.AdminListener, s.newAdminHandler(), s.exitOnError)
	go func() {
		s.exitOnError(endpoint.Serve(options.Listener, func(conn net.Conn, peerName string, channel transport.Channel) {
			if secured, isTLS := conn.(credentials.Conn); isTLS && peerName != "" && channel != transport.ChannelRouting {
				go s.loop.run(func() { s.service.SetCertificateExpiry(peerName, secured.GetPeerExpiryTime()) })
			}
			switch channel {
			case transport.ChannelRaft:
				raftListener.deliver(conn)
			case transport.ChannelMeta:
				s.serveNode(transport.NewConn(conn), peerName, options.Credential)
			case transport.ChannelRouting:
				s.serveSubscriber(transport.NewConn(conn))
			default:
				_ = conn.Close()
			}
		}))
	}()

	select {
	case err = <-s.exitSignal:
	case <-s.member.Done():
	case <-ctx.Done():
	}
	return cmp.Or(err, s.member.Stop(), stopAdmin(), options.Listener.Close())
}

func (s *metaServer) Apply(revision model.Revision, command []byte) {
	s.loop.run(func() {
		if err := s.service.Apply(revision, command); err != nil {
			s.loop.stopped, s.loop.flush = true, func() {}
			s.exitOnError(err)
		}
		s.updateMember()
	})
}

// updateMember tells the Raft member what it needs to know of the applied state.
func (s *metaServer) updateMember() {
	state := s.service.GetState()
	s.member.SetRebuildEntry(state.GetRebuildEntry())
	s.member.SetCommitBarrier(state.Roster == nil)
}

func (s *metaServer) Snapshot() func(io.Writer) error {
	var encode func() []byte
	s.loop.run(func() { encode = s.service.Snapshot() })
	return func(writer io.Writer) error {
		if encode == nil {
			return fmt.Errorf("member %s has failed to apply a command", s.name)
		}
		_, err := writer.Write(encode())
		return err
	}
}

func (s *metaServer) Restore(reader io.Reader) error {
	var data bytes.Buffer
	_, err := io.Copy(&data, reader)
	if err == nil {
		s.loop.run(func() {
			err = s.service.Restore(data.Bytes())
			s.updateMember()
		})
	}
	return err
}

func (s *metaServer) BecomeLeader(term uint64) {
	s.loop.run(func() {
		s.updateMemberList() // The first answers must not wait for its period.
		s.service.BecomeLeader(term, newRandomID())
		s.announceTerm(term)
	})
}

func (s *metaServer) BecomeFollower() {
	s.loop.run(func() {
		s.service.BecomeFollower()
		s.announceTerm(0)
	})
}

func (s *metaServer) announceTerm(term uint64) {
	s.term = term
	if err := s.checkReplacement(); err != nil {
		s.logger.Warn("this member is not in service", "cause", err)
	}
	for _, conn := range s.nodeConns {
		conn.Send(s.newAnnouncement())
	}
	if s.getAnnouncedTerm() != 0 {
		for conn, request := range s.redirected {
			s.addSubscriber(conn, request)
		}
		return
	}
	for conn, request := range s.subscribers.listRequests() {
		if request.LeaderOnly {
			s.redirectSubscriber(conn, request)
		}
	}
}

// getOtherLeader returns the name of the member that leads, if that is known to be another one.
func (s *metaServer) getOtherLeader() string {
	if leader := s.member.GetLeader(); leader != s.name {
		return leader
	}
	return ""
}

func (s *metaServer) Propose(term uint64, encode func() []byte) {
	previous, submitted := s.lastSubmitted, make(chan struct{})
	s.lastSubmitted = submitted
	go func() {
		defer close(submitted)
		command := encode()
		if previous != nil {
			<-previous
		}
		s.member.Propose(term, command)
	}()
}

func (s *metaServer) Go(work, done func()) {
	go func() {
		work()
		s.loop.run(done)
	}()
}

func (s *metaServer) ConfirmLeadership(term uint64, done func(bool)) {
	go func() {
		confirmed := s.member.ConfirmLeadership(term)
		s.loop.run(func() { done(confirmed) })
	}()
}

func (s *metaServer) SendNode(connection uint64, message wire.Message) {
	if conn := s.nodeConns[connection]; conn != nil {
		conn.SendImmutable(message)
	}
}

func (s *metaServer) PublishRoutes(reply *wire.RoutingReply) { s.subscribers.publishReply(reply) }

func (s *metaServer) serveNode(conn *transport.Conn, peerName string, credential *credentials.Credential) {
	connection, contact := meta.Connection{Name: peerName}, &nodeContact{name: peerName}
	// An emptied member stores a node's revocations before it takes the node's evidence. maintainCredential reports a failure.
	storeRevocations := func() { _ = s.keeper.storeRevocations() }
	receive := exchangeRevocations(credential, credentials.Identity{Role: credentials.RoleNode, Name: peerName}, conn, storeRevocations)
	s.loop.run(func() {
		s.lastConnection++
		connection.ID, s.nodeConns[s.lastConnection] = s.lastConnection, conn
		s.sendMemberList(conn, nil)
		conn.Send(s.newAnnouncement())
	})
	receiveMessages(receive, &s.loop, func(message wire.Message) {
		if probe, isProbe := message.(*wire.Redirect); isProbe && probe.Term == wire.StartingTerm {
			s.service.NoteStartReport(peerName, s.Now())
			return
		}
		if s.contacts.noteMessage(contact, message, s.Now()) {
			conn.Send(s.newAnnouncement())
		}
		if _, isProbe := message.(*wire.Redirect); isProbe {
			return
		}
		if leader := s.service.GetLeader(); leader != nil {
			leader.HandleNodeMessage(connection, message)
		}
	})
	s.loop.run(func() {
		delete(s.nodeConns, connection.ID)
		if leader := s.service.GetLeader(); leader != nil {
			leader.HandleDisconnect(connection)
		}
	})
}

func (s *metaServer) serveSubscriber(conn *transport.Conn) {
	s.clientMemory.AddConn(conn)
	receiveMessages(conn.Receive, &s.loop, func(message wire.Message) {
		request, isRequest := message.(*wire.RoutingRequest)
		switch known, isList := message.(*model.MemberList); {
		case isList:
			s.listSubscribers[conn] = struct{}{}
			s.sendMemberList(conn, known)
		case !isRequest:
			conn.Close()
		case request.LeaderOnly && s.getAnnouncedTerm() == 0:
			s.redirectSubscriber(conn, *request)
		default:
			s.addSubscriber(conn, *request)
		}
	})
	s.loop.run(func() {
		s.subscribers.removeConn(conn)
		delete(s.redirected, conn)
		delete(s.listSubscribers, conn)
	})
}

func (s *metaServer) addSubscriber(conn *transport.Conn, request wire.RoutingRequest) {
	delete(s.redirected, conn)
	s.subscribers.addConn(conn, request)
}

func (s *metaServer) redirectSubscriber(conn *transport.Conn, request wire.RoutingRequest) {
	s.subscribers.removeConn(conn)
	s.redirected[conn] = request
	// A client replaces its cached routes with those of a follower that names a leader. They may be from a restored disk.
	redirect := &wire.Redirect{}
	if s.firstLeaderAt != 0 && s.Now()-s.firstLeaderAt >= firstLeaderDelay {
		redirect.Leader = s.getOtherLeader()
	}
	conn.Send(redirect)
}
