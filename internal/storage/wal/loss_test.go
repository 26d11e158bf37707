package wal

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// directoryImage maps each path in the log's directory to its content.
type directoryImage map[string][]byte

func readDirectory(t require.TestingT, fs vfs.FS) directoryImage {
	image := directoryImage{}
	names, _ := fs.List(directory)
	for _, name := range names {
		content, err := vfs.ReadFile(fs, directory+"/"+name)
		require.NoError(t, err)
		image[directory+"/"+name] = content
	}
	return image
}

func (image directoryImage) writeFiles(t require.TestingT, fs vfs.FS) vfs.FS {
	for path, content := range image {
		require.NoError(t, fs.MakeDirectory(directory))
		require.NoError(t, vfs.WriteAtomic(fs, path, content))
	}
	return fs
}

// logHistory is a log with a side file, free files, several used segments and two spares.
type logHistory struct {
	id      uint64
	records []Record
	// images holds the directory after each commit step since the reclamation.
	images []directoryImage
}

func buildHistory(t require.TestingT, newID uint64) *logHistory {
	fs := vfs.NewMemory()
	log, _, replay := openLog(t, fs, Options{MaxSize: 2 << 20, NewID: newID})
	history := &logHistory{id: replay.ID}
	for i := range 45 {
		if i == 30 {
			history.records, history.images = []Record{newRecord(60, 6000)}, nil
			require.NoError(t, log.Reclaim(log.Rotate(), history.records))
		}
		history.records = append(history.records, appendRecord(log, 60, 5000))
		syncStep(t, log)
		history.images = append(history.images, readDirectory(t, fs))
		syncAll(t, log)
		require.NoError(t, log.Preallocate())
		history.images = append(history.images, readDirectory(t, fs))
	}
	require.NotEmpty(t, log.free)
	require.Greater(t, len(log.segments), 2)
	return history
}

func (h *logHistory) getLastImage() directoryImage { return maps.Clone(h.images[len(h.images)-1]) }

// getExpectations returns what a node knows after a power cut, and after a clean stop or a crash.
func (h *logHistory) getExpectations() map[string]Expectation {
	return map[string]Expectation{
		"power_cut":  {ID: h.id, MustExist: true},
		"clean_stop": {ID: h.id, MustExist: true, MinLastLSN: h.records[len(h.records)-1].LSN, IsEndKnown: true},
	}
}

// checkMistake requires either every record, or a refusal that names cause, changes nothing, and can be
// overridden. It reports whether Open refused.
func (h *logHistory) checkMistake(t *testing.T, image directoryImage, expected Expectation, cause string) bool {
	fs := image.writeFiles(t, vfs.NewMemory())
	options := Options{MaxSize: 2 << 20, Expected: expected}
	_, _, err := Open(fs, options, ignoreRecord)
	if err == nil {
		log, records, replay := openLog(t, fs, options)
		requireRecords(t, h.records, records)
		require.False(t, replay.UnidentifiedLoss)
		checkLogIsUsable(t, fs, log, options, records)
		return false
	}
	loss, isLoss := errors.AsType[*LossError](err)
	require.True(t, isLoss, err)
	require.ErrorContains(t, loss, cause)
	require.True(t, maps.EqualFunc(image, readDirectory(t, fs), bytes.Equal), "a refusal has changed the directory")

	options.AcceptLoss = true
	_, survivors, replay := openLog(t, fs, options)
	require.Equal(t, loss, replay.Loss)
	options.AcceptLoss = false
	log, records, replay := openLog(t, fs, options)
	requireRecords(t, survivors, records)
	require.True(t, replay.UnidentifiedLoss && replay.DamageFound, "an accepted loss is reported until the log is rewritten")
	require.NoError(t, log.Reclaim(log.Rotate(), records))
	checkLogIsUsable(t, fs, log, options, records)
	return true
}

func checkLogIsUsable(t *testing.T, fs vfs.FS, log *Log, options Options, expected []Record) {
	for range 30 {
		expected = append(expected, commitRecord(t, log, 5000))
		require.NoError(t, log.Preallocate())
	}
	require.NoError(t, log.CheckFiles())
	options.Expected.IsEndKnown = false
	_, records, replay := openLog(t, fs, options)
	requireRecords(t, expected, records)
	require.False(t, replay.UnidentifiedLoss)
}

