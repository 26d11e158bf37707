package bulk

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Some of these keys sort between the header and the elements of others.
var nestedKeys = []string{"", "a", "a\x00", "a\x00\x00", "a\x00\x00\xfeSLVR", "a\x00\x01", "{a}\"\\\n", "é"}

func (s *memoryStore) describeKeys() (replies []string) {
	for _, key := range nestedKeys {
		replies = append(replies, s.runCommand("GET", key), s.runCommand("HGETALL", key), s.runCommand("LRANGE", key, "0", "-1"),
			s.runCommand("SMEMBERS", key), s.runCommand("ZRANGE", key, "0", "-1", "WITHSCORES"), s.runCommand("PEXPIRETIME", key))
	}
	return replies
}

func TestExportAndImportKeepEveryKey(t *testing.T) {
	directory, runCount := t.TempDir(), 0
	propertytest.Check(t, func(t *rapid.T) {
		source := newMemoryStore(t, model.KeyHashCRC32, rapid.IntRange(1, 2).Draw(t, "source partitions"))
		for range rapid.IntRange(0, 60).Draw(t, "command count") {
			key, item := rapid.SampledFrom(nestedKeys).Draw(t, "key"), rapid.OneOf(rapid.SampledFrom(nestedKeys), rapid.String()).Draw(t, "item")
			score := rapid.OneOf(rapid.Just("inf"), rapid.Map(rapid.Float64(), func(score float64) string { return strconv.FormatFloat(score, 'g', -1, 64) }))
			source.runCommand(rapid.SampledFrom([][]string{
				{"SET", key, item}, {"HSET", key, item, key}, {"LPUSH", key, item}, {"RPUSH", key, item, item}, {"SADD", key, item},
				{"ZADD", key, score.Draw(t, "score"), item}, {"DEL", key}, {"LPOP", key}, {"SREM", key, item}, {"PEXPIREAT", key, "1900000000000"},
			}).Draw(t, "command")...)
		}
		runCount++
		output := filepath.Join(directory, strconv.Itoa(runCount))
		exported, err := source.exportTo(output, rapid.SampledFrom([]Format{FormatBinary, FormatJSONLines}).Draw(t, "format"))
		require.NoError(t, err)
		target := newMemoryStore(t, model.KeyHashSlot, rapid.IntRange(1, 5).Draw(t, "target partitions"))
		target.crashAfterBatches(rapid.IntRange(1, 4).Draw(t, "batches before the crash"))
		_, _ = target.importPaths(output)
		require.Equal(t, exported.KeyCount, target.requireImport(output).ImportedCount)
		require.Equal(t, source.describeKeys(), target.describeKeys())
	})
}

func newStoreWithLargeList(t *testing.T, partitionCount int) *memoryStore {
	s := newMemoryStore(t, model.KeyHashSlot, partitionCount)
	s.requireImport(writeInput(t, formatLargeList("list")+`{"key":"a","value":"1"}`))
	return s
}

func TestLargeCollectionIsExportedInParts(t *testing.T) {
	for _, format := range []Format{FormatBinary, FormatJSONLines} {
		source, target, directory := newStoreWithLargeList(t, 2), newMemoryStore(t, model.KeyHashCRC32, 3), t.TempDir()
		_, err := source.exportTo(directory, format)
		require.NoError(t, err)
		require.EqualValues(t, 2, target.requireImport(directory).ImportedCount)
		require.Equal(t, source.runCommand("LRANGE", "list", "0", "-1"), target.runCommand("LRANGE", "list", "0", "-1"))
	}
}

