package transfer

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A repair ends within seconds, so that reads fail instead of waiting. A lost block is therefore no evidence that its
// holders lack it. The deletion of a block needs that evidence, and takes it from the outcome of the last repair.

// SilentHolder is a node that has neither supplied a lost block nor said that it lacks it.
type SilentHolder struct {
	Node model.NodeID
	// HasFile is set if it has answered a probe with the file, and then no request for the block.
	HasFile bool
}

// repairOutcome is how one repair has ended for the blocks that it left lost.
type repairOutcome struct {
	silent []SilentHolder
	err    error
}

// recordSilentHolders adds to the result the nodes that have given no answer about span, which is missing.
func (p *pull) recordSilentHolders(span *pendingSpan) {
	for _, h := range p.holders {
		hasAnswered := h.answered && h.presence == wire.FileAbsent || slices.Contains(span.triedNodes, h.node)
		if silent := (SilentHolder{h.node, h.timeoutCount > 0}); !hasAnswered && h.node != model.ArchiveNode && !slices.Contains(p.result.silent, silent) {
			p.result.silent = append(p.result.silent, silent)
		}
	}
}

// recordRepairResult stores result for those of blocks that are lost.
func (f *LostFile) recordRepairResult(blocks []int64, result pullResult) {
	outcome := &repairOutcome{result.silent, result.err}
	for _, block := range blocks {
		if f.HasBlock(block) {
			f.repairs[block] = outcome
		}
	}
}

// GetRepairOutcome returns the holders that were silent in the last repair of a lost block of manifest's files, and a local
// error with which one of those repairs has ended.
func (m *Manager) GetRepairOutcome(partition model.PartitionID, manifest *model.Manifest) (silent []SilentHolder, err error) {
	for index := 0; len(m.lostFiles) > 0 && index < len(manifest.Files); index++ {
		f := m.FindLostFile(partition, &manifest.Files[index])
		for _, block := range f.getLostBlocks() {
			outcome := cmp.Or(f.repairs[block.Block], &repairOutcome{})
			for _, holder := range outcome.silent {
				if !slices.Contains(silent, holder) {
					silent = append(silent, holder)
				}
			}
			err = cmp.Or(err, outcome.err, f.retryError)
		}
	}
	return silent, err
}

// ListFilesAbsentOn returns the files of manifest that are being fetched, and of which node has said that it has no complete copy.
func (m *Manager) ListFilesAbsentOn(partition model.PartitionID, manifest *model.Manifest, node model.NodeID) []model.TableFile {
	return slices.DeleteFunc(slices.Clone(manifest.Files), func(file model.TableFile) bool {
		f := m.fileFetches[table.GetKey(partition, &file)]
		if f == nil || f.pull == nil {
			return true
		}
		h := f.pull.findHolder(node)
		return h == nil || !h.answered || h.presence == wire.FileComplete
	})
}

// CountUnfetchedBytes returns what the running fetches of manifest's files have yet to receive.
func (m *Manager) CountUnfetchedBytes(partition model.PartitionID, manifest *model.Manifest) (size int64) {
	for index := range manifest.Files {
		if f := m.fileFetches[table.GetKey(partition, &manifest.Files[index])]; f != nil {
			size += f.getRemainingBytes()
		}
	}
	return size
}
