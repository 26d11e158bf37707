package wal

import (
	"cmp"
	"errors"
	"fmt"
	iofs "io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const directory = "log"

type fileKind string

const (
	kindSegment   fileKind = ".segment"
	kindSide      fileKind = ".side"
	kindFree      fileKind = ".free" // a reclaimed segment that awaits reuse
	kindTemporary fileKind = ".tmp"  // a file that is not completely written
)

// fileName is NUMBER-SECTORS.KIND, NUMBER-SECTORS-CUT-RECORDS.side or NUMBER-SECTORS-ID.tmp. It holds what
// a file header would hold, so that no bad sector can destroy it.
type fileName struct {
	kind fileKind
	// number is assigned anew before each reuse of a file, which invalidates all its old sectors.
	number      uint64
	sectorCount int
	cut         LSN    // side files only
	recordCount int    // side files only
	id          uint64 // temporary files only; 0 in format version 1
}

func (n fileName) getPath() string {
	if n.kind == kindSide {
		return fmt.Sprintf("%s/%010d-%d-%d-%d%s", directory, n.number, n.sectorCount, n.cut, n.recordCount, n.kind)
	}
	if n.id != 0 {
		return fmt.Sprintf("%s/%010d-%d-%d%s", directory, n.number, n.sectorCount, n.id, n.kind)
	}
	return fmt.Sprintf("%s/%010d-%d%s", directory, n.number, n.sectorCount, n.kind)
}

func (n fileName) replaceKind(kind fileKind) fileName {
	n.kind = kind
	return n
}

func (n fileName) makeTemporary(id uint64) fileName {
	return fileName{kind: kindTemporary, number: n.number, sectorCount: n.sectorCount, id: id}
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
	name := fileName{kind: fileKind(extension), number: fields[0], sectorCount: int(fields[1])}
	switch name.kind {
	case kindSide:
		name.cut, name.recordCount = LSN(fields[2]), int(fields[3])
	case kindTemporary:
		name.id = fields[2]
	case kindSegment, kindFree:
	default:
		return fileName{}, false
	}
	return name, name.sectorCount <= math.MaxInt32 && name.getPath() == directory+"/"+base
}

// listFiles returns the names of the log's form in the order of their numbers.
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
		if err := fs.Remove(name.getPath()); err != nil && !errors.Is(err, iofs.ErrNotExist) {
			return err
		}
	}
	return nil
}
