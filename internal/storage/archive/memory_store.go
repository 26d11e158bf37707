package archive

import (
	"io"
	"maps"
	"path"
	"slices"
	"sync"
)

// MemoryStore is a Store for tests and for the simulation.
type MemoryStore struct {
	getTime func() int64
	mutex   sync.Mutex
	objects map[string]memoryObject
}

type memoryObject struct {
	directory string
	content   []byte
	storedAt  int64
}

// NewMemoryStore returns an empty store whose clock, in Unix nanoseconds, is getTime.
func NewMemoryStore(getTime func() int64) *MemoryStore {
	return &MemoryStore{getTime: getTime, objects: map[string]memoryObject{}}
}

// Put implements Store.
func (s *MemoryStore) Put(name string, content *io.SectionReader) error {
	data, err := io.ReadAll(content)
	if err == nil {
		s.SetContent(name, data)
	}
	return err
}

// SetContent stores content without copying it.
func (s *MemoryStore) SetContent(name string, content []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.objects[name] = memoryObject{path.Dir(name), content, s.getTime()}
}

// GetContent returns the stored bytes of an object, which the caller may damage, or nil.
func (s *MemoryStore) GetContent(name string) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.objects[name].content
}

// ListNames returns the sorted names of all objects.
func (s *MemoryStore) ListNames() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.objects))
}

// ReadAt implements Store.
func (s *MemoryStore) ReadAt(name string, buffer []byte, offset int64) error {
	content := s.GetContent(name)
	if content == nil {
		return ErrNotFound
	}
	if offset+int64(len(buffer)) > int64(len(content)) {
		return ErrCorrupt
	}
	copy(buffer, content[offset:])
	return nil
}

// List implements Store.
func (s *MemoryStore) List(directory string) (objects []Object, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, object := range s.objects {
		if object.directory == directory {
			objects = append(objects, Object{name, int64(len(object.content)), object.storedAt})
		}
	}
	return objects, nil
}

// Delete implements Store.
func (s *MemoryStore) Delete(names []string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range names {
		delete(s.objects, name)
	}
	return nil
}
