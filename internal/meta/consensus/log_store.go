package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	logFileName = "raft/log"
	// Compacted entries stay in memory up to these limits, so a follower that lags slightly needs no snapshot.
	maxTrailingBytes   = 16 << 20
	maxTrailingEntries = 1024
)

// logStore implements raft.LogStore. It holds every entry in memory.
type logStore struct {
	fileSystem vfs.FS
	state      *stateStore
	fail       func(error)
	// failedAt is the time of the last failed write, or nil.
	failedAt atomic.Pointer[time.Time]
	// isFailing is set if the last write has failed.
	isFailing atomic.Bool
	// appendSequence rises at the start and at the end of StoreLogs, so it is odd during one.
	appendSequence atomic.Uint64

	// writeMutex serializes changes. It guards base, olderEnd, file and frames.
	writeMutex channelMutex
	// olderEnd bounds the position at which the log would end if its file were one from before this run: the later of
	// the log's end at the start and the newest snapshot.
	olderEnd position
	// base is the position after which the file's entries begin.
	base position
	// file is nil while the file on disk is damaged, obsolete or of an old format. The next write replaces it, so a
	// damaged file is kept until a leader supplies entries.
	file   vfs.File
	frames frameFile
	// inode identifies file.
	inode uint64

	// mutex is never held during I/O. Changing entries needs both mutexes.
	mutex sync.RWMutex
	// entries is consecutive and never empty. The first is committed and may have lost its payload: the
	// library needs its term to match the entry after it, and never sends it.
	entries []*raft.Log
	// prefixSums is indexed as entries. Each element exceeds the previous one by hashEntry of its entry, modulo 2^64.
	prefixSums []uint64
	// configurations holds those of the entries since the last reset, in order.
	configurations []configuration
}

// load reads the entries of a file, up to any damage.
func (s *logStore) load(scanner *frameScanner) error {
	s.reset(scanner.header.Base)
	return scanner.scanFrames(func(payload []byte) error {
		batch, err := decodeEntries(slices.Clone(payload))
		if err == nil {
			err = s.checkBatch(batch)
		}
		if err == nil {
			s.insertBatch(batch)
		}
		return err
	})
}

// resume prepares a loaded, undamaged file for appends. It removes a torn tail.
func (s *logStore) resume(scan scanResult) (err error) {
	s.frames = scan.frameFile
	if err = s.openFile(); err != nil {
		return err
	}
	if err = s.file.Truncate(s.frames.size); err == nil {
		err = s.frames.syncAndRecordEnd(s.file)
	}
	if err != nil {
		s.closeFile()
	}
	return err
}

// reset discards every entry and continues the log after base, which is durable elsewhere.
func (s *logStore) reset(base position) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.closeFile()
	s.base, s.olderEnd = base, getLaterPosition(s.olderEnd, base)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries = []*raft.Log{{Term: base.Term, Index: base.Index, Type: raft.LogConfiguration}}
	s.prefixSums, s.configurations = []uint64{0}, nil
}

func (s *logStore) openFile() error {
	info, err := s.fileSystem.Stat(logFileName)
	if s.inode = info.Inode; err == nil {
		s.file, err = s.fileSystem.Open(logFileName)
	}
	return err
}

// closeReplacedFile closes the file if it has been deleted, replaced or truncated, since the next start would not read it.
func (s *logStore) closeReplacedFile() error {
	info, err := s.fileSystem.Stat(logFileName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if err != nil || info.Inode != s.inode || info.Size < s.frames.size {
		s.closeFile()
	}
	return nil
}

// appendBatch returns nil once batch is durable in the file that has the log's name.
func (s *logStore) appendBatch(batch []*raft.Log) error {
	for isAppended := false; ; isAppended = true {
		if err := s.closeReplacedFile(); err != nil || isAppended && s.file != nil {
			return err
		}
		if s.file == nil {
			if err := s.rewriteFile(); err != nil {
				return err
			}
		}
		if err := s.frames.appendFrame(s.file, getPosition(batch[len(batch)-1]), encodeEntries(batch)); err != nil {
			return err
		}
	}
}

func (s *logStore) closeFile() {
	if s.file != nil {
		s.file.Close()
	}
	s.file, s.frames = nil, frameFile{}
}

// rewriteFile replaces the file with the entries after s.base.
func (s *logStore) rewriteFile() error {
	s.closeFile()
	writer, err := createFrameFile(s.fileSystem, logFileName, s.state.getSaved().DiskID, s.base, s.getLast())
	if err != nil {
		return err
	}
	for entries := s.entries[s.base.Index+1-s.entries[0].Index:]; len(entries) > 0; {
		count := countEntriesWithin(entries, maxAppendBytes)
		if err := writer.writeFrame(encodeEntries(entries[:count])); err != nil {
			writer.abort()
			return err
		}
		entries = entries[count:]
	}
	if err := writer.commit(); err != nil {
		return err
	}
	if err = s.openFile(); err == nil {
		s.frames = writer.frameFile
	}
	return err
}

// scrubFile rewrites the file if the device lacks a copy of a frame. A scan that an append overlaps may see an
// incomplete frame, so it is repeated without appends before the rewrite.
func (s *logStore) scrubFile() (isRewritten bool, err error) {
	diskID := s.state.getSaved().DiskID
	if isIntact, err := verifyFrameFile(s.fileSystem, logFileName, diskID); isIntact || err != nil {
		return false, err
	}
	var readErr error
	err = s.write(func() error {
		var isIntact bool
		if isIntact, readErr = verifyFrameFile(s.fileSystem, logFileName, diskID); isIntact || readErr != nil || s.file == nil {
			return nil
		}
		isRewritten = true
		return s.rewriteFile()
	})
	return isRewritten && err == nil, errors.Join(readErr, err)
}

func (s *logStore) checkBatch(batch []*raft.Log) error {
	if len(batch) == 0 {
		return fmt.Errorf("batch after index %d is empty", s.getLast().Index)
	}
	if first, last := batch[0].Index, s.getLast().Index; first <= s.base.Index || first > last+1 {
		return fmt.Errorf("batch starts at index %d, expected %d to %d", first, s.base.Index+1, last+1)
	}
	for offset, entry := range batch {
		if expected := batch[0].Index + uint64(offset); entry.Index != expected {
			return fmt.Errorf("batch holds index %d, expected %d", entry.Index, expected)
		}
	}
	return nil
}

func (s *logStore) insertBatch(batch []*raft.Log) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries = s.entries[:batch[0].Index-s.entries[0].Index]
	s.prefixSums = s.prefixSums[:len(s.entries)]
	s.configurations = slices.DeleteFunc(s.configurations, func(stored configuration) bool { return stored.Index >= batch[0].Index })
	for _, entry := range batch {
		if entry.Type == raft.LogConfiguration {
			s.configurations = append(s.configurations, decodeConfiguration(entry.Index, raft.DecodeConfiguration(entry.Data)))
		}
		s.prefixSums = append(s.prefixSums, s.prefixSums[len(s.prefixSums)-1]+hashEntry(entry))
		stored := *entry // entry is part of a larger object of the library
		s.entries = append(s.entries, &stored)
	}
}

