package archive

import (
	"errors"
	"math"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// uploadOrder locates a batch among the uploads of one partition's servers. It uses no clock, so a copy of the archive keeps it.
type uploadOrder struct {
	ballot   model.Ballot
	run      model.RunID
	sequence uint64
}

// isAfter takes either order for two runs at one ballot, which have served one sealed history.
func (o uploadOrder) isAfter(other uploadOrder) bool {
	if o.run == other.run {
		return o.sequence > other.sequence
	}
	return o.ballot >= other.ballot
}

// getUploadOrder takes the ballot of the last role that the run had started before the batch, or minBallot if that is higher.
// The batch with a role's FirstSequence may have started under an earlier role.
func (l *listing) getUploadOrder(batch batchKey, minBallot model.Ballot) uploadOrder {
	order := uploadOrder{minBallot, batch.Run, batch.Sequence}
	for _, record := range l.records {
		if record.key.Run == batch.Run && record.key.FirstSequence < batch.Sequence {
			order.ballot = max(order.ballot, record.key.Ballot)
		}
	}
	return order
}

// statedEnd is the statement of a batch that the partition had no committed entry after decree at the wall time time.
type statedEnd struct {
	uploadOrder
	decree model.Decree
	time   int64
	// validDecree is the part of decree that no seal has made void. A later entry may have a decree above it.
	validDecree model.Decree
	// timeOrder tells which statement has the last time.
	timeOrder uploadOrder
}

// readFollowingBatches adds to unusedChunks the batches that may continue from the decree end to the next segment. A new
// server starts its segments at its checkpoint, so an earlier server's batches may lead further than they do.
func (b *historyBuilder) readFollowingBatches(end model.Decree) error {
	var previous segmentKey
	for _, used := range slices.Backward(b.extents) {
		if used.segment != nil {
			previous = *used.segment
			break
		}
	}
	for _, record := range slices.Backward(b.records) {
		writer := record.key.Writer
		if writer.Ballot < previous.Last.Ballot || len(b.unusedSegments) > 0 && writer.Start >= b.unusedSegments[0].after {
			continue
		}
		if slices.ContainsFunc(b.statedEnds, func(stated statedEnd) bool { return stated.ballot > writer.Ballot && stated.decree <= end }) {
			continue
		}
		if writer.Ballot == previous.WriterBallot && writer.Run == previous.WriterRun {
			writer.FirstSequence = max(writer.FirstSequence, previous.NextSequence)
		}
		if err := b.readBatches(writer, b.findEndSequence(writer)); err != nil {
			return err
		}
	}
	sortExtents(b.unusedChunks)
	return nil
}

// findEndSequence returns a sequence from which the batches of writer have only entries beyond the start of the next segment.
func (b *historyBuilder) findEndSequence(writer Writer) uint64 {
	for _, next := range b.unusedSegments {
		if key := next.segment; key.WriterRun == writer.Run && key.WriterBallot >= writer.Ballot && key.NextSequence > writer.FirstSequence {
			return key.NextSequence + lateBatchCount
		}
	}
	return math.MaxUint64
}

// readBatches adds to unusedChunks the batches of writer before endSequence.
func (b *historyBuilder) readBatches(writer Writer, endSequence uint64) error {
	if _, isListed := b.batchListings[writer.Node]; !isListed {
		listed, err := b.archive.listBatches(model.NodeID(writer.Node))
		if err != nil {
			return err
		}
		b.batchListings[writer.Node] = listed
	}
	if err := b.readPrecedingCursor(writer); err != nil {
		return err
	}
	var batches []keyedObject[batchKey]
	for _, batch := range b.batchListings[writer.Node] {
		if key := batch.key; key.Run == writer.Run && key.Sequence >= writer.FirstSequence && key.Sequence < endSequence && !b.isBatchRead[batch.Name] {
			batches, b.isBatchRead[batch.Name] = append(batches, batch), true
		}
	}
	headers, failures := make([]*LogHeader, len(batches)), make([]error, len(batches))
	if err := b.archive.RunEach(len(batches), func(index int) error {
		headers[index], failures[index] = b.archive.readBatchHeader(batches[index])
		return ignoreDamage(failures[index])
	}); err != nil {
		return err
	}
	for index, batch := range batches {
		if failures[index] == nil {
			b.applyCursor(headers[index], batch.key)
			b.addChunks(batch, headers[index])
		} else if !errors.Is(failures[index], ErrNotFound) {
			b.corruptBatches = append(b.corruptBatches, b.getUploadOrder(batch.key, writer.Ballot))
		}
	}
	return nil
}

func (b *historyBuilder) addChunks(batch keyedObject[batchKey], header *LogHeader) {
	offset := int64(batch.key.HeaderSize)
	for index := range header.Chunks {
		chunk := &header.Chunks[index]
		if chunk.Partition == b.partition {
			b.unusedChunks = b.appendClipped(b.unusedChunks, extent{
				after: chunk.After.Decree, last: chunk.Last, time: chunk.Time, object: batch.Object, chunk: chunk, offset: offset, run: batch.key.Run,
			})
		}
		offset += chunk.Size
	}
}

// readPrecedingCursor applies the last batch before writer.FirstSequence, since none may have followed the last segment.
func (b *historyBuilder) readPrecedingCursor(writer Writer) error {
	var last keyedObject[batchKey]
	for _, batch := range b.batchListings[writer.Node] {
		if batch.key.Run == writer.Run && batch.key.Sequence < writer.FirstSequence {
			last = batch
		}
	}
	if last.Name == "" {
		return nil
	}
	header, err := b.archive.readBatchHeader(last)
	if err == nil {
		b.applyCursor(header, last.key)
	}
	return ignoreDamage(err)
}

// applyCursor takes what a batch states about the partition.
func (b *historyBuilder) applyCursor(header *LogHeader, batch batchKey) {
	index := slices.Index(header.Served, b.partition)
	if index < 0 {
		return
	}
	order, time := b.getUploadOrder(batch, 0), header.getTime()
	// For its time, the first batch of a role counts as that role's. If it has started under an earlier one, that time is only too low.
	timeOrder := b.getUploadOrder(batchKey{Run: batch.Run, Sequence: batch.Sequence + 1}, 0)
	if timeOrder.isAfter(b.lastServedOrder) && (!b.lastServedOrder.isAfter(timeOrder) || compareBatchTimes(time, b.lastServed) > 0) {
		b.lastServed, b.lastServedOrder = time, timeOrder
	}
	if index >= len(header.Cursors) {
		return
	}
	cursor := header.Cursors[index]
	bound, _ := b.clipRecord.GetDecreeBound(cursor.Ballot)
	b.cursorDecree = max(b.cursorDecree, min(cursor.Decree, bound))
	if header.CompleteAt != 0 {
		b.statedEnds = append(b.statedEnds, statedEnd{order, cursor.Decree, header.CompleteAt, min(cursor.Decree, bound), timeOrder})
	}
}

// mayHideEntries reports whether no later object shows how far the entries of a corrupt batch can lead.
func (b *historyBuilder) mayHideEntries(corrupt uploadOrder) bool {
	return !slices.ContainsFunc(b.statedEnds, func(stated statedEnd) bool { return stated.isAfter(corrupt) }) &&
		!slices.ContainsFunc(b.extents, func(used extent) bool {
			return used.last.Ballot > corrupt.ballot || used.segment != nil && used.segment.WriterRun == corrupt.run && used.segment.NextSequence > corrupt.sequence
		})
}
