package table

import (
	"errors"
	"sort"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// An estimate takes one sample for each bytesPerSample. The standard error is at most 3% at maxSampleCount.
	bytesPerSample                 = 128 << 10
	minSampleCount, maxSampleCount = 16, 256
)

// GarbageEstimate describes what a merge of all files of a manifest would free.
type GarbageEstimate struct {
	// ReplacedSize is the size of the deletes, the replaced records and the elements of replaced collections.
	ReplacedSize int64
	// expiringElements holds the other samples that are elements with an expiry. A file's quantiles lack an expiry that a newer file gives them.
	expiringElements []expiringBytes
	// Owners maps the keys of collections to their samples that are live elements.
	Owners map[string]SampledOwner
}

// SampledOwner is a collection, and the estimated size of its elements.
type SampledOwner struct {
	Incarnation model.Decree
	Size        int64
}

func (e *GarbageEstimate) addElement(ownerKey []byte, owner *Version, size int64) {
	if e.Owners == nil {
		e.Owners = make(map[string]SampledOwner)
	}
	e.Owners[string(ownerKey)] = SampledOwner{model.GetIncarnation(owner.Type, owner.Value), e.Owners[string(ownerKey)].Size + size}
	if owner.ExpiresAt != 0 {
		e.expiringElements = append(e.expiringElements, expiringBytes{owner.ExpiresAt, size})
	}
}

// GetExpiredSize returns the size of the elements whose collections have expired at now.
func (e *GarbageEstimate) GetExpiredSize(now model.ClusterTime) (size int64) {
	for _, sample := range e.expiringElements {
		if now.HasPassed(sample.expiresAt) {
			size += sample.size
		}
	}
	return size
}

// EstimateGarbage looks up the keys that
// are stored at evenly spaced offsets, and counts one that it cannot read as live.
func (s *Store) EstimateGarbage(partition model.PartitionID, manifest *model.Manifest) (estimate GarbageEstimate) {
	sampleCount := min(max(manifest.GetSize()/bytesPerSample, minSampleCount), maxSampleCount)
	interval := max(manifest.GetSize()/sampleCount, 1)
	offset := interval / 2
	for index := range manifest.Files {
		file := &manifest.Files[index]
		for ; offset < file.Size; offset += interval {
			if isGarbage, ownerKey, owner := s.inspectRecord(partition, manifest, file, offset*file.DataSize/file.Size); isGarbage {
				estimate.ReplacedSize += interval
			} else if owner.Type.IsCollection() {
				estimate.addElement(ownerKey, &owner, interval)
			}
		}
		offset -= file.Size
	}
	return estimate
}

// inspectRecord reports whether the record at offset of file is a delete, has been replaced, or is an element of a collection that has.
// For an element, it also returns the collection's key and header.
func (s *Store) inspectRecord(partition model.PartitionID, manifest *model.Manifest, file *model.TableFile, offset int64) (isGarbage bool, ownerKey []byte, owner Version) {
	var key []byte
	err := s.useFile(partition, file, false, func(h *handle) (err error) {
		key, err = h.findKey(offset)
		return err
	})
	isLive, isElement := false, false
	if err == nil {
		err = s.findRecord(partition, manifest, newLookupKey(key, nil), readRandom, func(holder *model.TableFile, newest record) {
			isLive, isElement = holder == file && !newest.deleted, newest.valueType == model.TypeElement
		})
	}
	if err == nil && isLive && isElement {
		name, incarnation, _, _ := model.ParseElementKey(key)
		owner, err = s.Lookup(partition, manifest, name)
		ownerKey = name
		isLive = model.GetIncarnation(owner.Type, owner.Value) == incarnation
	}
	// The merge that made a single run has kept its deletes, and another would too.
	return err == nil && !isLive && (isElement || CountRuns(manifest) > 1), ownerKey, owner
}

// findKey returns the key that is stored at offset, or after it in a block that is compressed.
func (h *handle) findKey(offset int64) (key []byte, err error) {
	entry, err := h.findDataBlock(offset)
	if err != nil {
		return nil, err
	}
	cursor := h.store.newCursor(h.partition, &h.descriptor, readRandom)
	defer cursor.close()
	if _, err := cursor.seekRecord(encodeKey(nil, []byte(entry.lastKey)), &record{}); err != nil {
		return nil, err
	}
	distance := entry.getEndOffset() - offset
	for stored := cursor.data.Last(); stored != nil; stored = cursor.data.Prev() {
		key = append(key[:0], decodeKey(stored.K.UserKey)...)
		if distance -= int64(stored.K.Size() + len(stored.InPlaceValue())); distance <= 0 {
			break
		}
	}
	return key, nil
}

// findDataBlock reads a logarithmic part of the index.
func (h *handle) findDataBlock(offset int64) (indexEntry, error) {
	entries, err := h.readTopLevel()
	if err == nil && isIndexBlock(entries[0].location) {
		reader := h.newPayloadReader()
		index := sort.Search(len(entries)-1, func(index int) bool {
			lower, lowerErr := reader.readIndexBlock(entries[index].location)
			err = errors.Join(err, lowerErr)
			return err != nil || lower[len(lower)-1].getEndOffset() > offset
		})
		if err == nil {
			entries, err = reader.readIndexBlock(entries[index].location)
		}
	}
	if err != nil {
		return indexEntry{}, err
	}
	return entries[findIndexEntry(entries, offset)], nil
}
