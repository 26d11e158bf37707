// Package leadership is what all components of the metadata service read: the replicated state, the definition, and the time
// of the current event.
package leadership

import (
	"log/slog"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// Member is the replicated state of one member of the metadata service, and its environment.
type Member struct {
	Driver Driver
	// File is this member's cluster file. It supplies a definition that was never stored. Its members are those of the Raft configuration.
	File *config.Cluster
	// definition has the longest periods that a renewal may still grant. nodeIDs indexes its names.
	definition *model.Definition
	nodeIDs    map[string]model.NodeID
	Logger     *slog.Logger
	State      *metastate.State
	// LastID counts the identifiers that this process has issued as a leader. It outlasts a View, whose successor may have the same stamp.
	LastID uint64
	// MinVersion is the cluster version to which a leader migrates the state. Only a simulation lowers it.
	MinVersion model.ClusterVersion
}

// NewMember returns a member with an empty state.
func NewMember(driver Driver, file *config.Cluster, logger *slog.Logger) *Member {
	m := &Member{Driver: driver, File: file, Logger: logger, State: &metastate.State{}, MinVersion: model.MinClusterVersion}
	_ = m.LoadDefinition() // An empty state has no version.
	return m
}

func (m *Member) GetDefinition() *model.Definition { return m.definition }

// LoadDefinition derives the definition from the state. It fails if this program cannot read the state.
func (m *Member) LoadDefinition() error {
	switch stored := m.State.Definition; {
	case stored != nil:
		m.definition = new(*stored)
		m.definition.Settings.Lease = max(stored.Settings.Lease, stored.FormerLease)
		m.definition.Settings.IsolationTimeout = max(stored.Settings.IsolationTimeout, stored.FormerIsolationTimeout)
	case len(m.State.Partitions) > 0: // Format version 1 left the definition to the cluster file.
		m.definition = NewImplicitDefinition(m.File, m.State)
		m.definition.Partitions = len(m.State.Partitions)
	default:
		m.definition = &model.Definition{Version: model.MinClusterVersion, Settings: m.File.Settings}
	}
	m.nodeIDs = make(map[string]model.NodeID, len(m.definition.NodeNames))
	for index, name := range m.definition.NodeNames {
		m.nodeIDs[name] = model.NodeID(index)
	}
	delete(m.nodeIDs, "")
	return model.GetSoftware().CheckStoredVersion(m.definition.Version)
}

// GetState returns the replicated state, which the caller must not change.
func (m *Member) GetState() *metastate.State { return m.State }

// GetNodeName returns the name that owns node, or "" for an unused ID.
func (m *Member) GetNodeName(node model.NodeID) string {
	return m.definition.GetCopyName(node)
}

func (m *Member) FindNodeID(name string) (node model.NodeID, isKnown bool) {
	node, isKnown = m.nodeIDs[name]
	return node, isKnown
}
