package fault

import (
	"fmt"
	"slices"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// sectorSet is a set of sectors that outlives a process: a state directory with one file for each.
type sectorSet struct {
	device    device
	directory string

	mutex   sync.RWMutex
	indexes map[uint64][]int64 // by inode, sorted
}

func (d device) getSectorPath(directory string, inode uint64, index int64) string {
	return d.getStatePath(directory, fmt.Sprintf("%d-%d", inode, index))
}

// reload reads the directory, which a launcher may have changed.
func (s *sectorSet) reload() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	names, err := s.device.listState(s.directory)
	if err != nil {
		return err
	}
	s.indexes = map[uint64][]int64{}
	for _, name := range names {
		var inode uint64
		var index int64
		if _, err := fmt.Sscanf(name, "%d-%d", &inode, &index); err != nil {
			return fmt.Errorf("parse sector name %q in %s: %w", name, s.directory, err)
		}
		s.indexes[inode] = append(s.indexes[inode], index)
	}
	for _, indexes := range s.indexes {
		slices.Sort(indexes)
	}
	return nil
}

// findRange returns the bounds, within indexes, of the sectors that the bytes [start, end) touch.
func findRange(indexes []int64, start, end int64) (low, high int) {
	if start < end {
		low, _ = slices.BinarySearch(indexes, start/vfs.SectorSize)
		high, _ = slices.BinarySearch(indexes, (end-1)/vfs.SectorSize+1)
	}
	return low, high
}

// listRange returns the index of each member that the bytes [start, end) of inode touch.
func (s *sectorSet) listRange(inode uint64, start, end int64) []int64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	indexes := s.indexes[inode]
	low, high := findRange(indexes, start, end)
	return slices.Clone(indexes[low:high])
}

func (s *sectorSet) containsSector(inode uint64, index int64) bool {
	return len(s.listRange(inode, index*vfs.SectorSize, index*vfs.SectorSize+1)) > 0
}

func (s *sectorSet) addSector(inode uint64, index int64, content []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := writeUnsynced(s.device, s.device.getSectorPath(s.directory, inode, index), content); err != nil {
		return err
	}
	if position, exists := slices.BinarySearch(s.indexes[inode], index); !exists {
		s.indexes[inode] = slices.Insert(s.indexes[inode], position, index)
	}
	return nil
}

// readContent returns what addSector stored, or nothing if a launcher has just removed it.
func (s *sectorSet) readContent(inode uint64, index int64) ([]byte, error) {
	content, err := vfs.ReadFile(s.device, s.device.getSectorPath(s.directory, inode, index))
	return content, ignoreNotExist(err)
}

// removeRange removes every member that the bytes [start, end) of inode touch.
func (s *sectorSet) removeRange(inode uint64, start, end int64) error {
	if len(s.listRange(inode, start, end)) == 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	indexes := s.indexes[inode]
	low, high := findRange(indexes, start, end)
	for _, index := range indexes[low:high] {
		if err := ignoreNotExist(s.device.Remove(s.device.getSectorPath(s.directory, inode, index))); err != nil {
			return err
		}
	}
	s.indexes[inode] = slices.Delete(indexes, low, high)
	return nil
}
