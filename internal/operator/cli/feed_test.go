package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFeedEndsThePartialLineOfItsOutputFile(t *testing.T) {
	for content, expected := range map[string]string{"": "", "{}\n": "{}\n", "{}\n{": "{}\n{\n"} {
		path := filepath.Join(t.TempDir(), "changes.jsonl")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		output, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		file, err := resumeOutputFile(&trackingWriter{writer: output})
		require.NoError(t, err)
		require.NoError(t, file.Close())
		resumed, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(resumed))
	}
}

func TestFeedRefusesAnInvalidPartitionRange(t *testing.T) {
	first, last, err := parsePartitionRange("2-7", 8)
	require.NoError(t, err)
	require.Equal(t, []int{2, 7}, []int{first, last})
	for _, text := range []string{"3", "3-2", "0-8", "-1-2", "a-b"} {
		_, _, err := parsePartitionRange(text, 8)
		require.ErrorContains(t, err, "expected FIRST-LAST within 0-7", text)
	}
}
