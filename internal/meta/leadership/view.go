package leadership

import (
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/report"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// SettleTimeout is how long a new leader waits to hear from every node before it decides anything, so
// that a reachable node can reveal a rollback first.
const SettleTimeout = 300 * time.Millisecond

// View is the Member during one leadership.
type View struct {
	*Member
	report.Reporter

	Term, Stamp uint64
	// now is the time of the current event.
	now       time.Duration
	StartedAt time.Duration
	// settled is set once the leader may decide. halted is set when it has evidence of a rollback.
	settled, halted bool
	// disputed is set while a node has accepted the epoch of a rebuild that may have replaced the service.
	disputed bool
	// disputeAlarm is empty unless the leader cannot pass that epoch.
	disputeAlarm string
}

// NewView begins the leadership of term. stamp is random.
func NewView(member *Member, term, stamp uint64) *View {
	now := member.Driver.Now()
	return &View{
		Member: member, Reporter: report.NewReporter(member), Term: term, Stamp: stamp, now: now, StartedAt: now, halted: member.State.Rollback != "",
	}
}

func (v *View) IsHalted() bool     { return v.halted }
func (v *View) Now() time.Duration { return v.now }
func (v *View) IsSettled() bool    { return v.settled }

// ReadClock begins an event.
func (v *View) ReadClock() { v.now = v.Driver.Now() }

// MarkSettled and MarkHalted last for the rest of the leadership.
func (v *View) MarkSettled() { v.settled = true }
func (v *View) MarkHalted()  { v.halted = true }

func (v *View) IsDisputed() bool          { return v.disputed }
func (v *View) SetDisputed(disputed bool) { v.disputed = disputed }

// GetDisputeAlarm returns why the leader cannot pass a higher epoch, or "". Until it can, it has no entry confirmed, and permits a rebuild.
func (v *View) GetDisputeAlarm() string      { return v.disputeAlarm }
func (v *View) SetDisputeAlarm(alarm string) { v.disputeAlarm = alarm }

// MayBeRolledBack reports whether the service may be a restored or a replaced one.
func (v *View) MayBeRolledBack() bool { return v.halted || v.disputed || v.AwaitsContradiction() }

// CheckPartitionCount refuses the count of a cluster file with which keys would map to the wrong partitions.
func (v *View) CheckPartitionCount(count int) error {
	if stored := v.definition.Partitions; stored != 0 && count != stored {
		return fmt.Errorf("the cluster has %d partitions, and the cluster file has %d", stored, count)
	}
	return nil
}

// CheckCommandVersion refuses a command whose highest cluster version is below the cluster's.
func (v *View) CheckCommandVersion(highest model.ClusterVersion) error {
	if v.State.Definition.HasVersion(highest + 1) {
		return fmt.Errorf("the cluster has version %d, which this command does not support, so it would misread the quarantine; "+
			"use the program that the cluster runs", v.State.Definition.Version)
	}
	return nil
}

func (v *View) GetRecord(partition model.PartitionID) *model.Record {
	return v.State.Partitions[partition].Record
}

// HasBallotBase reports whether the leader may issue ballots. Its base depends on that of the last leadership in the log, so a
// successor is above it only once the log has its first entry.
func (v *View) HasBallotBase() bool {
	return v.State.Lineage.IsEmpty() || v.State.Lineage.Last.Stamp == v.Stamp
}

// GetBallotBase returns a ballot above those of every earlier leadership, and below those of this one. It needs HasBallotBase.
func (v *View) GetBallotBase() model.Ballot {
	if v.State.Lineage.IsEmpty() {
		return model.GetLegacyBallotBase(v.Term + v.State.TermOffset)
	}
	return v.State.Lineage.Last.BallotBase
}

// HasSupportedDefinition is false until a bootstrap or a migration is stored. No node is registered or assigned before that.
func (v *View) HasSupportedDefinition() bool {
	return v.State.Definition.HasVersion(v.MinVersion)
}

// AwaitsContradiction reports whether a running node may yet reveal a rollback, which it does within SettleTimeout.
func (v *View) AwaitsContradiction() bool { return !v.settled && v.now-v.StartedAt < SettleTimeout }

func (v *View) GetRack(node model.NodeID) string { return v.State.GetNode(node).Address.Rack }

func (v *View) GetRun(node model.NodeID) model.RunID { return v.State.GetNode(node).Address.Run }

// GetZone returns node's power domain, or "".
func (v *View) GetZone(node model.NodeID) string { return v.State.GetNode(node).Zone }
