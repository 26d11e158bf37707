package engine

import (
	"errors"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
)

// BuildRequest describes a partition's next checkpoint.
type BuildRequest struct {
	Base *model.Manifest
	// Entries holds the committed entries after Base, in decree order. They must not change.
	Entries []model.Entry
	// Position, Time and Receipts become those of the new manifest.
	Position model.Position
	Time     int64
	Receipts *model.ReceiptTable
	// ID starts transfer.ReservedSequenceCount sequences that no other request uses.
	ID model.FileID
	// Accepted lists the blocks of Base whose keys become absent, even if they can be read. A block of a file may
	// lack its Keys.
	Accepted []model.LostBlock
	// WholeRanges lists those of Accepted that also delete the older keys of their range that their file's filter excludes.
	WholeRanges []model.LostBlock
	// FilterSegments is as in model.Deletion.
	FilterSegments []model.FilterSegment
	// Missed lists the deletions whose blocks do not tell their keys in Base. The build looks for those keys in Readable, which is
	// Base with the blocks of all deletions hidden.
	Missed   []MissedDeletion
	Readable *model.Manifest
	// lost holds the arguments of LoseRanges.
	lost []MissedDeletion
	// Pinned is as in CompactionRequest.
	Pinned map[model.FileID]bool
	// ClusterTime is a committed time. The records that have expired by then are not written.
	ClusterTime model.ClusterTime
	// DropsOrphans calls table.Merge.DropOrphans with LaterEntries. Only a primary has all of those.
	DropsOrphans bool
	LaterEntries []model.Entry
	// KeepsDeletes and KeptDeleteSize become those of the new manifest.
	KeepsDeletes   bool
	KeptDeleteSize int64
}

// GetUnusedID returns a reserved identifier that the Build gives to no file.
func (r *BuildRequest) GetUnusedID() model.FileID {
	return model.FileID{Ballot: r.ID.Ballot, Sequence: r.ID.Sequence + transfer.ReservedSequenceCount - 1}
}

// build is one running Build or Salvage. It rewrites files that have lost blocks, and then flushes or fills the gaps.
type build struct {
	engine    *Engine
	partition *partitionState
	request   BuildRequest
	manifest  *model.Manifest
	// rewriteID is the identifier of the next rewritten file.
	rewriteID model.FileID
	// mustNotMerge is set once an input of the flush has proved unreadable.
	mustNotMerge bool
	joinsGaps    bool
	// unrepairable is as in SalvageRequest.
	unrepairable []model.LostBlock
	// remainingGapCount counts the results of newRemainingGaps.
	remainingGapCount int64
	// deletedBlocks holds the blocks of request.Missed that are applied, and lostKeySize the encoded size of their gaps.
	deletedBlocks []model.LostBlock
	lostKeySize   int
	done          func(error)
}

// Build writes the request's entries on top of its base, and returns the next manifest with its files
// durable. It merges existing files only while they are small. In the result, the keys of accepted blocks
// read as absent.
func (e *Engine) Build(partition model.PartitionID, request BuildRequest, done func(*model.Manifest, error)) {
	b := e.newBuild(partition, request, func(manifest *model.Manifest, err error) {
		e.getPartition(partition).flushInputs = nil
		done(manifest, err)
	})
	b.applyMissedDeletions(request.Missed, b.writeTables)
}

func (b *build) writeTables() {
	e, request := b.engine, &b.request
	b.joinsGaps = b.getUnacceptedKeySize() > maxGapKeySize
	b.manifest = table.AcceptGaps(b.request.Base, slices.Concat(request.Accepted, b.deletedBlocks))
	e.Store.TrackDeletes(b.manifest, request.KeepsDeletes)
	if b.manifest.ErasedBelow != 0 { // The cluster version tracks deletes.
		b.manifest.KeptDeleteSize = request.KeptDeleteSize
	}
	b.manifest.Position, b.manifest.Time, b.manifest.Receipts = request.Position, request.Time, request.Receipts
	isTracked := b.manifest.ErasedBelow != 0
	b.rewriteFiles(slices.DeleteFunc(slices.Clone(b.request.Base.Files), func(file model.TableFile) bool {
		return !slices.ContainsFunc(request.Accepted, func(lost model.LostBlock) bool { return lost.File == file.ID })
	}), func() {
		// A gap has only records of Base, so a replay of masked keys can still tell each delete among the entries.
		if isTracked && b.manifest.ErasedBelow == 0 {
			b.manifest.ErasedBelow = request.Base.Position.Decree + 1
		}
		b.flushEntries()
	})
}

// maxGapKeySize bounds the keys of the gaps that a Build makes one by one. They must fit in a manifest of 3 MiB.
const maxGapKeySize = 3 << 19

