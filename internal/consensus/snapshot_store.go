package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"github.com/pinecrest-freight/salvor/internal/vfs"
)

const (
	snapshotFileName  = "raft/snapshot"
	snapshotFrameSize = 256<<10 - frameHeaderSize
	maxSnapshotSize   = 1 << 30
)

var errSnapshotDamaged = errors.New("a frame of " + snapshotFileName + " has no valid copy")

type snapshot struct {
	position position
	data     []byte
}

// snapshotStore implements raft.SnapshotStore. It holds only the newest snapshot.
type snapshotStore struct {
	fileSystem    vfs.FS
	configuration raft.Configuration
	fail          func(error)

	// position is nil if there is no snapshot.
	position atomic.Pointer[position]
	// size is the length of the data that this run last wrote.
	size atomic.Int64
	// isUnreadable requests a new snapshot of the state machine.
	isUnreadable atomic.Bool
}

func (s *snapshotStore) read() (snapshot, error) {
	scan, err := scanFrameFile(s.fileSystem, snapshotFileName)
	if err != nil {
		return snapshot{}, err
	}
	if scan.isDamaged() {
		return snapshot{}, errSnapshotDamaged
	}
	return snapshot{position: scan.header.Base, data: bytes.Join(scan.payloads, nil)}, nil
}

// write replaces the snapshot, and stops the member if that fails.
func (s *snapshotStore) write(value snapshot) error {
	payloads := slices.Collect(slices.Chunk(value.data, snapshotFrameSize))
	if _, err := writeFrameFile(s.fileSystem, snapshotFileName, value.position, value.position, payloads); err != nil {
		err = fmt.Errorf("write %s: %w", snapshotFileName, err)
		s.fail(err)
		return err
	}
	s.position.Store(new(value.position))
	s.size.Store(int64(len(value.data)))
	s.isUnreadable.Store(false)
	return nil
}

// getPosition returns the position after which the state machine needs the log.
func (s *snapshotStore) getPosition() position {
	if stored := s.position.Load(); stored != nil {
		return *stored
	}
	return initialPosition
}

func (s *snapshotStore) describeSnapshot(value snapshot) *raft.SnapshotMeta {
	return &raft.SnapshotMeta{
		Version: raft.SnapshotVersionMax, ID: snapshotFileName, Size: int64(len(value.data)),
		Term: value.position.Term, Index: value.position.Index,
		Configuration: s.configuration, ConfigurationIndex: initialPosition.Index,
	}
}

func (s *snapshotStore) List() ([]*raft.SnapshotMeta, error) {
	if s.position.Load() == nil {
		return nil, nil
	}
	return []*raft.SnapshotMeta{s.describeSnapshot(snapshot{position: s.getPosition()})}, nil
}

func (s *snapshotStore) Open(string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	value, err := s.read()
	if err != nil {
		s.isUnreadable.Store(true)
		return nil, nil, err
	}
	return s.describeSnapshot(value), io.NopCloser(bytes.NewReader(value.data)), nil
}

func (s *snapshotStore) Create(
	_ raft.SnapshotVersion, index, term uint64, _ raft.Configuration, _ uint64, _ raft.Transport,
) (raft.SnapshotSink, error) {
	return &snapshotSink{store: s, position: position{Term: term, Index: index}}, nil
}

type snapshotSink struct {
	bytes.Buffer
	store    *snapshotStore
	position position
}

func (s *snapshotSink) ID() string { return snapshotFileName }

func (s *snapshotSink) Cancel() error { return nil }

func (s *snapshotSink) Close() error {
	return s.store.write(snapshot{position: s.position, data: s.Bytes()})
}
