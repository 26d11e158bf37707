package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A descriptor's name is VERSION_[v5_|[restored_][slot_]]PARTITIONS_NODES_CLUSTER. A program from before model.KeyHashVersion skips
// one with an optional part, so it never restores keys under the wrong hash. Each such part implies that cluster version.
const restoredPrefix, slotPrefix, versionPrefix = "restored_", "slot_", "v5_"

// Descriptor announces that a store holds the archive of a cluster. It is stored as a name, so damage cannot hide it.
type Descriptor struct {
	// Cluster is a result of FormatClusterName.
	Cluster string
	// NodeCount is above the ID of every node that has uploaded a batch.
	PartitionCount, NodeCount int
	KeyHash                   model.KeyHash
	// ClusterVersion is what a cluster needs to restore the archive, or 0 if any version can.
	ClusterVersion model.ClusterVersion
	// isRestored tells that a restore has set KeyHash, which overrides that of the cluster's earlier descriptors.
	isRestored bool
}

// PutDescriptor announces the archive of the cluster with definition.
func (a *Archive) PutDescriptor(definition *model.Definition) error {
	fields := fmt.Sprintf("%d_%d_%s", definition.Partitions, len(definition.NodeNames), a.cluster)
	if definition.KeyHash == model.KeyHashSlot {
		fields = slotPrefix + fields
	}
	isRestored := definition.RestoreSource != nil
	if isRestored {
		fields = restoredPrefix + fields
	} else if definition.KeyHash != model.KeyHashSlot {
		fields = versionPrefix + fields
	}
	err := a.putObject(fmt.Sprintf("%s/%d_%s", descriptorDirectory, FormatVersion, fields), encodeEnvelope(&LogHeader{}))
	if err == nil && isRestored {
		a.replaceOverriddenDescriptors(*definition)
	}
	return err
}

// replaceOverriddenDescriptors gives those of the bootstrap the key hash of restored, so that the cluster keeps two descriptors, and none
// that is wrong. It ignores errors: the next sync repeats it, and CheckKeyHash covers a store that refuses deletions.
func (a *Archive) replaceOverriddenDescriptors(restored model.Definition) {
	objects, _ := listObjects(a.store, descriptorDirectory)
	var overridden []string
	for _, object := range objects {
		_, fields, _ := strings.Cut(path.Base(object.Name), "_")
		if found, isValid := parseDescriptor(fields); isValid && found.Cluster == a.cluster && !found.isRestored && found.KeyHash != restored.KeyHash {
			overridden = append(overridden, object.Name)
		}
	}
	if restored.RestoreSource = nil; len(overridden) > 0 && a.PutDescriptor(&restored) == nil {
		_ = a.deleteObjects(overridden)
	}
}

// parseDescriptor parses the part of a name after the version.
func parseDescriptor(fields string) (found Descriptor, isValid bool) {
	length := len(fields)
	fields = strings.TrimPrefix(fields, versionPrefix)
	fields, found.isRestored = strings.CutPrefix(fields, restoredPrefix)
	if rest, hasSlotHash := strings.CutPrefix(fields, slotPrefix); hasSlotHash {
		fields, found.KeyHash = rest, model.KeyHashSlot
	}
	if len(fields) < length {
		found.ClusterVersion = model.KeyHashVersion
	}
	_, err := fmt.Sscanf(fields, "%d_%d_%s", &found.PartitionCount, &found.NodeCount, &found.Cluster)
	return found, err == nil
}

// ListClusters returns the clusters that have an archive in store.
func ListClusters(store Store) (descriptors []Descriptor, err error) {
	objects, err := listObjects(store, descriptorDirectory)
	for _, object := range objects {
		version, fields, _ := strings.Cut(path.Base(object.Name), "_")
		found, isValid := parseDescriptor(fields)
		if !isValid {
			continue
		}
		if version != strconv.Itoa(FormatVersion) {
			return nil, fmt.Errorf("the archive of cluster %s has format version %s, and this program reads version %d", found.Cluster, version, FormatVersion)
		}
		index := slices.IndexFunc(descriptors, func(known Descriptor) bool { return known.Cluster == found.Cluster })
		if index < 0 {
			descriptors = append(descriptors, found)
			continue
		}
		known := &descriptors[index]
		known.ClusterVersion = max(known.ClusterVersion, found.ClusterVersion)
		if known.NodeCount = max(known.NodeCount, found.NodeCount); found.isRestored {
			known.KeyHash, known.isRestored = found.KeyHash, true
		}
	}
	return descriptors, err
}

// FindCluster returns the name of an archive of clusterID in store, or "". A directory that no upload has created yet has none.
func FindCluster(store Store, clusterID string) (string, error) {
	descriptors, err := ListClusters(store)
	for _, found := range descriptors {
		if origin, hasID := strings.CutPrefix(found.Cluster, clusterID+"-"); hasID && !strings.Contains(origin, "-") {
			return found.Cluster, nil
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return "", err
}
