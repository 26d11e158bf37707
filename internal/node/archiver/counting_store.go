package archiver

import (
	"io"
	"sync/atomic"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// objectsPerRequest is what one S3 request lists or deletes.
const objectsPerRequest = 1000

// countingStore counts an Archiver's requests.
type countingStore struct {
	archive.Store
	requestCount, uploadedBytes atomic.Int64
}

func (s *countingStore) Put(name string, content *io.SectionReader) error {
	s.requestCount.Add(1)
	err := s.Store.Put(name, content)
	if err == nil {
		s.uploadedBytes.Add(content.Size())
	}
	return err
}

func (s *countingStore) ReadAt(name string, buffer []byte, offset int64) error {
	s.requestCount.Add(1)
	return s.Store.ReadAt(name, buffer, offset)
}

func (s *countingStore) List(directory string) ([]archive.Object, error) {
	objects, err := s.Store.List(directory)
	s.requestCount.Add(int64(1 + len(objects)/objectsPerRequest))
	return objects, err
}

func (s *countingStore) Delete(names []string) error {
	s.requestCount.Add(int64(1 + len(names)/objectsPerRequest))
	return s.Store.Delete(names)
}
