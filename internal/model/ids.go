package model

import (
	"encoding/hex"
)

//msgp:vartuple Position Revision Member

// Limits on client data.
const (
	MaxKeySize   = 4 << 10
	MaxValueSize = 1 << 20
)

// ReplicaCount is the number of copies of a healthy partition.
const ReplicaCount = 3

// MinDecreeLead is the least by which a new decree limit leads the last assigned decree (I4).
const MinDecreeLead = 64

// A primary projects its latest write rate, measured over at least MinRateDecreeCount decrees, into a lead of at most
// MaxProjectedDecreeLead. A larger lead needs decrees that were really used.
const (
	MinRateDecreeCount     = 16
	MaxProjectedDecreeLead = 1024
)

// UnknownTermLead bounds by how much the terms of an unheard disk, before LineageVersion, lead the heard ones.
const UnknownTermLead = 1 << 24

type (
	// PartitionID is a partition's index.
	PartitionID uint32
	// NodeID is a storage node's index in Definition.NodeNames.
	NodeID uint32
	// Ballot orders a partition's primaries and fences: Leadership.BallotBase + a counter.
	Ballot uint64
	// Decree numbers the entries of one partition, from 1.
	Decree uint64
	// Epoch counts the changes to a partition's record, except those of its decree limit.
	Epoch uint64
	// Generation counts the losses of continuity of a node's disk (I5).
	Generation uint32
	// RunID is a random, nonzero identifier of one execution of a node's process.
	RunID uint64
	// Digest is a 128-bit XXH3 hash.
	Digest [16]byte
)

// ArchiveNode identifies the archive as a donor and in evidence. A record has it only in the contradictions of a restore's source.
const ArchiveNode = ^NodeID(0)

// ArchiveName is the name of ArchiveNode in reports.
const ArchiveName = "archive"

// String returns the digest in hexadecimal.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// Position identifies a history by its last entry. The zero Position is the empty history.
type Position struct {
	Ballot Ballot
	Decree Decree
	// Digest chains over every entry up to Decree, so equal positions mean equal histories.
	Digest Digest
}

// Revision identifies an entry of the metadata service's Raft log.
type Revision struct {
	// Term is the Raft term plus the cluster generation's offset, so it also rises across a rebuild.
	Term  uint64
	Index uint64
	// Stamp is random for each leadership, so a log that was rolled back cannot repeat a Revision.
	Stamp uint64
	// Epoch is zero before LineageVersion.
	Epoch ServiceEpoch
}

// IsAfter reports whether r is newer than other.
func (r Revision) IsAfter(other Revision) bool {
	if r.Epoch != other.Epoch {
		return r.Epoch.IsAfter(other.Epoch)
	}
	return r.Term > other.Term || r.Term == other.Term && r.Index > other.Index
}

// GetLaterRevision returns the newer of a and b.
func GetLaterRevision(a, b Revision) Revision {
	if b.IsAfter(a) {
		return b
	}
	return a
}

// HasSameLeadership reports whether one leadership wrote r and other.
func (r Revision) HasSameLeadership(other Revision) bool {
	return r.Epoch == other.Epoch && r.Term == other.Term && r.Stamp == other.Stamp
}

// Member names one continuous disk of one node.
type Member struct {
	Node       NodeID
	Generation Generation
}
