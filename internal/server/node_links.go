package server

import (
	"net"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// peer is the outbound connections to one node. Invariant: probes travel on a connection that their sender has dialed, so
// the peers of every node test its listening port continuously. Its clients depend on that port, and cannot report its loss.
type peer struct {
	address wire.NodeAddress
	live    *transport.Link
	bulk    *transport.BulkLink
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
		known.close()
	}
	s.peers[address.Node] = &peer{address: address}
}

func (s *nodeServer) SendLive(to model.NodeID, message wire.Message) {
	target := s.peers[to]
	if target == nil {
		return
	}
	if target.live == nil {
		target.live = s.endpoint.NewLink(target.address.Name, target.address.Address, transport.ChannelLive, func() {
			s.postEvent(func() {
				if s.peers[to] == target {
					s.node.HandlePeerFailure(to)
				}
			})
		})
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
		isServed = s.poller.Post(func() { s.endpoint.Loop.ServeConn(conn, s.newPeerHandler(peerName), func() {}) })
	case transport.ChannelBulk:
		s.postMessages(conn.ReceiveBulk, s.newPeerHandler(peerName))
	}
	if !isServed {
		conn.Close()
	}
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
