package model

import (
	"bytes"
	"encoding/binary"
	"strconv"
)

//msgp:vartuple ImportBatch
//msgp:ignore ImportProgress

// importKeyPrefix starts the key of each request of an import. No value is stored under that key: it owns the ImportProgress records.
const importKeyPrefix = "salvor.import."

// ImportBatch makes a Transaction one step of an import. It runs only if the partition's last batch of Job was Previous, so each
// runs once, and in order. With Sequence 0 it only reads the ImportProgress.
type ImportBatch struct {
	Job                Digest
	Previous, Sequence uint64
	AfterLoss          LossPolicy
}

// LossPolicy tells what an import does in a partition with an approved loss. That may have taken its ImportProgress too, so the
// partition cannot tell a new record from one that clients have seen, and changed or deleted.
type LossPolicy uint8

// Loss policies.
const (
	// LossRefuse refuses each batch, since an imported key would also keep a replay from applying the lost writes of clients.
	LossRefuse LossPolicy = iota
	// LossKeepDeleted omits a key whose last record is a delete, or has expired.
	LossKeepDeleted
	LossRecreateDeleted
)

// ImportProgress is what one import has done in one partition. The entry of each batch stores it, and the replies end with it.
type ImportProgress struct {
	// Sequence is that of the last batch, or 0.
	Sequence                                   uint64
	ImportedCount, ExistingCount, ExpiredCount uint64
}

// ImportProgressSize is the size of an encoded ImportProgress.
const ImportProgressSize = 32

// Append appends the encoding of p to buffer.
func (p ImportProgress) Append(buffer []byte) []byte {
	buffer, _ = binary.Append(buffer, binary.LittleEndian, p) // The type has a fixed size.
	return buffer
}

// DecodeImportProgress reads the end of data. It returns the zero value if data is too short.
func DecodeImportProgress(data []byte) (progress ImportProgress) {
	if len(data) >= ImportProgressSize {
		_, _ = binary.Decode(data[len(data)-ImportProgressSize:], binary.LittleEndian, &progress)
	}
	return progress
}

// IsImportKey reports whether key may be a result of ListImportKeys.
func IsImportKey(key []byte) bool { return bytes.HasPrefix(key, []byte(importKeyPrefix)) }

// ListImportKeys returns one key of each partition. The result depends only on m.
func (m KeyMap) ListImportKeys() [][]byte {
	keys, key := make([][]byte, m.PartitionCount), []byte(importKeyPrefix)
	for number, missingCount := int64(0), len(keys); missingCount > 0; number++ {
		key = strconv.AppendInt(key[:len(importKeyPrefix)], number, 10)
		if partition := m.FindPartition(key); keys[partition] == nil {
			keys[partition], missingCount = bytes.Clone(key), missingCount-1
		}
	}
	return keys
}
