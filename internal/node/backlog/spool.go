package backlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/tinylib/msgp/msgp"
	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// SpoolDirectory has the files of a Spool. The name of each is its sequence and its size.
const SpoolDirectory = "archive-backlog"

const (
	spoolFormatVersion = 1
	checksumSize       = 8
	// spoolStepSize bounds each request to the device, since a sync of the log waits for the earlier ones.
	spoolStepSize = 512 << 10
)

// Spool keeps in files the items that a Backlog has no memory for, until the node has uploaded them.
//
// Invariant: it never takes the space of live writes. It grows only while it is smaller than the spare space, and shrinks once
// there is none. It keeps the oldest items, since an entry after a missing one restores nothing.
type Spool struct {
	fileSystem vfs.FS
	// run is component.Runtime.Go.
	run         func(work, done func())
	reportError func(error)
	// files is in the order of their uploads, and size is their sum.
	files        []spoolFile
	size         int64
	nextSequence uint64
	// pending awaits its file. The first writingCount items are being written.
	pending      []replica.ReleasedEntries
	writingCount int
	// The files before awaitedSequence count for HasAwaitedItem.
	awaitedSequence         uint64
	isUploading, isRemoving bool
}

type spoolFile struct {
	sequence uint64
	size     int64
}

func (f spoolFile) getName() string {
	return path.Join(SpoolDirectory, fmt.Sprintf("%020d-%d", f.sequence, f.size))
}

// OpenSpool blocks until it has listed the files of earlier runs. An error only costs entries that the tables have too, so it goes to reportError.
func OpenSpool(fileSystem vfs.FS, run func(work, done func()), reportError func(error)) *Spool {
	s := &Spool{fileSystem: fileSystem, run: run, reportError: reportError}
	names, err := fileSystem.List(SpoolDirectory)
	s.noteError(err)
	for _, name := range names {
		var file spoolFile
		if _, err := fmt.Sscanf(name, "%d-%d", &file.sequence, &file.size); err == nil {
			if path.Base(file.getName()) != name {
				s.noteError(fileSystem.Remove(path.Join(SpoolDirectory, name))) // It is the temporary file of an interrupted write.
				continue
			}
			s.files, s.size, s.nextSequence = append(s.files, file), s.size+file.size, file.sequence+1
		}
	}
	return s
}

func (s *Spool) noteError(err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.reportError(err)
	}
}

// AddItems takes items for a later file. It drops them if maxPendingSize bytes await theirs already.
func (s *Spool) AddItems(items []replica.ReleasedEntries, maxPendingSize int64) {
	if sumSizes(s.pending) < maxPendingSize {
		s.pending = append(s.pending, items...)
	}
}

func sumSizes(items []replica.ReleasedEntries) (size int64) {
	for index := range items {
		size += items[index].Size
	}
	return size
}

// ListPendingItems returns the items that no file has yet, which the log must keep.
func (s *Spool) ListPendingItems() []replica.ReleasedEntries { return s.pending }

// IsEmpty reports whether Tick has nothing to do.
func (s *Spool) IsEmpty() bool { return len(s.files)+len(s.pending) == 0 }

// Tick writes the pending items, or removes files. spareSize is the free space that the node does not need, and may be negative.
func (s *Spool) Tick(spareSize int64) {
	switch {
	case s.writingCount > 0:
	case len(s.pending) > 0 && spareSize >= s.size+2*sumSizes(s.pending):
		s.writePendingItems()
	default:
		s.pending = nil
	}
	if spareSize < 0 && len(s.files) > 0 && !s.isRemoving {
		s.removeNewestFiles(spareSize)
	}
}

func (s *Spool) writePendingItems() {
	items, file := slices.Clip(s.pending), spoolFile{sequence: s.nextSequence}
	s.writingCount, s.nextSequence = len(items), s.nextSequence+1
	var err error
	s.run(func() {
		data := encodeSpoolFile(items)
		if file.size, err = int64(len(data)), s.fileSystem.MakeDirectory(SpoolDirectory); err == nil {
			err = vfs.WriteAtomicInSteps(s.fileSystem, file.getName(), data, spoolStepSize)
		}
	}, func() {
		s.pending, s.writingCount = slices.Clone(s.pending[len(items):]), 0
		if s.noteError(err); err == nil {
			s.files, s.size = append(s.files, file), s.size+file.size
		}
	})
}

