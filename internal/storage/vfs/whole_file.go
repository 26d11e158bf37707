package vfs

import (
	"errors"
	"math"
	"path"
)

// ReadFile returns a file's content.
func ReadFile(fileSystem FS, name string) (data []byte, err error) {
	file, err := fileSystem.Open(name)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	return readRange(file.ReadAt, 0, size)
}

func readRange(read func([]byte, int64) (int, error), offset, length int64) ([]byte, error) {
	data := make([]byte, length)
	if count, err := read(data, offset); count < len(data) {
		return nil, err
	}
	return data, nil
}

// WriteAtomic durably replaces a file's content with two syncs. A crash leaves the old or the new
// content, and possibly the file name+".tmp". Calls for one name must not overlap.
//
// A process that is killed before the second sync leaves new content that is visible but not durable.
// Its successor calls SyncDirectory before it acts on content that a power cut must not revert.
func WriteAtomic(fileSystem FS, name string, data []byte) error {
	return WriteAtomicInSteps(fileSystem, name, data, math.MaxInt)
}

// WriteAtomicInSteps is WriteAtomic with at most twice stepSize bytes on their way to the device, so that other syncs wait for no more.
func WriteAtomicInSteps(fileSystem FS, name string, data []byte, stepSize int) error {
	temporaryName := name + ".tmp"
	file, err := fileSystem.Create(temporaryName)
	if err != nil {
		return err
	}
	offset := 0
	for ; err == nil && len(data)-offset > stepSize; offset += stepSize {
		if _, err = file.WriteAt(data[offset:offset+stepSize], int64(offset)); err == nil {
			err = file.WriteBack()
		}
	}
	if err == nil {
		_, err = file.WriteAt(data[offset:], int64(offset))
	}
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fileSystem.Rename(temporaryName, name)
	}
	if err != nil {
		return errors.Join(err, fileSystem.Remove(temporaryName))
	}
	return fileSystem.SyncDirectory(path.Dir(name))
}
