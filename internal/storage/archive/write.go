package archive

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// recordCopyCount copies of a record are stored, since no entry can be used without the newest seals.
	recordCopyCount = 2
	// MaxSegmentSize is the size of entries at which a segment is due. Twice that ends it.
	MaxSegmentSize = 4 << 20
)

// PutRecord stores the seals and approvals of record, and tells readers where the batches of writer are.
func (a *Archive) PutRecord(writer Writer, record *model.Record) error {
	data := encodeEnvelope(record)
	return a.RunEach(recordCopyCount, func(index int) error {
		return a.putObject(formatName(a.getPartitionDirectory(record.Partition), recordKey{writer, record.Epoch, uint64(index)}), data)
	})
}

// PutBatch stores chunks of any partitions. It takes ownership of header. The run must not have used sequence.
func (a *Archive) PutBatch(node model.NodeID, run model.RunID, sequence uint64, header *LogHeader, chunks []Chunk) error {
	data, headerSize := encodeLog(chunks, header)
	name := formatName(a.getBatchDirectory(node), batchKey{run, sequence, headerSize})
	err := a.putObject(name, data)
	if err == nil {
		a.batchHeaders.Add(name, header)
	}
	return err
}

// countSegmentChunks returns how many of chunks form the first segment.
func countSegmentChunks(chunks []Chunk) int {
	var size int64
	for index := range chunks {
		if size >= 2*MaxSegmentSize || index > 0 && chunks[index].After != chunks[index-1].Last {
			return index
		}
		size += chunks[index].EntrySize
	}
	return len(chunks)
}

// PutSegments stores chunks of one partition. writer has no later chunk in a batch before nextSequence.
func (a *Archive) PutSegments(writer Writer, nextSequence uint64, chunks []Chunk) error {
	for len(chunks) > 0 {
		count := countSegmentChunks(chunks)
		key := segmentKey{After: chunks[0].After.Decree, Last: chunks[count-1].Last, WriterBallot: writer.Ballot, WriterRun: writer.Run}
		for index := range count {
			key.Time = max(key.Time, chunks[index].Time)
		}
		if count == len(chunks) {
			key.NextSequence = nextSequence
		}
		var data []byte
		data, key.HeaderSize = encodeLog(chunks[:count], &LogHeader{})
		if err := a.putObject(formatName(a.getPartitionDirectory(chunks[0].Partition), key), data); err != nil {
			return err
		}
		chunks = chunks[count:]
	}
	return nil
}

// PutCheckpoint stores a committed manifest for the server at ballot, which must have stored its tables.
func (a *Archive) PutCheckpoint(partition model.PartitionID, ballot model.Ballot, manifest *model.Manifest) error {
	key := checkpointKey{manifest.Position, manifest.Time, manifest.DeletionSequence, ballot, manifest.GetDigest()}
	return a.putObject(formatName(a.getPartitionDirectory(partition), key), encodeEnvelope(manifest))
}

// PutMissingChunks stores, as segments, those committed chunks of one partition that no segment has, and that are neither void
// nor expired by the time cutoff. The caller need not serve the partition.
func (a *Archive) PutMissingChunks(chunks []Chunk, cutoff int64) error {
	last := chunks[len(chunks)-1]
	covered, err := a.readCoverage(&Sweep{Cutoff: cutoff, Pause: func() {}, coverages: map[model.PartitionID]*coverage{}}, last.Partition)
	if err != nil {
		return err
	} else if covered.record == nil || covered.record.Ballot < last.Last.Ballot {
		return fmt.Errorf("the archive lacks the record of partition %d at ballot %d", last.Partition, last.Last.Ballot)
	}
	var missing []Chunk
	for _, chunk := range chunks {
		if isNeeded, err := covered.needsChunk(&chunk.ChunkHeader); err != nil {
			return err
		} else if isNeeded {
			missing = append(missing, chunk)
		}
	}
	return a.PutSegments(Writer{Ballot: last.Last.Ballot}, 0, missing)
}

// LacksSeal reports whether the archive has records of the partition of the sealed record, and all precede its ballot.
func (a *Archive) LacksSeal(record *model.Record) (bool, error) {
	objects, err := listObjects(a.store, a.getPartitionDirectory(record.Partition))
	stored := selectObjects[recordKey](objects)
	return err == nil && len(stored) > 0 && !hasForkMarker(objects) &&
		!slices.ContainsFunc(stored, func(other keyedObject[recordKey]) bool { return other.key.Ballot >= record.Ballot }), err
}
