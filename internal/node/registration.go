package node

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// phase is the progress of a run's registration (I5).
type phase uint8

const (
	// phaseCompleting repeats the registration that an earlier run stored.
	phaseCompleting phase = iota
	// phaseStoring syncs this run's registration.
	phaseStoring
	phaseRegistering
	phaseRegistered
	// phaseLeft follows the heartbeat that gives up the lease.
	phaseLeft
)

type identityState struct {
	phase phase
	// stored is the identity that the run found on disk, and current is its own.
	stored, current model.Identity
	// newest is the newest revision in the log.
	newest model.Revision
	// replaces is the registered run that this one does not continue, once that is known.
	replaces         model.RunID
	startup          wire.Startup
	unidentifiedLoss bool
	writing          bool
	// mayStayUnstored is set if the run may register although its disk has no space for current.
	mayStayUnstored bool
	// isStored is set once the identity file durably names the run.
	isStored bool
	// isUnconfirmed is set from the start of an unstored run until the metadata service has stored isStored.
	isUnconfirmed bool
	// previousEpochs maps each epoch that this run has synced for a rebuild to the one that it has replaced.
	previousEpochs map[model.ServiceEpoch]model.ServiceEpoch
}

func (s *identityState) noteRevision(revision model.Revision) {
	if revision.IsAfter(s.newest) {
		s.newest = revision
	}
}

// saveRevision stores the newest revision that the run has seen. A later run shows it to the metadata
// service, which so learns if it was rolled back.
func (n *Node) saveRevision() {
	if n.lease.applied.IsAfter(n.identity.newest) || n.time.received > n.time.logged {
		n.identity.noteRevision(n.lease.applied)
		n.appendRecord(n.newRevisionHeader(), nil)
		n.noteLoggedTime()
	}
}

func (n *Node) beginRegistration() {
	if stored := &n.identity.stored; stored.Run == 0 || stored.Registered {
		n.storeRegistration()
		return
	}
	// The earlier run may have been killed before its identity was durable.
	n.identity.phase = phaseStoring
	n.runDiskWork("sync the identity", func() error { return n.options.FS.SyncDirectory(".") }, func() {
		n.identity.phase = phaseCompleting
		n.sendRegistration()
	})
}

func (n *Node) storeRegistration() {
	n.identity.phase = phaseStoring
	// A crash on either side of the write finds the mark of the stored identity's run.
	n.storeHighWaterMark(n.pipeline.GetDurableLSN())
	n.writeIdentity(func() {
		n.identity.phase = phaseRegistering
		n.sendRegistration()
	})
}

// getRequestedIdentity returns the identity whose run the node is registering, or has registered.
func (n *Node) getRequestedIdentity() *model.Identity {
	if n.identity.phase == phaseCompleting {
		return &n.identity.stored
	}
	return &n.identity.current
}

// handleRefusal ends the run. If a run that this disk continues is alive, the disk is a copy that lacks that run's
// later writes, so it first gives up its continuity.
func (n *Node) handleRefusal(reply *wire.Registered) {
	exit := func() { n.exitRun(fmt.Errorf("the metadata service refused this run: %s", reply.Refusal)) }
	if requested := n.getRequestedIdentity(); reply.Current == 0 || reply.Current != requested.LastRun && !slices.Contains(requested.EarlierRuns, reply.Current) {
		exit()
		return
	}
	n.identity.phase, n.identity.current.LastRun, n.identity.current.Run = phaseStoring, 0, 0
	n.writeIdentity(exit)
}

// sendRegistration sends the registration that the run awaits an answer to, if any.
func (n *Node) sendRegistration() {
	if !n.awaitsStoreConfirmation() && n.identity.phase != phaseCompleting && n.identity.phase != phaseRegistering {
		return
	}
	identity := n.getRequestedIdentity()
	request := &wire.Register{
		Address: n.options.Address, LastRun: identity.LastRun, Replaces: n.identity.replaces,
		Stored: n.identity.phase == phaseCompleting, Newest: n.identity.newest, Startup: n.identity.startup,
		Software: model.GetSoftware(), PartitionCount: n.options.PartitionCount, Origin: cmp.Or(identity.Definition.GetOrigin(), n.heldLog.getSummary().Origin),
		FollowsStop: n.identity.stored.Stopped && n.identity.phase == phaseRegistering,
		IsUnstored:  n.isRunUnstored(),
		Disk:        n.getDiskRevisions(),
	}
	request.Address.Run, request.LastRunEnd, request.IsReadOnly = identity.Run, identity.LastRunEnd, identity.IsReadOnly
	request.ShortRun, request.ShortLSN = identity.ShortRun, identity.ShortLSN
	n.driver.SendMeta(request)
}

func (n *Node) handleRegistered(reply *wire.Registered) {
	state := &n.identity
	switch {
	case reply.Run != n.getRequestedIdentity().Run || state.phase == phaseStoring:
	case reply.Refusal != "":
		n.handleRefusal(reply)
	case n.awaitsStoreConfirmation() && reply.Current == reply.Run && !reply.IsUnstored:
		n.endUnstoredRun()
	case state.phase == phaseCompleting:
		n.storeRegistration()
	case state.phase == phaseRegistering && reply.Current != reply.Run:
		state.replaces = reply.Current
		n.sendRegistration()
	case state.phase == phaseRegistering:
		state.phase, state.current.Generation, state.current.Registered = phaseRegistered, reply.Generation, true
		n.adoptDefinition(reply.Definition)
		n.updateDeferral(reply.IsMassRecovery)
		n.logRun()
		n.options.Logger.Info("registered", "generation", reply.Generation, "replicas", len(n.replicas),
			"tail_verified", state.current.TailEpoch == state.stored.TailEpoch)
		if state.unidentifiedLoss {
			for _, r := range n.replicas {
				r.DiscardUnchainedEntries()
			}
		}
		n.sendHeartbeat(n.driver.Now())
	}
}
