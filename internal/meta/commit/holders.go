package commit

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// registeredRun is a run whose registration is committed.
type registeredRun struct {
	run        model.RunID
	connection uint64
}

// mayUseHolders is false while the service may be a restored one, whose entries would be a second log for the next rebuild.
func (p *Pipeline) mayUseHolders() bool {
	return !p.IsHalted() && !p.AwaitsContradiction() && p.GetDisputeAlarm() == ""
}

// findRun looks ahead of the state. After a power cut, only the runs that an entry registers can confirm it.
func (p *Pipeline) findRun(name string) registeredRun {
	if !p.mayUseHolders() {
		return registeredRun{}
	}
	if committed, isPending := p.runs[name]; isPending {
		if connection, heardAt := p.nodes.GetLastMessage(name); connection != committed.connection || p.Now()-heardAt > p.GetDefinition().Settings.Lease {
			return registeredRun{}
		}
		return committed
	}
	if session := p.nodes.FindSession(name); session != nil && session.IsLive() {
		return registeredRun{p.GetRun(session.GetNode()), session.GetConnection()}
	}
	return registeredRun{}
}

func (p *Pipeline) GetLiveRun(name string) model.RunID { return p.findRun(name).run }

func (p *Pipeline) IsDiskUnusable(name string) bool {
	return p.nodes.FindSession(name).GetStats().DiskUnusable
}

func (p *Pipeline) SendRequest(name string, request *wire.HoldRequest) {
	// Only a rebuild, which starts a new Leader, suspends a partition.
	if request.Base != p.checkedBase && p.keepsEarlierEpochs {
		p.checkedBase, p.keepsEarlierEpochs = request.Base, p.hasUnprovenPartition()
	}
	request.KeepsEarlierEpochs = p.keepsEarlierEpochs
	request.Origin = p.definition.Origin
	p.Driver.SendNode(p.findRun(name).connection, request)
}

func (p *Pipeline) EncodeSnapshot(minRevision model.Revision, done func(model.HeldSnapshot, []byte)) {
	getState := p.CaptureState(minRevision)
	var snapshot model.HeldSnapshot
	var data []byte
	p.Driver.Go(func() { snapshot, data = getState().EncodeHeldSnapshot() }, func() { done(snapshot, data) })
}

// HandleHolderReport takes what a heartbeat tells about the metadata log.
func (p *Pipeline) HandleHolderReport(name string, heartbeat *wire.Heartbeat) {
	if disk := heartbeat.Disk; disk != nil && !p.IsConfirmed(disk.Confirmed) && p.State.Contains(disk.Confirmed) {
		p.tail.MarkConfirmed(disk.Confirmed)
	}
	if heartbeat.Resume {
		p.tracker.HandleReconnect(p.Now(), name)
	}
	if heartbeat.HasLostHeldData {
		p.tracker.ProbeHolder(p.Now(), name)
	}
}

// MayAssign reports whether session's node may learn of the applied state. A new leader first gives the nodes time to
// connect, because an unconfirmed assignment stops their writes.
func (p *Pipeline) MayAssign(session *liveness.Session) bool {
	if p.IsDisputed() {
		return false
	}
	return p.IsConfirmed(p.State.Applied) || !p.mayOmitApproval(p.GetNodeName(session.GetNode())) &&
		p.Now()-p.StartedAt >= leadership.SettleTimeout && p.tracker.MayAssign(p.GetNodeName(session.GetNode()), p.State.Applied)
}

// IsEpochHeld is false from a rebuild until a node is known to store its service epoch.
func (p *Pipeline) IsEpochHeld() bool {
	return p.State.Applied.Epoch.Number <= 1 || p.tracker.IsEpochHeld()
}

// ListUnconfirmedAlarms tells which nodes to start, if the cluster refuses writes for lack of holders. A provisional view,
// which has the term 0, does not know the holders.
func (p *Pipeline) ListUnconfirmedAlarms() []string {
	if alarm := p.GetDisputeAlarm(); alarm != "" && !p.IsHalted() {
		return []string{alarm}
	}
	required := p.tracker.ListRequiredNodes()
	if p.Term == 0 || p.IsHalted() || p.IsConfirmed(p.State.Applied) || len(required) == 0 {
		return nil
	}
	slices.Sort(required)
	lastResort := ""
	if down := slices.DeleteFunc(slices.Clone(required), func(name string) bool { return p.GetLiveRun(name) != 0 }); len(down) > 0 {
		lastResort = fmt.Sprintf(". Only if the disk of %s is lost for good, start an empty node under its name", strings.Join(down, " or "))
	}
	if p.IsWithholdingApproval() {
		lastResort += ". Too few nodes have stored the last approval, so the running ones serve no read either"
	}
	for index, name := range required {
		if failure := p.tracker.GetFailure(name); failure != "" {
			required[index] = fmt.Sprintf("%s (%s)", name, failure)
		}
	}
	return []string{fmt.Sprintf("too few nodes can store the metadata log, so every partition refuses writes; start or repair %d more, "+
		"such as %s%s", len(required), strings.Join(required, ", "), lastResort)}
}

// ExplainUnconfirmedWrites returns the alarm of ListUnconfirmedAlarms if partition, or any if that is nil, has an open write set.
func (p *Pipeline) ExplainUnconfirmedWrites(partition *model.PartitionID) string {
	alarms := p.ListUnconfirmedAlarms()
	for id, end := p.partitions.GetRange(partition); id < end && len(alarms) > 0; id++ {
		if p.partitions.GetActiveServer(id) != nil && !p.GetRecord(id).Sealed {
			return alarms[0]
		}
	}
	return ""
}
