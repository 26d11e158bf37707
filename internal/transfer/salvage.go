package transfer

import (
	"errors"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
)

// SalvageRequest describes a checkpoint with lost blocks, and an older copy of the same history.
type SalvageRequest struct {
	// Target is the checkpoint. Its files are on this node.
	Target *proto.Manifest
	// Base and Entries are the older copy: a committed checkpoint that is not beyond Target, and the intact
	// entries after it. Entries must not change.
	Base    *proto.Manifest
	Entries []proto.Entry
	// ID starts ReservedSequenceCount sequences that no other request uses.
	ID proto.FileID
}

// findEntries returns the entries that bring Base to through, and whether the older copy is proven to reach it.
// The copy then has the current value of each key that has no record above a file or gap with that Through.
func (r *SalvageRequest) findEntries(through proto.Position) (entries []proto.Entry, reaches bool) {
	// The older copy would restore keys that have read as absent since an approval.
	if through.Decree == 0 || len(r.Base.ListMissedApprovals(r.Target)) > 0 {
		return nil, false
	}
	if through.Decree < r.Base.Position.Decree || through == r.Base.Position {
		return nil, true
	}
	index := slices.IndexFunc(r.Entries, func(entry proto.Entry) bool { return entry.Position() == through })
	return r.Entries[:index+1], index >= 0
}

// Salvage returns a manifest that is equivalent to request.Target, with its files durable, in which new tables
// replace each lost block whose keys the older copy is proven to hold. If there is no such block, it returns
// request.Target itself.
func (m *Manager) Salvage(partition proto.PartitionID, request SalvageRequest, done func(*proto.Manifest, error)) {
	unpin := m.pinManifest(partition, request.Base)
	b := m.newBuild(partition, BuildRequest{Base: request.Target, ID: request.ID}, func(manifest *proto.Manifest, err error) {
		done(manifest, err)
		unpin()
	})
	b.manifest = request.Target
	damaged := slices.DeleteFunc(slices.Clone(request.Target.Files), func(file proto.TableFile) bool {
		if m.lostFiles[table.GetKey(partition, &file)] == nil || slices.Contains(request.Base.Files, file) {
			return true
		}
		_, reaches := request.findEntries(file.Through)
		return !reaches
	})
	m.runLater(func() {
		b.rewriteFiles(damaged, func() { b.fillGaps(&request, b.manifest.Gaps, request.ID) })
	})
}

// fillGaps tries each of gaps in turn. The next new file takes id.
func (b *build) fillGaps(request *SalvageRequest, gaps []proto.Gap, id proto.FileID) {
	m, partition := b.manager, b.partition.id
	if len(gaps) == 0 {
		if len(m.GetLostBlocks(partition, b.manifest)) >= len(m.GetLostBlocks(partition, request.Target)) {
			b.manifest = request.Target // A holder that returns can repair a file, but not a gap.
		}
		b.done(nil)
		return
	}
	gap := &gaps[0]
	entries, reaches := request.findEntries(gap.Through)
	if gap.Accepted || !reaches {
		b.fillGaps(request, gaps[1:], id)
		return
	}
	// The files take Target's position. With the gap's, a merge of two of them could span keys that were deleted since.
	m.runMerge(&mergeJob{
		merge: m.store.NewExtraction(partition, request.Base, entries, gap, request.Target.Position, id),
		pool:  &m.buildPool, gapPolicy: allowNoGaps,
		done: func(result table.Compaction, err error) {
			if err == nil {
				b.manifest = table.FillGap(b.manifest, gap.Lost, result.Output)
			} else if !errors.Is(err, ErrDamaged) {
				b.done(err)
				return
			}
			id.Part += uint32(len(result.Output))
			b.fillGaps(request, gaps[1:], id)
		},
	})
}