func TestExportNamesAMissingPartitionAndResumes(t *testing.T) {
	for _, failure := range []error{router.ErrUnavailable, router.ErrDamaged, nil} {
		s, directory := newStoreWithLargeList(t, 3), t.TempDir()
		failed, pageCount := s.keyMap.FindPartition([]byte("list")), 0
		s.filter = func(request *router.Request, execute func() (*wire.Response, error)) (*wire.Response, error) {
			if request.Partition == failed {
				if pageCount++; pageCount > 1 {
					return &wire.Response{}, failure
				}
			}
			return execute()
		}
		result, err := s.exportTo(directory, FormatJSONLines)
		require.ErrorContains(t, err, "1 of 3 partitions are missing")
		require.Equal(t, failed, result.Failures[0].ID)
		names, err := filepath.Glob(filepath.Join(directory, "partition-*"))
		require.NoError(t, err)
		require.Len(t, names, 2)
		_, err = s.importPaths(directory)
		require.ErrorContains(t, err, "is incomplete")

		s.filter = nil
		_, err = s.exportTo(directory, FormatBinary)
		require.ErrorContains(t, err, "has another export")
		require.NoError(t, os.Remove(names[0]))
		progress, err := os.ReadFile(filepath.Join(directory, progressName))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, progressName), append(progress, `{"id":`...), 0o600))
		result, err = s.exportTo(directory, FormatJSONLines)
		require.NoError(t, err)
		require.Equal(t, []any{1, int64(2)}, []any{result.ResumedCount, result.KeyCount})
		require.EqualValues(t, 2, newMemoryStore(t, model.KeyHashSlot, 1).requireImport(directory).ImportedCount)

		require.NoError(t, os.Remove(names[0]))
		_, err = s.exportTo(directory, FormatJSONLines)
		require.ErrorContains(t, err, "is now missing")
	}
}

func TestExportJoinsNoPagesOfTwoSnapshots(t *testing.T) {
	for _, change := range []func(*wire.ExportPage){func(page *wire.ExportPage) { page.Position.Decree++ }, func(page *wire.ExportPage) { page.StartHash++ }} {
		s, pageCount := newStoreWithLargeList(t, 1), 0
		s.filter = func(_ *router.Request, execute func() (*wire.Response, error)) (*wire.Response, error) {
			response, err := execute()
			var page wire.ExportPage
			require.NoError(t, model.Decode(response.Value, &page))
			if pageCount++; pageCount == 2 {
				change(&page)
			}
			return &wire.Response{Found: true, Value: model.Append(nil, &page)}, err
		}
		result, err := s.exportTo(t.TempDir(), FormatBinary)
		require.Error(t, err)
		require.Contains(t, result.Failures[0].Error, errSnapshotEnded.Error())
	}
}

func TestExportRefusesACollectionWithLostElements(t *testing.T) {
	s := newStoreWithLargeList(t, 1)
	s.partitions[0].entries[1].Kind = model.EntryLost
	result, err := s.exportTo(t.TempDir(), FormatBinary)
	require.Error(t, err)
	require.Contains(t, result.Failures[0].Error, `the list "list" is incomplete: an approved loss`)
}

func TestExportRefusesADirectoryWithOtherFiles(t *testing.T) {
	_, err := newMemoryStore(t, model.KeyHashSlot, 1).exportTo(filepath.Dir(writeInput(t, "")), FormatBinary)
	require.ErrorContains(t, err, "choose an empty directory")
}

func TestDamagedExportIsNotImported(t *testing.T) {
	for _, format := range []Format{FormatBinary, FormatJSONLines} {
		source, directory := newMemoryStore(t, model.KeyHashSlot, 1), t.TempDir()
		source.runCommand("MSET", "a", "1", "b", "2")
		_, err := source.exportTo(directory, format)
		require.NoError(t, err)
		path := filepath.Join(directory, "partition-00000."+string(format))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		target, input := newMemoryStore(t, model.KeyHashSlot, 1), directory
		if format == FormatBinary {
			input = path // It needs no manifest.
		}
		for index := range content {
			flipped := slices.Clone(content)
			flipped[index] ^= 1
			for _, damaged := range [][]byte{flipped, content[:index], slices.Concat(content, content[index:])} {
				require.NoError(t, os.WriteFile(path, damaged, 0o600))
				result, err := target.importPaths(input)
				require.ErrorContains(t, err, "imported nothing")
				require.True(t, strings.HasPrefix(result.BadRecords[0], path))
			}
		}
		require.Empty(t, target.partitions[0].entries)
	}
}
