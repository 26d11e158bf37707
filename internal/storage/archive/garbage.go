package archive

import (
	"errors"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func isExpired(checkpoint keyedObject[checkpointKey], cutoff int64) bool {
	return checkpoint.StoredAt <= cutoff && checkpoint.key.Time <= cutoff
}

// readExpiredManifest returns nil unless checkpoint has been complete since the time cutoff. A lost table may have been uploaded later.
func (l *listing) readExpiredManifest(checkpoint keyedObject[checkpointKey], cutoff int64) (*model.Manifest, error) {
	if !isExpired(checkpoint, cutoff) {
		return nil, nil
	}
	manifest, err := l.readCompleteManifest(checkpoint)
	if manifest == nil || slices.ContainsFunc(manifest.Files, func(file model.TableFile) bool {
		object, _ := l.findObject(l.archive.getTableName(l.partition, &file))
		return object.StoredAt > cutoff
	}) {
		return nil, err
	}
	return manifest, nil
}

// isRecordStored reports whether a restore would find the approved seals of l.record. Until then, it returns the entries that they
// void. Other seals void no committed entry, so a full store need not take the record of each new server.
func (l *listing) isRecordStored() bool {
	return len(l.records) > 0 &&
		!slices.ContainsFunc(l.record.Seals, func(seal model.Seal) bool {
			return seal.Approved && seal.Fence > l.records[len(l.records)-1].key.Ballot
		})
}

// HasLostKeys reports whether manifest has a gap that is neither approved nor salvaged. An older checkpoint may fill it.
func HasLostKeys(manifest *model.Manifest) bool {
	return slices.ContainsFunc(manifest.Gaps, func(gap model.Gap) bool { return !gap.Accepted })
}

// CollectGarbage deletes the partition's objects that were stored by the time cutoff, and that no later position needs. The
// caller serves the partition under record, with the checkpoint current. It deletes nothing once the store shows a successor.
func (a *Archive) CollectGarbage(record *model.Record, current *model.Manifest, cutoff int64) error {
	h, err := a.readHistory(record.Partition, record, nil)
	if err != nil || h.record != record || !h.isRecordStored() {
		return err
	}
	baseIndex, baseErr := h.findVerifiedBase(cutoff)
	if ignoreDamage(baseErr) != nil {
		return baseErr
	}
	isNeeded := map[string]bool{}
	keepTables := func(manifest *model.Manifest) {
		for index := range manifest.Files {
			isNeeded[a.getTableName(h.partition, &manifest.Files[index])] = true
		}
	}
	keepTables(current)
	for _, checkpoint := range h.checkpoints[max(baseIndex, 0):] {
		manifest, err := a.readManifest(checkpoint)
		if err != nil {
			return err // Its tables are unknown.
		}
		isNeeded[checkpoint.Name] = true
		keepTables(manifest)
	}
	// A void or replaced checkpoint stays until the cutoff passes it, and a verification requires its tables.
	for _, checkpoint := range selectObjects[checkpointKey](h.objects) {
		if checkpoint.StoredAt > cutoff && !isNeeded[checkpoint.Name] {
			obsolete, err := a.readManifest(checkpoint)
			if ignoreDamage(err) != nil {
				return err
			}
			keepTables(obsolete)
		}
	}
	for _, segment := range h.segments {
		isNeeded[segment.object.Name] = baseIndex < 0 || segment.last.Decree > h.checkpoints[baseIndex].key.Position.Decree
	}
	for _, stored := range h.records {
		isNeeded[stored.Name] = h.isRecordNeeded(stored.key, cutoff)
	}
	var garbage []string
	for _, object := range h.objects {
		if object.StoredAt <= cutoff && !isNeeded[object.Name] && isPartitionObject(object.Name) {
			garbage = append(garbage, object.Name)
		}
	}
	return errors.Join(baseErr, a.deleteObjects(garbage))
}

// findVerifiedBase returns the index of the newest expired checkpoint if that can replace all that precedes it, and otherwise -1.
func (h *history) findVerifiedBase(cutoff int64) (int, error) {
	for index, checkpoint := range slices.Backward(h.checkpoints) {
		manifest, err := h.readExpiredManifest(checkpoint, cutoff)
		if err != nil {
			return -1, err
		} else if manifest == nil || HasLostKeys(manifest) {
			continue
		}
		if err := h.verifyNewTables(manifest); err != nil {
			return -1, err
		}
		return index, nil
	}
	return -1, nil
}

// verifyNewTables reads the tables of manifest that the oldest restorable position does not share.
func (h *history) verifyNewTables(manifest *model.Manifest) (err error) {
	var oldest *model.Manifest
	if len(h.ranges) > 0 {
		first := h.ranges[0].First.Position.Decree
		if index := slices.IndexFunc(h.checkpoints, func(c keyedObject[checkpointKey]) bool { return c.key.Position.Decree == first }); index >= 0 {
			oldest, err = h.readCompleteManifest(h.checkpoints[index])
		}
	}
	for _, file := range manifest.Files {
		if err == nil && (oldest == nil || !slices.Contains(oldest.Files, file)) {
			err = h.archive.verifyTable(h.partition, &file)
		}
	}
	return err
}

// isRecordNeeded reports whether a reader may need the seals of a record, or the way to its batches.
func (h *history) isRecordNeeded(key recordKey, cutoff int64) bool {
	isReplaced := slices.ContainsFunc(h.records, func(later keyedObject[recordKey]) bool {
		return later.key.Ballot > key.Ballot && later.StoredAt <= cutoff
	})
	isSealSource := slices.ContainsFunc(h.sealSources, func(source recordKey) bool { return compareRecordKeys(source, key) == 0 })
	return !isReplaced || isSealSource || slices.ContainsFunc(h.extents, func(used extent) bool { return used.chunk != nil && used.run == key.Run })
}
