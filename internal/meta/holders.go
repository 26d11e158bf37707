package meta

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/meta/confirmation"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// registeredRun is a run whose registration is committed.
type registeredRun struct {
	run        model.RunID
	connection uint64
}

// holderHost implements confirmation.Host.
type holderHost struct{ *Leader }

var _ confirmation.Host = holderHost{}

// mayUseHolders is false while the service may be a restored one, whose entries would be a second log for the next rebuild.
func (l *Leader) mayUseHolders() bool { return !l.halted && !l.awaitsContradiction() }

// findRun looks ahead of the state. After a power cut, only the runs that an entry registers can confirm it.
func (h holderHost) findRun(name string) registeredRun {
	if !h.mayUseHolders() {
		return registeredRun{}
	}
	if committed, isPending := h.commits.runs[name]; isPending {
		if h.connections[name] != committed.connection || h.now-h.messageTimes[name] > h.cluster.Settings.Lease {
			return registeredRun{}
		}
		return committed
	}
	if session := h.findSession(name); session != nil && session.isLive() {
		return registeredRun{h.getRun(session.node), session.connection}
	}
	return registeredRun{}
}

func (h holderHost) GetRun(name string) model.RunID { return h.findRun(name).run }

func (h holderHost) IsDiskUnusable(name string) bool { return h.findSession(name).stats.DiskUnusable }

func (h holderHost) SendRequest(name string, request *wire.HoldRequest) {
	// Only a rebuild, which starts a new Leader, suspends a partition.
	if state := &h.commits; request.Base != state.checkedBase && state.keepsEarlierEpochs {
		state.checkedBase, state.keepsEarlierEpochs = request.Base, h.hasUnprovenPartition()
	}
	request.KeepsEarlierEpochs = h.commits.keepsEarlierEpochs
	h.driver.SendNode(h.findRun(name).connection, request)
}

func (h holderHost) EncodeSnapshot(minRevision model.Revision, done func(model.HeldSnapshot, []byte)) {
	getState := h.captureState(minRevision)
	var snapshot model.HeldSnapshot
	var data []byte
	h.driver.Go(func() { snapshot, data = getState().EncodeHeldSnapshot() }, func() { done(snapshot, data) })
}

// handleHolderReport takes what a heartbeat tells about the metadata log.
func (l *Leader) handleHolderReport(name string, heartbeat *wire.Heartbeat) {
	if disk := heartbeat.Disk; disk != nil && !l.isConfirmed(disk.Confirmed) && l.state.Contains(disk.Confirmed) {
		l.tail.MarkConfirmed(disk.Confirmed)
	}
	if heartbeat.Resume {
		l.commits.tracker.HandleReconnect(l.now, name)
	}
	if heartbeat.HasLostHeldData {
		l.commits.tracker.ProbeHolder(l.now, name)
	}
}

// mayAssign reports whether session's node may learn of the applied state. A new leader first gives the nodes time to
// connect, because an unconfirmed assignment stops their writes.
func (l *Leader) mayAssign(session *session) bool {
	return l.isConfirmed(l.state.Applied) ||
		l.now-l.startedAt >= settleTimeout && l.commits.tracker.MayAssign(l.GetNodeName(session.node), l.state.Applied)
}

// listUnconfirmedAlarms tells which nodes to start, if the cluster refuses writes for lack of holders.
func (l *Leader) listUnconfirmedAlarms() []string {
	required := l.commits.tracker.ListRequiredNodes()
	if l.halted || l.isConfirmed(l.state.Applied) || len(required) == 0 {
		return nil
	}
	slices.Sort(required)
	for index, name := range required {
		if failure := l.commits.tracker.GetFailure(name); failure != "" {
			required[index] = fmt.Sprintf("%s (%s)", name, failure)
		}
	}
	return []string{fmt.Sprintf("too few nodes can store the metadata log, so every partition refuses writes; start or repair %d more, "+
		"such as %s. If they are gone, start empty nodes under their names", len(required), strings.Join(required, ", "))}
}

// explainUnconfirmedWrites returns the alarm of listUnconfirmedAlarms if partition, or any if that is nil, has an open write set.
func (l *Leader) explainUnconfirmedWrites(partition *model.PartitionID) string {
	alarms := l.listUnconfirmedAlarms()
	for id, end := l.getPartitionRange(partition); id < end && len(alarms) > 0; id++ {
		if l.getActiveServer(id) != nil && !l.getRecord(id).Sealed {
			return alarms[0]
		}
	}
	return ""
}
