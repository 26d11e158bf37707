package definition

import (
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
)

// maybeProposeMigration raises a cluster of an earlier version to model.MinClusterVersion. It waits for no process,
// because one that lacks that version cannot connect to this program. Before model.LineageVersion, the entry also
// starts the first service epoch, and stores the first roster.
func (e *Editor) maybeProposeMigration() {
	stored := e.State.Definition
	if e.IsHalted() || e.HasSupportedDefinition() || stored == nil && len(e.State.Partitions) == 0 {
		return
	}
	if stored == nil {
		stored, e.proposals.Next.Addresses = e.GetDefinition(), leadership.ListFileAddresses(e.File, e.GetDefinition())
	}
	next := *stored
	next.Version = e.MinVersion
	e.Logger.Info("migrating the metadata", "cluster_version", next.Version)
	e.ProposeDefinition(&next)
}