func TestIncident45ChangedFileIsHarmlessOrRefusedByName(t *testing.T) {
	history, other := buildHistory(t, 1), buildHistory(t, 2).getLastImage()
	for name, expected := range history.getExpectations() {
		for path, content := range history.getLastImage() {
			require.NotNil(t, other[path])
			for mistake, replacement := range map[string][]byte{
				"deleted": nil, "emptied": {}, "halved": content[:len(content)/2], "without_last_sector": content[:len(content)-vfs.SectorSize],
				"of_another_node": other[path], "overwritten": bytes.Repeat([]byte("x"), len(content)),
			} {
				t.Run(fmt.Sprint(name, "/", path, "/", mistake), func(t *testing.T) {
					image := history.getLastImage()
					if image[path] = replacement; replacement == nil {
						delete(image, path)
					}
					if path == catalogPath && mistake == "overwritten" && !expected.IsEndKnown {
						history.requireUnknownEnd(t, image.writeFiles(t, vfs.NewMemory()), history.records) // Bad sectors look the same.
						return
					}
					isRefused := history.checkMistake(t, image, expected, path)
					if parsed, _ := parseFileName(path[len(directory)+1:]); parsed.kind == kindFree || expected.IsEndKnown && path == catalogPath {
						require.False(t, isRefused)
					}
				})
			}
		}
	}
}

func TestIncident45DeletedNewestSegmentsAreRefused(t *testing.T) {
	history := buildHistory(t, 1)
	segments := listTestFiles(t, history.getLastImage().writeFiles(t, vfs.NewMemory()), kindSegment)
	for _, expected := range history.getExpectations() {
		image := history.getLastImage()
		for i, name := range slices.Backward(segments) {
			delete(image, name.getPath())
			isSpare := i >= len(segments)-spareCount
			require.Equal(t, !isSpare || !expected.IsEndKnown, history.checkMistake(t, image, expected, name.getPath()))
		}
		require.True(t, history.checkMistake(t, directoryImage{}, expected, "the directory log is missing"))
		require.True(t, history.checkMistake(t, buildHistory(t, 2).getLastImage(), expected, "log/catalog belongs to log"))
	}
	require.True(t, history.checkMistake(t, directoryImage{}, Expectation{MustExist: true}, "the directory log is missing"))
}

func TestIncident45OlderVersionOfAFileIsHarmlessOrRefused(t *testing.T) {
	history := buildHistory(t, 1)
	current := history.getLastImage()
	segments := listTestFiles(t, current.writeFiles(t, vfs.NewMemory()), kindSegment)
	newest := segments[len(segments)-spareCount-1].getPath()
	for name, expected := range history.getExpectations() {
		for i, older := range history.images {
			for path, content := range older {
				// After a power cut, nothing on the disk tells an older newest segment from a lying disk.
				if current[path] == nil || bytes.Equal(current[path], content) || path == newest && !expected.IsEndKnown {
					continue
				}
				t.Run(fmt.Sprint(name, "/", i, "/", path), func(t *testing.T) {
					image := history.getLastImage()
					image[path] = content
					history.checkMistake(t, image, expected, path)
				})
			}
		}
	}
	require.True(t, history.checkMistake(t, history.images[0], history.getExpectations()["clean_stop"], "is an older version"))
}

func TestIncident45UnrelatedFilesAreIgnoredAndKept(t *testing.T) {
	history, other := buildHistory(t, 1), buildHistory(t, 2).getLastImage()
	unrelated := directoryImage{"log/notes.txt": []byte("notes"), "log/0000000001-16.tmp": {}, "log/0000000002-17.free": {1}}
	names := listTestFiles(t, other.writeFiles(t, vfs.NewMemory()), kindSegment)
	last := names[len(names)-1]
	for _, name := range append(names, listTestFiles(t, other.writeFiles(t, vfs.NewMemory()), kindSide)...) {
		content := other[name.getPath()]
		unrelated[name.getPath()+".bak"] = content
		name.number += last.number - names[0].number + 2
		unrelated[name.getPath()], unrelated[name.makeTemporary(7).getPath()] = content, content
	}
	unrelated["log/9999999999-2000000000.segment"] = []byte("junk")
	for _, expected := range history.getExpectations() {
		fs := unrelated.writeFiles(t, history.getLastImage().writeFiles(t, vfs.NewMemory()))
		require.NoError(t, fs.MakeDirectory("log/0000099999-16.segment"))
		options := Options{MaxSize: 2 << 20, Expected: expected}
		log, records, _ := openLog(t, fs, options)
		requireRecords(t, history.records, records)
		require.NoError(t, log.Reclaim(log.Rotate(), records))
		checkLogIsUsable(t, fs, log, options, records)
		for path, content := range unrelated {
			actual, err := vfs.ReadFile(fs, path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(content, actual), path)
		}
	}
}

