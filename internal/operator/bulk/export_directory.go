package bulk

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	partialSuffix = ".partial"
	fileMode      = 0o600
)

// exportDirectory is the locked output directory of an export. It is safe for concurrent use.
type exportDirectory struct {
	description
	path  string
	files vfs.FS
	lock  *vfs.DirectoryLock
	// progress is nil if an earlier run has completed the export.
	progress *os.File

	mutex    sync.Mutex
	finished map[model.PartitionID]exportedPartition
}

// openExportDirectory creates path, or continues the export in it.
func openExportDirectory(path string, expected description) (d *exportDirectory, err error) {
	d = &exportDirectory{description: expected, path: path, finished: map[model.PartitionID]exportedPartition{}}
	if d.files, err = vfs.NewOS(path); err != nil {
		return nil, err
	}
	if d.lock, err = vfs.LockDirectory(path); err != nil {
		return nil, err
	}
	if err := d.loadState(); err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	return d, nil
}

func (d *exportDirectory) loadState() error {
	earlier, err := readManifest(d.path)
	isComplete := err == nil
	if errors.Is(err, fs.ErrNotExist) {
		earlier, err = readProgress(d.path)
	}
	if err == nil && earlier == nil {
		earlier, err = &manifest{description: d.description}, d.checkEmpty()
	}
	if err != nil {
		return err
	} else if earlier.description != d.description {
		return fmt.Errorf("%s has another export, %+v, and this one is %+v; choose an empty directory", d.path, earlier.description, d.description)
	}
	content := appendJSONLine(nil, d.description)
	for _, partition := range earlier.Partitions {
		if isComplete && !d.hasFile(d.path, partition) { // A new file would give an old backup a partition of today.
			return fmt.Errorf("the export in %s was complete, but %s is now missing or has another size; choose an empty directory", d.path, d.formatFileName(partition.ID))
		}
		d.finished[partition.ID], content = partition, appendJSONLine(content, partition)
	}
	if isComplete {
		return nil
	}
	if err := vfs.WriteAtomic(d.files, progressName, content); err != nil {
		return err
	}
	d.progress, err = os.OpenFile(filepath.Join(d.path, progressName), os.O_WRONLY|os.O_APPEND, 0)
	return err
}

func (d *exportDirectory) checkEmpty() error {
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		if name := entry.Name(); name != progressName+".tmp" && name != "lost+found" {
			return fmt.Errorf("%s has %q, and no export; choose an empty directory", d.path, name)
		}
	}
	return err
}

// writePartition calls write with a new file, which counts as finished only if that succeeds.
func (d *exportDirectory) writePartition(id model.PartitionID, write func(*os.File) (exportedPartition, error)) error {
	path := filepath.Join(d.path, d.formatFileName(id))
	file, err := os.OpenFile(path+partialSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode)
	if err != nil {
		return err
	}
	partition, err := write(file)
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err := errors.Join(os.Rename(file.Name(), path), d.files.SyncDirectory(".")); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, err = d.progress.Write(appendJSONLine(nil, partition)); err == nil { // A line that a crash loses only repeats its partition.
		d.finished[id] = partition
	}
	return err
}

// writeManifest completes the export once all partitions are finished.
func (d *exportDirectory) writeManifest() error {
	complete := manifest{description: d.description}
	for _, id := range slices.Sorted(maps.Keys(d.finished)) {
		complete.Partitions = append(complete.Partitions, d.finished[id])
	}
	if err := vfs.WriteAtomic(d.files, manifestName, appendJSONLine(nil, complete)); err != nil {
		return err
	}
	return d.files.Remove(progressName)
}

func (d *exportDirectory) close() (err error) {
	if d.progress != nil {
		err = d.progress.Close()
	}
	return errors.Join(err, d.lock.Close())
}
