package archive

import (
	"cmp"
	"errors"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Audit is what a partition's server learns from the store about its own uploads.
type Audit struct {
	// HasRecord is set if every copy of the server's record is intact.
	HasRecord bool
	// Checkpoint is the newest complete one that leads to the decree Head. It is nil if nothing can be restored.
	Checkpoint *model.Manifest
	Head       model.Decree
	// LacksKeys is set if Checkpoint has lost keys, which no older one supplies.
	LacksKeys bool
	// SegmentSize is the size of the segments after Checkpoint.
	SegmentSize int64
	Tables      TableSet
}

// TableSet maps the tables that the store has to their sizes.
type TableSet map[tableKey]int64

// Contains reports whether the set has file.
func (s TableSet) Contains(file *model.TableFile) bool {
	return s[getTableKey(file)] == getTableSize(file)
}

// Add inserts file.
func (s TableSet) Add(file *model.TableFile) { s[getTableKey(file)] = getTableSize(file) }

// Intersect returns those of the tables that manifest names.
func (s TableSet) Intersect(manifest *model.Manifest) TableSet {
	common := TableSet{}
	for index := range manifest.Files {
		if file := &manifest.Files[index]; s.Contains(file) {
			common.Add(file)
		}
	}
	return common
}

// SelectReusable returns those of the listed tables s that a new checkpoint may name without an upload: the tables of checkpoint,
// and those that uploaded has gained since the checkpoint previous. No verification reads a table that has lost its checkpoint.
func (s TableSet) SelectReusable(checkpoint *model.Manifest, uploaded TableSet, previous *model.Manifest) TableSet {
	reusable, earlier := s.Intersect(checkpoint), uploaded.Intersect(previous)
	for key, size := range uploaded {
		if s[key] == size && earlier[key] == 0 {
			reusable[key] = size
		}
	}
	return reusable
}

// AuditPartition copies the entries up to the decree through that only batches hold into segments, and describes the
// partition. writer has stored record. It fails as CheckBallot does. Among the checkpoints of one position it selects
// uploaded, the last that writer knows of.
func (a *Archive) AuditPartition(writer Writer, record *model.Record, through model.Decree, uploaded *model.Manifest) (*Audit, error) {
	index, err := a.ReadIndex(record.Partition, record)
	if err == nil {
		err = checkListedBallots(index.current.Load().objects, record.Partition, writer.Ballot)
	}
	if err == nil {
		err = index.consolidateBatches(writer, through)
	}
	if err != nil {
		return nil, err
	}
	h := index.current.Load()
	audit := &Audit{Tables: TableSet{}}
	if audit.HasRecord, err = h.hasIntactRecord(writer, record.Epoch); err != nil {
		return nil, err
	}
	for _, object := range selectObjects[tableKey](h.objects) {
		audit.Tables[object.key] = object.Size
	}
	if head, found := index.GetHead(); found {
		audit.Head = head.Position.Decree
		if audit.Checkpoint, err = h.readCheckpoint(audit.Head, maxDecree); err != nil {
			return nil, err
		}
		if audit.Checkpoint != nil && HasLostKeys(audit.Checkpoint) {
			if audit.LacksKeys, err = index.lacksKeys(); err != nil {
				return nil, err
			}
		}
	}
	if newest := audit.Checkpoint; newest != nil && newest.Position == uploaded.Position && newest.DeletionSequence == uploaded.DeletionSequence {
		digest := uploaded.GetDigest()
		index := slices.IndexFunc(h.checkpoints, func(c keyedObject[checkpointKey]) bool {
			return c.key.ManifestDigest == digest && c.key.WriterBallot == writer.Ballot
		})
		if index >= 0 && digest != newest.GetDigest() {
			stored, err := h.readCompleteManifest(h.checkpoints[index])
			if err != nil {
				return nil, err
			}
			audit.Checkpoint = cmp.Or(stored, newest)
		}
	}
	for _, used := range h.extents {
		if used.segment != nil && audit.Checkpoint != nil && used.after >= audit.Checkpoint.Position.Decree {
			audit.SegmentSize += used.object.Size
		}
	}
	return audit, nil
}

// ErrLostKeys means that a restore of the newest point would fail.
var ErrLostKeys = errors.New("the archived checkpoint lacks the keys of a lost block, and no older one has them; `salvor diagnose` shows the loss")

// lacksKeys reports whether each checkpoint that leads to the head has lost keys.
func (x *Index) lacksKeys() (bool, error) {
	head, found := x.GetHead()
	if !found {
		return false, nil
	}
	manifest, err := x.ReadCheckpoint(head.Position.Decree)
	return err == nil && manifest != nil && HasLostKeys(manifest), err
}

// hasIntactRecord reads each copy of the record that writer has stored at epoch. The listing itself has used the caller's record.
func (l *listing) hasIntactRecord(writer Writer, epoch model.Epoch) (bool, error) {
	for copyIndex := range uint64(recordCopyCount) {
		key := recordKey{writer, epoch, copyIndex}
		object, isListed := l.findObject(formatName(l.archive.getPartitionDirectory(l.partition), key))
		if !isListed {
			return false, nil
		} else if _, err := l.archive.readRecord(l.partition, keyedObject[recordKey]{object, key}); err != nil {
			return false, ignoreDamage(err)
		}
	}
	return true, nil
}

// consolidateBatches lets the batches of a former server be deleted. It drops the damaged ones from the index.
func (x *Index) consolidateBatches(writer Writer, through model.Decree) error {
	for after := model.Decree(0); ; {
		h := x.current.Load()
		extents := h.selectBatchExtents(after, through)
		if len(extents) == 0 {
			return nil
		}
		chunks := make([]Chunk, len(extents))
		err := h.archive.RunEach(len(extents), func(index int) error {
			stored, entries, err := h.readExtent(&extents[index])
			if err == nil { // A seal may have clipped the stored chunk.
				chunks[index] = new(ChunkEncoder).EncodeChunk(h.partition, stored[0].After, entries)
			}
			return ignoreDamage(err)
		})
		damaged := map[location]bool{}
		for index := range chunks {
			if chunks[index].Data == nil {
				damaged[extents[index].getLocation()] = true
			}
		}
		if err == nil && len(damaged) > 0 {
			err = x.reloadWithout(h, damaged)
		} else if err == nil {
			after, err = extents[len(extents)-1].last.Decree, h.archive.PutSegments(writer, writer.FirstSequence, chunks)
		}
		if err != nil {
			return err
		}
	}
}

// selectBatchExtents returns one segment's worth of the chunks between the decrees after and through.
func (h *history) selectBatchExtents(after, through model.Decree) (extents []extent) {
	var size int64
	for _, used := range h.extents {
		if used.chunk != nil && used.last.Decree > after && used.after < through && size < MaxSegmentSize {
			extents, size = append(extents, used), size+used.chunk.EntrySize
		}
	}
	return extents
}
