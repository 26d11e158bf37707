package proto

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
)

//msgp:vartuple Entry

// version1DigestInputSize is the part of a digest's input that precedes the fields of cluster version 2.
const version1DigestInputSize = 96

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
	// Write identifies a set or delete. It is zero in the entries of cluster version 1.
	Write WriteID
	// Lag is Write.Sequence less the sequence of the writer's oldest pending request to the partition. The writer
	// retries no write before that one.
	Lag uint64
	// Existed is the result of a delete that has a Write.
	Existed bool
}

// Validate refuses an entry whose effect this version does not know.
func (e *Entry) Validate() error {
	switch e.Kind {
	case EntrySet, EntryDelete:
		return nil
	case EntryInstall:
		if err := Decode(e.Key, &Manifest{}); err != nil {
			return fmt.Errorf("the install entry at decree %d has a manifest that this version cannot read: %w", e.Decree, err)
		}
		return nil
	default:
		return fmt.Errorf("the entry at decree %d has kind %d, which this version does not know", e.Decree, e.Kind)
	}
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
	var existed uint64
	if e.Existed {
		existed = 1
	}
	var buffer [128]byte
	copy(buffer[:], previous[:])
	for index, field := range [...]uint64{
		uint64(partition), uint64(e.Ballot), uint64(e.Decree), uint64(e.Skipped), uint64(e.Time), uint64(e.Kind),
		keyHash.Hi, keyHash.Lo, valueHash.Hi, valueHash.Lo,
		e.Write.Writer, e.Write.Sequence, e.Lag, existed,
	} {
		binary.LittleEndian.PutUint64(buffer[len(previous)+8*index:], field)
	}
	if e.Write.Writer|e.Write.Sequence|e.Lag|existed == 0 {
		return xxh3.Hash128(buffer[:version1DigestInputSize]).Bytes()
	}
	return xxh3.Hash128(buffer[:]).Bytes()
}
