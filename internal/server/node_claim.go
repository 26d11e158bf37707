package server

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// checkNodeClaim returns a refusal if a Register or Heartbeat from the connection of peerName has the ID or
// the name of another node, and otherwise nil.
func (s *metaServer) checkNodeClaim(peerName string, message proto.Message) *proto.Registered {
	var claim proto.NodeAddress
	switch message := message.(type) {
	case *proto.Register:
		claim = message.Address
	case *proto.Heartbeat:
		claim = proto.NodeAddress{Node: message.Node, Run: message.Run, Name: peerName}
	default:
		return nil
	}
	switch owner := s.service.GetNodeName(claim.Node); {
	case claim.Name != peerName:
		return &proto.Registered{Run: claim.Run, Refusal: fmt.Sprintf("the connection belongs to %s, not %s", peerName, claim.Name)}
	case owner != "" && owner != peerName:
		return &proto.Registered{Run: claim.Run, Refusal: fmt.Sprintf("node %d of the cluster is %s, not %s", claim.Node, owner, peerName)}
	case owner == "":
		// The node was added after this member read its cluster file.
		for other := range proto.NodeID(max(len(s.cluster.Nodes), len(s.service.GetState().Nodes))) {
			if s.service.GetNodeName(other) == peerName {
				return &proto.Registered{
					Run: claim.Run, Refusal: fmt.Sprintf("%s is node %d of the cluster, not %d", peerName, other, claim.Node),
				}
			}
		}
	}
	return nil
}
