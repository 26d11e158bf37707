package inspect

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/config"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

// validateIdentities refuses directories of different clusters, and two of one node, which are not two witnesses.
func validateIdentities(inputs []Input, cluster *config.Cluster) error {
	var clusterID, clusterSource string
	if cluster != nil {
		clusterID, clusterSource = cluster.ID, "the cluster file"
	}
	paths := make(map[string]string)
	for _, input := range inputs {
		switch identity := &input.Identity; {
		case identity.Name == "":
			continue
		case clusterID == "":
			clusterID, clusterSource = identity.ClusterID, input.Path
		case identity.ClusterID != clusterID:
			return fmt.Errorf("%s belongs to cluster %s, and %s to cluster %s", input.Path, identity.ClusterID, clusterSource, clusterID)
		case paths[identity.Name] != "":
			return fmt.Errorf("%s and %s both belong to node %s: inspect one at a time", paths[identity.Name], input.Path, identity.Name)
		}
		paths[input.Identity.Name] = input.Path
	}
	return nil
}

// resolveNodes returns each input's node index, or nil where it is unknown, and the known names by index.
// An identity holds only the name. Without cluster, the index comes from a record that grants a role to one of
// the identity's two runs.
func resolveNodes(inputs []Input, cluster *config.Cluster) (indexes []*proto.NodeID, names map[proto.NodeID]string) {
	indexes, names = make([]*proto.NodeID, len(inputs)), make(map[proto.NodeID]string)
	if cluster != nil {
		for index, node := range cluster.Nodes {
			names[proto.NodeID(index)] = node.Name
		}
		for inputIndex, input := range inputs {
			if id, found := cluster.FindNode(input.Identity.Name); found {
				indexes[inputIndex] = &id
			}
		}
		return indexes, names
	}
	nodesByRun := mapRunsToNodes(inputs)
	for inputIndex, input := range inputs {
		for _, run := range []proto.RunID{input.Identity.LastRun, input.Identity.Run} {
			if id, found := nodesByRun[run]; found && run != 0 {
				indexes[inputIndex], names[id] = &id, input.Identity.Name
			}
		}
	}
	return indexes, names
}

func mapRunsToNodes(inputs []Input) map[proto.RunID]proto.NodeID {
	nodesByRun := make(map[proto.RunID]proto.NodeID)
	for _, input := range inputs {
		for _, replica := range input.Replicas {
			if replica.Record == nil {
				continue
			}
			for _, holder := range replica.Record.Copies {
				nodesByRun[holder.Run] = holder.Node
			}
		}
	}
	return nodesByRun
}
