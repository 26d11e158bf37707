package node

import (
	"sync/atomic"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// rackSurvey compares the racks of the nodes whose addresses the run has received with its own.
type rackSurvey struct {
	hasOtherRack bool
	// isOnlyRack is false until the first addresses. Workers read it.
	isOnlyRack atomic.Bool
}

func (s *rackSurvey) noteAddresses(addresses []wire.NodeAddress, ownRack string) {
	for _, address := range addresses {
		s.hasOtherRack = s.hasOtherRack || address.Name != "" && address.Rack != ownRack
	}
	if len(addresses) > 0 {
		s.isOnlyRack.Store(!s.hasOtherRack)
	}
}

// openOwnStore returns the store that receives the uploads of the named cluster.
func (n *Node) openOwnStore(url model.ArchiveURL, cluster string) archive.Store {
	store := n.options.Archive.OpenStore(url)
	if !url.IsDirectory() {
		return store
	}
	return archive.GuardMount(store, cluster, archive.MountOwner{Node: n.env.Node, Rack: n.options.Address.Rack, IsOnlyRack: n.archive.racks.isOnlyRack.Load})
}

// runNonceTask answers a wire.TaskPutNonce or a wire.TaskFindNonce.
func (n *Node) runNonceTask(request *wire.Task, done func(wire.TaskReply, error)) {
	own, node := n.getOwnArchive(), n.env.Node
	var reply wire.TaskReply
	var err error
	n.driver.Go(func() {
		var isFound bool
		if own == nil {
			err = errNoArchive
		} else if request.Kind == wire.TaskPutNonce {
			reply.Contents, err = own.PutNonce(node, request.ID)
		} else if isFound, err = own.HasNonce(request.Name); isFound {
			reply.Contents = request.Name
		}
	}, func() { done(reply, err) })
}
