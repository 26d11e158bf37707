package model

import (
	"encoding/binary"
	"iter"
)

//msgp:vartuple MarkContent

// MarkContent is what a RemoteMark tells about single partitions. journal/exact-loss-by-marks.md has
// the proof and the cost.
type MarkContent struct {
	// Decrees has the last decree of each replica with a record that the sender has not released, as pairs of uvarints.
	Decrees []byte `msg:",zerocopy"`
	// Keys has the entries that the sender has assigned as a primary since its previous mark. A later mark does not repeat them.
	Keys []byte `msg:",zerocopy"`
	// Scope tells which replicas Decrees has.
	Scope MarkScope
}

// MarkScope is the set of replicas in a MarkContent.
type MarkScope uint8

// Mark scopes.
const (
	// MarkScopeNone is a mark without content. It voids the decrees of the earlier ones.
	MarkScopeNone MarkScope = iota
	MarkScopeUnreleased
	MarkScopeAll
)

// AppendMarkedDecree appends one element of MarkContent.Decrees.
func AppendMarkedDecree(decrees []byte, partition PartitionID, decree Decree) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(decrees, uint64(partition)), uint64(decree))
}

// AppendMarkedKey appends one element of MarkContent.Keys. The lowest bit of its length field is IsNoWrite.
func AppendMarkedKey(keys []byte, partition PartitionID, known KnownKey) []byte {
	keys = binary.AppendUvarint(AppendMarkedDecree(keys, partition, known.Decree), uint64(known.Ballot))
	length := uint64(len(known.Key)) << 1
	if known.IsNoWrite {
		length++
	}
	return append(binary.AppendUvarint(keys, length), known.Key...)
}

// readUvarints fills values from data, and returns the rest.
func readUvarints(data []byte, values []uint64) (rest []byte, isComplete bool) {
	for index := range values {
		value, size := binary.Uvarint(data)
		if size <= 0 {
			return nil, false
		}
		values[index], data = value, data[size:]
	}
	return data, true
}

// ReadMarkedDecrees yields the elements of decrees. It stops at a malformed one.
func ReadMarkedDecrees(decrees []byte) iter.Seq2[PartitionID, Decree] {
	return func(yield func(PartitionID, Decree) bool) {
		var values [2]uint64
		rest, isComplete := readUvarints(decrees, values[:])
		for isComplete && yield(PartitionID(values[0]), Decree(values[1])) {
			rest, isComplete = readUvarints(rest, values[:])
		}
	}
}

// ReadMarkedKeys yields the elements of keys, which they refer to. It stops at a malformed one.
func ReadMarkedKeys(keys []byte) iter.Seq2[PartitionID, KnownKey] {
	return func(yield func(PartitionID, KnownKey) bool) {
		var values [4]uint64
		rest, isComplete := readUvarints(keys, values[:])
		for isComplete && values[3]>>1 <= uint64(len(rest)) {
			known := KnownKey{Decree: Decree(values[1]), Ballot: Ballot(values[2]), Key: rest[:values[3]>>1], IsNoWrite: values[3]&1 != 0}
			if !yield(PartitionID(values[0]), known) {
				return
			}
			rest, isComplete = readUvarints(rest[len(known.Key):], values[:])
		}
	}
}
