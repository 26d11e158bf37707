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

// probeIntervalDivisor spaces the requests to a hung store by a share of the hang's duration. Each may keep its slot for good.
const probeIntervalDivisor = 4

// timedStore gives the timeouts of S3 to a store whose calls cannot be cancelled, such as a directory on a hung mount. A call that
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

func (s *timedStore) runRequest(timeout time.Duration, request func() error) error {
	if err := s.admitRequest(); err != nil {
		return err
	}
	startedAt, result := time.Now(), make(chan error, 1)
	go func() {
		err := request()
		s.noteReturn()
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-s.ctx.Done():
		return s.ctx.Err()
	case <-time.After(timeout):
		s.noteTimeout(startedAt)
		return fmt.Errorf("the directory has not answered a request within %v", timeout)
	}
}

// revocableReader keeps a call that has timed out from reading the caller's content.
type revocableReader struct {
	mutex  sync.Mutex
	reader io.ReaderAt
}

func (r *revocableReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reader == nil {
		return 0, os.ErrClosed
	}
	return r.reader.ReadAt(buffer, offset)
}

func (r *revocableReader) revokeAccess() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reader = nil
}

func (s *timedStore) Put(name string, content *io.SectionReader) error {
	reader, size := &revocableReader{reader: content}, content.Size()
	defer reader.revokeAccess()
	return s.runRequest(getTransferTimeout(size), func() error { return s.store.Put(name, io.NewSectionReader(reader, 0, size)) })
}

func (s *timedStore) ReadAt(name string, buffer []byte, offset int64) error {
	private := make([]byte, len(buffer))
	err := s.runRequest(getTransferTimeout(int64(len(buffer))), func() error { return s.store.ReadAt(name, private, offset) })
	if err == nil {
		copy(buffer, private)
	}
	return err
}

func (s *timedStore) List(directory string) ([]archive.Object, error) {
	var objects []archive.Object
	if err := s.runRequest(listingTimeout, func() (err error) {
		objects, err = s.store.List(directory)
		return err
	}); err != nil {
		return nil, err
	}
	return objects, nil
}

func (s *timedStore) Delete(names []string) error {
	return s.runRequest(listingTimeout, func() error { return s.store.Delete(names) })
}
