package bootstrap

import (
	"fmt"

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
	case b.State.Definition == nil:
		return leadership.ErrNotLeader
	case partition != nil && int(*partition) >= b.GetDefinition().Partitions:
		return fmt.Errorf("partition %d does not exist: the cluster has partitions 0 to %d", *partition, b.GetDefinition().Partitions-1)
	case !b.IsHalted() && !b.bootstrapped:
		return fmt.Errorf("the new cluster waits for all its nodes to start: %w", leadership.ErrNotLeader)
	case b.IsHalted() || !b.IsSettled() || b.partitions.GetCount() == 0:
		return leadership.ErrNotLeader
	case b.nodes.HasPresumedNodes():
		return leadership.ErrNodesUnheard
	default:
		return nil
	}
}
