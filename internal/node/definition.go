package node

import (
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// minStallTimeout is above the replication delays of an overload. The probes find a cut or a slow node sooner.
const minStallTimeout = 3 * time.Second

// getStallTimeout returns replica.Environment.StallTimeout.
func getStallTimeout(lease time.Duration) time.Duration { return max(minStallTimeout, 2*lease) }

// A memory table takes at most 1/memoryTableDivisor of Options.AutoCacheSize, which is a sixteenth of the node's memory, or
// minMemoryTableSize. An overload and the archive's buffers can each take twice its size.
const memoryTableDivisor, minMemoryTableSize = 4, 4 << 20

// fitMemoryTable returns the part of the setting memory_table_size for which the node has memory.
func (o *Options) fitMemoryTable(size model.ByteSize) model.ByteSize {
	if o.AutoCacheSize == 0 {
		return size
	}
	return min(size, model.ByteSize(max(o.AutoCacheSize/memoryTableDivisor, minMemoryTableSize)))
}

// applyDefinition replaces what o has from the cluster file with definition, which may be nil.
func (o *Options) applyDefinition(definition *model.Definition) error {
	if definition == nil {
		return nil
	}
	if definition.Partitions != o.PartitionCount {
		return fmt.Errorf("the cluster has %d partitions, and the cluster file has %d", definition.Partitions, o.PartitionCount)
	}
	o.Settings = definition.Settings
	o.Settings.MemoryTableSize = o.fitMemoryTable(definition.Settings.MemoryTableSize)
	if id, found := definition.FindNode(o.Address.Name); found {
		o.Address.Node = id
	}
	return model.GetSoftware().CheckStoredVersion(definition.Version)
}

// applyDefinition updates the options and the replicas' environment.
func (n *Node) applyDefinition(definition *model.Definition) error {
	err, settings := n.options.applyDefinition(definition), &n.options.Settings
	n.env.Node, n.env.StallTimeout, n.env.IsolationTimeout = n.options.Address.Node, getStallTimeout(settings.Lease), settings.IsolationTimeout
	n.env.MemoryTableSize, n.env.RestoreFlushSize = int64(settings.MemoryTableSize), int64(settings.MemoryTableSize)/4
	return err
}

// adoptDefinition makes the run follow the metadata service's definition. It reports whether that differs from the
// one in the identity, which the caller then stores. The sizes of the log and of the cache change at the next start.
func (n *Node) adoptDefinition(definition *model.Definition) (hasChanged bool) {
	if definition == nil {
		return false
	}
	if err := n.applyDefinition(definition); err != nil {
		n.exitRun(err)
		return false
	}
	previous := n.identity.current.Definition
	n.identity.current.Definition = definition
	n.updateArchiver()
	n.separateCatalogCopies()
	if definition.HasVersion(model.StampedSectorVersion) {
		n.log.EnableStamps()
	}
	if n.options.OnDefinition != nil {
		n.options.OnDefinition(definition)
	}
	return previous == nil || previous.Revision != definition.Revision
}

func (n *Node) separateCatalogCopies() {
	var err error
	n.driver.Go(func() { err = n.log.SeparateCatalogCopies() }, func() {
		if err != nil {
			n.noteWriteError(fmt.Errorf("store the log's catalog: %w", err))
		}
	})
}
