package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/vfs"
)

const (
	snapshotFileName  = "raft/snapshot"
	snapshotFrameSize = 256<<10 - frameHeaderSize
	maxSnapshotSize   = 1 << 30
)

var errSnapshotDamaged = errors.New("a frame of " + snapshotFileName + " has no valid copy")

type snapshot struct {
	revision proto.Revision
	data     []byte
}

// snapshotStore implements raft.SnapshotStore. It holds only the newest snapshot.
type snapshotStore struct {
	fileSystem    vfs.FS
	configuration raft.Configuration
	fail          func(error)

	// revision is nil if there is no snapshot.
	revision atomic.Pointer[proto.Revision]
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
	return snapshot{revision: scan.header.Base, data: bytes.Join(scan.payloads, nil)}, nil
}

// write replaces the snapshot, and stops the member if that fails.
func (s *snapshotStore) write(value snapshot) error {
	payloads := slices.Collect(slices.Chunk(value.data, snapshotFrameSize))
	if _, err := writeFrameFile(s.fileSystem, snapshotFileName, value.revision, value.revision, payloads); err != nil {
		err = fmt.Errorf("write %s: %w", snapshotFileName, err)
		s.fail(err)
		return err
	}
	revision := value.revision
	s.revision.Store(&revision)
	s.isUnreadable.Store(false)
	return nil
}

// getRevision returns the revision after which the state machine needs the log.
func (s *snapshotStore) getRevision() proto.Revision {
	if revision := s.revision.Load(); revision != nil {
		return *revision
	}
	return initialRevision
}

func (s *snapshotStore) describe(value snapshot) *raft.SnapshotMeta {
	return &raft.SnapshotMeta{
		Version: raft.SnapshotVersionMax, ID: snapshotFileName, Size: int64(len(value.data)),
		Term: value.revision.Term, Index: value.revision.Index,
		Configuration: s.configuration, ConfigurationIndex: initialRevision.Index,
	}
}

func (s *snapshotStore) List() ([]*raft.SnapshotMeta, error) {
	if s.revision.Load() == nil {
		return nil, nil
	}
	return []*raft.SnapshotMeta{s.describe(snapshot{revision: s.getRevision()})}, nil
}

func (s *snapshotStore) Open(string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	value, err := s.read()
	if err != nil {
		s.isUnreadable.Store(true)
		return nil, nil, err
	}
	return s.describe(value), io.NopCloser(bytes.NewReader(value.data)), nil
}

func (s *snapshotStore) Create(_ raft.SnapshotVersion, index, term uint64, _ raft.Configuration, _ uint64, _ raft.Transport) (raft.SnapshotSink, error) {
	return &snapshotSink{store: s, revision: proto.Revision{Term: term, Index: index}}, nil
}

type snapshotSink struct {
	bytes.Buffer
	store    *snapshotStore
	revision proto.Revision
}

func (s *snapshotSink) ID() string { return snapshotFileName }

func (s *snapshotSink) Cancel() error { return nil }

func (s *snapshotSink) Close() error {
	return s.store.write(snapshot{revision: s.revision, data: s.Bytes()})
}
