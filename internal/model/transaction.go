package model

import "time"

//msgp:vartuple Transaction Watch

// Limits on a transaction. Each is in bytes unless it is a count.
const (
	// MaxTransactionSize bounds the encoded Transaction.
	MaxTransactionSize = MaxValueSize + MaxValueSize/4
	// MaxTransactionEntrySize bounds the entry, which has the Transaction, its operations and its replies. One log frame holds it.
	MaxTransactionEntrySize = 3*MaxValueSize + 3*MaxValueSize/4
	// MaxTransactionReadSize and MaxTransactionReadCount bound the records that the commands read. The count keeps a run on the
	// event loop shorter than a lease (journal/bugs/row-3001-transaction-stalls-nodes.md).
	MaxTransactionReadSize  = 16 << 20
	MaxTransactionReadCount = 1 << 17
	MaxIdempotencyIDSize    = 256
)

// IdempotencyRetention is the least time for which a partition answers an idempotency ID with its first outcome.
const IdempotencyRetention = 24 * time.Hour

// OutcomeHeaderSize is the number of bytes that precede the replies in a record of TypeOutcome.
const OutcomeHeaderSize = 16

// Transaction is commands on keys of one partition, which take effect together.
type Transaction struct {
	// Commands holds the name and the arguments of each command.
	Commands [][][]byte `msg:",zerocopy"`
	// Protocol is the RESP version of the replies.
	Protocol uint8
	// Watches lists the keys that must be unchanged.
	Watches []Watch
	// IdempotencyID, unless it is empty, is the application's name for the transaction. Its scope is the key of the request.
	IdempotencyID []byte `msg:",zerocopy"`
	// Seed determines the random choices of the commands.
	Seed uint64
	// Replay is nil for the transaction of an application.
	Replay *Replay
	// Import is nil unless the commands are a batch of an import.
	Import *ImportBatch
}

// Watch is a key, and the version that an earlier transaction has read.
type Watch struct {
	Key     []byte `msg:",zerocopy"`
	Version uint64
}
