package archiver

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// batchInterval is one second, less half a tick.
	batchInterval = 950 * time.Millisecond
	// idleBatchInterval spaces the empty batches, which find a failed store and carry the cluster time.
	idleBatchInterval  = 10 * time.Second
	sealedEndsLifetime = 15 * time.Second
	maxBatchSize       = 16 << 20
	// entryOverhead approximates the encoded size of an entry without its key and values.
	entryOverhead = 64
	// A node may have one thread, which the encoding of a batch would otherwise take from the writes for 6 ms (journal/archive.md).
	chunksPerPause, encodingPause = 2, 100 * time.Microsecond
)

// batchState runs one upload of a batch at a time.
type batchState struct {
	// sequence is that of the running batch, or else of the next one.
	sequence  uint64
	isRunning bool
	startedAt time.Duration
	failure   failure
	// isEnded is set by UploadLastBatches, which takes the following sequences.
	isEnded bool
	// formerStreams holds the last ended stream of each partition that has a backlog.
	formerStreams map[model.PartitionID]*stream
	// announcedNodeCount and announcedVersion are those of the last descriptor.
	announcedVersion               model.ClusterVersion
	announcedNodeCount             int
	clusterTime, storedClusterTime model.ClusterTime
	revision                       model.Revision
	// sealed is repeated by each batch until sealedEndsLifetime after sealedReceivedAt, since a reader takes only the newest.
	sealed           wire.SealedEnds
	sealedReceivedAt time.Duration
	// storedGeneration is the newest sync that a stored batch has followed.
	storedGeneration uint64
	writtenBytes     int64
}

// batchPart is the entries of one chunk.
type batchPart struct {
	stream  *stream
	after   model.Position
	entries []model.Entry
	// committed is the replica's committed decree when the batch started.
	committed model.Decree
}

// SetSealedEnds has the next batches store message.
func (a *Archiver) SetSealedEnds(message *wire.SealedEnds) {
	a.batches.sealed, a.batches.sealedReceivedAt = *message, a.env.Now()
}

func (a *Archiver) maybeStartBatch() {
	state, now := &a.batches, a.env.Now()
	isRequested := state.storedGeneration != a.sync.generation || a.isSyncAwaitingBatch() || a.isBacklogLarge()
	if state.isRunning || now < state.startedAt+batchInterval && (!isRequested || state.failure.err != nil) {
		return
	}
	parts, isFull := a.collectParts()
	hasNews := isRequested || state.announcedNodeCount == 0 || len(parts) > 0 || state.clusterTime > state.storedClusterTime || state.failure.err != nil
	if hasNews || state.sealedReceivedAt > state.startedAt || a.hasUnlistedStream() || now >= state.startedAt+min(idleBatchInterval, a.getAuditInterval()) {
		a.startBatch(parts, isFull)
	}
}

// hasUnlistedStream reports whether a reader would still take the former server's last batch for the end of a partition.
func (a *Archiver) hasUnlistedStream() bool {
	return a.env.HasLease() && slices.ContainsFunc(a.streams, func(s *stream) bool { return !s.isListed })
}

// collectParts starts at another stream each time, so that a full batch starves none.
func (a *Archiver) collectParts() (parts []batchPart, isFull bool) {
	batchSize := 0
	for index := range a.streams {
		s := a.streams[(a.batches.sequence+uint64(index))%uint64(len(a.streams))]
		committed := s.replica.GetCommitted().Decree
		if !s.isCurrent() || s.cursor.Decree >= committed {
			continue
		}
		if s.cursor.Decree < a.backlog.FindStart(s.replica).Decree {
			a.restartStream(s)
		}
		for after := s.cursor; batchSize < maxBatchSize; {
			entries, size := limitEntries(a.backlog.ListEntries(s.replica, after.Decree))
			if len(entries) == 0 {
				break
			}
			parts = append(parts, batchPart{s, after, entries, committed})
			after, batchSize = entries[len(entries)-1].Position(), batchSize+size
		}
	}
	return parts, batchSize >= maxBatchSize
}

// limitEntries returns the entries of one chunk.
func limitEntries(entries []model.Entry) (first []model.Entry, size int) {
	count := 0
	for ; count < len(entries) && size < archive.MaxChunkSize; count++ {
		size += entryOverhead + len(entries[count].Key) + len(entries[count].Value) + len(entries[count].Previous)
	}
	return entries[:count], size
}

func countWrittenBytes(entries []model.Entry) (size int64) {
	for index := range entries {
		if entry := &entries[index]; entry.IsWrite() {
			size += int64(len(entry.Key) + len(entry.Value))
		}
	}
	return size
}

