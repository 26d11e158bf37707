package fault

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// The ways to damage a sector.
const (
	// ModeFlip inverts one bit of a byte that is not zero.
	ModeFlip = "flip"
	// ModeZero overwrites the sector with zeros.
	ModeZero = "zero"
	// ModeMisdirect overwrites the sector with another one that holds different data, preferably of the
	// same file.
	ModeMisdirect = "misdirect"
	// ModeEIO destroys the sector's content, and fails its reads until a write touches it.
	ModeEIO = "eio"
)

// Modes lists every corruption mode.
var Modes = []string{ModeFlip, ModeZero, ModeMisdirect, ModeEIO}

// fileClasses maps each value of Corruption.Files to its directories.
var fileClasses = map[string][]string{"all": {"."}, "log": {"log", "raft"}, "table": {"tables"}}

// Corruption describes damage to random sectors that hold data.
type Corruption struct {
	// Sectors is the number of distinct sectors. If fewer hold data, all of them are damaged.
	Sectors int
	// Mode is one of Modes. The default is ModeFlip.
	Mode string
	// Files is "all" (the default), "log" or "table".
	Files string
	// Cached leaves the sectors' intact content in the page cache, so that only a read of the device finds the
	// damage until an eviction or a power cut.
	Cached bool
	Seed   uint64
}

func (c Corruption) applyDefaults() Corruption {
	c.Mode, c.Files = cmp.Or(c.Mode, ModeFlip), cmp.Or(c.Files, "all")
	return c
}

// Validate returns an error if a field is out of range.
func (c Corruption) Validate() error {
	c = c.applyDefaults()
	if c.Sectors < 1 {
		return fmt.Errorf("sector count %d is not positive", c.Sectors)
	}
	return cmp.Or(validateFileClass(c.Files), validateMode(c.Mode))
}

func validateFileClass(files string) error {
	if fileClasses[files] == nil {
		return fmt.Errorf("unknown file class %q: expected all, log or table", files)
	}
	return nil
}

func validateMode(mode string) error {
	if !slices.Contains(Modes, mode) {
		return fmt.Errorf("unknown corruption mode %q: expected one of %v", mode, Modes)
	}
	return nil
}

// DamageSector damages one sector that holds data. ModeEIO needs the FS of a Disk or a Layer; the other
// modes work on any FS.
func DamageSector(fileSystem vfs.FS, sector Sector, mode string, seed uint64) error {
	return damageChosenSector(fileSystem, sector, Corruption{Mode: mode, Seed: seed})
}

// DamageCachedSector is DamageSector with Corruption.Cached. It needs the FS of a Disk or a Layer.
func DamageCachedSector(fileSystem vfs.FS, sector Sector, mode string, seed uint64) error {
	return damageChosenSector(fileSystem, sector, Corruption{Mode: mode, Seed: seed, Cached: true})
}

func damageChosenSector(fileSystem vfs.FS, sector Sector, corruption Corruption) error {
	if err := validateMode(corruption.Mode); err != nil {
		return err
	}
	files := getRawFiles(fileSystem)
	content, err := files.readSector(sector)
	if err != nil {
		return err
	}
	if sector.Offset%vfs.SectorSize != 0 || !holdsData(content) {
		return fmt.Errorf("offset %d of %s does not start a sector that holds data", sector.Offset, sector.File)
	}
	return files.damageSector(sector, content, corruption, rand.New(rand.NewPCG(corruption.Seed, 0)))
}

// corruptSectors returns the sectors that it damaged, sorted by file and offset.
func (r rawFiles) corruptSectors(corruption Corruption) ([]Sector, error) {
	if err := corruption.Validate(); err != nil {
		return nil, err
	}
	corruption = corruption.applyDefaults()
	table, err := r.buildSectorTable(fileClasses[corruption.Files]...)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(corruption.Seed, 0))
	var damaged []Sector
	for sector := range table.shuffleSectors(random) {
		content, err := r.readSector(sector)
		if err == nil && holdsData(content) {
			if err = r.damageSector(sector, content, corruption, random); err == nil {
				damaged = append(damaged, sector)
			}
		}
		// A running process may have removed the file.
		if err = ignoreNotExist(err); err != nil {
			return damaged, err
		}
		if len(damaged) == corruption.Sectors {
			break
		}
	}
	slices.SortFunc(damaged, func(a, b Sector) int { return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Offset, b.Offset)) })
	return damaged, nil
}

// damageSector requires that content, the sector's current bytes, is not all zero.
func (r rawFiles) damageSector(sector Sector, content []byte, corruption Corruption, random *rand.Rand) (err error) {
	if err := r.prepareCache(sector, content, corruption); err != nil {
		return err
	}
	offset, replacement := sector.Offset, zeroSector[:len(content)]
	switch corruption.Mode {
	case ModeFlip:
		index := random.IntN(len(content))
		for content[index] == 0 {
			index = random.IntN(len(content))
		}
		offset, replacement = offset+int64(index), []byte{content[index] ^ 1<<random.IntN(8)}
	case ModeMisdirect:
		replacement, err = r.chooseOtherContent(sector, content, random)
	}
	if err != nil {
		return err
	}
	return r.useFile(sector.File, func(file vfs.File) error {
		_, err := file.WriteAt(replacement, offset)
		return err
	})
}

// prepareCache keeps or evicts the page of a sector that is about to be damaged, and applies ModeEIO.
func (r rawFiles) prepareCache(sector Sector, content []byte, corruption Corruption) error {
	if r.cache == nil {
		if corruption.Mode == ModeEIO || corruption.Cached {
			return errors.New("corruption mode eio, or damage to a cached sector, needs a file system with the fault layer")
		}
		return nil
	}
	info, err := r.cache.stale.device.Stat(path.Join(r.root, sector.File))
	if err != nil {
		return err
	}
	index := sector.Offset / vfs.SectorSize
	if !corruption.Cached {
		err = r.cache.stale.removeRange(info.Inode, sector.Offset, sector.Offset+1)
	} else if !r.cache.stale.containsSector(info.Inode, index) {
		err = r.cache.stale.addSector(info.Inode, index, content)
	}
	if err == nil && corruption.Mode == ModeEIO {
		err = r.cache.unreadable.addSector(info.Inode, index, nil)
	}
	return err
}

// chooseOtherContent returns len(content) bytes of another sector that are neither zero nor content. If
// the directory has no such sector, it returns the inverse of content.
func (r rawFiles) chooseOtherContent(sector Sector, content []byte, random *rand.Rand) ([]byte, error) {
	replacement := make([]byte, len(content))
	for _, scope := range []string{sector.File, "."} {
		table, err := r.buildSectorTable(scope)
		if err != nil {
			return nil, err
		}
		for source := range table.shuffleSectors(random) {
			other, err := r.readSector(source)
			if err != nil {
				return nil, err
			}
			clear(replacement[copy(replacement, other):])
			if holdsData(other) && !vfs.IsZero(replacement) && !bytes.Equal(replacement, content) {
				return replacement, nil
			}
		}
	}
	for index, value := range content {
		replacement[index] = ^value
	}
	return replacement, nil
}
