// Package vfs is the file system interface under every data file.
//
// A mirrored file (WriteMirrored) is two identical halves. Each half is padded with zeros to whole
// sectors, so no sector holds bytes of both. Integers are little-endian.
//
//	+--------------+-------------+------------+--------------+-------+---------+
//	| checksum (8) | version (4) | length (4) | sequence (8) | value | padding |
//	+--------------+-------------+------------+--------------+-------+---------+
//
// The checksum is XXH3 of the rest of the half, seeded with a hash of the file's name. The sequence
// number increases with each write, and the valid half with the higher one holds the value.
package vfs

import "io"

// SectorSize is the unit in which a disk tears or damages data.
const SectorSize = 4096

// FS is one process's data directory. Names are slash-separated and relative to it, and "." is the
// directory itself. Errors match fs.ErrNotExist, syscall.EIO and syscall.ENOSPC with errors.Is. Only
// EIO is evidence of damage: EACCES, EMFILE and the like say nothing about the data. An FS and its files
// are safe for concurrent use.
type FS interface {
	// Create creates or truncates a file. The name is durable after SyncDirectory.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// Stat identifies the file that has name now. It needs no descriptor, and fails with EISDIR for a directory.
	Stat(name string) (FileInfo, error)
	Remove(name string) error
	// Rename replaces newName atomically. Both names are in one directory.
	Rename(oldName, newName string) error
	// MakeDirectory durably creates a directory and its parents, if they are missing.
	MakeDirectory(name string) error
	// List returns the sorted names in a directory.
	List(directory string) ([]string, error)
	// SyncDirectory makes the directory's earlier creates, renames and removes durable.
	SyncDirectory(directory string) error
	// GetFreeBytes returns the space that files can still use.
	GetFreeBytes() (int64, error)
}

// File is an open file. Linux's page cache stands between it and the device, and can differ from the
// device in two ways: it hides a sector that went bad, and after a failed sync it keeps content that
// was never written, even for a later process. No call empties it reliably, so ReadDeviceAt is the only
// evidence about the device.
type File interface {
	// ReadAt may read the page cache. It fails with EIO only if the range itself has a bad sector.
	io.ReaderAt
	// WriteAt makes a bad sector readable. Bytes of that sector outside the range become zeros.
	io.WriterAt
	io.Closer
	// ReadDeviceAt is ReadAt without the page cache, for any offset and length. It first writes the
	// range's unsynced data to the device, which does not make that data durable. If the file system would
	// answer from the page cache, it fails with ErrCachedReads.
	ReadDeviceAt(buffer []byte, offset int64) (int, error)
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes the file's earlier writes and its size durable. If it fails, with EIO or ENOSPC, those
	// writes may be lost although reads return them and a later Sync succeeds.
	Sync() error
	// WriteBack waits until the device has received the writes before the last call, and starts to send it the later ones.
	// That makes nothing durable, but leaves the next Sync little to do. Its failure means the same as that of Sync.
	WriteBack() error
	// ReleaseCache advises the kernel that the file's clean pages are not needed. It may have no effect.
	ReleaseCache()
}
