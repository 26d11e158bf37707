package archive

import (
	"errors"
	"io"
)

var (
	// ErrNotFound means that a listing of the store lacks the object.
	ErrNotFound = errors.New("the object does not exist")
	// ErrCorrupt means that an object is truncated, or does not match its digest.
	ErrCorrupt = errors.New("the object is corrupt")
	// ErrUnreadable means that a file has a bad sector. A reader avoids the object. Its content is unknown, so it causes no deletion.
	ErrUnreadable = errors.New("the object is unreadable")
)

// IsDamage reports whether err is evidence about an object. Any other error may be temporary.
func IsDamage(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnreadable)
}

// Object is one element of a listing.
type Object struct {
	Name string
	Size int64
	// StoredAt is the store's own clock at the last Put, in Unix nanoseconds. A copy of the archive has other times, so
	// no reader uses it. It only postpones deletions.
	StoredAt int64
}

// Store is an object store. Names are slash-separated. Its methods block, and are safe for concurrent use.
type Store interface {
	// Put stores content atomically and durably. After an error the object may still appear.
	Put(name string, content *io.SectionReader) error
	// ReadAt fills buffer, which is not empty. It fails with ErrNotFound, or with ErrCorrupt if the object is too short.
	ReadAt(name string, buffer []byte, offset int64) error
	// List returns the objects directly in directory, in any order.
	List(directory string) ([]Object, error)
	// Delete removes those of names that exist.
	Delete(names []string) error
}
