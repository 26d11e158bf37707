// Package quarantine stores the data that recoveries remove from a node's replicas.
//
// Each item is one mirrored file (see vfs.WriteMirrored) that holds a format version byte and an encoded
// model.Quarantined. The name is quarantine/p<partition>-<time>-<LSN>, with the suffix "-tables" when the
// item includes a checkpoint. That checkpoint's tables stay in the table store.
//
// Each notice is a mirrored file quarantine/p<partition>-<hash>.notice with a format version byte and a model.Notice.
// The name of a contradiction also has its range.
//
// The mirrored file quarantine/purged has a format version byte, and one name of a deleted item on each line.
package quarantine

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	directory     = "quarantine"
	tablesSuffix  = "-tables"
	formatVersion = 1
)

// namePattern matches the names that GetName returns. Other files in the directory are ignored.
var namePattern = regexp.MustCompile(`^p(\d+)--?\d+-\d+(` + tablesSuffix + `)?$`)

// GetName returns the name of the item that the truncation record at lsn produces.
func GetName(lsn uint64, truncation *model.Truncation) string {
	name := fmt.Sprintf("%s%d-%d", GetNamePrefix(truncation.Partition), truncation.Time, lsn)
	if truncation.Manifest != nil {
		name += tablesSuffix
	}
	return name
}

// GetNamePrefix returns the start of the names of partition's items.
func GetNamePrefix(partition model.PartitionID) string { return fmt.Sprintf("p%d-", partition) }

// IsName reports whether GetName can return name.
func IsName(name string) bool { return namePattern.MatchString(name) }

// HasTables reports whether the item name includes a checkpoint.
func HasTables(name string) bool { return strings.HasSuffix(name, tablesSuffix) }

// GetPartition returns the partition of an item that List has returned.
func GetPartition(name string) model.PartitionID {
	partition, _ := strconv.ParseUint(namePattern.FindStringSubmatch(name)[1], 10, 32)
	return model.PartitionID(partition)
}

// List returns the sorted names of all items.
func List(fileSystem vfs.FS) ([]string, error) { return listFiles(fileSystem, IsName) }

// ListAll returns the sorted file names of all items and notices.
func ListAll(fileSystem vfs.FS) ([]string, error) {
	return listFiles(fileSystem, func(name string) bool { return IsName(name) || strings.HasSuffix(name, noticeSuffix) })
}

// Repair verifies a file of ListAll, and rewrites it if it has damaged sectors.
func Repair(fileSystem vfs.FS, name string) (isRepaired bool, err error) {
	content, degraded, err := vfs.ReadMergedMirror(fileSystem, path.Join(directory, name))
	if err == nil && degraded {
		err = vfs.WriteMirrored(fileSystem, path.Join(directory, name), content)
	}
	if err != nil {
		return false, fmt.Errorf("quarantine item %q: %w", name, err)
	}
	return degraded, nil
}

func listFiles(fileSystem vfs.FS, matches func(name string) bool) ([]string, error) {
	files, err := fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list the quarantine: %w", err)
	}
	var names []string
	for _, file := range files {
		if matches(file) {
			names = append(names, file)
		}
	}
	return names, nil
}

// Write durably stores an item.
func Write(fileSystem vfs.FS, name string, data *model.Quarantined) error {
	if err := fileSystem.MakeDirectory(directory); err != nil {
		return err
	}
	return vfs.WriteMirrored(fileSystem, path.Join(directory, name), model.Append([]byte{formatVersion}, data))
}

// Read returns an item. If degraded is set, it has damaged sectors.
func Read(fileSystem vfs.FS, name string) (data *model.Quarantined, degraded bool, err error) {
	if name != path.Base(name) {
		return nil, false, fmt.Errorf("quarantine item name %q is invalid", name)
	}
	content, degraded, err := vfs.ReadMergedMirror(fileSystem, path.Join(directory, name))
	if err != nil {
		return nil, false, fmt.Errorf("quarantine item %q: %w", name, err)
	}
	if len(content) == 0 || content[0] != formatVersion {
		return nil, false, fmt.Errorf("quarantine item %q does not have format version %d", name, formatVersion)
	}
	data = &model.Quarantined{}
	return data, degraded, model.Decode(content[1:], data)
}

// Summarize describes an item.
func Summarize(name string, data *model.Quarantined) wire.QuarantineItem {
	truncation := &data.Truncation
	item := wire.QuarantineItem{
		Name: name, Partition: truncation.Partition, Time: truncation.Time, Committed: truncation.Committed, EntryCount: len(data.Entries),
	}
	if len(data.Entries) > 0 && data.Mask == nil {
		last := &data.Entries[len(data.Entries)-1]
		item.FirstDecree, item.LastDecree, item.LastBallot = data.Entries[0].Decree, last.Decree, last.Ballot
	}
	if manifest := truncation.Manifest; manifest != nil {
		item.FirstDecree, item.LastDecree = 1, max(item.LastDecree, manifest.Position.Decree)
		item.TableBytes, item.CheckpointDecree, item.ErasedBelow = manifest.GetSize(), manifest.Position.Decree, manifest.ErasedBelow
		item.LastBallot = max(item.LastBallot, manifest.Position.Ballot)
	}
	return item
}
