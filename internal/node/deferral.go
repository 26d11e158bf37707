package node

import (
	"cmp"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// During a mass recovery a node defers the disk work that no client and no recovery awaits. Each of those syncs would
// precede the first writes of the reopened partitions (journal/outage-timeline.md).

const (
	// deferralTimeout ends a deferral that the leader no longer confirms.
	deferralTimeout = time.Second
	// The node's files are maintained again between one and two maintenanceDelay after a deferral. That leaves the disks to
	// the third copies first, and spreads the nodes' work (journal/outage-with-marks.md).
	maintenanceDelay = 3 * time.Second
)

type deferralState struct {
	// endsAt is nonzero while the node defers disk work, and maintenanceAt until it maintains its files again.
	endsAt, maintenanceAt time.Duration
	// isIdentityDue is set if the identity is to be stored at maintenanceAt.
	isIdentityDue bool
	// isAppendingLazily is set while appendLazily defers the sync of new log records.
	isAppendingLazily bool
}

// IsDeferring reports whether the cluster is in a mass recovery, as far as the node knows.
func (n *Node) IsDeferring() bool { return n.deferral.endsAt != 0 }

// DefersMaintenance reports whether the node is in a mass recovery, or in the delay that follows one.
func (n *Node) DefersMaintenance() bool { return n.IsDeferring() || n.deferral.maintenanceAt != 0 }

// updateDeferral takes the leader's statement whether it is in a mass recovery.
func (n *Node) updateDeferral(isMassRecovery bool) {
	if state := &n.deferral; isMassRecovery {
		state.endsAt = n.driver.Now() + deferralTimeout
	} else if n.IsDeferring() {
		jitter := time.Duration(n.identity.current.Run % model.RunID(maintenanceDelay))
		state.endsAt, state.maintenanceAt = 0, cmp.Or(state.maintenanceAt, n.driver.Now()+maintenanceDelay+jitter)
		n.pipeline.SyncAll()
	}
}

func (n *Node) tickDeferral(now time.Duration) {
	state := &n.deferral
	if now >= state.endsAt {
		n.updateDeferral(false)
	}
	if now >= state.maintenanceAt {
		state.maintenanceAt = 0
	}
	if state.isIdentityDue && n.isActive() {
		n.writeIdentityLazily()
	}
}

// writeIdentityLazily stores the identity once the node maintains its files.
func (n *Node) writeIdentityLazily() {
	if n.deferral.isIdentityDue = n.DefersMaintenance(); !n.deferral.isIdentityDue {
		n.writeIdentity(func() {})
	}
}

// appendLazily calls appendRecords. During a deferral, its records other than entries share the next group commit, and
// start none. They still precede every later entry in the log.
func (n *Node) appendLazily(appendRecords func()) {
	n.deferral.isAppendingLazily = n.IsDeferring()
	appendRecords()
	n.deferral.isAppendingLazily = false
}

// applyRecordLazily is applyRecord. Only a member, and a copy without a role, act on a record before it is durable.
func (n *Node) applyRecordLazily(record *model.Record) {
	if record == nil {
		return
	}
	if grant := record.FindCopy(n.env.Node); grant != nil && (grant.Run != n.identity.current.Run || grant.Role.IsMember()) {
		n.appendLazily(func() { n.applyRecord(record) })
	} else {
		n.applyRecord(record)
	}
}
