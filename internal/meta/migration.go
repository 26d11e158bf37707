package meta

import (
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// newImplicitDefinition returns the definition of a cluster of version 1, which left it to the cluster file, and had
// neither marks nor an archive.
func newImplicitDefinition(file *config.Cluster, state *metastate.State) *model.Definition {
	definition := newDefinition(file, state, model.StoredDefinitionVersion)
	definition.Settings.MarkHolders, definition.Settings.Archive, definition.Settings.ArchiveRetention = 0, "", 0
	return definition
}

// maybeProposeMigration raises a cluster of an earlier version to model.MinClusterVersion. It waits for no process,
// because one that lacks that version cannot connect to this program.
func (l *Leader) maybeProposeMigration() {
	stored := l.state.Definition
	if l.halted || l.hasSupportedDefinition() || stored == nil && !l.bootstrapped {
		return
	}
	if stored == nil {
		stored, l.command.Addresses = l.cluster, listFileAddresses(l.file, l.cluster)
	}
	next := *stored
	next.Version = model.MinClusterVersion
	l.logger.Info("migrating the metadata", "cluster_version", next.Version)
	l.proposeDefinition(&next)
}

// hasSupportedDefinition is false until a bootstrap or a migration is stored. No node is registered or assigned before that.
func (l *Leader) hasSupportedDefinition() bool {
	return l.state.Definition.HasVersion(model.MinClusterVersion)
}
