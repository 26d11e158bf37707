package bootstrap

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// CheckReady returns why the leader cannot answer about partition (any, if nil) now, or nil. ErrNotLeader
// means that it soon can.
func (b *Bootstrapper) CheckReady(partition *model.PartitionID) error {
	switch {
	case b.State.Rollback != "":
		return fmt.Errorf("%w: %s; check that every data directory is mounted, and if so run `salvor meta rebuild`", leadership.ErrRolledBack, b.State.Rollback)
	case !b.IsHalted() && b.definitions.GetNewest() == nil && b.Now()-b.StartedAt >= leadership.SettleTimeout:
		return leadership.ErrNotBootstrapped
	case b.State.Definition == nil && b.definitions.GetNewest() != nil && !b.IsHalted():
		return newPendingError("the metadata members are storing the definition")
	case b.State.Definition == nil:
		return leadership.ErrNotLeader
	case partition != nil && int(*partition) >= b.GetDefinition().Partitions:
		return fmt.Errorf("partition %d does not exist: the cluster has partitions 0 to %d", *partition, b.GetDefinition().Partitions-1)
	case !b.IsHalted() && !b.bootstrapped:
		return newPendingError("the new cluster waits for all its nodes to start and register" + b.describeUnregisteredNodes())
	case !b.IsHalted() && b.IsSettled() && b.partitions.GetCount() == 0:
		return newPendingError("the metadata members are storing the partitions")
	case b.IsHalted() || !b.IsSettled() || b.partitions.GetCount() == 0:
		return leadership.ErrNotLeader
	case b.nodes.HasPresumedNodes():
		return leadership.ErrNodesUnheard
	case b.GetDisputeAlarm() != "":
		return leadership.DisputeError(b.GetDisputeAlarm())
	default:
		return nil
	}
}

// newPendingError returns an error that the operator's client shows, instead of reporting that no leader has answered.
func newPendingError(cause string) error {
	return leadership.WaitError(fmt.Sprintf("%s: %s. It continues by itself; repeat the command to wait for it", api.BootstrapPendingPrefix, cause))
}

func (b *Bootstrapper) describeUnregisteredNodes() string {
	for _, session := range b.nodes.ListSessions() {
		if name := b.GetNodeName(session.GetNode()); name != "" && !session.IsLive() {
			return ", such as " + name
		}
	}
	return ""
}
