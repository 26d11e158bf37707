package fault

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/vfs"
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
	Seed  uint64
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
	if fileClasses[c.Files] == nil {
		return fmt.Errorf("unknown file class %q: expected all, log or table", c.Files)
	}
	return validateMode(c.Mode)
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
	if err := validateMode(mode); err != nil {
		return err
	}
	files := getRawFiles(fileSystem)
	content, err := files.readSector(sector)
	if err != nil {
		return err
	}
	if sector.Offset%vfs.SectorSize != 0 || vfs.IsZero(content) {
		return fmt.Errorf("offset %d of %s does not start a sector that holds data", sector.Offset, sector.File)
	}
	return files.damageSector(sector, content, mode, rand.New(rand.NewPCG(seed, 0)))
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
		if err == nil && !vfs.IsZero(content) {
			if err = r.damageSector(sector, content, corruption.Mode, random); err == nil {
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
func (r rawFiles) damageSector(sector Sector, content []byte, mode string, random *rand.Rand) (err error) {
	offset, replacement := sector.Offset, zeroSector[:len(content)]
	switch mode {
	case ModeFlip:
		index := random.IntN(len(content))
		for content[index] == 0 {
			index = random.IntN(len(content))
		}
		offset, replacement = offset+int64(index), []byte{content[index] ^ 1<<random.IntN(8)}
	case ModeMisdirect:
		replacement, err = r.chooseOtherContent(sector, content, random)
	case ModeEIO:
		if r.markUnreadable == nil {
			return errors.New("corruption mode eio needs a file system with the fault layer")
		}
		err = r.markUnreadable(sector)
	}
	if err != nil {
		return err
	}
	return r.useFile(sector.File, func(file vfs.File) error {
		_, err := file.WriteAt(replacement, offset)
		return err
	})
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
			if !vfs.IsZero(replacement) && !bytes.Equal(replacement, content) {
				return replacement, nil
			}
		}
	}
	for index, value := range content {
		replacement[index] = ^value
	}
	return replacement, nil
}
