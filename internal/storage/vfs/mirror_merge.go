package vfs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"
)

// maxMergeWork bounds the bytes that ReadMergedMirror hashes for one division of the damage, unless that has at most minChoiceCount parts.
const (
	maxMergeWork   = 16 << 30
	minChoiceCount = 4
	maxChoiceCount = 16
)

// ReadMergedMirror is ReadMirrored for a large value that never changes. If both copies are damaged, it takes each sector from a
// copy that has it intact. Only the checksum of the whole shows which of two readable sectors that is, so it tries their combinations.
func ReadMergedMirror(fileSystem FS, name string) (data []byte, degraded bool, err error) {
	data, degraded, readErr := ReadMirrored(fileSystem, name)
	if !errors.Is(readErr, ErrCorrupt) {
		return data, degraded, readErr
	}
	first, second, err := readMirrorSectors(fileSystem, name)
	if err != nil {
		return nil, false, err
	}
	sectors, runs := findDifferences(first, second)
	for _, choices := range [][]byteRange{runs, sectors} {
		if len(first) >= mirrorHeaderSize && findValidCombination(name, first, second, choices) {
			merged, err := decodeMirrorCopy(name, first, 0)
			return merged.data, true, err
		}
	}
	return nil, false, readErr
}

// readMirrorSectors returns both copies. Each has the other's content in place of its unreadable sectors.
func readMirrorSectors(fileSystem FS, name string) (first, second []byte, err error) {
	file, err := fileSystem.Open(name)
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Size()
	if err != nil {
		return nil, nil, err
	}
	_, length := ParseMirrorSize(size)
	length -= length % SectorSize
	first, second = make([]byte, length), make([]byte, length)
	for offset := int64(0); offset < length; offset += SectorSize {
		own, ownErr := readRange(file.ReadDeviceAt, offset, SectorSize)
		other, otherErr := readRange(file.ReadDeviceAt, size-length+offset, SectorSize)
		for _, readErr := range []error{ownErr, otherErr} {
			if readErr != nil && !IsBadSector(readErr) {
				return nil, nil, readErr
			}
		}
		if ownErr != nil {
			own = other
		} else if otherErr != nil {
			other = own
		}
		copy(first[offset:], own)
		copy(second[offset:], other)
	}
	return first, second, nil
}

type byteRange struct{ start, end int }

// findDifferences returns the sectors in which the copies differ, and the runs of adjacent ones.
func findDifferences(first, second []byte) (sectors, runs []byteRange) {
	for start := 0; start < len(first); start += SectorSize {
		end := start + SectorSize
		if bytes.Equal(first[start:end], second[start:end]) {
			continue
		}
		if sectors = append(sectors, byteRange{start, end}); len(runs) > 0 && runs[len(runs)-1].end == start {
			runs[len(runs)-1].end = end
		} else {
			runs = append(runs, byteRange{start, end})
		}
	}
	return sectors, runs
}

// findValidCombination exchanges ranges of choices between the copies, in Gray code order, until first has a valid checksum.
func findValidCombination(name string, first, second []byte, choices []byteRange) bool {
	if len(choices) > maxChoiceCount || len(choices) > minChoiceCount && int64(len(first))<<len(choices) > maxMergeWork {
		return false
	}
	for step := uint(1); binary.LittleEndian.Uint64(first) != computeMirrorChecksum(name, first); step++ {
		if step == 1<<len(choices) {
			return false
		}
		exchanged := choices[bits.TrailingZeros(step)]
		held := bytes.Clone(first[exchanged.start:exchanged.end])
		copy(first[exchanged.start:], second[exchanged.start:exchanged.end])
		copy(second[exchanged.start:], held)
	}
	return true
}
