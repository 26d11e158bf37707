package node

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/vfs"
)

// Summary is what a node tells monitoring.
type Summary struct {
	proto.NodeStats
	ReplicaCount int
}

// GetSummary changes nothing.
func (n *Node) GetSummary() Summary { return Summary{n.getStats(), len(n.replicas)} }

// IsStopping reports whether Stop has been called, or the node has failed.
func (n *Node) IsStopping() bool { return n.stopDeadline != 0 || n.exited }

func (n *Node) getStats() proto.NodeStats {
	tables := n.env.Tables.GetStats()
	stats := proto.NodeStats{
		BytesCopied: n.entryBytesCopied + tables.BytesCopied, BytesRemaining: tables.BytesRemaining, TableBytes: tables.TableBytes,
		DiskUnusable: n.isDiskUnusable(), Alarms: n.alarms,
	}
	if err := n.getLocalError(); err != nil {
		stats.LocalError = err.Error()
		stats.Alarms = append(slices.Clip(n.alarms), "the node holds no role until this local error ends: "+stats.LocalError)
	} else if stats.DiskUnusable && vfs.IsExhausted(n.files.writeErr) {
		stats.Alarms = append(slices.Clip(n.alarms),
			"the node stores no write until it has descriptors and memory: "+n.files.writeErr.Error())
	}
	return stats
}
