package archive

import (
	"fmt"
	"io"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// getTableSize returns the size of a table's object, which has each block once. It is 0 for an invalid descriptor.
func getTableSize(file *model.TableFile) int64 {
	layout, _ := table.NewLayout(file)
	return layout.BlockCount * layout.BlockSize
}

// PutTable stores the blocks of a table.
func (a *Archive) PutTable(partition model.PartitionID, file *model.TableFile, blocks io.ReaderAt) error {
	name := a.getTableName(partition, file)
	return wrapError("upload", name, a.store.Put(name, io.NewSectionReader(blocks, 0, getTableSize(file))))
}

// ReadBlocks fills buffer with the blocks of a table from the index first on, in one request. The caller verifies them.
func (a *Archive) ReadBlocks(partition model.PartitionID, file *model.TableFile, first int64, buffer []byte) error {
	name := a.getTableName(partition, file)
	return wrapError("read", name, a.store.ReadAt(name, buffer, first*file.BlockSize))
}

func (a *Archive) verifyTable(partition model.PartitionID, file *model.TableFile) error {
	err := table.VerifyRemoteBlocks(partition, file, func(first int64, buffer []byte) error { return a.ReadBlocks(partition, file, first, buffer) })
	if corruption := table.AsCorruption(err); corruption != nil {
		return fmt.Errorf("read %s: %w: block %d does not match its digest", a.getTableName(partition, file), ErrCorrupt, corruption.Block)
	}
	return err
}

// HasTable reports whether the store has the table.
func (a *Archive) HasTable(partition model.PartitionID, file *model.TableFile) (bool, error) {
	err := a.ReadBlocks(partition, file, 0, make([]byte, 1))
	if IsDamage(err) {
		return false, nil
	}
	return err == nil, err
}
