package fault

import (
	"errors"
	"io"
	"iter"
	"math/rand/v2"
	"path"
	"sort"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// Sector names one vfs.SectorSize unit of a file. The last one of a file may be shorter.
type Sector struct {
	File   string `json:"file"`
	Offset int64  `json:"offset"`
}

// rawFiles is a data directory below any fault layer: its reads never fail by injection and see no stale
// page, and a power cut does not revert its writes.
type rawFiles struct {
	fileSystem vfs.FS
	root       string
	// cache is nil if there is no fault layer.
	cache *pageCache
}

func (d device) getRawFiles(cache *pageCache) rawFiles {
	return rawFiles{fileSystem: d, root: d.dataRoot, cache: cache}
}

func getRawFiles(fileSystem vfs.FS) rawFiles {
	if layered, isLayered := fileSystem.(*faultFS); isLayered {
		return layered.device.getRawFiles(layered.cache)
	}
	return rawFiles{fileSystem: fileSystem, root: "."}
}

// holdsData reports whether the content of a sector is neither zeros nor a blank.
func holdsData(content []byte) bool { return !vfs.IsZero(content) && !vfs.IsBlank(content) }

// ListSectors returns every sector that holds data, sorted by file and offset.
func ListSectors(fileSystem vfs.FS) ([]Sector, error) {
	files := getRawFiles(fileSystem)
	table, err := files.buildSectorTable(".")
	if err != nil {
		return nil, err
	}
	var sectors []Sector
	for index := range table.sectorCount {
		sector := table.getSector(index)
		content, err := files.readSector(sector)
		if err != nil {
			return nil, err
		}
		if holdsData(content) {
			sectors = append(sectors, sector)
		}
	}
	return sectors, nil
}

// ReadSector returns the bytes of a sector, or none if its file is missing or ends before it.
func ReadSector(fileSystem vfs.FS, sector Sector) ([]byte, error) {
	return getRawFiles(fileSystem).readSector(sector)
}

func (r rawFiles) useFile(name string, action func(vfs.File) error) error {
	file, err := r.fileSystem.Open(path.Join(r.root, name))
	if err != nil {
		return err
	}
	return errors.Join(action(file), file.Close())
}

// readSector returns no bytes if the file is missing or ends before the sector.
func (r rawFiles) readSector(sector Sector) (content []byte, err error) {
	err = r.useFile(sector.File, func(file vfs.File) error {
		content = make([]byte, vfs.SectorSize)
		count, err := file.ReadAt(content, sector.Offset)
		content = content[:count]
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	return content, ignoreNotExist(err)
}

// sectorTable numbers the sectors of a list of files consecutively.
type sectorTable struct {
	names        []string
	firstIndexes []int64
	sectorCount  int64
}

// buildSectorTable covers the files at or under each of names.
func (r rawFiles) buildSectorTable(names ...string) (table sectorTable, err error) {
	addFile := func(name string) error {
		return r.useFile(name, func(file vfs.File) error {
			size, err := file.Size()
			table.names = append(table.names, name)
			table.firstIndexes = append(table.firstIndexes, table.sectorCount)
			table.sectorCount += (size + vfs.SectorSize - 1) / vfs.SectorSize
			return err
		})
	}
	for _, name := range names {
		if err := walkFiles(r.fileSystem, r.root, name, addFile); err != nil {
			return sectorTable{}, err
		}
	}
	return table, nil
}

func (t sectorTable) getSector(index int64) Sector {
	fileIndex := sort.Search(len(t.names), func(i int) bool { return t.firstIndexes[i] > index }) - 1
	return Sector{File: t.names[fileIndex], Offset: (index - t.firstIndexes[fileIndex]) * vfs.SectorSize}
}

// shuffleSectors yields every sector once, in random order. It is a lazy Fisher-Yates shuffle, so
// drawing a few sectors of a large disk is cheap.
func (t sectorTable) shuffleSectors(random *rand.Rand) iter.Seq[Sector] {
	return func(yield func(Sector) bool) {
		displacements := map[int64]int64{} // element minus its position
		for position := range t.sectorCount {
			drawn := position + random.Int64N(t.sectorCount-position)
			element := drawn + displacements[drawn]
			displacements[drawn] = position + displacements[position] - drawn
			if !yield(t.getSector(element)) {
				return
			}
		}
	}
}
