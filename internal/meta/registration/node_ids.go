package registration

import (
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A forced rebuild numbers the nodes that no heard definition has in the order of the cluster file. Their records, and the log that a
// repetition proves, use the order in which they joined. So such a node gets the ID of its own disk back, while both IDs are unused.

// restoreNodeID reports whether request, of the node with the ID node, must be repeated after an exchange of IDs. It proposes that exchange.
func (r *Registrar) restoreNodeID(node model.NodeID, request *wire.Register) (isPending bool) {
	if slices.ContainsFunc(r.proposals.ListPendingCommands(), func(command *metastate.Command) bool { return slices.Contains(command.SwappedNodes, node) }) {
		return true
	}
	own := request.Address.Node
	isUnused := func(id model.NodeID) bool {
		return r.GetNodeName(id) != "" && r.State.HasPresumedID(id) && r.nodes.GetSession(id).GetRegisteringConnection() == 0
	}
	// A node that has restored its ID keeps it, although a disk of another branch may have the same.
	if own == node || request.Origin == 0 || r.hasRestoredID[own] || !isUnused(node) || !isUnused(own) {
		return false
	}
	r.hasRestoredID[own] = r.definitions.SwapNodes(node, own)
	return true
}
