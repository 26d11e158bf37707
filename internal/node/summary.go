package node

import (
	"cmp"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Summary is what a node tells monitoring.
type Summary struct {
	wire.NodeStats
	ReplicaCount       int
	RepairedBlockCount int64
}

// GetSummary changes nothing.
func (n *Node) GetSummary() Summary {
	return Summary{n.getStats(), len(n.replicas), n.env.Tables.GetStats().RepairedBlockCount}
}

// IsStopping reports whether Stop has been called, or the node has failed.
func (n *Node) IsStopping() bool { return n.stopDeadline != 0 || n.exited }

func (n *Node) getStats() wire.NodeStats {
	tables := n.env.Tables.GetStats()
	stats := wire.NodeStats{
		BytesCopied: n.entryBytesCopied + tables.BytesCopied, BytesRemaining: tables.BytesRemaining, TableBytes: tables.TableBytes,
		DiskUnusable: n.isDiskUnusable(), Alarms: n.listAlarms(), Archive: n.getArchiveStats(),
	}
	if n.files.syncedDefinition != nil {
		stats.UsesReserve, stats.ReserveLevel = n.reserve.isInUse, n.reserve.level
	}
	if applied := n.identity.current.Definition; applied != nil {
		stats.HasUnsyncedDefinition = cmp.Or(n.files.syncedDefinition, n.identity.stored.Definition).GetRevision() != applied.Revision
	}
	if err := n.getLocalError(); err != nil {
		stats.LocalError = err.Error()
		stats.Alarms = append(stats.Alarms, "the node holds no role until this local error ends: "+stats.LocalError)
	} else if stats.DiskUnusable && vfs.IsExhausted(n.files.writeErr) {
		stats.Alarms = append(stats.Alarms, wire.ExhaustionAlarmPrefix+n.files.writeErr.Error())
	}
	return stats
}
