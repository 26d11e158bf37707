package table

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

type pageKey struct {
	file  model.Digest
	block int64
}

// verifier reads blocks of one file and checks them against its digest tree. It is not safe for
// concurrent use.
type verifier struct {
	*handle
	// readsDevice bypasses the page cache.
	readsDevice bool
	// indexDigests, from the file's summary, and hashes save the reads of pages.
	indexDigests []byte
	hashes       blockHashes
	// lastPage, or lastError, is the result of the last lookup of a page, at lastPageIndex. No page has
	// index 0.
	lastPageIndex int64
	lastPage      []byte
	lastError     error
}

// getDigest returns the digest that block must have, or a CorruptionError for a page above it.
func (v *verifier) getDigest(block int64) (model.Digest, error) {
	if block == v.layout.BlockCount-1 {
		return v.descriptor.Digest, nil
	}
	if offset := (block - v.layout.mirrorStart) * digestSize; offset >= 0 && offset < int64(len(v.indexDigests)) {
		return model.Digest(v.indexDigests[offset:]), nil
	}
	index, offset := v.layout.getParent(block)
	if index != v.lastPageIndex {
		page, err := v.loadPage(index)
		v.lastPageIndex, v.lastPage, v.lastError = index, page, err
	}
	if v.lastError != nil {
		return model.Digest{}, v.lastError
	}
	return model.Digest(v.lastPage[offset:]), nil
}

func (v *verifier) loadPage(block int64) ([]byte, error) {
	key := pageKey{v.descriptor.Digest, block}
	if page, ok := v.store.pages.Get(key); ok {
		return page, nil
	}
	page := make([]byte, v.layout.BlockSize)
	err := v.readBlock(block, page)
	if corruption := AsCorruption(err); corruption != nil && corruption.Block == block && v.store.getState(GetKey(v.partition, &v.descriptor)) == stateComplete {
		err = v.rebuildPage(block, page)
	}
	if err != nil {
		return nil, err
	}
	v.store.pages.Add(key, page)
	return page, nil
}

// checkBlock returns a CorruptionError unless data is proven to be the content of block.
func (v *verifier) checkBlock(block int64, data []byte) error {
	if v.hashes.matchesBlock(block, data) && !v.entry.hasHadDamage.Load() {
		return nil
	}
	expected, err := v.getDigest(block)
	if err == nil && expected != computeDigest(v.partition, v.descriptor.ID, block, data) {
		return v.newCorruption(block)
	}
	return err
}

// readRaw fills buffer from offset. It returns the count of bytes before the end of the file, and the
// offsets of the bad sectors among them.
func (v *verifier) readRaw(buffer []byte, offset int64) (count int, badOffsets []int64, err error) {
	read := v.readAt
	if v.readsDevice {
		read = func(buffer []byte, offset int64) (int, error) {
			return v.readInBackground(buffer, offset)
		}
	}
	if count, badOffsets, err = vfs.ReadAroundBadSectors(read, buffer, offset); errors.Is(err, io.EOF) {
		err = nil
	}
	if err == nil && len(badOffsets) > 0 {
		// The failure of a whole disk is no evidence about one block.
		_, err = v.file.Size()
	}
	return count, badOffsets, err
}

// readCopies fills buffer with the copies of consecutive blocks from first that are stored at offset, and
// calls visit for each with the result of its check. It stops at the first error that visit returns.
func (v *verifier) readCopies(first, offset int64, buffer []byte, visit func(block int64, data []byte, err error) error) error {
	// The bytes that cannot be read become zeros, which can match the digest of a padded block.
	count, badOffsets, err := v.readRaw(buffer, offset)
	size := v.layout.BlockSize
	for start := int64(0); err == nil && start < int64(len(buffer)); start += size {
		block, data := first+start/size, buffer[start:start+size]
		index, _ := slices.BinarySearch(badOffsets, offset+start-vfs.SectorSize+1)
		if start+size <= int64(count) && (index == len(badOffsets) || badOffsets[index] >= offset+start+size) {
			if err = v.checkBlock(block, data); err != nil && v.lastError == nil && !v.readsDevice {
				err = v.rereadFromDevice(block, offset+start, data, err)
			}
		} else if _, err = v.getDigest(block); err == nil {
			err = v.newCorruption(block)
		}
		err = visit(block, data, err)
	}
	return err
}

// rereadFromDevice replaces data if only the page cache has a bad copy of block, and otherwise returns cause.
func (v *verifier) rereadFromDevice(block, offset int64, data []byte, cause error) error {
	stored := make([]byte, len(data))
	if _, err := v.readDeviceAt(stored, offset); err != nil || v.checkBlock(block, stored) != nil {
		return cause
	}
	copy(data, stored)
	return nil
}

// readCopy reads and verifies the copy of block that is stored at offset.
func (v *verifier) readCopy(block, offset int64, buffer []byte) error {
	return v.readCopies(block, offset, buffer, func(_ int64, _ []byte, err error) error { return err })
}

// readBlock reads and verifies one block, from the mirror if necessary.
func (v *verifier) readBlock(block int64, buffer []byte) error {
	var err error
	for _, offset := range v.layout.GetOffsets(block) {
		err = v.readCopy(block, offset, buffer)
		if AsCorruption(err) == nil {
			break
		}
	}
	return err
}

// readBlocks fills buffer with consecutive blocks from first, and calls visit for each with nil or the
// reason why it is bad. It stops at the first error that visit returns.
func (v *verifier) readBlocks(first int64, buffer []byte, visit func(block int64, data []byte, err error) error) error {
	return v.readCopies(first, first*v.layout.BlockSize, buffer, func(block int64, data []byte, err error) error {
		if err == nil {
			return visit(block, data, nil)
		}
		if AsCorruption(err) != nil && block >= v.layout.mirrorStart {
			err = v.readCopy(block, v.layout.getMirrorOffset(block), data)
		}
		if err != nil && AsCorruption(err) == nil {
			return err
		}
		return visit(block, data, err)
	})
}

// rememberPage makes a verified page available before it is written.
func (v *verifier) rememberPage(block int64, data []byte) {
	v.store.pages.Add(pageKey{v.descriptor.Digest, block}, bytes.Clone(data))
	v.lastPageIndex = 0
}