// newBatchHeader describes the streams as they are once parts are stored. It also returns those that it lists.
func (a *Archiver) newBatchHeader(parts []batchPart, isFull bool) (header *archive.LogHeader, served []*stream) {
	header = &archive.LogHeader{ClusterTime: a.batches.clusterTime, Revision: a.batches.revision}
	if state := &a.batches; a.env.Now() < state.sealedReceivedAt+sealedEndsLifetime {
		header.SealedEnds, header.SealedAt = state.sealed.Ends, state.sealed.Time
	}
	if !isFull {
		header.CompleteAt = a.env.GetWallTime()
	}
	ends := map[*stream]model.Position{}
	for _, part := range parts {
		ends[part.stream] = part.entries[len(part.entries)-1].Position()
	}
	for _, s := range a.streams {
		if s.isCurrent() && a.env.HasLease() { // Without a lease, another node may have the role.
			end := cmp.Or(ends[s], s.cursor)
			served, header.Served = append(served, s), append(header.Served, s.replica.GetPartition())
			header.Cursors = append(header.Cursors, archive.Cursor{Ballot: end.Ballot, Decree: end.Decree})
		}
	}
	return header, served
}

func (a *Archiver) startBatch(parts []batchPart, isFull bool) {
	state, definition := &a.batches, a.env.Identity.Definition
	if a.env.Now() < state.startedAt+batchInterval {
		a.jobs.exemptRequest()
	}
	state.isRunning, state.startedAt = true, a.env.Now()
	started, generation, node, run := *state, a.sync.generation, a.env.Node, a.env.Identity.Run
	var chunks []archive.Chunk
	header, served := a.newBatchHeader(parts, isFull)
	checkBranch, isBranchKnown := a.newBranchCheck(), a.isBranchKnown()
	var branchErr error
	var err error
	a.env.Go(func() {
		if isBranchKnown {
			branchErr = checkBranch()
		}
		// A restore takes the cluster time and the end of the uploads from every batch. Any other error of the check delays none.
		if errors.Is(branchErr, archive.ErrCloned) {
			err = branchErr
			return
		}
		chunks = a.encodeParts(parts)
		if started.announcedNodeCount != len(definition.NodeNames) || started.announcedVersion != definition.Version ||
			generation != started.storedGeneration {
			err = a.archive.PutDescriptor(definition)
		}
		if err == nil {
			err = a.archive.PutBatch(node, run, started.sequence, header, chunks)
		}
	}, func() {
		state.isRunning, state.sequence = false, state.sequence+1
		if state.failure.setResult(err, a.env.Now()); err != nil {
			return
		}
		state.announcedNodeCount, state.storedClusterTime = len(definition.NodeNames), started.clusterTime
		state.storedGeneration, state.announcedVersion = generation, definition.Version
		for _, s := range served {
			s.listedGeneration, s.isListed = generation, true
		}
		for index, part := range parts {
			a.acceptChunk(&part, chunks[index])
		}
		if isFull && !state.isEnded {
			a.startBatch(a.collectParts())
		}
	})
}

func (a *Archiver) encodeParts(parts []batchPart) []archive.Chunk {
	var encoder archive.ChunkEncoder
	chunks := make([]archive.Chunk, len(parts))
	for index, part := range parts {
		chunks[index] = encoder.EncodeChunk(part.stream.replica.GetPartition(), part.after, part.entries)
		if index%chunksPerPause == chunksPerPause-1 {
			a.options.Sleep(encodingPause)
		}
	}
	return chunks
}

// UploadLastBatches stores every committed entry that no finished batch has, without waiting for a running one. The replicas
// may give up their roles once it has returned. No Tick may follow.
func (a *Archiver) UploadLastBatches(done func(error)) {
	var batches [][]batchPart
	var headers []*archive.LogHeader
	for a.batches.isEnded = true; len(a.streams) > 0; {
		parts, isFull := a.collectParts()
		header, _ := a.newBatchHeader(parts, isFull)
		if batches, headers = append(batches, parts), append(headers, header); !isFull {
			break
		}
		for _, part := range parts {
			part.stream.cursor = part.entries[len(part.entries)-1].Position()
		}
	}
	for _, parts := range a.collectFormerBatches() {
		batches, headers = append(batches, parts), append(headers, &archive.LogHeader{ClusterTime: a.batches.clusterTime, Revision: a.batches.revision})
	}
	node, run, firstSequence := a.env.Node, a.env.Identity.Run, a.batches.sequence+1
	lastErr := a.batches.failure.err
	a.runRequests(func() (err error) {
		if errors.Is(lastErr, archive.ErrCloned) {
			return lastErr
		}
		for index := 0; err == nil && index < len(batches); index++ {
			err = a.archive.PutBatch(node, run, firstSequence+uint64(index), headers[index], a.encodeParts(batches[index]))
		}
		return err
	}, func() {}, done)
}

// acceptChunk advances the stream of part, unless that has restarted meanwhile.
func (a *Archiver) acceptChunk(part *batchPart, chunk archive.Chunk) {
	s, writtenBytes := part.stream, countWrittenBytes(part.entries)
	if s.cursor != chunk.After {
		return
	}
	s.cursor, a.batches.writtenBytes = chunk.Last, a.batches.writtenBytes+writtenBytes
	s.noteCursor(part.committed, a.batches.startedAt)
	s.buffer.appendChunks(a.env.Now(), chunk)
	s.checkpoints.addWrites(writtenBytes, chunk.Size)
}
