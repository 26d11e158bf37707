package wal

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/vfs"
)

const directory = "log"

type fileKind string

const (
	kindSegment   fileKind = ".segment"
	kindSide      fileKind = ".side"
	kindFree      fileKind = ".free" // a reclaimed segment that awaits reuse
	kindTemporary fileKind = ".tmp"  // a file that is not completely written
)

// fileName is NUMBER-SECTORS.KIND, or NUMBER-SECTORS-CUT-RECORDS.side. The name holds what a file
// header would hold, so that no bad sector can destroy it.
type fileName struct {
	kind fileKind
	// number is assigned anew before each reuse of a file, which invalidates all its old sectors.
	number      uint64
	sectorCount int
	cut         LSN // side files only
	recordCount int // side files only
}

func (n fileName) getPath() string {
	if n.kind == kindSide {
		return fmt.Sprintf("%s/%010d-%d-%d-%d%s", directory, n.number, n.sectorCount, n.cut, n.recordCount, n.kind)
	}
	return fmt.Sprintf("%s/%010d-%d%s", directory, n.number, n.sectorCount, n.kind)
}

func (n fileName) replaceKind(kind fileKind) fileName {
	n.kind = kind
	return n
}

// parseFileName accepts exactly the base names of the paths that getPath returns.
func parseFileName(base string) (fileName, bool) {
	extension := path.Ext(base)
	var fields [4]uint64
	for i, text := range strings.SplitN(strings.TrimSuffix(base, extension), "-", len(fields)) {
		value, err := strconv.ParseUint(text, 10, 62)
		if err != nil {
			return fileName{}, false
		}
		fields[i] = value
	}
	name := fileName{fileKind(extension), fields[0], int(fields[1]), LSN(fields[2]), int(fields[3])}
	return name, name.getPath() == directory+"/"+base
}

// listFiles returns the log's files in the order of their numbers.
func listFiles(fs vfs.FS) ([]fileName, error) {
	baseNames, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	var names []fileName
	for _, base := range baseNames {
		if name, ok := parseFileName(base); ok {
			names = append(names, name)
		}
	}
	slices.SortStableFunc(names, func(a, b fileName) int { return cmp.Compare(a.number, b.number) })
	return names, nil
}

func selectFiles(names []fileName, kind fileKind) []fileName {
	return slices.DeleteFunc(slices.Clone(names), func(name fileName) bool { return name.kind != kind })
}

func removeFiles(fs vfs.FS, names []fileName) error {
	for _, name := range names {
		if err := fs.Remove(name.getPath()); err != nil {
			return err
		}
	}
	return nil
}

func renameDurably(fs vfs.FS, oldName, newName fileName) error {
	if err := fs.Rename(oldName.getPath(), newName.getPath()); err != nil {
		return err
	}
	return fs.SyncDirectory(directory)
}
