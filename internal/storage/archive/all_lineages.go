package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// ReadAllLineages is ReadLineages for a caller that takes a missing lineage for one that was never archived. It also returns an
// error if one is damaged or, with isDirectory, if the store has no archive of the cluster, as an empty mount point has none.
func (a *Archive) ReadAllLineages(isDirectory bool) ([]model.Lineage, error) {
	objects, err := a.listLineages()
	if err != nil {
		return nil, err
	}
	lineages, err := a.readLineages(objects)
	if err == nil && len(lineages) < len(objects) {
		err = fmt.Errorf("%d of the %d objects in %s are damaged", len(objects)-len(lineages), len(objects), a.getLineageDirectory())
	}
	if err != nil || len(objects) > 0 || !isDirectory {
		return lineages, err
	}
	descriptors, err := ListClusters(a.store)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if !slices.ContainsFunc(descriptors, func(found Descriptor) bool { return found.Cluster == a.cluster }) {
		return nil, errors.New("the directory has no archive of this cluster; check that the shared directory is mounted")
	}
	return nil, nil
}
