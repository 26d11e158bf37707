package model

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
	// EntryLost has no effect, and replaces an entry of Record.LostEntries. Its Key is the correction that gives it the
	// digest of that entry, so every later position stays valid.
	EntryLost
	// EntryTransaction has several operations, the commands that caused them, and their replies in Previous.
	EntryTransaction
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
	// Existed is the result of a delete that has a Write, and of a set that read its key.
	Existed bool
	// ExpiresAt is the expiry of a set, or 0.
	ExpiresAt ClusterTime
	// Previous is the binary value that the write replaced, if its client asked for that, or the replies of a transaction. It only answers retries.
	Previous string
	// Disputed is the milliseconds by which an unconfirmed jump of the clocks had put Time ahead. Only the feed uses it, and the digest
	// omits it.
	Disputed ClusterTime
}

// Validate refuses an entry whose effect this version does not know.
func (e *Entry) Validate() error {
	switch e.Kind {
	case EntrySet, EntryDelete, EntryLost:
		return nil
	case EntryTransaction:
		if err := e.validateOperations(); err != nil {
			return fmt.Errorf("this version cannot read the transaction at decree %d: %w", e.Decree, err)
		}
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

// GetSize returns the bytes of the entry's key and values.
func (e *Entry) GetSize() int { return len(e.Key) + len(e.Value) + len(e.Previous) }

// Position returns the position of the history that ends with e.
func (e *Entry) Position() Position {
	return Position{Ballot: e.Ballot, Decree: e.Decree, Digest: e.Digest}
}

// PreviousDecree returns the decree of the entry that precedes e.
func (e *Entry) PreviousDecree() Decree { return e.Decree - e.Skipped - 1 }

// hashFields hashes partition, previous, and the fields of e with key as its Key.
func (e *Entry) hashFields(partition PartitionID, previous Digest, key []byte) Digest {
	keyHash, valueHash := xxh3.Hash128(key), xxh3.Hash128(e.Value)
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
	if e.ExpiresAt != 0 || e.Previous != "" {
		return e.computeExtendedDigest(&buffer)
	}
	if e.Write.Writer|e.Write.Sequence|e.Lag|existed == 0 {
		return xxh3.Hash128(buffer[:version1DigestInputSize]).Bytes()
	}
	return xxh3.Hash128(buffer[:]).Bytes()
}

// computeExtendedDigest hashes prefix, ExpiresAt and Previous.
func (e *Entry) computeExtendedDigest(prefix *[128]byte) Digest {
	previousHash := xxh3.HashString128(e.Previous).Bytes()
	input := append(make([]byte, 0, 152), prefix[:]...)
	input = binary.LittleEndian.AppendUint64(input, uint64(e.ExpiresAt))
	return xxh3.Hash128(append(input, previousHash[:]...)).Bytes()
}
