package node

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/scrub"
)

// getTableVerifier returns the verifier that serves wire.VerifyTables.
func (n *Node) getTableVerifier() *scrub.Verifier {
	if n.tasks.tableVerifier == nil {
		n.tasks.tableVerifier = scrub.NewVerifier(n.env.Tables.Manager, func(partition model.PartitionID) *model.Manifest {
			return n.getOrEmptyReplica(partition).GetScrubManifest()
		})
	}
	return n.tasks.tableVerifier
}

// tickTableVerifier expires no result while the leader cannot repeat its requests.
func (n *Node) tickTableVerifier() {
	if n.HasLease() && !n.IsDeferring() {
		n.getTableVerifier().AddIdleTime(TickInterval)
	}
}

// addTableVerification completes the evidence of r for a loss report.
func (n *Node) addTableVerification(evidence *model.Evidence, r *replica.Replica) {
	evidence.Tables = n.getTableVerifier().GetProgress(r.GetPartition())
}

// mayServeTables reports whether reads use the tables of r, or may after a recovery. Any other copy may be stale, and no peer
// keeps the tables of a stale manifest.
func (n *Node) mayServeTables(r *replica.Replica) bool {
	member := model.Member{Node: n.env.Node, Generation: n.identity.current.Generation}
	return r.GetRole() != model.RoleNone || n.getTableVerifier().IsRequested(r.GetPartition()) ||
		r.GetRecord() != nil && slices.Contains(r.GetRecord().WriteSet, member)
}
