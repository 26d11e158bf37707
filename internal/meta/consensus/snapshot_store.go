package consensus

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	snapshotFileName  = "raft/snapshot"
	snapshotFrameSize = 256<<10 - frameHeaderSize
	// configurationTag begins no encoded state.
	configurationTag = "raft configuration "
)

var errSnapshotDamaged = errors.New("a frame of " + snapshotFileName + " has no valid copy")

type snapshot struct {
	position position
	// configuration is the last one up to position. Only a stored one is in the file.
	configuration configuration
	data          []byte
}

// encodeConfigurationPrefix returns the bytes that precede the state in a snapshot's file.
func encodeConfigurationPrefix(last configuration) []byte {
	if !last.isStored() {
		return nil
	}
	encoded, _ := json.Marshal(last) // It has no value that can fail, and no line break.
	return slices.Concat([]byte(configurationTag), encoded, []byte("\n"))
}

// cutConfigurationPrefix moves the result of encodeConfigurationPrefix from s.data to s.configuration.
func (s *snapshot) cutConfigurationPrefix() error {
	rest, hasPrefix := bytes.CutPrefix(s.data, []byte(configurationTag))
	if !hasPrefix {
		return nil
	}
	encoded, data, _ := bytes.Cut(rest, []byte("\n"))
	s.data = data
	return json.Unmarshal(encoded, &s.configuration)
}

// snapshotStore implements raft.SnapshotStore. It holds only the newest snapshot.
type snapshotStore struct {
	fileSystem vfs.FS
	state      *stateStore
	log        *logStore
	fail       func(error)
	// decodeLeaderships is Config.DecodeLeaderships.
	decodeLeaderships func([]byte) ([]model.Revision, model.Revision)

	// position is nil if there is no snapshot.
	position atomic.Pointer[position]
	// configuration is that of the snapshot, or nil.
	configuration atomic.Pointer[configuration]
	// stamps is nil without a snapshot or decodeLeaderships.
	stamps atomic.Pointer[snapshotStamps]
	// size is the length of the snapshot's data.
	size atomic.Int64
	// needsReplacement requests a new snapshot of the state machine, because the file has a bad sector or an old format.
	needsReplacement atomic.Bool
}

func (s *snapshotStore) read() (snapshot, error) {
	scanner, err := openFrameFile(s.fileSystem, snapshotFileName, s.state.getSaved().DiskID, readCached)
	if err != nil {
		return snapshot{}, err
	}
	defer scanner.file.Close()
	value := snapshot{position: scanner.header.Base, data: make([]byte, 0, scanner.fileSize/copyCount)}
	err = scanner.scanFrames(func(payload []byte) error {
		value.data = append(value.data, payload...)
		return nil
	})
	switch {
	case err != nil:
		return snapshot{}, err
	case scanner.isDamaged():
		return snapshot{}, errSnapshotDamaged
	case scanner.hasInvalidCopy || scanner.header.Version < formatVersion:
		s.needsReplacement.Store(true)
	}
	err = value.cutConfigurationPrefix()
	return value, err
}

// write replaces the snapshot.
func (s *snapshotStore) write(value snapshot) error {
	sink := s.newSink(value.position, value.configuration)
	if _, err := sink.Write(value.data); err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return sink.Close()
}

// getPosition returns the position after which the state machine needs the log.
func (s *snapshotStore) getPosition() position {
	if stored := s.position.Load(); stored != nil {
		return *stored
	}
	return initialPosition
}

// getConfiguration returns the last configuration up to getPosition.
func (s *snapshotStore) getConfiguration() configuration {
	if last := s.configuration.Load(); last != nil && last.isStored() {
		return *last
	}
	return s.state.getFounderConfiguration()
}

func (s *snapshotStore) describeSnapshot(value snapshot) *raft.SnapshotMeta {
	last := value.configuration
	if !last.isStored() {
		last = s.state.getFounderConfiguration()
	}
	return &raft.SnapshotMeta{
		Version: raft.SnapshotVersionMax, ID: snapshotFileName, Size: int64(len(value.data)),
		Term: value.position.Term, Index: value.position.Index,
		Configuration: last.encode(), ConfigurationIndex: last.Index,
	}
}

func (s *snapshotStore) List() ([]*raft.SnapshotMeta, error) {
	if s.position.Load() == nil {
		return nil, nil
	}
	return []*raft.SnapshotMeta{s.describeSnapshot(snapshot{position: s.getPosition(), configuration: s.getConfiguration()})}, nil
}

func (s *snapshotStore) Open(string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	value, err := s.read()
	if err != nil {
		if !isResourceShortage(err) {
			s.needsReplacement.Store(true)
		}
		return nil, nil, err
	}
	return s.describeSnapshot(value), io.NopCloser(bytes.NewReader(value.data)), nil
}

func (s *snapshotStore) Create(
	_ raft.SnapshotVersion, index, term uint64, _ raft.Configuration, _ uint64, _ raft.Transport,
) (raft.SnapshotSink, error) {
	last := s.log.getLastConfiguration(index)
	if !last.isStored() {
		last = s.getConfiguration()
	}
	sink := s.newSink(position{Term: term, Index: index}, last)
	if err := s.log.raiseOlderEnd(sink.position); err != nil {
		return nil, err
	}
	return sink, nil
}

func (s *snapshotStore) newSink(end position, last configuration) *snapshotSink {
	return &snapshotSink{store: s, position: end, configuration: last, pending: encodeConfigurationPrefix(last)}
}

// snapshotSink writes a snapshot frame by frame.
type snapshotSink struct {
	store         *snapshotStore
	position      position
	configuration configuration
	// writer is nil until the first frame is written.
	writer *frameWriter
	// pending is the incomplete last frame.
	pending []byte
	size    int64
	// prefix holds the first snapshotPrefixSize bytes.
	prefix []byte
}

func (s *snapshotSink) ID() string { return snapshotFileName }

func (s *snapshotSink) Write(data []byte) (count int, err error) {
	s.prefix = append(s.prefix, data[:min(len(data), snapshotPrefixSize-len(s.prefix))]...)
	for count < len(data) && err == nil {
		length := min(len(data)-count, snapshotFrameSize-len(s.pending))
		s.pending, count = append(s.pending, data[count:count+length]...), count+length
		if len(s.pending) == snapshotFrameSize {
			err = s.flush()
		}
	}
	return count, s.reportError(err)
}

func (s *snapshotSink) flush() error {
	if s.writer == nil {
		writer, err := createFrameFile(s.store.fileSystem, snapshotFileName, s.store.state.getSaved().DiskID, s.position, s.position)
		if err != nil {
			return err
		}
		s.writer = writer
	}
	payload := s.pending
	s.pending, s.size = s.pending[:0], s.size+int64(len(payload))
	return s.writer.writeFrame(payload)
}

func (s *snapshotSink) Cancel() error {
	if s.writer != nil {
		s.writer.abort()
	}
	return nil
}

func (s *snapshotSink) Close() error {
	if err := s.flush(); err != nil {
		return errors.Join(s.reportError(err), s.Cancel())
	}
	if err := s.writer.commit(); err != nil {
		return s.reportError(err)
	}
	s.store.storeStamps(s.position.Index, s.prefix)
	s.store.configuration.Store(&s.configuration)
	s.store.position.Store(new(s.position))
	s.store.size.Store(s.size)
	s.store.needsReplacement.Store(false)
	return nil
}

func (s *snapshotSink) reportError(err error) error {
	if err != nil {
		err = fmt.Errorf("write %s: %w", snapshotFileName, err)
		s.store.fail(err)
	}
	return err
}
