package wire

import "github.com/pinecrest-freight/salvor/internal/model"

//msgp:vartuple BlockRequest BlockReply Extent

// Presence tells how much of a table a node holds.
type Presence uint8

// Presence values.
const (
	FileAbsent Presence = iota
	// FilePartial is a file whose copy has not finished.
	FilePartial
	// FileComplete is a durable, finished file. Some of its blocks may be damaged.
	FileComplete
)

// BlockRequest asks any holder for consecutive blocks of a table. With Count 0 it is a probe, which
// asks only for the file's Presence.
type BlockRequest struct {
	ID        uint64
	Partition model.PartitionID
	File      model.TableFile
	First     int64
	Count     int64
	// Urgent requests are not queued behind other requests.
	Urgent bool
	// Priority is nonzero for a rebuild, whose requests wait for the holder's budget. Higher is served first.
	Priority uint8
	// Transit is the nanoseconds that the sender's last paced request to this holder and its reply spent between the two,
	// or 0.
	Transit int64
}

// Extent is the content of consecutive blocks.
type Extent struct {
	First int64
	Data  []byte `msg:",zerocopy"`
	// Unverified is set when the holder cannot read the digests of these blocks, or has only filter segments of them.
	Unverified bool
}

// BlockReply answers a BlockRequest. The receiver verifies every block.
type BlockReply struct {
	// ID, Digest, First and Count repeat the request's. Digest is that of its File.
	ID       uint64
	Digest   model.Digest
	First    int64
	Count    int64
	Presence Presence
	// Extents is in ascending order. A holder of the complete file reports a block as damaged by
	// leaving it out, or by sending only its filter segments.
	Extents []Extent
	// Declined is set when the holder's budget did not admit the request. It says nothing about the blocks.
	Declined bool
	// Held is the nanoseconds from the arrival of a paced request to this reply.
	Held int64
	// Background makes the sender use connections of low priority. It is not encoded.
	Background bool `msg:"-"`
	// Buffer is the pooled memory that the Extents refer to, or nil. It is not encoded.
	Buffer *[]byte `msg:"-"`
}
