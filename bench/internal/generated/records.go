// Package generated writes tables of deterministic records, and installs them in stopped nodes. An error ends the process.
package generated

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"encoding/hex"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/bench/internal/must"
)

const (
	keyPrefix = "parcel:"
	KeySize   = len(keyPrefix) + 16
	ValueSize = 256
	// storedRecordSize is the measured size of a record in a table, with its share of the index, the filter and the digests.
	storedRecordSize = 292
)

// Dataset determines every generated record.
type Dataset struct {
	KeyCount uint32
	// Runs is ordered from the newest to the oldest, which has every key.
	Runs []SortedRun
}

// SortedRun holds a pseudorandom 1/Divisor of the keys.
type SortedRun struct {
	// Sequence is that of the run's file IDs.
	Sequence, Divisor uint64
	// Version determines the run's values. It exceeds every write count, which is the version of an overwritten key.
	Version uint64
}

func computeHash(index uint32, seed uint64) uint64 {
	var input [12]byte
	binary.LittleEndian.PutUint64(input[:], seed)
	binary.LittleEndian.PutUint32(input[8:], index)
	return xxh3.Hash(input[:])
}

func (r SortedRun) containsKey(index uint32) bool {
	return computeHash(index, r.Sequence)%r.Divisor == 0
}

// FormatKey returns keys in the order of their indexes.
func (d *Dataset) FormatKey(index uint32) []byte {
	stride := math.MaxUint64 / uint64(d.KeyCount)
	return hex.AppendEncode([]byte(keyPrefix), binary.BigEndian.AppendUint64(nil, uint64(index)*stride+computeHash(index, 0)%stride))
}

// formatValue returns an incompressible value.
func formatValue(index uint32, version uint64) []byte {
	value := make([]byte, 0, ValueSize)
	for word := version; len(value) < ValueSize; {
		word = computeHash(index, word)
		value = binary.LittleEndian.AppendUint64(value, word)
	}
	return value
}

// ComputeValue returns the value of a key after writeCount overwrites.
func (d *Dataset) ComputeValue(index uint32, writeCount uint16) []byte {
	for _, run := range d.Runs {
		if writeCount == 0 && run.containsKey(index) {
			return formatValue(index, run.Version)
		}
	}
	return formatValue(index, uint64(writeCount))
}

// CheckValue fails unless value is that of a key after writeCount overwrites.
func (d *Dataset) CheckValue(index uint32, writeCount uint16, value []byte) error {
	if expected := d.ComputeValue(index, writeCount); !bytes.Equal(value, expected) {
		return fmt.Errorf("%s has a value of %d bytes that starts with %.8x after %d writes, expected %.8x", d.FormatKey(index), len(value), value, writeCount, expected)
	}
	return nil
}

// SaveFile writes content durably.
func SaveFile(directory, name string, content any) {
	file := must.Get(os.Create(filepath.Join(directory, name)))
	must.Succeed(gob.NewEncoder(file).Encode(content))
	must.Succeed(file.Sync()) // A later write-back would disturb a measurement.
	must.Succeed(file.Close())
}

// LoadFile reads a file of SaveFile.
func LoadFile[Content any](directory, name string) (content Content) {
	file := must.Get(os.Open(filepath.Join(directory, name)))
	defer file.Close()
	must.Succeed(gob.NewDecoder(file).Decode(&content))
	return content
}
