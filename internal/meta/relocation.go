package meta

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A partition that continues without any member of its last write set leaves copies behind whose records look current.
// If the metadata is then lost, only the other nodes can tell that those records are stale. So a relocation takes effect
// only once Definition.RelocationQuorum nodes have synced it, and a rebuild that lacks fewer nodes than that learns of it.

const (
	// relocationQuorumDivisor makes the quorum a quarter of the nodes that are not decommissioned.
	relocationQuorumDivisor = 4
	// definitionSyncTimeout is how long a definition that a quorum has synced waits for the other live nodes.
	definitionSyncTimeout = 2 * time.Second
)

// relocationState follows the relocations from their request until they take effect.
type relocationState struct {
	// synced is the newest definition that a quorum is known to have synced, or nil.
	synced *model.Definition
	// pending holds the relocations that synced lacks.
	pending map[model.PartitionID]model.Relocation
}

// tickRelocations changes the definition, one synced change at a time, until it has every pending relocation and the
// quorum that suits the number of nodes.
func (l *Leader) tickRelocations() {
	state, stored := &l.definition.relocations, l.state.Definition
	if l.halted || !l.settled || !stored.HasVersion(3) || l.definition.newest != stored {
		return
	}
	quorum := l.getTargetRelocationQuorum()
	isQuorumCurrent := quorum == stored.GetRelocationQuorum() && stored.FormerRelocationQuorum == 0
	if isQuorumCurrent && len(state.pending) == 0 || !l.isDefinitionSynced() {
		return
	}
	state.synced = stored
	for _, partition := range slices.Sorted(maps.Keys(state.pending)) {
		if stored.FindRelocation(partition).Compare(state.pending[partition]) >= 0 {
			delete(state.pending, partition)
			l.markDirty(partition)
		}
	}
	if isQuorumCurrent && len(state.pending) == 0 {
		return
	}
	next, added := *stored, slices.Collect(maps.Values(state.pending))
	if stored.RelocationQuorum == 0 {
		added = append(added, l.listApprovedRecords()...)
	}
	next.Relocations, next.RelocationQuorum, next.FormerRelocationQuorum = model.MergeRelocations(stored.Relocations, added), quorum, 0
	if quorum < stored.RelocationQuorum {
		next.FormerRelocationQuorum = stored.RelocationQuorum
	}
	l.proposeDefinition(&next)
}

// listApprovedRecords returns a relocation for each partition with an approved loss, since cluster version 2 stored none.
func (l *Leader) listApprovedRecords() (relocations []model.Relocation) {
	for _, partition := range l.state.Partitions {
		if partition.Record.LostThrough > 0 {
			relocations = append(relocations, partition.Record.GetRelocation())
		}
	}
	return relocations
}

func (l *Leader) getTargetRelocationQuorum() int {
	nodeCount := 0
	for index := range l.state.Nodes {
		if node := &l.state.Nodes[index]; node.Address.Run != 0 && !node.Decommissioned {
			nodeCount++
		}
	}
	return max(model.MinRelocationQuorum, nodeCount/relocationQuorumDivisor)
}

// getRequiredSyncCount returns the number of nodes that must sync the stored definition before it takes effect.
func (l *Leader) getRequiredSyncCount() int {
	return max(l.state.Definition.GetRelocationQuorum(), l.state.Definition.FormerRelocationQuorum)
}

// countDefinitionSyncs counts the nodes that have synced the stored definition, and the live ones that still can.
func (l *Leader) countDefinitionSyncs() (syncedCount, expectedCount int) {
	for _, session := range l.sessions {
		if session.stats.SyncedDefinition == l.state.Definition.Revision {
			syncedCount++
		} else if session.isLive() && !session.stats.DiskUnusable {
			expectedCount++
		}
	}
	return syncedCount, expectedCount
}

func (l *Leader) isDefinitionSynced() bool {
	syncedCount, expectedCount := l.countDefinitionSyncs()
	return syncedCount >= l.getRequiredSyncCount() && (expectedCount == 0 || l.now >= l.definition.changedAt+definitionSyncTimeout)
}

// hasRelocationQuorum reports whether enough nodes are up for a relocation to take effect.
func (l *Leader) hasRelocationQuorum() bool {
	syncedCount, expectedCount := l.countDefinitionSyncs()
	return syncedCount+expectedCount >= l.getRequiredSyncCount()
}

// listRelocationAlarms reports the pending relocations that lack a quorum of nodes.
func (l *Leader) listRelocationAlarms() []string {
	pending := l.definition.relocations.pending
	if len(pending) == 0 || l.hasRelocationQuorum() {
		return nil
	}
	return []string{fmt.Sprintf("partitions that have moved to other nodes (%d, the first is %d) accept no write until %d nodes "+
		"have stored that; start or add nodes", len(pending), slices.Min(slices.Collect(maps.Keys(pending))), l.getRequiredSyncCount())}
}
