package archive

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Only the names of the descriptors have the key hash. That of a restore overrides that of the bootstrap, so its loss can leave a
// wrong one. The lineage shows that cheaply, and the archived keys show it whatever else is lost.

// MayHaveWrongKeyHash reports whether a lost descriptor may have overridden d, which is a result of ListClusters.
func (d Descriptor) MayHaveWrongKeyHash() bool {
	return !d.isRestored && d.ClusterVersion >= model.KeyHashVersion
}

func (d Descriptor) newLostKeyHashError() error {
	prefix := fmt.Sprintf("%s/%d_%s", descriptorDirectory, FormatVersion, restoredPrefix)
	fields := fmt.Sprintf("%d_%d_%s", d.PartitionCount, d.NodeCount, d.Cluster)
	return fmt.Errorf("the archive of %s has lost the object that names its key hash. `salvor archive sync` on that cluster stores it again. "+
		"If the cluster is lost, create an object of any content: %s for the key hash crc32, or %s for slot", d.Cluster, prefix+fields, prefix+slotPrefix+fields)
}

// CheckKeyHash returns an error if the lineage has a restore, and found has not. A node stores the descriptor of a restore before
// that lineage.
func (a *Archive) CheckKeyHash(found Descriptor) error {
	if !found.MayHaveWrongKeyHash() {
		return nil
	}
	lineages, err := a.ReadLineages()
	for _, lineage := range lineages {
		for index := range lineage.GetLength() {
			if lineage.GetLeadership(index).Kind == model.LeadershipRestore {
				return found.newLostKeyHashError()
			}
		}
	}
	return err
}

// CheckKeys returns an error if the key hash of found maps a sample of the partition's keys through position to another
// partition. keyCount is the size of that sample.
func (x *Index) CheckKeys(found Descriptor, position model.Position) (keyCount int, err error) {
	h := x.current.Load()
	manifest, err := h.readCheckpoint(position.Decree, maxDecree)
	if manifest == nil {
		return 0, err
	}
	entries, err := x.ReadEntries(manifest.Position.Decree, position.Decree, 1)
	keys, keyMap := listSampleKeys(manifest, entries), model.KeyMap{Hash: found.KeyHash, PartitionCount: found.PartitionCount}
	if index := slices.IndexFunc(keys, func(key []byte) bool { return keyMap.FindPartition(key) != h.partition }); index >= 0 {
		return 0, fmt.Errorf("partition %d has a key that the key hash %s maps to partition %d: %w",
			h.partition, found.KeyHash, keyMap.FindPartition(keys[index]), found.newLostKeyHashError())
	}
	return len(keys), err
}

// listSampleKeys returns the users' keys that bound the files of manifest, and those of entries.
func listSampleKeys(manifest *model.Manifest, entries []model.Entry) (keys [][]byte) {
	for _, file := range manifest.Files {
		for _, key := range [][]byte{[]byte(file.SmallestKey), []byte(file.LargestKey)} {
			if manifest.HasElements {
				key = model.GetOwner(key)
			}
			keys = append(keys, key)
		}
	}
	for _, entry := range entries {
		keys = slices.AppendSeq(keys, entry.UserKeys())
	}
	// A file without records has empty bounds.
	return slices.DeleteFunc(keys, func(key []byte) bool { return len(key) == 0 })
}
