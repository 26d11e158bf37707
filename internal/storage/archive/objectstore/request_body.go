package objectstore

import (
	"io"
	"sync"
)

// detachableBody is the body of one attempt. net/http may read it after RoundTrip has returned, while the S3 client rewinds the
// same reader for the next attempt.
type detachableBody struct {
	io.ReadCloser
	mutex      sync.Mutex
	isDetached bool
}

func (b *detachableBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isDetached {
		return 0, io.EOF
	}
	return b.ReadCloser.Read(buffer)
}

// detachReader returns once no call of Read can reach the underlying reader.
func (b *detachableBody) detachReader() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isDetached = true
}
