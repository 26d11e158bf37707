package model

import (
	"cmp"
	"time"
)

//msgp:vartuple WriteID Deadline Retry Receipt ReceiptTable

// MaxClockDriftPercent bounds how much slower one monotonic clock runs than another.
const MaxClockDriftPercent = 2

// MaxAttemptDuration bounds the time from the sending of an attempt to its Deadline.
const MaxAttemptDuration = 8 * time.Second

// WriteID identifies a client's write in its partition. All attempts of the write have the same one.
type WriteID struct {
	// Writer is the random, nonzero identifier of a router.
	Writer uint64
	// Sequence numbers the router's requests to the partition.
	Sequence uint64
}

// Deadline limits when one attempt of a write can get a decree: only under Ballot, and only before Time.
type Deadline struct {
	Ballot Ballot
	// Time is in nanoseconds on the monotonic clock of the one run that is the primary of Ballot.
	Time int64
}

// Compare orders the deadlines of one partition.
func (d Deadline) Compare(other Deadline) int {
	return cmp.Or(cmp.Compare(d.Ballot, other.Ballot), cmp.Compare(d.Time, other.Time))
}

// Retry describes the earlier attempts of a write that may have got a decree, or may still get one.
type Retry struct {
	// First is the lowest of their deadlines, and LastBallot the highest of their ballots.
	First      Deadline
	LastBallot Ballot
}

// Finding is what the refusal of a request with a Retry tells about the earlier attempts.
type Finding uint8

// Findings.
const (
	// FindingNone tells nothing.
	FindingNone Finding = iota
	// FindingAbsent proves that none of them is in the partition's history, or can still get a decree.
	FindingAbsent
	// FindingUndecidable means that no replica will be able to tell.
	FindingUndecidable
)

// Receipt is the result of a write whose entry a checkpoint has replaced. With Decree 0, it stands for the receipts
// that a full table omits: those of ID.Writer, up to ID.Sequence.
type Receipt struct {
	ID      WriteID
	Ballot  Ballot
	Decree  Decree
	Existed bool
	// StoredAt is when the primary of ReceiptTable.Ballot first stored the receipt, in nanoseconds on its clock.
	StoredAt int64
	// Previous is as in Entry.
	Previous string
}

// ReceiptTable holds the results of the writes in a checkpoint that their writers may still retry. It is immutable.
type ReceiptTable struct {
	// Ballot is that of the primary which built the table.
	Ballot Ballot
	// Receipts lists the oldest first.
	Receipts []Receipt
	// Horizon bounds the deadlines of the attempts that may have got a decree and yet have no receipt here, although
	// their writers may still retry them.
	Horizon Deadline
}
