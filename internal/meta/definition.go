package meta

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// definitionState is the leader's view of changes to the cluster's definition.
type definitionState struct {
	// newest is the last definition that this leader proposed, or else the stored one. It is nil before a bootstrap.
	newest *model.Definition
	// changedAt is when the stored definition was applied, or when the leadership began.
	changedAt time.Duration
	survey    contentsSurvey
	// retainedIndex is the applied entry at the last check of Definition.Retained.
	retainedIndex uint64
	// expiredTimeouts lists each Definition.FormerIsolationTimeout that this leader has removed.
	expiredTimeouts []expiredTimeout
}

// newDefinition returns the definition in file. A node that state has registered keeps its ID, and any other takes
// its index in file if that is unused.
func newDefinition(file *config.Cluster, state *metastate.State, version model.ClusterVersion) *model.Definition {
	definition := &model.Definition{
		Version: version, Partitions: file.Partitions, Recovery: file.Recovery, Settings: file.Settings, Origin: model.UnrecordedOrigin,
		NodeNames: make([]string, max(len(state.Nodes), len(file.Nodes))),
	}
	if version < model.ConfirmedLogVersion {
		definition.Settings.ConfirmationQuorum = 0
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

// listFileAddresses returns the addresses of the nodes that are in both file and definition.
func listFileAddresses(file *config.Cluster, definition *model.Definition) (addresses []wire.NodeAddress) {
	for _, node := range file.Nodes {
		if id, found := definition.FindNode(node.Name); found {
			addresses = append(addresses, node.GetAddress(id))
		}
	}
	return addresses
}

// loadDefinition derives s.cluster from the state. It fails if this program cannot read the state.
func (s *Service) loadDefinition() error {
	switch stored := s.state.Definition; {
	case stored != nil:
		s.cluster = new(*stored)
		s.cluster.Settings.Lease = max(stored.Settings.Lease, stored.FormerLease)
		s.cluster.Settings.IsolationTimeout = max(stored.Settings.IsolationTimeout, stored.FormerIsolationTimeout)
	case len(s.state.Partitions) > 0: // Format version 1 left the definition to the cluster file.
		s.cluster = newImplicitDefinition(s.file, s.state)
		s.cluster.Partitions = len(s.state.Partitions)
	default:
		s.cluster = &model.Definition{Version: model.MinClusterVersion, Settings: s.file.Settings}
	}
	s.nodeIDs = make(map[string]model.NodeID, len(s.cluster.NodeNames))
	for index, name := range s.cluster.NodeNames {
		s.nodeIDs[name] = model.NodeID(index)
	}
	delete(s.nodeIDs, "")
	return model.GetSoftware().CheckStoredVersion(s.cluster.Version)
}

// startDefinition begins a leadership.
func (l *Leader) startDefinition() {
	l.definition = definitionState{newest: l.state.Definition, changedAt: l.now}
	l.maybeProposeMigration()
	if stored := l.state.Definition; stored != nil {
		for _, difference := range l.file.DescribeDifferences(config.ListSettings(stored.Recovery, stored.Settings)) {
			l.logger.Warn("the stored setting applies", "difference", difference)
		}
	}
}

// proposeDefinition stores a copy of next, and returns a function that reports whether that is done.
func (l *Leader) proposeDefinition(next *model.Definition) (isStored func() bool) {
	if l.command.Definition == nil {
		l.command.Definition = &model.Definition{}
	}
	l.proposeFirstEpoch(next)
	proposed := l.command.Definition
	*proposed = *next
	proposed.Revision, l.definition.newest = model.Revision{}, proposed
	return func() bool { return proposed.Revision.Index != 0 }
}

// handleDefinitionChanged follows a stored definition.
func (l *Leader) handleDefinitionChanged() {
	l.definition.changedAt = l.now
	for node := range l.cluster.NodeNames {
		session := l.getSession(model.NodeID(node))
		if session.health != healthDisconnected { // The run may already send its heartbeats at the interval of a longer lease.
			session.expiresAt = max(session.expiresAt, planner.AddDrift(max(session.heardAt, l.startedAt), l.cluster.Settings.Lease))
		}
		l.markNodeDirty(session)
	}
	l.scheduleBudgets()
}

// addNode gives the next ID to a node that the definition lacks.
func (l *Leader) addNode(address wire.NodeAddress) {
	next := *l.definition.newest
	if _, isProposed := next.FindNode(address.Name); isProposed {
		return
	}
	unusedCount := max(0, len(l.sessions)-len(next.NodeNames)) // A record of format version 1 may refer to such an ID.
	next.NodeNames = slices.Concat(next.NodeNames, make([]string, unusedCount), []string{address.Name})
	address.Node, address.Run = model.NodeID(len(next.NodeNames)-1), 0
	l.command.Addresses = append(l.command.Addresses, address)
	l.proposeDefinition(&next)
}
