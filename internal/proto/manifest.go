package proto

//msgp:vartuple FileID TableFile Manifest KeyRange LostBlock

// FileID names a table within its partition. One run of one primary holds each ballot, so equal
// identifiers mean equal bytes.
type FileID struct {
	Ballot   Ballot
	Sequence uint64
}

// TableFile describes one immutable table.
type TableFile struct {
	ID FileID
	// Size is the file's length in bytes.
	Size int64
	// Digest covers the file's block digests, and through them every block.
	Digest Digest
}

// Manifest is a checkpoint: the tables that hold the effect of every entry up to Position. It is
// immutable. The zero Manifest is the empty partition.
type Manifest struct {
	Position Position
	// Time is the Time of the entry at Position.
	Time int64
	// Files lists the tables, newest first.
	Files []TableFile
}

// KeyRange is the keys from Start to End, both included. An empty End means no upper bound.
type KeyRange struct {
	Start []byte
	End   []byte
}

// LostBlock is a table block that no reachable copy can supply.
type LostBlock struct {
	File  FileID
	Block int64
	// Keys bounds the keys whose reads need the block.
	Keys KeyRange
}
