package wal

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"
	"syscall"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// lostFileNumberCount is skipped when the last file number is lost, so that no new file takes the number of
// one that is restored later.
const lostFileNumberCount = 1 << 20

// inventory is the directory's files, divided by what the catalog says of them.
type inventory struct {
	// catalog.files holds only those that exist, in the order of their numbers.
	catalog
	// isStored means that catalog is the stored one, and that both of its copies are valid.
	isStored bool
	// isUnreadable means that bad sectors have destroyed both copies of the catalog.
	isUnreadable bool
	layout       vfs.MirrorLayout
	// unrenamed holds the temporary name of each listed file that still has it.
	unrenamed      map[uint64]fileName
	free, obsolete []fileName
	// names holds every name of the log's form, whether or not the file is the log's.
	names []fileName
	// faults has one sentence for each file that is not as the log left it.
	faults []string
}

func (v *inventory) addFault(format string, arguments ...any) {
	v.faults = append(v.faults, fmt.Sprintf(format, arguments...))
}

// getStoredName returns the name under which a listed file exists.
func (v *inventory) getStoredName(name fileName) fileName {
	if temporary, ok := v.unrenamed[name.number]; ok {
		return temporary
	}
	return name
}

// takeInventory changes nothing.
func takeInventory(fs vfs.FS, expected Expectation) (*inventory, error) {
	v := &inventory{catalog: catalog{id: expected.ID}, unrenamed: map[uint64]fileName{}}
	var err error
	if v.names, err = listFiles(fs); err != nil && !errors.Is(err, iofs.ErrNotExist) {
		return nil, err
	}
	size, err := getCatalogSize(fs)
	if err != nil && !errors.Is(err, iofs.ErrNotExist) {
		return nil, err
	}
	var copyLength int64
	v.layout, copyLength = vfs.ParseMirrorSize(size)
	stored, isDegraded, err := readCatalog(fs)
	switch {
	case errors.Is(err, iofs.ErrNotExist):
		if len(v.names) == 0 && (expected.MustExist || expected.ID != 0) {
			v.addFault("the directory %s is missing or has none of the log's files", directory)
		} else if expected.ID != 0 {
			v.addFault("%s is missing", catalogPath)
		}
	case errors.Is(err, vfs.ErrCorrupt):
		v.isUnreadable = size > 0 && copyLength%vfs.SectorSize == 0 && copyLength <= maxCatalogLength
		if !v.isUnreadable {
			v.addFault("%s is truncated or replaced", catalogPath)
		}
	case err != nil:
		return nil, err
	case expected.ID != 0 && stored.id != expected.ID:
		v.addFault("%s belongs to log %d, expected %d", catalogPath, stored.id, expected.ID)
	default:
		v.id, v.prepared, v.accepted = stored.id, stored.prepared, stored.accepted
		newer, isFound, err := findNewerFile(fs, stored, v.names)
		if err != nil {
			return nil, err
		}
		if !isFound {
			v.applyCatalog(stored)
			v.isStored = !isDegraded
			return v, nil
		}
		v.addFault("%s is older than %s", catalogPath, newer.getPath())
	}
	v.adoptAllFiles()
	return v, nil
}

func readCatalog(fs vfs.FS) (stored *catalog, isDegraded bool, err error) {
	data, isDegraded, err := vfs.ReadMirrored(fs, catalogPath)
	if err == nil {
		stored, err = decodeCatalog(data)
	}
	return stored, isDegraded, err
}

func getCatalogSize(fs vfs.FS) (int64, error) {
	file, err := fs.Open(catalogPath)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Size()
}

// findNewerFile returns a file that the log wrote after stored.
func findNewerFile(fs vfs.FS, stored *catalog, names []fileName) (newer fileName, isFound bool, err error) {
	reader := sectorReader{id: stored.id}
	for _, name := range names {
		if name.number <= stored.lastFileNumber || name.kind != kindSegment && name.kind != kindSide {
			continue
		}
		// A file that cannot be read may be the log's.
		if file, _, err := reader.scanFile(fs, name, name, new(bufferPool)); err != nil && !errors.Is(err, syscall.EISDIR) {
			return name, false, err
		} else if err == nil && file.hasID || err == nil && file.isMostlyUnreadable() {
			return name, true, nil
		}
	}
	return fileName{}, false, nil
}

func (v *inventory) applyCatalog(stored *catalog) {
	v.lastFileNumber, v.frameSectorCounts = stored.lastFileNumber, stored.frameSectorCounts
	for _, name := range stored.files {
		if !slices.Contains(v.names, name) {
			if !slices.Contains(v.names, name.makeTemporary(v.id)) {
				v.addFault("%s is missing", name.getPath())
				continue
			}
			v.unrenamed[name.number] = name.makeTemporary(v.id)
		}
		v.files = append(v.files, name)
	}
	for _, name := range v.names {
		isRetired := slices.Contains(stored.retired, name.getRetiredName())
		switch {
		case name.kind == kindTemporary:
			if name.id == v.id && v.unrenamed[name.number] != name {
				v.obsolete = append(v.obsolete, name)
			}
		case isRetired && name.kind == kindFree:
			v.free = append(v.free, name)
		case isRetired:
			v.obsolete = append(v.obsolete, name)
		}
	}
}

// adoptAllFiles takes every file as the log's. A log of format version 1 has no catalog.
func (v *inventory) adoptAllFiles() {
	sides := selectFiles(v.names, kindSide)
	for _, name := range v.names {
		v.lastFileNumber = name.number
		switch {
		case name.kind == kindSegment || name.kind == kindSide && name == sides[len(sides)-1]:
			v.files = append(v.files, name)
		case name.kind == kindFree:
			v.free = append(v.free, name)
		case len(v.faults) == 0 && !v.isUnreadable:
			v.obsolete = append(v.obsolete, name)
		}
	}
	if len(v.faults) > 0 || v.isUnreadable {
		v.lastFileNumber += lostFileNumberCount
	}
}
