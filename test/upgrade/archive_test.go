package upgrade

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/tools/local/localtest"
)

const archiveSuffix = ".tar.zst"

// packArchive returns an archive of the paths under directory that isIncluded accepts. It stores no owner and no time.
func packArchive(t *testing.T, directory string, isIncluded func(path string) bool) []byte {
	hostname, err := os.Hostname()
	require.NoError(t, err)
	var archive bytes.Buffer
	// The window spans all copies of a partition, which hold the same bytes.
	compressor, err := zstd.NewWriter(&archive, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(32<<20))
	require.NoError(t, err)
	writer := tar.NewWriter(compressor)
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !isIncluded(path) {
			return err
		}
		if entry.IsDir() {
			return writer.WriteHeader(&tar.Header{Name: path + "/", Mode: 0o700, Typeflag: tar.TypeDir})
		}
		content, err := os.ReadFile(filepath.Join(directory, path))
		require.NoError(t, err)
		for _, text := range []string{filepath.Dir(directory), "@" + hostname} {
			require.False(t, bytes.Contains(content, []byte(text)), "%s contains %q, which is specific to this machine", path, text)
		}
		require.NoError(t, writer.WriteHeader(&tar.Header{Name: path, Mode: 0o600, Size: int64(len(content))}))
		_, err = writer.Write(content)
		return err
	}))
	require.NoError(t, errors.Join(writer.Close(), compressor.Close()))
	return archive.Bytes()
}

// extractArchive returns a new temporary directory with the content of archive.
func extractArchive(t *testing.T, archive []byte) (directory string) {
	directory = localtest.CreateDirectory(t)
	decompressor, err := zstd.NewReader(bytes.NewReader(archive))
	require.NoError(t, err)
	defer decompressor.Close()
	for reader := tar.NewReader(decompressor); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return directory
		}
		require.NoError(t, err)
		require.True(t, filepath.IsLocal(header.Name), "archive entry %q", header.Name)
		path := filepath.Join(directory, header.Name)
		if header.Typeflag == tar.TypeDir {
			require.NoError(t, os.MkdirAll(path, 0o700))
			continue
		}
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}
