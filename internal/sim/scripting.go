package sim

import "github.com/pinecrest-freight/salvor/internal/proto"

// HasLease reports whether the node runs and its lease is valid by its own clock.
func (n *Node) HasLease() bool { return n.run != nil && n.run.node.HasLease() }

// SendToLeader sends message on the running node's connection to the metadata leader. A script uses it to
// deliver a message late that its Filter has dropped.
func (n *Node) SendToLeader(message proto.Message) { n.run.SendMeta(message) }

// DisconnectFromLeader resets the running node's connection to the metadata leader, which notices at once.
func (n *Node) DisconnectFromLeader() { n.run.reconnect() }
