package table

import (
	"bytes"
	"errors"
	"io"
	"syscall"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

type pageKey struct {
	file  proto.Digest
	block int64
}

// verifier reads blocks of one file and checks them against its digest tree. It is not safe for
// concurrent use.
type verifier struct {
	*handle
	// lastPage, or lastError, is the result of the last lookup of a page, at lastPageIndex. No page has
	// index 0.
	lastPageIndex int64
	lastPage      []byte
	lastError     error
}

// getDigest returns the digest that block must have, or a CorruptionError for a page above it.
func (v *verifier) getDigest(block int64) (proto.Digest, error) {
	if block == v.layout.BlockCount-1 {
		return v.descriptor.Digest, nil
	}
	index, offset := v.layout.getParent(block)
	if index != v.lastPageIndex {
		page, err := v.loadPage(index)
		v.lastPageIndex, v.lastPage, v.lastError = index, page, err
	}
	if v.lastError != nil {
		return proto.Digest{}, v.lastError
	}
	return proto.Digest(v.lastPage[offset:]), nil
}

func (v *verifier) loadPage(block int64) ([]byte, error) {
	key := pageKey{v.descriptor.Digest, block}
	if page, ok := v.store.pages.Get(key); ok {
		return page, nil
	}
	page := make([]byte, v.layout.BlockSize)
	if err := v.readBlock(block, page); err != nil {
		return nil, err
	}
	v.store.pages.Add(key, page)
	return page, nil
}

// checkBlock returns a CorruptionError unless data is proven to be the content of block.
func (v *verifier) checkBlock(block int64, data []byte) error {
	digest, err := v.getDigest(block)
	if err == nil && digest != computeDigest(v.partition, v.descriptor.ID, block, data) {
		return v.newCorruption(block)
	}
	return err
}

// readRaw fills buffer from offset. It reports false for a bad sector or a short file.
func (v *verifier) readRaw(buffer []byte, offset int64) (bool, error) {
	count, err := v.file.ReadAt(buffer, offset)
	switch {
	case count == len(buffer):
		return true, nil
	case errors.Is(err, io.EOF):
		return false, nil
	case errors.Is(err, syscall.EIO):
		// The failure of a whole disk is no evidence about one block.
		_, err = v.file.Size()
	}
	return false, err
}

// readCopy reads and verifies the copy of block that is stored at offset.
func (v *verifier) readCopy(block, offset int64, buffer []byte) error {
	if _, err := v.getDigest(block); err != nil {
		return err
	}
	readable, err := v.readRaw(buffer, offset)
	if err != nil {
		return err
	}
	if !readable {
		return v.newCorruption(block)
	}
	return v.checkBlock(block, buffer)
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
	readable, err := v.readRaw(buffer, first*v.layout.BlockSize)
	for block := first; err == nil && len(buffer) > 0; block++ {
		data := buffer[:v.layout.BlockSize]
		buffer = buffer[len(data):]
		if !readable || v.checkBlock(block, data) != nil {
			err = v.readBlock(block, data)
		}
		if err == nil || AsCorruption(err) != nil {
			err = visit(block, data, err)
		}
	}
	return err
}

// rememberPage makes a verified page available before it is written.
func (v *verifier) rememberPage(block int64, data []byte) {
	v.store.pages.Add(pageKey{v.descriptor.Digest, block}, bytes.Clone(data))
	v.lastPageIndex = 0
}
