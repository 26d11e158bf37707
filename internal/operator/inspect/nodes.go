package inspect

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// ValidateCluster refuses directories of different clusters or bootstraps, or of another than cluster, which may be nil.
func ValidateCluster(inputs []Input, cluster *config.Cluster) error {
	var clusterID, clusterSource string
	if cluster != nil {
		clusterID, clusterSource = cluster.ID, "the cluster file"
	}
	var origin uint64
	var originSource string
	for _, input := range inputs {
		switch identity := &input.Identity; {
		case identity.Name == "":
		case clusterID == "":
			clusterID, clusterSource = identity.ClusterID, input.Path
		case identity.ClusterID != clusterID:
			return fmt.Errorf("%s belongs to cluster %s, and %s to cluster %s", input.Path, identity.ClusterID, clusterSource, clusterID)
		}
		if own := input.Identity.Definition.GetOrigin(); origin == 0 {
			origin, originSource = own, input.Path
		} else if own != 0 && own != origin {
			return fmt.Errorf("%s and %s belong to different bootstraps or restores of cluster %s: inspect them separately", originSource, input.Path, clusterID)
		}
	}
	return nil
}

// validateIdentities refuses directories of different clusters, and two of one node, which are not two witnesses.
func validateIdentities(inputs []Input, cluster *config.Cluster) error {
	if err := ValidateCluster(inputs, cluster); err != nil {
		return err
	}
	paths := make(map[string]string)
	for _, input := range inputs {
		if identity := &input.Identity; identity.Name != "" && paths[identity.Name] != "" {
			return fmt.Errorf("%s and %s both belong to node %s: inspect one at a time", paths[identity.Name], input.Path, identity.Name)
		}
		paths[input.Identity.Name] = input.Path
	}
	return nil
}

// resolveNodes returns each input's node ID, or nil where it is unknown, and the known names by ID. They come from the
// newest definition on the disks. Disks of format version 1 have none: there a record that grants a role to one of an
// identity's two runs tells its ID, and the order of cluster, which may be nil, supplies the rest.
func resolveNodes(inputs []Input, cluster *config.Cluster) (indexes []*model.NodeID, names map[model.NodeID]string) {
	indexes, names = make([]*model.NodeID, len(inputs)), make(map[model.NodeID]string)
	if definition := findNewestDefinition(inputs); definition != nil {
		for id, name := range definition.NodeNames {
			names[model.NodeID(id)] = name
		}
	} else {
		names = inferNames(inputs, cluster)
	}
	for id, name := range names {
		for inputIndex, input := range inputs {
			if name != "" && input.Identity.Name == name {
				indexes[inputIndex] = &id
			}
		}
	}
	return indexes, names
}

func findNewestDefinition(inputs []Input) (newest *model.Definition) {
	for _, input := range inputs {
		if definition := input.Identity.Definition; definition != nil && (newest == nil || definition.Revision.IsAfter(newest.Revision)) {
			newest = definition
		}
	}
	return newest
}

// inferNames uses cluster only if no record contradicts its order.
func inferNames(inputs []Input, cluster *config.Cluster) map[model.NodeID]string {
	names, nodesByRun := make(map[model.NodeID]string), mapRunsToNodes(inputs)
	for _, input := range inputs {
		for _, run := range []model.RunID{input.Identity.LastRun, input.Identity.Run} {
			if id, found := nodesByRun[run]; found && run != 0 {
				names[id] = input.Identity.Name
			}
		}
	}
	if cluster == nil {
		return names
	}
	for id, name := range names {
		if index, found := cluster.FindNode(name); !found || index != id {
			return names
		}
	}
	for index, node := range cluster.Nodes {
		names[model.NodeID(index)] = node.Name
	}
	return names
}

func mapRunsToNodes(inputs []Input) map[model.RunID]model.NodeID {
	nodesByRun := make(map[model.RunID]model.NodeID)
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