func TestBadSectorsAreNoLossError(t *testing.T) {
	history := buildHistory(t, 1)
	expected := history.getExpectations()["power_cut"]
	fs := history.getLastImage().writeFiles(t, vfs.NewMemory())
	require.NoError(t, vfs.WriteAtomic(fs, catalogPath, make([]byte, 2*vfs.SectorSize)))
	_, records, _ := openLog(t, fs, Options{Expected: expected})
	requireRecords(t, history.records, records)

	// The catalog proves that the last frame, which reads as zeros like its copy, was prepared.
	fs, _, frames, copies := buildSingleRecordFrames(t, 3)
	log, _, _ := openLog(t, fs, Options{})
	require.NoError(t, log.Preallocate())
	corruptSectors(t, fs, fault.ModeZero, frames[2], copies[2])
	_, _, replay := openLog(t, fs, Options{})
	requireReplay(t, Replay{LastLSN: 3, UnidentifiedLoss: true, DamageFound: true}, replay)
	require.False(t, replay.BadSectorFound)
	corruptSectors(t, fs, fault.ModeFlip, copies[0])
	_, _, replay = openLog(t, fs, Options{})
	require.True(t, replay.BadSectorFound)
}

func TestFileThatIsDeletedWhileOpenIsFoundAndRewritten(t *testing.T) {
	history := buildHistory(t, 1)
	fs := history.getLastImage().writeFiles(t, vfs.NewMemory())
	options := Options{Expected: history.getExpectations()["power_cut"]}
	log, records, _ := openLog(t, fs, options)
	for _, getPath := range []func() string{log.segments[0].name.getPath, func() string { return log.side.name.getPath() }} {
		require.NoError(t, fs.Remove(getPath()))
		require.ErrorContains(t, log.CheckFiles(), getPath())
		require.NoError(t, fs.Remove(catalogPath))
		_, damagedCount, err := log.Verify()
		require.NoError(t, err)
		require.Greater(t, damagedCount, int64(1))
		require.NoError(t, log.Reclaim(log.Rotate(), records))
	}
	checkLogIsUsable(t, fs, log, options, records)
}

func TestDirectoryThatIsDeletedWhileOpenIsRewritten(t *testing.T) {
	history, root := buildHistory(t, 1), t.TempDir()
	fs, err := vfs.NewOS(root)
	require.NoError(t, err)
	options := Options{Expected: history.getExpectations()["power_cut"]}
	log, records, _ := openLog(t, history.getLastImage().writeFiles(t, fs), options)
	defer log.Close()
	require.NoError(t, os.RemoveAll(filepath.Join(root, directory)))
	cut := log.Rotate()
	next := commitRecord(t, log, 10)
	require.NoError(t, log.Reclaim(cut, records))
	reopened, visited, _ := openLog(t, fs, options)
	defer reopened.Close()
	requireRecords(t, append(records, next), visited)
}

// The catalog was stored before the segment's first frame, so only the size shows the loss.
func TestTruncatedNewestSegmentIsRefused(t *testing.T) {
	fs, _, frames, _ := buildSingleRecordFrames(t, 3)
	require.NoError(t, openFile(t, fs, frames[0].name).Truncate(vfs.SectorSize))
	_, _, err := Open(fs, Options{}, ignoreRecord)
	require.ErrorContains(t, err, frames[0].name.getPath()+" has 4096 bytes")
}

func TestIDThatOpenReturnsIsDurable(t *testing.T) {
	for step, isComplete := 1, false; !isComplete; step++ {
		disk := newDisk()
		disk.FailFromMutation(step)
		_, _, err := Open(disk.FS(), Options{NewID: 1}, ignoreRecord)
		isComplete = err == nil
		disk.Crash()
		_, _, replay := openLog(t, disk.FS(), Options{NewID: 2})
		require.NoError(t, disk.CutPower(fault.PowerCut{}))
		openLog(t, disk.FS(), Options{Expected: Expectation{ID: replay.ID, MustExist: true}})
	}
}
