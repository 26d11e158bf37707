package wal

import "strings"

// Expectation is what the caller knows of the log from another source.
type Expectation struct {
	// ID is the Replay.ID of an earlier Open, or 0 if it is unknown.
	ID uint64
	// MustExist means that an earlier Open has succeeded.
	MustExist bool
	// MinLastLSN is an LSN that was prepared.
	MinLastLSN LSN
	// IsEndKnown means that the caller has acted on no record above MinLastLSN.
	IsEndKnown bool
}

// LossError reports files that lack, or may lack, prepared records for a reason other than bad sectors.
type LossError struct {
	// Causes has one sentence for each file.
	Causes []string
}

func (e *LossError) Error() string { return "the log has lost data: " + strings.Join(e.Causes, "; ") }
