package objectstore

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/storage/archive/objectstore/s3test"
)

func putText(store archive.Store, name, text string) error {
	return store.Put(name, io.NewSectionReader(strings.NewReader(text), 0, int64(len(text))))
}

type failingReader struct{}

func (failingReader) ReadAt([]byte, int64) (int, error) { return 0, io.ErrClosedPipe }

func checkStore(t *testing.T, store archive.Store) {
	for _, name := range []string{"a/1/x", "a/1/x", "a/1/deeper/y", "a/10/z"} {
		require.NoError(t, putText(store, name, "content"))
	}
	require.Error(t, store.Put("a/1/failed", io.NewSectionReader(failingReader{}, 0, 5)))
	objects, err := store.List("a/1")
	require.NoError(t, err)
	require.Len(t, objects, 1)
	require.Positive(t, objects[0].StoredAt)
	require.Equal(t, archive.Object{Name: "a/1/x", Size: 7, StoredAt: objects[0].StoredAt}, objects[0])

	buffer := make([]byte, 4)
	require.NoError(t, store.ReadAt("a/1/x", buffer, 3))
	require.NoError(t, store.ReadAt("a/1/x", buffer[:1], 0))
	require.Equal(t, "cent", string(buffer))
	require.ErrorIs(t, store.ReadAt("a/1/x", buffer, 4), archive.ErrCorrupt)
	require.ErrorIs(t, store.ReadAt("a/1/x", buffer, 40), archive.ErrCorrupt)

	require.NoError(t, store.Delete([]string{"a/1/absent", "a/1/x"}))
	require.ErrorIs(t, store.ReadAt("a/1/x", buffer, 0), archive.ErrNotFound)
	objects, err = store.List("a/2")
	require.NoError(t, err)
	require.Empty(t, objects)
}

// requireNoEvidence requires errors that say nothing about the objects.
func requireNoEvidence(t *testing.T, store archive.Store) error {
	_, err := store.List("a")
	require.Error(t, err)
	err = store.ReadAt("a/x", make([]byte, 1), 0)
	require.Error(t, err)
	require.False(t, archive.IsDamage(err))
	return err
}

func TestDirectoryStore(t *testing.T) {
	store := Open(t.Context(), model.ArchiveURL("file://"+filepath.Join(t.TempDir(), "new")))
	require.ErrorContains(t, requireNoEvidence(t, store), "no such file")
	checkStore(t, store)
}

func TestS3Store(t *testing.T) {
	server := s3test.StartServer(t)
	checkStore(t, Open(t.Context(), server.URL))
	t.Setenv("AWS_ENDPOINT_URL_S3", server.Endpoint)
	require.ErrorContains(t, requireNoEvidence(t, Open(t.Context(), "s3://absent")), "bucket does not exist")
}

func TestErrorsOmitCredentials(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.WriteHeader(http.StatusForbidden)
		fmt.Fprintf(writer, "<Error><Code>AccessDenied</Code><Message>denied %s %s</Message></Error>",
			request.Header.Get("Authorization"), request.Header.Get("X-Amz-Security-Token"))
	}))
	defer server.Close()
	url := model.ArchiveURL("s3://bucket?region=local&endpoint=" + server.URL)
	for _, variable := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"} {
		t.Setenv(variable, "private"+variable)
	}
	err := requireNoEvidence(t, Open(t.Context(), url))
	require.ErrorContains(t, err, "denied")
	require.NotContains(t, err.Error(), "private")

	for _, variable := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY"} {
		t.Setenv(variable, "")
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "absent"))
	t.Setenv("AWS_CONFIG_FILE", filepath.Join(t.TempDir(), "absent"))
	require.ErrorIs(t, requireNoEvidence(t, Open(t.Context(), url)), errNoCredentials)
}
