package transfer

import (
	"errors"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
)

// ReservedSequenceCount is the number of file sequences, from its first identifier on, that a Build or Compact may use.
const ReservedSequenceCount = 16

// BuildRequest describes a partition's next checkpoint.
type BuildRequest struct {
	Base *proto.Manifest
	// Entries holds the committed entries after Base, in decree order. They must not change.
	Entries []proto.Entry
	// Position and Time become those of the new manifest.
	Position proto.Position
	Time     int64
	// ID starts ReservedSequenceCount sequences that no other request uses.
	ID proto.FileID
	// Accepted lists the lost blocks whose loss is approved.
	Accepted []proto.LostBlock
}

// build is one running Build. It rewrites each file that has an accepted block, and then flushes.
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
	base := replaceNil(request.Base)
	p := m.getPartition(partition)
	unpin, releaseIDs := m.pinManifest(partition, base), p.reserveIDs(request.ID)
	b := &build{
		manager: m, partition: p, request: request, manifest: table.AcceptGaps(base, request.Accepted),
		rewriteID: proto.FileID{Ballot: request.ID.Ballot, Sequence: request.ID.Sequence + 1},
	}
	b.manifest.Position, b.manifest.Time = request.Position, request.Time
	b.done = func(err error) {
		p.flushInputs = nil
		releaseIDs()
		if err != nil {
			b.manifest = nil
		}
		p.keepFiles(replaceNil(b.manifest))
		unpin()
		done(b.manifest, err)
	}
	b.rewriteFiles(slices.DeleteFunc(slices.Clone(base.Files), func(file proto.TableFile) bool {
		return !slices.ContainsFunc(request.Accepted, func(lost proto.LostBlock) bool { return lost.File == file.ID })
	}))
}

func (b *build) rewriteFiles(files []proto.TableFile) {
	if len(files) == 0 {
		b.flushEntries()
		return
	}
	m := b.manager
	m.runMerge(&mergeJob{
		merge: m.store.NewMerge(b.partition.id, b.manifest, files[:1], b.rewriteID),
		pool:  &m.buildPool, accepted: b.request.Accepted, gapPolicy: allowAllGaps,
		done: func(result table.Compaction, err error) {
			if err != nil {
				b.done(err)
				return
			}
			b.manifest, _ = result.Apply(b.manifest)
			b.rewriteID.Part += uint32(len(result.Output))
			b.rewriteFiles(files[1:])
		},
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
