// Package archives reads a whole cluster's archive for the operator's commands. It needs no running cluster.
package archives

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// Source is the archive of one cluster.
type Source struct {
	archive.Descriptor
	URL     model.ArchiveURL
	archive *archive.Archive
	// fallback also uses void checkpoints, as the nodes of a restored cluster do.
	fallback *archive.Archive
	// CheckRemoval, unless it is nil, is called after the scan of Verify and before its first deletion. An error prevents them all.
	// It gets the sorted partitions of which the deleted objects may have data.
	CheckRemoval func([]model.PartitionID) error
}

// Selection picks one of the clusters in a store.
type Selection struct {
	// Name is the name of a cluster's archive, or a cluster ID. If it is empty, the store must have only one besides Excluded.
	Name string
	// Excluded is the name of an archive, or empty.
	Excluded string
}

// Open returns the selected archive in store, which is at url. concurrency is as in archive.New.
func Open(store archive.Store, url model.ArchiveURL, selection Selection, concurrency int) (*Source, error) {
	all, err := archive.ListClusters(store)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", url, err)
	}
	var names []string
	var matches []archive.Descriptor
	for _, found := range all {
		names = append(names, found.Cluster)
		if found.Cluster != selection.Excluded && (selection.Name == "" || strings.HasPrefix(found.Cluster+"-", selection.Name+"-")) {
			matches = append(matches, found)
		}
	}
	switch list := strings.Join(names, ", "); {
	case len(all) == 0:
		return nil, fmt.Errorf("%s holds no archive", url)
	case len(matches) == 0:
		return nil, fmt.Errorf("%s holds no archive of %s; it has: %s", url, cmp.Or(selection.Name, "another cluster"), list)
	case len(matches) > 1:
		return nil, fmt.Errorf("%s holds the archives of several clusters; pass --source with one of: %s", url, list)
	}
	cluster := matches[0].Cluster
	source := &Source{matches[0], url, archive.New(store, cluster, concurrency), archive.NewRestoreSource(store, cluster, concurrency), nil}
	if err := source.archive.CheckKeyHash(source.Descriptor); err != nil {
		return nil, fmt.Errorf("%s: %w", url, err)
	}
	return source, nil
}

// visitPartitions calls visit, concurrently, with each partition's index or with the damage that hides it.
func (s *Source) visitPartitions(visit func(partition model.PartitionID, index *archive.Index, damage error) error) error {
	// The partitions of one node are read together, because they share its batches.
	partitions, servers := make([]model.PartitionID, s.PartitionCount), make([]model.NodeID, s.PartitionCount)
	if err := s.archive.RunEach(s.PartitionCount, func(index int) (err error) {
		partitions[index] = model.PartitionID(index)
		servers[index], err = s.archive.FindServer(partitions[index])
		return err
	}); err != nil {
		return err
	}
	slices.SortStableFunc(partitions, func(a, b model.PartitionID) int { return cmp.Compare(servers[a], servers[b]) })
	return s.archive.RunEach(s.PartitionCount, func(order int) error {
		index, err := s.archive.ReadIndex(partitions[order], nil)
		if err != nil && !archive.IsDamage(err) {
			return err
		}
		return visit(partitions[order], index, err)
	})
}
