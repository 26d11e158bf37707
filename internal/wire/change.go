package wire

import "github.com/pinecrest-freight/salvor/internal/model"

//msgp:vartuple ChangeRequest

// ChangeKind is the kind of a ChangeRequest.
type ChangeKind uint8

// Change kinds.
const (
	// ChangeAssembled reports that the sender durably holds the sealed position of the grant Since.
	ChangeAssembled ChangeKind = iota + 1
	// ChangePromote asks to add the learner Node, granted at Since, to the write set.
	ChangePromote
	// ChangeDrop asks to exclude the unresponsive backup or learner Node, granted at Since.
	ChangeDrop
	// ChangeLimit asks for the decree limit Decree.
	ChangeLimit
	// ChangeNoRole reports that the sender cannot hold the role that the record grants it.
	ChangeNoRole
	// ChangeDeleted reports that the sender has deleted its retired copy.
	ChangeDeleted
	// ChangeLostBlocks reports that the sender needs a table block that no reachable copy supplies.
	ChangeLostBlocks
	_ // Unused.
	// ChangeVerified reports that the sender has found its whole copy intact on its device, for the Record.Verification Since.
	ChangeVerified
	// ChangeDeletion asks to store Deletion.
	ChangeDeletion
	// ChangeApprovalEnded asks to remove Deletion.Blocks, which are no longer lost, from Record.AcceptedBlocks.
	ChangeApprovalEnded
)

// ChangeRequest is a replica's request about its record. The leader keeps it until the record reflects it. It may defer a
// ChangeLimit in a Heartbeat with a Sequence.
type ChangeRequest struct {
	Partition model.PartitionID
	Kind      ChangeKind
	// Ballot is the ballot of the record that the request refers to.
	Ballot   model.Ballot
	Node     model.NodeID
	Since    model.Epoch
	Decree   model.Decree
	Deletion *model.Deletion
	// LimitRevision is nonzero for a ChangeLimit that may lower the limit. The sender assigns no decree above Decree while
	// its record has this revision index.
	LimitRevision uint64
	// Page is the first page of Deletion.Paged that the record does not count, or nil.
	Page *model.KeySetPage
	// IsExpired and HasRepairedBlock hold the positions of fields that cluster version 5 has sent. They are ignored.
	IsExpired, HasRepairedBlock bool
}

// IsLaterDeletionStep reports whether r follows earlier. Both are requests of one primary with ChangeDeletion.
func (r *ChangeRequest) IsLaterDeletionStep(earlier *ChangeRequest) bool {
	if r.Deletion.Sequence != earlier.Deletion.Sequence {
		return r.Deletion.Sequence > earlier.Deletion.Sequence
	}
	return earlier.Page != nil && (r.Page == nil || r.Page.Index > earlier.Page.Index)
}
