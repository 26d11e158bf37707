package objectstore

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// slowLinkStore shares 4 MiB/s evenly among its reads, and has the timeouts of S3.
type slowLinkStore struct {
	archive.Store
	link chan struct{}
}

func (s slowLinkStore) ReadAt(_ string, buffer []byte, _ int64) error {
	start := time.Now()
	for range len(buffer) / (256 << 10) {
		s.link <- struct{}{}
		time.Sleep(time.Second / 16)
		<-s.link
	}
	if time.Since(start) > getTransferTimeout(int64(len(buffer))) {
		return context.DeadlineExceeded
	}
	return nil
}

func TestConcurrentReadsFinishOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := Open(t.Context(), "s3://unused")
		store.(*queuedStore).Store.(*limitedStore).store = slowLinkStore{link: make(chan struct{}, 1)}
		for _, size := range []int{256 << 10, 8 << 20} {
			var group errgroup.Group
			buffer := make([]byte, size)
			for range Concurrency * Concurrency {
				group.Go(func() error { return store.ReadAt("object", buffer, 0) })
			}
			require.NoError(t, group.Wait())
		}
	})
}
