package history

import (
	"fmt"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// Verdicts. Only VerdictPassed is a success.
const (
	VerdictPassed = "passed"
	VerdictFailed = "failed"
	// VerdictInconclusive means that no violation was found, but some keys could not be checked.
	VerdictInconclusive = "inconclusive"
)

// Kinds of violation.
const (
	// LostWrite is an acknowledged write that the key's final read does not reflect.
	LostWrite = "lost_write"
	// PhantomValue is a value that no put wrote to the key.
	PhantomValue = "phantom_value"
	// RefusedWriteApplied is a value whose put was reported as not applied.
	RefusedWriteApplied = "refused_write_applied"
	// DuplicateReceipt is one decree of one partition in the receipts of two writes.
	DuplicateReceipt = "duplicate_receipt"
	// LateWrite is a write that ended UNKNOWN, and took effect over a write that was called after that reply.
	LateWrite = "late_write"
	// DuplicateEvent is an event that a parcel has twice.
	DuplicateEvent = "duplicate_event"
	// MisplacedEvent is an event at another index than its reply or an earlier read has shown, or before an older one.
	MisplacedEvent = "misplaced_event"
	// HalfTransaction is a parcel whose status or count disagrees with its events.
	HalfTransaction = "half_transaction"
	// CounterOutOfBounds is a value that the increments of its counter cannot explain.
	CounterOutOfBounds = "counter_out_of_bounds"
	// NotLinearizable is any other result that no order of the key's operations explains, such as a stale read.
	NotLinearizable = "not_linearizable"
)

// Kinds of inconclusive key.
const (
	// CheckTimeout is a key that was not checked within Options.Timeout, or whose conditions permit too many orders.
	CheckTimeout = "timeout"
	// MissingHistory is a key with a value from a writer whose history is not part of the check.
	MissingHistory = "missing_history"
	// NoFinalRead is an unverified key under Options.RequiresFinalReads.
	NoFinalRead = "no_final_read"
)

// maxFindingCount bounds each list of findings in a Result.
const maxFindingCount = 100

// Finding is a violation, or the reason why a key could not be checked.
type Finding struct {
	Kind string   `json:"kind"`
	Key  api.Text `json:"key"`
	// Operations describes the operations that show the finding.
	Operations []string `json:"operations"`
}

func newFinding(kind string, operations ...*Operation) *Finding {
	finding := &Finding{Kind: kind, Key: operations[0].getKeyText()}
	for _, operation := range operations {
		finding.Operations = append(finding.Operations, operation.String())
	}
	return finding
}

// String returns the finding on one line.
func (f Finding) String() string {
	return fmt.Sprintf("%s on key %s: %s", f.Kind, f.Key, strings.Join(f.Operations, "; "))
}

// Resend is a key's last acknowledged write, which a loss report covers.
type Resend struct {
	Key api.Text `json:"key"`
	// Operation is "put" or "delete".
	Operation string `json:"operation"`
	// Value is the ValueID of a put.
	Value   string   `json:"value,omitempty"`
	Receipt *Receipt `json:"receipt"`
}

func newResend(write *Operation) Resend {
	resend := Resend{Key: write.getKeyText(), Operation: write.Kind.String()}
	if write.Kind == Put {
		resend.Value = write.Value.String()
	}
	if write.hasReceipt() {
		resend.Receipt = &write.Receipt
	}
	return resend
}

// Result is the outcome of Check.
type Result struct {
	Verdict                string `json:"verdict"`
	OperationCount         int    `json:"operations"`
	KeyCount               int    `json:"keys"`
	AcknowledgedWriteCount int    `json:"acknowledged_writes"`
	UnknownWriteCount      int    `json:"unknown_writes"`
	// UnverifiedKeyCount counts the keys with an acknowledged write that no final read follows, and
	// those whose last final read failed.
	UnverifiedKeyCount int `json:"unverified_keys"`
	// IncompleteParcelCount counts the parcels that answer DAMAGED, and of which a report has announced a lost block or entry.
	IncompleteParcelCount int `json:"incomplete_parcels,omitempty"`
	// LostWriteCount counts the lost acknowledged writes that no loss report covers.
	LostWriteCount int `json:"lost_writes"`
	// ToleratedLossCount counts the lost acknowledged writes that a loss report covers.
	ToleratedLossCount int `json:"tolerated_lost_writes"`
	// ViolationCount counts at most one violation per key, and each duplicate receipt.
	ViolationCount       int `json:"violation_count"`
	InconclusiveKeyCount int `json:"inconclusive_keys"`
	// Violations and Inconclusive hold the first 100 findings.
	Violations   []Finding `json:"violations"`
	Inconclusive []Finding `json:"inconclusive"`
	// Resend lists every write to send again, by key.
	Resend []Resend `json:"resend"`
}

// GetError returns nil if the verdict is VerdictPassed, and otherwise an error with the first finding.
func (r *Result) GetError() error {
	switch r.Verdict {
	case VerdictFailed:
		return fmt.Errorf("the history has %d violations; the first is %s", r.ViolationCount, r.Violations[0])
	case VerdictInconclusive:
		return fmt.Errorf("the check is inconclusive for %d keys; the first is %s", r.InconclusiveKeyCount, r.Inconclusive[0])
	}
	return nil
}

func (r *Result) addFinding(finding *Finding) {
	findings, count := &r.Violations, &r.ViolationCount
	if finding.Kind == CheckTimeout || finding.Kind == MissingHistory || finding.Kind == NoFinalRead {
		findings, count = &r.Inconclusive, &r.InconclusiveKeyCount
	}
	*count++
	if len(*findings) < maxFindingCount {
		*findings = append(*findings, *finding)
	}
}

func (r *Result) addKeyResult(key *keyResult) {
	r.KeyCount++
	r.LostWriteCount += key.lostWriteCount
	r.ToleratedLossCount += key.toleratedLossCount
	if key.isUnverified {
		r.UnverifiedKeyCount++
	}
	if key.isIncomplete {
		r.IncompleteParcelCount++
	}
	if key.finding != nil {
		r.addFinding(key.finding)
	}
	if key.resend != nil {
		r.Resend = append(r.Resend, newResend(key.resend))
	}
}
