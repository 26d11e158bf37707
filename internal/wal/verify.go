package wal

import (
	"fmt"
	"slices"
)

// Verify rereads the sectors of all prepared frames and their copies, in the segments and the side
// file. The caller repairs damage with Rotate and Reclaim. A concurrent Reclaim waits for it.
func (l *Log) Verify() (sectorsChecked, sectorsDamaged int64, err error) {
	l.reclaimMutex.Lock()
	defer l.reclaimMutex.Unlock()
	l.mutex.Lock()
	files := slices.Clone(l.segments)
	if l.side != nil {
		files = append(files, l.side)
	}
	l.mutex.Unlock()

	var reader sectorReader
	for _, file := range files {
		checked, damaged, err := l.verifyFile(&reader, file)
		sectorsChecked, sectorsDamaged = sectorsChecked+checked, sectorsDamaged+damaged
		if err != nil {
			return sectorsChecked, sectorsDamaged, fmt.Errorf("verify %s: %w", file.name.getPath(), err)
		}
	}
	return sectorsChecked, sectorsDamaged, nil
}

func (l *Log) verifyFile(reader *sectorReader, target *logFile) (checked, damaged int64, err error) {
	l.mutex.Lock()
	unused := target.gap
	l.mutex.Unlock()
	file, err := l.fs.Open(target.name.getPath())
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	checkSector := func(index int, sector []byte) (err error) {
		valid := false
		if sector != nil {
			_, valid, err = decodeSectorHeader(sector, target.name, index)
		}
		checked++
		if !valid {
			damaged++
			target.damaged = true
		}
		return err
	}
	if err = reader.readSectors(file, 0, unused.start, checkSector); err == nil {
		err = reader.readSectors(file, unused.end, target.name.sectorCount, checkSector)
	}
	return checked, damaged, err
}