// getLastConfiguration returns zero if no entry up to maxIndex holds a configuration.
func (s *logStore) getLastConfiguration(maxIndex uint64) configuration {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, stored := range slices.Backward(s.configurations) {
		if stored.Index <= maxIndex {
			return stored
		}
	}
	return configuration{}
}

func (s *logStore) getFirst() position {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return getPosition(s.entries[0])
}

func (s *logStore) getLast() position {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return getPosition(s.entries[len(s.entries)-1])
}

// covers reports whether the log holds, or has compacted, a committed position.
func (s *logStore) covers(committed position) bool {
	var entry raft.Log
	if s.GetLog(committed.Index, &entry) == nil {
		return entry.Term == committed.Term
	}
	return committed.Index < s.getFirst().Index
}

func (s *logStore) getFileSize() int64 {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.frames.size
}

func (s *logStore) FirstIndex() (uint64, error) { return s.getFirst().Index, nil }

func (s *logStore) LastIndex() (uint64, error) { return s.getLast().Index, nil }

func (s *logStore) GetLog(index uint64, entry *raft.Log) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	first := s.entries[0].Index
	if index < first || index-first >= uint64(len(s.entries)) {
		return raft.ErrLogNotFound
	}
	if *entry = *s.entries[index-first]; index == initialPosition.Index {
		entry.Data = raft.EncodeConfiguration(s.state.getFounderConfiguration().encode())
	}
	return nil
}

func (s *logStore) StoreLog(entry *raft.Log) error { return s.StoreLogs([]*raft.Log{entry}) }

// StoreLogs atomically replaces the entries from the batch's first index on.
func (s *logStore) StoreLogs(batch []*raft.Log) error {
	s.appendSequence.Add(1)
	defer s.appendSequence.Add(1)
	return s.write(func() error {
		if err := s.checkBatch(batch); err != nil {
			return err
		}
		last := getPosition(batch[len(batch)-1])
		if err := s.state.prepareLogEnd(last); err != nil {
			return err
		}
		if err := s.appendBatch(batch); err != nil {
			return err
		}
		if err := s.recordEnd(last); err != nil {
			return err
		}
		s.insertBatch(batch)
		return nil
	})
}

// recordEnd saves last, the durable end of the log, as LogEnd if the saved LogEnd would not expose a file from before
// this run. That takes one write of the state file for each run and each snapshot.
func (s *logStore) recordEnd(last position) error {
	if comparePositions(s.state.getSaved().LogEnd, s.olderEnd) > 0 || comparePositions(last, s.olderEnd) <= 0 {
		return nil
	}
	return s.state.raiseLogEnd(last)
}

// raiseOlderEnd must be called before a file from before this run can appear to end at reached.
func (s *logStore) raiseOlderEnd(reached position) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.olderEnd = getLaterPosition(s.olderEnd, reached)
	return s.recordEnd(s.getLast())
}

// DeleteRange compacts a prefix that a snapshot covers. The library deletes a suffix only immediately
// before it stores the replacement, so that is left to StoreLogs.
func (s *logStore) DeleteRange(first, last uint64) error {
	return s.write(func() error {
		if first > s.entries[0].Index || last <= s.base.Index {
			return nil
		}
		start := int(last - s.entries[0].Index)
		s.base = getPosition(s.entries[start])
		for limit, size := max(0, start-maxTrailingEntries), 0; start > limit && size < maxTrailingBytes; start-- {
			size += len(s.entries[start].Data)
		}
		s.mutex.Lock()
		s.entries, s.prefixSums = slices.Clone(s.entries[start:]), slices.Clone(s.prefixSums[start:])
		s.mutex.Unlock()
		return s.rewriteFile()
	})
}

// write runs change. After a failure the file may lack any unsynced write, so the next change replaces it.
func (s *logStore) write(change func() error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := change()
	s.isFailing.Store(err != nil)
	if err != nil {
		s.closeFile()
		s.failedAt.Store(new(time.Now()))
		err = fmt.Errorf("write %s: %w", logFileName, err)
		s.fail(err)
	}
	return err
}
