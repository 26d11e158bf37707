package objectstore

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// hangingMount blocks the calls that start while isHung is set, until release is closed.
type hangingMount struct {
	archive.Store
	isHung       atomic.Bool
	blockedCount atomic.Int32
	release      chan struct{}
	putErrors    chan error
}

func newHangingMount() *hangingMount {
	mount := &hangingMount{release: make(chan struct{}), putErrors: make(chan error, 1)}
	mount.isHung.Store(true)
	return mount
}

func (m *hangingMount) ReadAt(_ string, buffer []byte, _ int64) error {
	if m.isHung.Load() {
		m.blockedCount.Add(1)
		<-m.release
	}
	buffer[0] = 1
	return nil
}

func (m *hangingMount) Put(_ string, content *io.SectionReader) error {
	<-m.release
	_, err := io.ReadAll(content)
	m.putErrors <- err
	return err
}

func TestRequestsResumeAfterAHungMountIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hangDuration, slotCount = 24 * time.Hour, 64
		mount, buffer := newHangingMount(), make([]byte, 1)
		defer close(mount.release)
		store := &timedStore{ctx: t.Context(), store: newLimitedStore(t.Context(), mount, slotCount)}
		for start := time.Now(); time.Since(start) < hangDuration; time.Sleep(time.Second) {
			require.ErrorContains(t, store.ReadAt("object", buffer, 0), "the directory has")
		}
		require.Less(t, int(mount.blockedCount.Load()), slotCount)
		mount.isHung.Store(false)
		time.Sleep(hangDuration / probeIntervalDivisor)
		for range 2 {
			require.NoError(t, store.ReadAt("object", buffer, 0))
		}
		require.Equal(t, []byte{1}, buffer)
	})
}

func TestTimedOutCallUsesNoMemoryOfItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mount, buffer := newHangingMount(), make([]byte, 1)
		store := &timedStore{ctx: t.Context(), store: mount}
		require.ErrorContains(t, store.ReadAt("object", buffer, 0), "no progress with a request for 1m0s")
		require.ErrorContains(t, store.Put("object", io.NewSectionReader(strings.NewReader("content"), 0, 7)), "no progress with a request for 1m0s")
		close(mount.release)
		synctest.Wait()
		require.Equal(t, []byte{0}, buffer)
		require.ErrorIs(t, <-mount.putErrors, os.ErrClosed)
		require.NoError(t, store.ReadAt("object", buffer, 0), "the late calls have shown that the mount works")
	})
}

func TestInterruptionEndsARequestToAHungMount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mount := newHangingMount()
		defer close(mount.release)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, (&timedStore{ctx: ctx, store: mount}).ReadAt("object", make([]byte, 1), 0), context.DeadlineExceeded)
	})
}

// slowMount transfers 64 KiB a second, and reads the low byte of each offset divided by 251.
type slowMount struct{ archive.Store }

const slowMountRate = 64 << 10

func (slowMount) ReadAt(_ string, buffer []byte, offset int64) error {
	time.Sleep(time.Duration(len(buffer)) * time.Second / slowMountRate)
	for index := range buffer {
		buffer[index] = byte((offset + int64(index)) / 251)
	}
	return nil
}

func (slowMount) Put(_ string, content *io.SectionReader) error {
	for offset := int64(0); offset < content.Size(); offset += slowMountRate {
		if _, err := io.CopyN(io.Discard, content, min(slowMountRate, content.Size()-offset)); err != nil {
			return err
		}
		time.Sleep(time.Second)
	}
	return nil
}

func TestSlowMountCausesNoTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &timedStore{ctx: t.Context(), store: slowMount{}}
		expected, actual := make([]byte, 8<<20+5), make([]byte, 8<<20+5)
		require.NoError(t, slowMount{}.ReadAt("object", expected, 7))
		require.NoError(t, store.ReadAt("object", actual, 7))
		require.True(t, bytes.Equal(expected, actual))
		require.NoError(t, store.Put("object", io.NewSectionReader(bytes.NewReader(actual), 0, int64(len(actual)))))
	})
}

// The open of a FIFO without a writer blocks as a call on a hung mount does.
func TestDirectoryStoreEndsABlockedRead(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "object")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, OpenWithLimit(ctx, model.ArchiveURL("file://"+root), 1).ReadAt("object", make([]byte, 1), 0), context.DeadlineExceeded)
	writer, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
}
