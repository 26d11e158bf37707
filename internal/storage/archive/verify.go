package archive

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Problem is an object that is corrupt or unreadable, or that a checkpoint lacks.
type Problem struct {
	Name string
	Err  error
	// RemovableNames lists the object and the checkpoints that name it. It is empty if the object is unreadable.
	RemovableNames []string
}

// Verification accumulates the results of any number of concurrent calls.
type Verification struct {
	mutex                  sync.Mutex
	ObjectCount, ByteCount int64
	Problems               []Problem
}

// objectCheck reads one whole object.
type objectCheck struct {
	object Object
	// A failure is a problem only while one of owners exists. Garbage collection may delete them meanwhile.
	owners []string
	run    func() error
}

func (a *Archive) runChecks(directory string, checks []objectCheck, result *Verification) error {
	failures := make([]error, len(checks))
	err := a.RunEach(len(checks), func(index int) error {
		if failures[index] = checks[index].run(); IsDamage(failures[index]) {
			failures[index] = checks[index].run() // The first reply may have been damaged in transit.
		}
		return ignoreDamage(failures[index])
	})
	remaining := &listing{}
	if err == nil && slices.ContainsFunc(failures, IsDamage) {
		remaining.objects, err = listObjects(a.store, directory)
	}
	if err != nil {
		return err
	}
	result.mutex.Lock()
	defer result.mutex.Unlock()
	for index, check := range checks {
		result.ObjectCount, result.ByteCount = result.ObjectCount+1, result.ByteCount+check.object.Size
		problem := Problem{Name: check.object.Name, Err: failures[index]}
		switch {
		case problem.Err == nil || !slices.ContainsFunc(check.owners, remaining.hasObject):
			continue
		case errors.Is(problem.Err, ErrNotFound) && remaining.hasObject(problem.Name):
			return fmt.Errorf("the store lists %s, but a read did not find it", problem.Name)
		case !errors.Is(problem.Err, ErrUnreadable):
			problem.RemovableNames = append([]string{problem.Name}, check.owners...)
		}
		result.Problems = append(result.Problems, problem)
	}
	return nil
}

// VerifyPartition checks every digest of the partition's records, segments, checkpoints, and the tables that those name.
func (a *Archive) VerifyPartition(partition model.PartitionID, result *Verification) error {
	directory := a.getPartitionDirectory(partition)
	objects, err := listObjects(a.store, directory)
	if err != nil {
		return err
	}
	l := &listing{archive: a, partition: partition, objects: objects}
	var checks []objectCheck
	for _, record := range selectObjects[recordKey](objects) {
		if record.key.isTombstone() {
			continue
		}
		checks = append(checks, objectCheck{record.Object, []string{record.Name}, func() error {
			_, err := a.readRecord(partition, record)
			return err
		}})
	}
	for _, segment := range selectObjects[segmentKey](objects) {
		checks = append(checks, objectCheck{segment.Object, []string{segment.Name}, func() error {
			_, _, err := l.readExtent(&extent{after: segment.key.After, last: segment.key.Last, object: segment.Object, segment: &segment.key})
			return err
		}})
	}
	checkIndexes, hasLostKeys := map[string]int{}, false
	for _, checkpoint := range selectObjects[checkpointKey](objects) {
		manifest, err := a.readManifest(checkpoint)
		if IsDamage(err) { // As in runChecks.
			manifest, err = a.readManifest(checkpoint)
		}
		checks = append(checks, objectCheck{checkpoint.Object, []string{checkpoint.Name}, func() error { return err }})
		hasLostKeys = hasLostKeys || err == nil && HasLostKeys(manifest)
		for _, file := range manifest.Files {
			if name := a.getTableName(partition, &file); err == nil && checkIndexes[name] > 0 {
				check := &checks[checkIndexes[name]]
				check.owners = append(check.owners, checkpoint.Name)
			} else if err == nil {
				object, isListed := l.findObject(name)
				object.Name, checkIndexes[name] = name, len(checks)
				checks = append(checks, objectCheck{object, []string{checkpoint.Name}, func() error {
					if isListed && !l.hasTable(&file) {
						return fmt.Errorf("read %s: %w: it has %d bytes, expected %d", name, ErrCorrupt, object.Size, getTableSize(&file))
					}
					return a.verifyTable(partition, &file)
				}})
			}
		}
	}
	if err := a.runChecks(directory, checks, result); err != nil || !hasLostKeys {
		return err
	}
	return a.verifyKeys(partition, result)
}

// verifyKeys adds a problem if the newest point of partition lacks keys.
func (a *Archive) verifyKeys(partition model.PartitionID, result *Verification) error {
	index, err := a.ReadIndex(partition, nil)
	if err != nil {
		return ignoreDamage(err)
	}
	lacksKeys, err := index.lacksKeys()
	if lacksKeys {
		result.mutex.Lock()
		defer result.mutex.Unlock()
		result.Problems = append(result.Problems, Problem{Name: a.getPartitionDirectory(partition), Err: ErrLostKeys})
	}
	return ignoreDamage(err)
}

// VerifyBatches checks every digest of the node's batches.
func (a *Archive) VerifyBatches(node model.NodeID, result *Verification) error {
	batches, err := a.listBatches(node)
	if err != nil {
		return err
	}
	var checks []objectCheck
	for _, batch := range batches {
		checks = append(checks, objectCheck{batch.Object, []string{batch.Name}, func() error {
			chunks, err := readLog(a.store, batch.Object, batch.key.HeaderSize)
			for index := 0; err == nil && index < len(chunks); index++ {
				_, err = chunks[index].decodeEntries()
			}
			return wrapError("read", batch.Name, err)
		}})
	}
	return a.runChecks(a.getBatchDirectory(node), checks, result)
}

// RemoveDamagedObjects deletes names. A record first gets a tombstone, so that no reader takes an older one for the newest.
func (a *Archive) RemoveDamagedObjects(names []string) error {
	for _, name := range names {
		if key, isRecord := parseName[recordKey](name); isRecord {
			key.CopyIndex = recordCopyCount
			if err := a.putObject(formatName(path.Dir(name), key), encodeEnvelope(&model.Record{})); err != nil {
				return err
			}
		}
	}
	return a.deleteObjects(names)
}

// VerifyLineages checks the digest of every lineage, and that there is one if a record needs it.
func (a *Archive) VerifyLineages(result *Verification) error {
	first, err := a.readListing(0, nil) // A lineage is stored before the records that need it.
	if ignoreDamage(err) != nil {
		return err
	}
	needsLineage := err == nil && first.record != nil && !first.record.Revision.Epoch.IsZero()
	objects, err := a.listLineages()
	if err != nil {
		return err
	}
	var checks []objectCheck
	for _, object := range objects {
		checks = append(checks, objectCheck{object.Object, []string{object.Name}, func() error {
			return readEnvelope(a.store, object.Name, object.Size, &model.Lineage{})
		}})
	}
	if directory := a.getLineageDirectory(); needsLineage && len(objects) == 0 {
		result.mutex.Lock()
		defer result.mutex.Unlock()
		result.Problems = append(result.Problems, Problem{Name: directory, Err: wrapError("read the lineage in", directory, ErrNotFound)})
		return nil
	}
	return a.runChecks(a.getLineageDirectory(), checks, result)
}
