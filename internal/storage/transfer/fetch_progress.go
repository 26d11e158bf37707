package transfer

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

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
