package archive

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// extent is the valid entries of a segment, or of one chunk of a batch.
type extent struct {
	after model.Decree
	last  model.Position
	// time is at or above the Time of each entry.
	time   int64
	object Object
	// segment is nil for a chunk of a batch, which has the other fields.
	segment *segmentKey
	chunk   *ChunkHeader
	offset  int64
	run     model.RunID
}

// location identifies a part of an object.
type location struct {
	name   string
	offset int64
}

func (e *extent) getLocation() location { return location{e.object.Name, e.offset} }

// listing is a partition's directory, clipped by the newest record.
type listing struct {
	archive   *Archive
	partition model.PartitionID
	objects   []Object
	// record is nil only if the partition has no record, segment or checkpoint.
	record *model.Record
	// clipRecord is record with its pruned seals, as far as the records sealSources have them.
	clipRecord  *model.Record
	sealSources []recordKey
	// records and checkpoints are oldest first, and segments is in the order of after.
	records     []keyedObject[recordKey]
	checkpoints []keyedObject[checkpointKey]
	segments    []extent
}

func compareRecordKeys(a, b recordKey) int {
	return cmp.Or(cmp.Compare(a.Ballot, b.Ballot), cmp.Compare(a.Epoch, b.Epoch))
}

func sortExtents(extents []extent) {
	slices.SortStableFunc(extents, func(a, b extent) int { return cmp.Compare(a.after, b.after) })
}

// FindServer returns the node that wrote the partition's newest record, or 0.
func (a *Archive) FindServer(partition model.PartitionID) (model.NodeID, error) {
	objects, err := listObjects(a.store, a.getPartitionDirectory(partition))
	var newest recordKey
	for _, record := range selectObjects[recordKey](objects) {
		if compareRecordKeys(record.key, newest) > 0 {
			newest = record.key
		}
	}
	return model.NodeID(newest.Node), err
}

// readListing clips by known, which may be nil, unless the archive has a newer record.
func (a *Archive) readListing(partition model.PartitionID, known *model.Record) (*listing, error) {
	objects, err := listObjects(a.store, a.getPartitionDirectory(partition))
	if err != nil {
		return nil, err
	}
	l := &listing{archive: a, partition: partition, objects: objects, record: known, records: selectObjects[recordKey](objects)}
	slices.SortStableFunc(l.records, func(a, b keyedObject[recordKey]) int { return compareRecordKeys(a.key, b.key) })
	if err := l.readNewestRecord(); err != nil {
		return nil, err
	} else if err := l.readPrunedSeals(); err != nil {
		return nil, err
	}
	for _, segment := range selectObjects[segmentKey](objects) {
		if err := l.checkWriter(segment.key.WriterBallot); err != nil {
			return nil, err
		}
		key := &segment.key
		l.segments = l.appendClipped(l.segments, extent{after: key.After, last: key.Last, time: key.Time, object: segment.Object, segment: key})
	}
	for _, checkpoint := range selectObjects[checkpointKey](objects) {
		if err := l.checkWriter(checkpoint.key.WriterBallot); err != nil {
			return nil, err
		}
		if position := checkpoint.key.Position; l.clipRecord.IsValid(position, position.Decree) {
			l.checkpoints = append(l.checkpoints, checkpoint)
		}
	}
	sortExtents(l.segments)
	return l, l.sortCheckpoints()
}

// readNewestRecord never falls back to an older record, which may lack the seal of an approval.
func (l *listing) readNewestRecord() (err error) {
	if len(l.records) == 0 {
		return nil
	}
	newest := l.records[len(l.records)-1].key
	if known := l.record; known != nil && compareRecordKeys(recordKey{Writer: Writer{Ballot: known.Ballot}, Epoch: known.Epoch}, newest) >= 0 {
		return nil
	}
	for _, object := range l.records {
		if compareRecordKeys(object.key, newest) == 0 {
			if l.record, err = l.archive.readRecord(l.partition, object); !IsDamage(err) {
				break
			}
		}
	}
	return err
}

func (a *Archive) readRecord(partition model.PartitionID, object keyedObject[recordKey]) (*model.Record, error) {
	if object.key.isTombstone() {
		return nil, fmt.Errorf("read the record of partition %d at ballot %d: %w", partition, object.key.Ballot, ErrNotFound)
	}
	record := &model.Record{}
	err := readEnvelope(a.store, object.Name, object.Size, record)
	if err == nil && (record.Partition != partition || record.Ballot != object.key.Ballot || record.Epoch != object.key.Epoch || len(record.Seals) == 0) {
		err = fmt.Errorf("read %s: %w: it holds another record", object.Name, ErrCorrupt)
	}
	return record, err
}

// checkWriter fails if a server at ballot has written objects, and its seals are unknown.
func (l *listing) checkWriter(ballot model.Ballot) error {
	if l.record == nil || ballot > l.record.Ballot {
		return fmt.Errorf("read the record of partition %d at ballot %d: %w", l.partition, ballot, ErrNotFound)
	}
	return nil
}

// clipEnd returns the end of the valid part of the committed entries that follow the decree after and end at last.
func clipEnd(record *model.Record, after model.Decree, last model.Position) (end model.Position, hasValidEntries bool) {
	if bound, seal := record.GetDecreeBound(last.Ballot); last.Decree > bound {
		last = seal.Position
	}
	return last, last.Decree > after && record.IsValid(last, last.Decree)
}

// appendClipped appends the part of whole that belongs to the partition's history, if any.
func (l *listing) appendClipped(extents []extent, whole extent) []extent {
	var hasValidEntries bool
	if whole.last, hasValidEntries = clipEnd(l.clipRecord, whole.after, whole.last); !hasValidEntries {
		return extents
	}
	return append(extents, whole)
}

func (l *listing) findObject(name string) (Object, bool) {
	index, found := slices.BinarySearchFunc(l.objects, name, func(object Object, name string) int { return cmp.Compare(object.Name, name) })
	if !found {
		return Object{}, false
	}
	return l.objects[index], true
}

func (l *listing) hasObject(name string) bool {
	_, found := l.findObject(name)
	return found
}

func (l *listing) hasTable(file *model.TableFile) bool {
	object, found := l.findObject(l.archive.getTableName(l.partition, file))
	return found && object.Size == getTableSize(file)
}

func (a *Archive) readManifest(checkpoint keyedObject[checkpointKey]) (*model.Manifest, error) {
	manifest := &model.Manifest{}
	err := readEnvelope(a.store, checkpoint.Name, checkpoint.Size, manifest)
	if err == nil && (manifest.GetDigest() != checkpoint.key.ManifestDigest || manifest.Position != checkpoint.key.Position) {
		err = fmt.Errorf("read %s: %w: it holds another manifest", checkpoint.Name, ErrCorrupt)
	}
	return manifest, err
}

// readCompleteManifest returns nil if the checkpoint is damaged, lacks a table, or is void. Every choice of a checkpoint passes
// through it, so no audit, evidence or garbage collection relies on one that an assembler refuses.
func (l *listing) readCompleteManifest(checkpoint keyedObject[checkpointKey]) (*model.Manifest, error) {
	manifest, err := l.archive.readManifest(checkpoint)
	if err != nil && !IsDamage(err) {
		return nil, err
	}
	if err != nil || slices.ContainsFunc(manifest.Files, func(file model.TableFile) bool { return !l.hasTable(&file) }) {
		return nil, nil
	}
	if l.record.HasLostWrite(manifest) && !l.archive.usesVoidCheckpoints {
		return nil, nil
	}
	return manifest, nil
}
