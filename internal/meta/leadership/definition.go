package leadership

import (
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// NewDefinition returns the definition in file. A node that state has registered keeps its ID, and any other takes
// its index in file if that is unused.
func NewDefinition(file *config.Cluster, state *metastate.State, version model.ClusterVersion) *model.Definition {
	definition := &model.Definition{
		Version: version, Partitions: file.Partitions, Recovery: file.Recovery, Settings: file.Settings, Origin: model.UnrecordedOrigin,
		NodeNames: make([]string, max(len(state.Nodes), len(file.Nodes))),
	}
	for index := range state.Nodes {
		definition.NodeNames[index] = state.Nodes[index].Address.Name
	}
	for index, node := range file.Nodes {
		if _, isNamed := definition.FindNode(node.Name); !isNamed && definition.NodeNames[index] == "" {
			definition.NodeNames[index] = node.Name
		} else if !isNamed {
			definition.NodeNames = append(definition.NodeNames, node.Name)
		}
	}
	return definition
}

// ListFileAddresses returns the addresses of the nodes that are in both file and definition.
func ListFileAddresses(file *config.Cluster, definition *model.Definition) (addresses []wire.NodeAddress) {
	for _, node := range file.Nodes {
		if id, found := definition.FindNode(node.Name); found {
			addresses = append(addresses, node.GetAddress(id))
		}
	}
	return addresses
}

// NewImplicitDefinition returns the definition of a cluster of version 1, which left it to the cluster file, and had
// neither marks nor an archive.
func NewImplicitDefinition(file *config.Cluster, state *metastate.State) *model.Definition {
	definition := NewDefinition(file, state, model.StoredDefinitionVersion)
	definition.Settings.MarkHolders, definition.Settings.Archive, definition.Settings.ArchiveRetention = 0, "", 0
	return definition
}
