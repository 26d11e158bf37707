package holder

import (
	"errors"
	"io/fs"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// runWrite calls write, and remembers an error that needs an operator. While one lasts, it first requires that all files work again:
// a request without content would otherwise succeed, and end the error.
func (s *store) runWrite(write func() error) (err error) {
	if s.localErr != nil {
		err = s.probeFiles()
	}
	if err == nil {
		err = write()
	}
	if err == nil || vfs.IsFull(err) {
		s.localErr = nil
	} else if !vfs.IsExhausted(err) && !vfs.IsBadSector(err) {
		s.localErr = err
	}
	return err
}

// probeFiles opens each segment file, allocates the reserve, and writes the catalog.
func (s *store) probeFiles() error {
	for fileIndex := range s.catalog.FileCount {
		file, err := s.fileSystem.Open(formatSegmentName(fileIndex))
		if err == nil {
			err = file.Close()
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := s.allocateReserve(); err != nil {
		return err
	}
	s.isCatalogSynced = false
	return s.storeCatalog()
}
