package transfer

import (
	"errors"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
)

// ReservedSequenceCount is the number of file sequences, from its first identifier on, that a Build, Salvage or
// Compact may use.
const ReservedSequenceCount = 16

// BuildRequest describes a partition's next checkpoint.
type BuildRequest struct {
	Base *proto.Manifest
	// Entries holds the committed entries after Base, in decree order. They must not change.
	Entries []proto.Entry
	// Position, Time and Receipts become those of the new manifest.
	Position proto.Position
	Time     int64
	Receipts *proto.ReceiptTable
	// ID starts ReservedSequenceCount sequences that no other request uses.
	ID proto.FileID
	// Accepted lists the blocks of Base whose keys become absent, even if they can be read. A block of a file may
	// lack its Keys.
	Accepted []proto.LostBlock
}

// GetUnusedID returns a reserved identifier that the Build gives to no file.
func (r *BuildRequest) GetUnusedID() proto.FileID {
	return proto.FileID{Ballot: r.ID.Ballot, Sequence: r.ID.Sequence + ReservedSequenceCount - 1}
}

// build is one running Build or Salvage. It rewrites files that have lost blocks, and then flushes or fills the gaps.
type build struct {
	manager   *Manager
	partition *partitionState
	request   BuildRequest
	manifest  *proto.Manifest
	// rewriteID is the identifier of the next rewritten file.
	rewriteID proto.FileID
	// mustNotMerge is set once an input of the flush has proved unreadable.
	mustNotMerge bool
	done         func(error)
}

// Build writes the request's entries on top of its base, and returns the next manifest with its files
// durable. It merges existing files only while they are small. In the result, the keys of accepted blocks
// read as absent.
func (m *Manager) Build(partition proto.PartitionID, request BuildRequest, done func(*proto.Manifest, error)) {
	b := m.newBuild(partition, request, func(manifest *proto.Manifest, err error) {
		m.getPartition(partition).flushInputs = nil
		done(manifest, err)
	})
	b.manifest = table.AcceptGaps(b.request.Base, request.Accepted)
	b.manifest.Position, b.manifest.Time, b.manifest.Receipts = request.Position, request.Time, request.Receipts
	b.rewriteFiles(slices.DeleteFunc(slices.Clone(b.request.Base.Files), func(file proto.TableFile) bool {
		return !slices.ContainsFunc(request.Accepted, func(lost proto.LostBlock) bool { return lost.File == file.ID })
	}), b.flushEntries)
}

// newBuild protects the files of request.Base, and those that the build writes, until it is done.
func (m *Manager) newBuild(partition proto.PartitionID, request BuildRequest, done func(*proto.Manifest, error)) *build {
	request.Base = replaceNil(request.Base)
	p := m.getPartition(partition)
	unpin, releaseIDs := m.pinManifest(partition, request.Base), p.reserveIDs(request.ID)
	b := &build{
		manager: m, partition: p, request: request,
		rewriteID: proto.FileID{Ballot: request.ID.Ballot, Sequence: request.ID.Sequence + 1},
	}
	b.done = func(err error) {
		releaseIDs()
		if err != nil {
			b.manifest = nil
		}
		p.keepFiles(replaceNil(b.manifest))
		unpin()
		done(b.manifest, err)
	}
	return b
}

// rewriteFiles replaces the accepted and the lost blocks of files by gaps, and then calls next.
func (b *build) rewriteFiles(files []proto.TableFile, next func()) {
	if len(files) == 0 {
		next()
		return
	}
	m := b.manager
	job := &mergeJob{
		merge: m.store.NewMerge(b.partition.id, b.manifest, files[:1], b.rewriteID),
		pool:  &m.buildPool, gapPolicy: allowAllGaps,
		done: func(result table.Compaction, err error) {
			if err != nil {
				b.done(err)
				return
			}
			b.manifest, _ = result.Apply(b.manifest)
			b.rewriteID.Part += uint32(len(result.Output))
			b.rewriteFiles(files[1:], next)
		},
	}
	b.locateAcceptedBlocks(files[0], func(accepted []proto.LostBlock, err error) {
		if err != nil {
			b.done(err)
			return
		}
		for _, block := range accepted {
			job.merge.AddGap(block, true)
		}
		m.runMerge(job)
	})
}

// locateAcceptedBlocks calls done with the accepted blocks of file, each with its keys. If the file's index is lost, it
// omits those that lack their keys: the rewrite then makes the whole file a gap.
func (b *build) locateAcceptedBlocks(file proto.TableFile, done func([]proto.LostBlock, error)) {
	var located []proto.LostBlock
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
	b.manager.findKeyRanges(b.partition.id, file, unlocated, func(ranges []proto.KeyRange, err error) {
		if errors.Is(err, ErrDamaged) {
			ranges, err = nil, nil
		}
		for index, keys := range ranges {
			located = append(located, proto.LostBlock{File: file.ID, Block: unlocated[index], Keys: keys})
		}
		done(located, err)
	})
}

func (b *build) flushEntries() {
	m, p := b.manager, b.partition
	p.flushInputs = m.store.PickFlushInputs(b.manifest, b.request.Entries, func(file *proto.TableFile) bool {
		return b.mustNotMerge || slices.Contains(p.compactionInputs, *file) || m.lostFiles[table.GetKey(p.id, file)] != nil
	})
	m.runMerge(&mergeJob{
		merge: m.store.NewFlush(p.id, b.manifest, b.request.Entries, p.flushInputs, b.request.ID),
		pool:  &m.buildPool, gapPolicy: allowNoGaps,
		done: func(result table.Compaction, err error) {
			if errors.Is(err, ErrDamaged) {
				b.mustNotMerge = true
				b.flushEntries()
				return
			}
			b.manifest, _ = result.Apply(b.manifest)
			b.done(err)
		},
	})
}
