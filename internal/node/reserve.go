package node

import (
	"math"

	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// A delete frees space only after it has been logged, flushed and merged, and each of those needs space first. So a node
// has a reserve, and a full cluster refuses new values before they use it up (journal/full-disks.md).

const (
	// The reserve is a fraction of LogSize, plus what merges need: a fraction of the tables or of a mean replica, whichever is more.
	reserveTableDivisor   = 8
	reserveReplicaDivisor = 3
	reserveLogDivisor     = 16
	// A step of a merge does not shrink with the tables. So the fraction of the tables is doubled, by at most stepReserve, which
	// holds the smallest step and its margin.
	stepReserve = 16 << 20
	// The log may grow to 1/logSpaceDivisor of the free space, and the unflushed entries to half of that.
	logSpaceDivisor = 4
	// The log may always grow to 1/minLogDivisor of LogSize, which is a few segments.
	minLogDivisor = 128
)

// reserveState is the node's view of its own free space, and of the cluster's.
type reserveState struct {
	// freeBytes was measured when the log ended at measuredAt.
	freeBytes  int64
	measuredAt wal.LSN
	// isInUse is wire.NodeStats.UsesReserve.
	isInUse bool
}

// getMergeReserve returns the part of the reserve that merges need.
func getMergeReserve(tableBytes int64, replicaCount int) int64 {
	share := tableBytes / reserveTableDivisor
	return max(share+min(share, stepReserve), tableBytes/int64(reserveReplicaDivisor*max(replicaCount, 1)))
}

// fitToFreeSpace updates the reserve's state, bounds the log, and returns the limit of the unflushed entries, which now
// have unflushedBytes.
func (n *Node) fitToFreeSpace(unflushedBytes int64) (unflushedLimit int64) {
	state, settings := &n.reserve, &n.options.Settings
	// An idle node needs no measurement beyond that of its heartbeats.
	if state.measuredAt != n.log.appended || state.isInUse || n.budget.freeBytes < state.freeBytes/2 {
		state.freeBytes, _ = n.options.FS.GetFreeBytes() // A disk that fails has no free space.
		state.measuredAt = n.log.appended
	}
	logSize := int64(settings.LogSize)
	reserve := getMergeReserve(n.env.Tables.Store.GetCompleteBytes(), len(n.replicas)) + logSize/reserveLogDivisor
	required := reserve + unflushedBytes
	if state.isInUse {
		required += reserve / 4
	}
	state.isInUse = state.freeBytes < required

	logLimit := max(state.freeBytes/logSpaceDivisor, logSize/minLogDivisor)
	if state.freeBytes < unflushedBytes*5/4 {
		logLimit = math.MaxInt64 // An early flush or reclamation would only fail sooner.
	}
	n.log.SetSpaceLimit(logLimit)
	return min(int64(settings.MemoryTableSize), logLimit/2)
}
