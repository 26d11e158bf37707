package main

import (
	"encoding/binary"
	"encoding/gob"
	"encoding/hex"
	"math"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
)

const (
	keyPrefix = "parcel:"
	keySize   = len(keyPrefix) + 16
	valueSize = 256
	// storedRecordSize is the measured size of a record in a table, with its share of the index, the filter and the digests.
	storedRecordSize = 292

	// These files in the data set's directory hold a dataset, a [][]model.TableFile by partition, and a []uint16 by key index.
	datasetFile, manifestsFile, writeCountsFile = "dataset.gob", "manifests.gob", "write_counts.gob"
)

// dataset determines every generated record.
type dataset struct {
	KeyCount uint32
	// Runs is ordered from the newest to the oldest, which has every key.
	Runs []sortedRun
}

// sortedRun holds a pseudorandom 1/Divisor of the keys.
type sortedRun struct {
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

func (r sortedRun) containsKey(index uint32) bool {
	return computeHash(index, r.Sequence)%r.Divisor == 0
}

// formatKey returns keys in the order of their indexes.
func (d *dataset) formatKey(index uint32) []byte {
	stride := math.MaxUint64 / uint64(d.KeyCount)
	return hex.AppendEncode([]byte(keyPrefix), binary.BigEndian.AppendUint64(nil, uint64(index)*stride+computeHash(index, 0)%stride))
}

// formatValue returns an incompressible value.
func formatValue(index uint32, version uint64) []byte {
	value := make([]byte, 0, valueSize)
	for word := version; len(value) < valueSize; {
		word = computeHash(index, word)
		value = binary.LittleEndian.AppendUint64(value, word)
	}
	return value
}

// computeValue returns the value of a key after writeCount overwrites.
func (d *dataset) computeValue(index uint32, writeCount uint16) []byte {
	for _, run := range d.Runs {
		if writeCount == 0 && run.containsKey(index) {
			return formatValue(index, run.Version)
		}
	}
	return formatValue(index, uint64(writeCount))
}

func saveFile(directory, name string, content any) {
	file := requireResult(os.Create(filepath.Join(directory, name)))
	requireSuccess(gob.NewEncoder(file).Encode(content))
	requireSuccess(file.Sync()) // A later write-back would disturb a measurement.
	requireSuccess(file.Close())
}

func loadFile[Content any](directory, name string) (content Content) {
	file := requireResult(os.Open(filepath.Join(directory, name)))
	defer file.Close()
	requireSuccess(gob.NewDecoder(file).Decode(&content))
	return content
}
