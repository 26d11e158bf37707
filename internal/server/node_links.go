package server

import (
	"net"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// peer is the links to one node.
type peer struct {
	address wire.NodeAddress
	live    *transport.PeerLink
	bulk    *transport.BulkLink
}

func (p *peer) close() {
	p.live.Close()
	if p.bulk != nil {
		p.bulk.Close()
	}
}

func (s *nodeServer) SetPeer(address wire.NodeAddress) {
	if known := s.peers[address.Node]; known != nil {
		if known.address.Run == address.Run && known.address.Address == address.Address {
			return // The peer would take the close of a shared connection for a failure.
		}
		known.close()
	}
	added := &peer{address: address}
	added.live = s.endpoint.NewPeerLink(transport.PeerLinkOptions{
		PeerName: address.Name, PeerAddress: address.Address, PeerRun: address.Run, OwnRun: s.ownRun,
		HandleMessage: s.newPeerHandler(address.Name),
		OnFailure: s.guardEvent(func() {
			if s.peers[address.Node] == added {
				s.node.HandlePeerFailure(address.Node)
			}
		}),
	})
	s.peers[address.Node] = added
}

func (s *nodeServer) SendLive(to model.NodeID, message wire.Message) {
	target := s.peers[to]
	if target == nil {
		return
	}
	if s.definition.HasVersion(model.DuplexLinkVersion) {
		target.live.EnableDuplex()
	}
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
	conn, isServed := transport.NewConn(raw), false
	switch channel {
	case transport.ChannelClient:
		limits := credentials.GetPeerLimits(raw)
		isServed = s.poller.Post(func() { s.serveClient(conn, limits) })
	case transport.ChannelLive:
		isServed = s.poller.Post(func() { s.servePeer(conn, peerName) })
	case transport.ChannelBulk:
		s.postMessages(conn.ReceiveBulk, s.newPeerHandler(peerName))
	}
	if !isServed {
		conn.Close()
	}
}

// servePeer serves a live connection that the node peerName has dialed.
func (s *nodeServer) servePeer(conn *transport.Conn, peerName string) {
	var link *transport.PeerLink
	handleMessage := s.newPeerHandler(peerName)
	s.endpoint.Loop.ServeConn(conn, func(message wire.Message) {
		control, isControl := message.(*wire.LinkControl)
		if !isControl {
			handleMessage(message)
			return
		}
		if from, isKnown := s.definition.FindNode(peerName); isKnown && s.peers[from] != nil {
			link = s.peers[from].live
		}
		transport.HandleLinkControl(link, conn, control)
	}, func() {
		if link != nil {
			link.HandleClose(conn)
		}
	})
}

func (s *nodeServer) newPeerHandler(peerName string) func(wire.Message) {
	var from model.NodeID
	var isKnown bool
	return func(message wire.Message) {
		if !isKnown { // The definition that names the peer may arrive after its connection.
			from, isKnown = s.definition.FindNode(peerName)
		}
		if isKnown && s.phase == loopServing {
			s.node.HandlePeerMessage(from, message)
		}
	}
}

func (s *nodeServer) serveClient(conn *transport.Conn, limits *credentials.Limits) {
	s.clientMemory.AddConn(conn)
	id := s.lastClient.Add(1)
	s.clients[id] = conn
	if limits != nil {
		s.clients[id] = &limitedConn{clientConn: conn, limits: limits, pendingScans: make(map[uint64]wire.Operation)}
	}
	s.endpoint.Loop.ServeConn(conn, func(message wire.Message) {
		if batch, isBatch := message.(*wire.RequestBatch); isBatch && s.phase == loopServing {
			if limits == nil || s.applyLimits(id, batch) {
				s.node.HandleRequests(id, batch)
			}
		} else if poll, isPoll := message.(*wire.FeedRequest); isPoll && s.phase == loopServing {
			s.node.HandleFeedRequest(id, poll)
		}
	}, func() {
		delete(s.clients, id)
		s.node.HandleClientClose(id)
	})
}
