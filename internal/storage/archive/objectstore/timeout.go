package objectstore

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

const (
	// progressTimeout ends a request without progress. An upload gets one second more for each minTransferRate bytes, for its final sync.
	progressTimeout = time.Minute
	// maxReadPieceSize is the part of a read that counts as progress.
	maxReadPieceSize = 1 << 20
	// probeIntervalDivisor spaces the requests to a hung store by a share of the hang's duration. Each may keep its slot for good.
	probeIntervalDivisor = 4
)

// timedStore gives timeouts to a store whose calls cannot be cancelled, such as a directory on a hung mount. A call that
// has timed out continues, and may still take effect.
type timedStore struct {
	ctx   context.Context
	store archive.Store
	mutex sync.Mutex
	// hungSince is zero unless a call has timed out and none has returned since. Until nextProbeAt, requests then fail at once.
	hungSince, nextProbeAt time.Time
}

func (s *timedStore) admitRequest() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hungSince.IsZero() {
		return nil
	} else if time.Now().Before(s.nextProbeAt) {
		return fmt.Errorf("the directory has answered no request for %v", time.Since(s.hungSince).Round(time.Second))
	}
	s.nextProbeAt = time.Now().Add(time.Since(s.hungSince) / probeIntervalDivisor)
	return nil
}

func (s *timedStore) noteReturn() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hungSince = time.Time{}
}

func (s *timedStore) noteTimeout(startedAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hungSince.IsZero() {
		s.hungSince = startedAt
	}
}

// runRequest starts timeout again at each value of progress, which may be nil.
func (s *timedStore) runRequest(timeout time.Duration, progress <-chan struct{}, request func() error) error {
	if err := s.admitRequest(); err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() {
		err := request()
		s.noteReturn()
		result <- err
	}()
	for {
		select {
		case err := <-result:
			return err
		case <-s.ctx.Done():
			return s.ctx.Err()
		case <-progress:
		case <-time.After(timeout):
			s.noteTimeout(time.Now().Add(-timeout))
			return fmt.Errorf("the directory has made no progress with a request for %v", timeout)
		}
	}
}

// revocableReader keeps a call that has timed out from reading the caller's content.
type revocableReader struct {
	mutex  sync.Mutex
	reader io.ReaderAt
	// progress has a capacity of 1, and receives a value at each read.
	progress chan struct{}
}

func (r *revocableReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reader == nil {
		return 0, os.ErrClosed
	}
	select {
	case r.progress <- struct{}{}:
	default:
	}
	return r.reader.ReadAt(buffer, offset)
}

func (r *revocableReader) revokeAccess() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reader = nil
}

func (s *timedStore) Put(name string, content *io.SectionReader) error {
	reader, size := &revocableReader{reader: content, progress: make(chan struct{}, 1)}, content.Size()
	defer reader.revokeAccess()
	return s.runRequest(progressTimeout+time.Duration(size/minTransferRate)*time.Second, reader.progress, func() error {
		return s.store.Put(name, io.NewSectionReader(reader, 0, size))
	})
}

func (s *timedStore) ReadAt(name string, buffer []byte, offset int64) error {
	private := make([]byte, min(len(buffer), maxReadPieceSize))
	for start := 0; start == 0 || start < len(buffer); start += maxReadPieceSize {
		piece := private[:min(len(private), len(buffer)-start)]
		if err := s.runRequest(progressTimeout, nil, func() error { return s.store.ReadAt(name, piece, offset+int64(start)) }); err != nil {
			return err
		}
		copy(buffer[start:], piece)
	}
	return nil
}

func (s *timedStore) List(directory string) ([]archive.Object, error) {
	var objects []archive.Object
	if err := s.runRequest(progressTimeout, nil, func() (err error) {
		objects, err = s.store.List(directory)
		return err
	}); err != nil {
		return nil, err
	}
	return objects, nil
}

func (s *timedStore) Delete(names []string) error {
	return s.runRequest(progressTimeout, nil, func() error { return s.store.Delete(names) })
}
