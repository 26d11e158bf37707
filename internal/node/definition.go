package node

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// applyDefinition replaces what o has from the cluster file with definition, which may be nil.
func (o *Options) applyDefinition(definition *proto.Definition) error {
	if definition == nil {
		return nil
	}
	if definition.Partitions != o.PartitionCount {
		return fmt.Errorf("the cluster has %d partitions, and the cluster file has %d", definition.Partitions, o.PartitionCount)
	}
	o.Settings = definition.Settings
	if id, found := definition.FindNode(o.Address.Name); found {
		o.Address.Node = id
	}
	return proto.GetSoftware().CheckVersion(definition.Version)
}

// adoptDefinition makes the run follow the metadata service's definition. It reports whether that differs from the
// one in the identity, which the caller then stores. The sizes of the log and of the cache change at the next start.
func (n *Node) adoptDefinition(definition *proto.Definition) (hasChanged bool) {
	if definition == nil {
		return false
	}
	if err := n.options.applyDefinition(definition); err != nil {
		n.exitRun(err)
		return false
	}
	settings, previous := &definition.Settings, n.identity.current.Definition
	n.env.Node, n.env.StallTimeout, n.env.IsolationTimeout = n.options.Address.Node, 2*settings.Lease, settings.IsolationTimeout
	n.identity.current.Definition = definition
	if n.options.OnDefinition != nil {
		n.options.OnDefinition(definition)
	}
	return previous == nil || previous.Revision != definition.Revision
}
