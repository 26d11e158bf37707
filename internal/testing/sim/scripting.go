package sim

import "github.com/pinecrest-freight/salvor/internal/wire"

// HasLease reports whether the node runs and its lease is valid by its own clock.
func (n *Node) HasLease() bool { return n.run != nil && n.run.node.HasLease() }

// SendToLeader sends message on the running node's connection to the metadata leader. A script uses it to
// deliver a message late that its Filter has dropped.
func (n *Node) SendToLeader(message wire.Message) { n.run.SendMeta(message) }

// DisconnectFromLeader resets the running node's connection to the metadata leader, which notices at once.
func (n *Node) DisconnectFromLeader() { n.run.reconnect() }

// ReportRefusals delivers a client's counts of the writes that it has refused by itself.
func (n *Node) ReportRefusals(refusals ...wire.Refusals) {
	n.run.handle(func() { n.run.node.HandleRequests(0, &wire.RequestBatch{Refusals: refusals}) })
}

// ReceiveFromLeader makes the running node handle message at once, as if the metadata leader had sent it.
func (n *Node) ReceiveFromLeader(message wire.Message) { n.run.node.HandleMetaMessage(message) }

// ReportOverdueForward tells the node's run that primary has not answered a request that it has forwarded.
func (n *Node) ReportOverdueForward(primary *Node) { n.run.node.WatchPrimary(primary.ID) }
