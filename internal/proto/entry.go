package proto

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

//msgp:vartuple Entry

// EntryKind is the operation of a log entry.
type EntryKind uint8

// Entry kinds.
const (
	EntrySet EntryKind = iota + 1
	EntryDelete
	// EntryInstall installs a checkpoint. Its Key is the encoded Manifest, and it has no Value.
	EntryInstall
)

// Entry is one immutable element of a partition's history.
type Entry struct {
	Ballot Ballot
	Decree Decree
	Digest Digest
	// Skipped is the number of unused decrees before this one. It is nonzero only for the first entry
	// after an approved loss.
	Skipped Decree
	// Time is the primary's wall clock in Unix nanoseconds. Only reports use it.
	Time  int64
	Kind  EntryKind
	Key   []byte `msg:",zerocopy"`
	Value []byte `msg:",zerocopy"`
}

// Position returns the position of the history that ends with e.
func (e *Entry) Position() Position {
	return Position{Ballot: e.Ballot, Decree: e.Decree, Digest: e.Digest}
}

// PreviousDecree returns the decree of the entry that precedes e.
func (e *Entry) PreviousDecree() Decree { return e.Decree - e.Skipped - 1 }

// ComputeDigest returns the digest that e must have in partition when it follows the digest previous.
func (e *Entry) ComputeDigest(partition PartitionID, previous Digest) Digest {
	keyHash, valueHash := xxh3.Hash128(e.Key), xxh3.Hash128(e.Value)
	var buffer [96]byte
	copy(buffer[:], previous[:])
	for index, field := range [...]uint64{
		uint64(partition), uint64(e.Ballot), uint64(e.Decree), uint64(e.Skipped), uint64(e.Time), uint64(e.Kind),
		keyHash.Hi, keyHash.Lo, valueHash.Hi, valueHash.Lo,
	} {
		binary.LittleEndian.PutUint64(buffer[len(previous)+8*index:], field)
	}
	return xxh3.Hash128(buffer[:]).Bytes()
}