// getUnacceptedKeySize returns the size of the key ranges of the lost blocks that the build leaves.
func (b *build) getUnacceptedKeySize() (size int) {
	if len(b.request.Accepted) == 0 {
		return 0 // No file is rewritten.
	}
	for _, lost := range b.engine.GetLostBlocks(b.partition.id, b.request.Base) {
		if !lost.IsIn(b.request.Accepted) {
			size += lost.Msgsize()
		}
	}
	return size
}

// newBuild protects the files of request.Base, and those that the build writes, until it is done.
func (e *Engine) newBuild(partition model.PartitionID, request BuildRequest, done func(*model.Manifest, error)) *build {
	request.Base = transfer.ReplaceNil(request.Base)
	request.Accepted, request.WholeRanges = table.SortBlocks(request.Accepted), table.SortBlocks(request.WholeRanges)
	p := e.getPartition(partition)
	unpin, releaseIDs := e.PinManifest(partition, request.Base), e.ReserveIDs(partition, request.ID)
	b := &build{
		engine: e, partition: p, request: request,
		rewriteID: model.FileID{Ballot: request.ID.Ballot, Sequence: request.ID.Sequence + 1},
	}
	b.done = func(err error) {
		if err != nil {
			b.manifest = nil
		}
		releaseIDs(b.manifest)
		unpin()
		done(b.manifest, err)
	}
	return b
}

// rewriteFiles replaces the accepted and the lost blocks of files by gaps, and then calls next. It starts with the
// oldest, because a rewrite reads the files below its gaps.
func (b *build) rewriteFiles(files []model.TableFile, next func()) {
	if len(files) == 0 {
		next()
		return
	}
	e, last := b.engine, len(files)-1
	job := &mergeJob{
		merge: e.Store.NewMerge(b.partition.id, b.manifest, files[last:], b.rewriteID),
		pool:  &e.buildPool, gapPolicy: allowAllGaps, unrepairable: b.unrepairable,
		done: func(result table.Compaction, err error) {
			if err != nil {
				b.done(err)
				return
			}
			b.manifest, _ = result.Apply(b.manifest)
			b.rewriteID.Part += uint32(len(result.Output))
			b.rewriteFiles(files[:last], next)
		},
	}
	job.merge.GapID, job.merge.FilterSegments = b.request.GetUnusedID(), b.request.FilterSegments
	job.merge.GapID.Part, job.merge.JoinsGaps = uint32(len(files)), b.joinsGaps
	b.locateAcceptedBlocks(files[last], func(accepted []model.LostBlock, err error) {
		if err != nil {
			b.done(err)
			return
		}
		for _, block := range accepted {
			kind := table.GapDeleted
			if block.IsIn(b.request.WholeRanges) {
				kind = table.GapRangeDeleted
			}
			job.merge.AddGap(block, kind)
		}
		e.runMerge(job)
	})
}

// locateAcceptedBlocks calls done with the accepted blocks of file, each with its keys. If the file's index is lost, it
// omits those that lack their keys: the rewrite then makes the whole file a gap.
func (b *build) locateAcceptedBlocks(file model.TableFile, done func([]model.LostBlock, error)) {
	var located []model.LostBlock
	var unlocated []int64
	for _, block := range b.request.Accepted {
		if block.File == file.ID && len(block.Keys.End) > 0 {
			located = append(located, block)
		} else if block.File == file.ID {
			unlocated = append(unlocated, block.Block)
		}
	}
	if len(unlocated) == 0 {
		done(located, nil)
		return
	}
	b.engine.FindKeyRanges(b.partition.id, file, unlocated, func(ranges []model.KeyRange, err error) {
		if errors.Is(err, table.ErrDamaged) {
			ranges, err = nil, nil
		}
		for index, keys := range ranges {
			located = append(located, model.LostBlock{File: file.ID, Block: unlocated[index], Keys: keys})
		}
		done(located, err)
	})
}

func (b *build) flushEntries() {
	e, p := b.engine, b.partition
	p.flushInputs = e.Store.PickFlushInputs(b.manifest, b.request.Entries, b.request.Pinned, func(file *model.TableFile) bool {
		return b.mustNotMerge || slices.Contains(p.compactionInputs, *file) || e.FindLostFile(p.id, file) != nil
	})
	if !e.HasSpaceForMerge((&model.Manifest{Files: p.flushInputs}).GetSize()) {
		p.flushInputs = nil
	}
	merge := e.Store.NewFlush(p.id, b.manifest, b.request.Entries, p.flushInputs, b.request.ID)
	if merge.Time = b.request.ClusterTime; b.request.DropsOrphans {
		merge.DropOrphans(b.manifest, b.request.LaterEntries)
	}
	e.runMerge(&mergeJob{
		merge: merge, pool: &e.buildPool, gapPolicy: allowNoGaps, hasOptionalInputs: len(p.flushInputs) > 0,
		done: func(result table.Compaction, err error) {
			if errors.Is(err, table.ErrDamaged) {
				b.mustNotMerge = true
				b.flushEntries()
				return
			}
			b.manifest, _ = result.Apply(b.manifest)
			b.done(err)
		},
	})
}