func (s *Spool) removeNewestFiles(spareSize int64) {
	var removed []spoolFile
	for spareSize < 0 && len(s.files) > 0 {
		file := s.files[len(s.files)-1]
		s.files, s.size, spareSize = s.files[:len(s.files)-1], s.size-file.size, spareSize+file.size
		removed = append(removed, file)
	}
	s.isRemoving = true
	errs := make([]error, len(removed))
	s.run(func() {
		for index, file := range removed {
			errs[index] = s.fileSystem.Remove(file.getName())
		}
	}, func() {
		s.isRemoving = false
		for _, err := range errs {
			s.noteError(err)
		}
	})
}

// UploadNextFile has a worker pass the items of one file to upload, and then calls done, unless there is no file or another upload runs.
// A file that fails gets the last turn, so that it delays no other.
func (s *Spool) UploadNextFile(upload func(*replica.ReleasedEntries) error, done func(error)) {
	if s.isUploading || len(s.files) == 0 {
		return
	}
	s.isUploading = true
	file := s.files[0]
	var err, fileErr error
	s.run(func() {
		var items []replica.ReleasedEntries
		if items, fileErr = s.readFile(file); vfs.IsExhausted(fileErr) {
			err = fileErr
		}
		for index := 0; err == nil && index < len(items); index++ {
			err = upload(&items[index])
		}
		if err == nil {
			fileErr = errors.Join(fileErr, s.fileSystem.Remove(file.getName()))
		}
	}, func() {
		s.isUploading = false
		s.noteError(fileErr)
		if len(s.files) > 0 && s.files[0] == file {
			if s.files, s.size = s.files[1:], s.size-file.size; err != nil {
				s.files, s.size = append(s.files, file), s.size+file.size
			}
		}
		done(err)
	})
}

// AwaitItems selects the current items, and those of the next file, for HasAwaitedItem.
func (s *Spool) AwaitItems() { s.awaitedSequence = s.nextSequence + 1 }

// HasAwaitedItem reports whether an item from before the last AwaitItems remains.
func (s *Spool) HasAwaitedItem() bool {
	return len(s.pending) > 0 && s.nextSequence <= s.awaitedSequence ||
		slices.ContainsFunc(s.files, func(file spoolFile) bool { return file.sequence < s.awaitedSequence })
}

// encodeSpoolFile returns the format version, the header and the payload of each of EncodeRecords, and a checksum of all that.
func encodeSpoolFile(items []replica.ReleasedEntries) []byte {
	data := []byte{spoolFormatVersion}
	for _, record := range EncodeRecords(items, false) {
		data = msgp.AppendBytes(msgp.AppendBytes(data, record.Header), record.Payload)
	}
	return binary.LittleEndian.AppendUint64(data, xxh3.Hash(data))
}

func (s *Spool) readInSteps(file spoolFile) (data []byte, err error) {
	opened, err := s.fileSystem.Open(file.getName())
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, opened.Close()) }()
	size, err := opened.Size()
	data = make([]byte, size)
	for offset := int64(0); err == nil && offset < size; offset += spoolStepSize {
		step := data[offset:min(offset+spoolStepSize, size)]
		if count, readErr := opened.ReadAt(step, offset); count < len(step) {
			err = readErr
		}
	}
	return data, err
}

func (s *Spool) readFile(file spoolFile) ([]replica.ReleasedEntries, error) {
	data, err := s.readInSteps(file)
	if err != nil {
		return nil, err
	}
	end := len(data) - checksumSize
	if end < 1 || data[0] != spoolFormatVersion || binary.LittleEndian.Uint64(data[end:]) != xxh3.Hash(data[:end]) {
		return nil, fmt.Errorf("%s fails its checksum, or does not have format version %d", file.getName(), spoolFormatVersion)
	}
	var replay Replay
	for data = data[1:end]; len(data) > 0; {
		var encodedHeader, payload []byte
		var header model.LogHeader
		if encodedHeader, data, err = msgp.ReadBytesZC(data); err == nil {
			payload, data, err = msgp.ReadBytesZC(data)
		}
		if err = errors.Join(err, model.Decode(encodedHeader, &header)); err != nil {
			return nil, fmt.Errorf("decode %s: %w", file.getName(), err)
		}
		replay.ReplayRecord(header.Backlog, payload)
	}
	decoded := replay.BuildBacklog()
	return decoded.ListItems(), nil
}
