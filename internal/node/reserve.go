package node

import (
	"math"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A delete frees space only after it has been logged, flushed and merged, and each of those needs space first. So a node
// has a reserve, and a full cluster refuses new values before they use it up (journal/full-disks.md).
//
// Invariant: a node is full if the space that would be free after its merges is below the reserve. What those merges will free
// may occupy at most half of the reserve, so the other half is really free while the node accepts values, unless a step of a merge holds it. Merges are paced to keep
// the garbage within that bound (journal/bugs/row-850-garbage-shares-the-reserve.md).

const (
	// Garbage and the output of running merges may use 1/maxUsedReserveDivisor of the merges' reserve before the node counts as full.
	maxUsedReserveDivisor = 2
	// The log may always grow to 1/minLogDivisor of LogSize, which is a few segments.
	minLogDivisor = 128
	// The reserve of a node with few partitions also holds their unmerged runs. For a write set of two it keeps only 1/loneReserveDivisor of
	// its tables, which holds the merge of deletes. So the garbage that the absent copy's pin keeps costs no write.
	loneReserveDivisor = 4
)

// reserveState is the node's view of its own free space, and of the cluster's.
type reserveState struct {
	// freeBytes was measured when the log ended at measuredAt.
	freeBytes  int64
	measuredAt wal.LSN
	// reclaimableBytes is wire.RebuildReport.ReclaimableBytes. It omits the tables that are in no checkpoint.
	reclaimableBytes int64
	// isInUse is wire.NodeStats.UsesReserve.
	isInUse bool
	// level is wire.NodeStats.ReserveLevel.
	level uint8
}

// getBacklogReserve returns the space that the largest full merge of a member needs, if that may exceed mergeReserve. A full merge
// stores the newer runs twice until its last step. Once writes have outrun the merges by more than the free space, none can ever finish.
func (n *Node) getBacklogReserve(mergeReserve int64) (size int64) {
	if n.reserve.freeBytes > 2*n.env.Tables.Store.GetCompleteBytes() {
		return 0
	}
	for _, r := range n.replicas {
		if manifest := r.GetManifest(); r.GetRole().IsMember() && 2*manifest.GetSize() > mergeReserve {
			size = max(size, table.GetNewerSize(manifest))
		}
	}
	return size + min(size/2, model.StepReserve)
}

// tableUsage describes the tables of a node.
type tableUsage struct {
	// tableBytes includes the results of sumGarbageBytes and sumUninstalledBytes.
	tableBytes, garbageBytes, uninstalledBytes int64
	replicaCount                               int
}

// getMaxGarbageBytes returns how much of the reserve garbage may use. It gets no part of what the merges that free it need, which is
// the whole reserve of a small node.
func (u tableUsage) getMaxGarbageBytes() int64 {
	stepBytes := max(2*model.StepReserve, u.tableBytes/int64(model.ReserveReplicaDivisor*max(u.replicaCount, 1)))
	return max(model.GetMergeReserve(u.tableBytes, u.replicaCount)-stepBytes, 0) / maxUsedReserveDivisor
}

// countReclaimableBytes returns how many bytes of the tables count as free space.
func (u tableUsage) countReclaimableBytes() int64 {
	return min(u.uninstalledBytes+min(u.garbageBytes, u.getMaxGarbageBytes()), model.GetMergeReserve(u.tableBytes, u.replicaCount)/maxUsedReserveDivisor)
}

// countStepBytes returns how many further bytes count as free: those of a merge's output in the part of the reserve that exists for a
// step, and the reserve of that output itself. One step would otherwise make a small node full, and the hysteresis would keep it so.
func (u tableUsage) countStepBytes() int64 {
	reserve, installedBytes := model.GetMergeReserve(u.tableBytes, u.replicaCount), max(u.tableBytes-u.uninstalledBytes, 0)
	excess := max(u.uninstalledBytes-reserve/maxUsedReserveDivisor, 0)
	return min(excess+reserve-model.GetMergeReserve(installedBytes, u.replicaCount), min(u.tableBytes/model.ReserveTableDivisor, model.StepReserve)*3/4)
}

// sumGarbageBytes estimates what full merges of all members would free.
func (n *Node) sumGarbageBytes() (total int64) {
	for _, r := range n.replicas {
		if r.GetRole().IsMember() {
			total += max(r.GetManifest().GetSize()-r.EstimateLiveSize(), 0)
		}
	}
	return total
}

// sumUninstalledBytes returns the size of the members' tables that are in no checkpoint: the output of a flush or a merge until it is
// installed, and then its input.
func (n *Node) sumUninstalledBytes() int64 {
	total := -n.env.Tables.GetStats().BytesUnshipped
	for _, r := range n.replicas {
		if r.GetRole().IsMember() {
			total += max(n.env.Tables.Store.GetPartitionBytes(r.GetPartition())-r.GetManifest().GetSize(), 0)
		}
	}
	return max(total, 0)
}

// getReserveLevel returns the wire.NodeStats.ReserveLevel of a disk with a reserve of requiredBytes, of which a write set of two keeps at most maxKeptBytes.
func getReserveLevel(freeBytes, requiredBytes, maxKeptBytes int64) uint8 {
	switch {
	case freeBytes < min(requiredBytes*3/4, maxKeptBytes):
		return wire.ReserveShrinking
	case freeBytes < min(requiredBytes, maxKeptBytes):
		return wire.ReserveNeeded
	default:
		return wire.ReserveSpare
	}
}

// fitToFreeSpace updates the reserve's state, bounds the log, and returns the limit of the unflushed entries, which now
// have unflushedBytes.
func (n *Node) fitToFreeSpace(unflushedBytes int64) (unflushedLimit int64) {
	state, settings := &n.reserve, &n.options.Settings
	// An idle node needs no measurement beyond that of its heartbeats.
	if state.measuredAt != n.pipeline.GetAppendedLSN() || state.isInUse || n.budget.freeBytes < state.freeBytes/2 {
		state.freeBytes, _ = n.options.FS.GetFreeBytes() // A disk that fails has no free space.
		state.measuredAt = n.pipeline.GetAppendedLSN()
	}
	n.env.FreeBytes = state.freeBytes
	logSize := int64(settings.LogSize)
	stats := n.env.Tables.GetStats()
	usage := tableUsage{tableBytes: stats.TableBytes, replicaCount: len(n.replicas)}
	mergeReserve := model.GetMergeReserve(usage.tableBytes, usage.replicaCount)
	reserve := max(mergeReserve, n.getBacklogReserve(mergeReserve)) + logSize/model.ReserveLogDivisor
	required := reserve + unflushedBytes
	if state.freeBytes < 2*required {
		usage.uninstalledBytes, usage.garbageBytes = n.sumUninstalledBytes(), n.sumGarbageBytes()
	}
	// The output of merges does not lower the slack, since that would make further merges due.
	mergeBytes := min(usage.uninstalledBytes, mergeReserve/maxUsedReserveDivisor)
	n.env.Tables.SetSlack(state.freeBytes + mergeBytes + usage.getMaxGarbageBytes() - stats.BytesRemaining - required)
	required -= usage.countReclaimableBytes()
	required -= usage.countStepBytes()
	state.reclaimableBytes = min(usage.garbageBytes, usage.getMaxGarbageBytes())
	level := getReserveLevel(state.freeBytes, required, usage.tableBytes/loneReserveDivisor-mergeBytes)
	if state.isInUse {
		required += model.GetReserveHysteresis(reserve)
	}
	state.isInUse = state.freeBytes < required
	if state.level = max(state.level, level); !state.isInUse {
		state.level = wire.ReserveSpare
	}

	logLimit := max(state.freeBytes/model.LogSpaceDivisor, logSize/minLogDivisor)
	if state.freeBytes < unflushedBytes*5/4 {
		logLimit = math.MaxInt64 // An early flush or reclamation would only fail sooner.
	}
	n.log.SetSpaceLimit(logLimit)
	return min(int64(settings.MemoryTableSize), logLimit/2)
}
