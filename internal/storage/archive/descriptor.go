package archive

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
)

// Descriptor announces that a store holds the archive of a cluster. It is stored as a name, so damage cannot hide it.
type Descriptor struct {
	// Cluster is a result of FormatClusterName.
	Cluster string
	// NodeCount is above the ID of every node that has uploaded a batch.
	PartitionCount, NodeCount int
}

// PutDescriptor announces the archive.
func (a *Archive) PutDescriptor(partitionCount, nodeCount int) error {
	name := fmt.Sprintf("%s/%d_%d_%d_%s", descriptorDirectory, FormatVersion, partitionCount, nodeCount, a.cluster)
	return a.putObject(name, encodeEnvelope(&LogHeader{}))
}

// ListClusters returns the clusters that have an archive in store.
func ListClusters(store Store) (descriptors []Descriptor, err error) {
	objects, err := listObjects(store, descriptorDirectory)
	for _, object := range objects {
		var found Descriptor
		version, fields, _ := strings.Cut(path.Base(object.Name), "_")
		if _, err := fmt.Sscanf(fields, "%d_%d_%s", &found.PartitionCount, &found.NodeCount, &found.Cluster); err != nil {
			continue
		}
		if version != strconv.Itoa(FormatVersion) {
			return nil, fmt.Errorf("the archive of cluster %s has format version %s, and this program reads version %d", found.Cluster, version, FormatVersion)
		}
		if index := slices.IndexFunc(descriptors, func(known Descriptor) bool { return known.Cluster == found.Cluster }); index >= 0 {
			descriptors[index].NodeCount = max(descriptors[index].NodeCount, found.NodeCount)
		} else {
			descriptors = append(descriptors, found)
		}
	}
	return descriptors, err
}
