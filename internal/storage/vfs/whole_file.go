package vfs

import (
	"errors"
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
	temporaryName := name + ".tmp"
	file, err := fileSystem.Create(temporaryName)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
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
