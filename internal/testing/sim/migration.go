package sim

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// VersionWithoutLineage is an Options.Version that no program runs any more. Until SetMigration, the metadata service has no
// epochs, no roster and legacy ballots, so it leaves the history that a migration meets. The nodes use their current formats.
const VersionWithoutLineage = model.LineageVersion - 1

// lowerMinVersion makes a node's registration acceptable to a service that has not migrated.
func (c *Cluster) lowerMinVersion(message wire.Message) {
	if request, isRegister := message.(*wire.Register); isRegister && request.Software.Min == model.MinClusterVersion {
		request.Software.Min = c.meta.minVersion
	}
}

// SetMigration selects whether each later leader migrates a state of VersionWithoutLineage, as the product does.
func (c *Cluster) SetMigration(isEnabled bool) {
	if c.meta.minVersion = VersionWithoutLineage; isEnabled {
		c.meta.minVersion = model.MinClusterVersion
	}
}
