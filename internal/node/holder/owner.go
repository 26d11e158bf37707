package holder

import (
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// checkOwner refuses a directory of another cluster or bootstrap than expected, whose entries would pass for evidence of a rollback.
// expected.Origin is 0 if the node has no definition.
func (s *store) checkOwner(expected Owner) error {
	found := s.catalog.Owner
	switch {
	case found == nil || expected.ClusterID == "":
		return nil
	case found.ClusterID != expected.ClusterID:
		return fmt.Errorf("the directory %s belongs to cluster %s, not to cluster %s; move it away", Directory, found.ClusterID, expected.ClusterID)
	case expected.Origin != 0 && found.Origin != expected.Origin:
		return fmt.Errorf("the directory %s belongs to another bootstrap of cluster %s than the node's other files; move it away", Directory, found.ClusterID)
	default:
		return nil
	}
}

// noteOwner makes the catalog, which precedes the frame of request, name the service that has sent it.
func (s *store) noteOwner(request *wire.HoldRequest) {
	if s.catalog.Owner == nil && request.Origin != 0 {
		s.catalog.Owner, s.isCatalogSynced = &Owner{ClusterID: s.clusterID, Origin: request.Origin}, false
	}
}
