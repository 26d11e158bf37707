package model

import (
	"crypto/subtle"
	"slices"
)

//msgp:vartuple DecreeRange

// DecreeRange is the decrees from First to Last, both included.
type DecreeRange struct {
	First Decree `json:"first"`
	Last  Decree `json:"last"`
}

// ContainsDecree reports whether one of ranges has decree.
func ContainsDecree(ranges []DecreeRange, decree Decree) bool {
	return slices.ContainsFunc(ranges, func(r DecreeRange) bool { return r.First <= decree && decree <= r.Last })
}

// HasLostWrite reports whether manifest was built before an approval, and covers an entry that the approval has lost. Such a
// checkpoint is void although its position is valid: no copy may keep it, install it, adopt it or salvage from it.
// The receiver may be nil.
func (r *Record) HasLostWrite(manifest *Manifest) bool {
	return r != nil && slices.ContainsFunc(r.LostEntries, func(lost DecreeRange) bool {
		lost.Last = min(lost.Last, manifest.Position.Decree)
		return lost.First <= lost.Last && !slices.ContainsFunc(manifest.LostEntries, func(omitted DecreeRange) bool {
			return omitted.First <= lost.First && lost.Last <= omitted.Last
		})
	})
}

// IsWrite reports whether the entry is a client's write.
func (e *Entry) IsWrite() bool {
	return e.Kind == EntrySet || e.Kind == EntryDelete || e.Kind == EntryTransaction
}

// ToLost returns the EntryLost that replaces e, which follows the digest previous. It needs no Value.
func (e *Entry) ToLost(partition PartitionID, previous Digest) Entry {
	lost := *e
	lost.Kind, lost.Value = EntryLost, nil
	correction := lost.hashFields(partition, previous, nil)
	subtle.XORBytes(correction[:], correction[:], e.Digest[:])
	lost.Key = correction[:]
	return lost
}

// ComputeDigest returns the digest that e must have in partition when it follows the digest previous.
func (e *Entry) ComputeDigest(partition PartitionID, previous Digest) Digest {
	if e.Kind != EntryLost {
		return e.hashFields(partition, previous, e.Key)
	}
	digest := e.hashFields(partition, previous, nil)
	subtle.XORBytes(digest[:], digest[:], e.Key)
	return digest
}
