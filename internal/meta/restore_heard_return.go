package meta

import (
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A node that a rebuild has heard may miss its result, and serve under the replaced members' disks. Like an unheard one, it may
// then return with writes that follow an approval.

// needsApprovalCheck reports whether the disk of request must be compared with the approvals since the rebuild before it registers.
func (l *Leader) needsApprovalCheck(connection Connection, request *wire.Register) bool {
	node, unheard := request.Address.Node, &l.state.Unheard
	session := l.getSession(node)
	if request.Newest.Term > l.state.TermOffset || !request.Newest.IsAfter(unheard.GetHeardDisk(node).Newest) ||
		slices.Contains(unheard.Nodes, node) || session.hasReturnedUnheard || session.checkedDump == connection.ID {
		return false
	}
	return l.hasApprovalSinceRebuild()
}

// isOffsetFromRestore reports whether a restore, and no later rebuild, has set TermOffset.
func (l *Leader) isOffsetFromRestore() bool {
	source := l.state.Definition.GetRestoreSource()
	return source != nil && uint64(source.Fence/model.BallotsPerTerm) > l.state.TermOffset
}

// hasApprovalSinceRebuild reports whether an approval follows the last rebuild, and a record can store a contradiction of it.
func (l *Leader) hasApprovalSinceRebuild() bool {
	if l.isOffsetFromRestore() || !l.state.Definition.HasVersion(3) {
		return false
	}
	isNewApproval := func(seal model.Seal) bool {
		return seal.Approved && uint64(seal.Fence/model.BallotsPerTerm) > l.state.TermOffset
	}
	return slices.ContainsFunc(l.state.Partitions, func(partition metastate.Partition) bool {
		return slices.ContainsFunc(partition.Record.Seals, isNewApproval)
	})
}

// requestApprovalCheck asks node for the dump that checkApprovals takes.
func (l *Leader) requestApprovalCheck(connection Connection, node model.NodeID) {
	l.getSession(node).requestedDump = connection.ID
	l.driver.SendNode(connection.ID, newDumpTask())
}

// checkApprovals lets the node of session register once each write in dump that follows an approval has a loss report.
func (l *Leader) checkApprovals(connection Connection, session *session, dump *wire.RecordDump) {
	session.hasReturnedUnheard = session.hasReturnedUnheard || slices.Contains(l.state.Unheard.Nodes, session.node)
	if session.requestedDump == connection.ID && !l.halted && l.reportWritesAfterApprovals(session.node, dump) {
		session.checkedDump = connection.ID
	}
}

// hasRunUnderReplacedService reports whether applied, the revision in a heartbeat of node, follows the node's dump and is not
// from the rebuilt service. Without a stored dump, it assumes so once there is an approval.
func (l *Leader) hasRunUnderReplacedService(node model.NodeID, applied model.Revision) bool {
	if applied.Term == 0 || applied.Term > l.state.TermOffset || l.isOffsetFromRestore() {
		return false
	}
	heardTerm := l.state.Unheard.GetHeardDisk(node).Newest.Term
	return applied.Term > heardTerm && (heardTerm != 0 || l.hasApprovalSinceRebuild())
}
