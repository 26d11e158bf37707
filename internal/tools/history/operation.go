package history

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// Kind is the type of an operation.
type Kind uint8

// Operation kinds.
const (
	Get Kind = iota + 1
	Put
	Delete
	// Expire sets or removes the expiry of a key that exists. It and GetTTL have an Extension.
	Expire
	GetTTL
	// Scan appends the event Value to a parcel, makes it the status, and counts it. Increment adds 1 to a counter. Each is one
	// transaction whose idempotency ID is Value, and may be sent several times.
	Scan
	Increment
	GetParcel
	GetCounter
)

var kindNames = []string{"", "get", "put", "delete", "expire", "ttl", "scan", "increment", "get_parcel", "get_counter"}

// IsWrite reports whether an operation of the kind can change its key.
func (k Kind) IsWrite() bool { return k != Get && k != GetTTL && k < GetParcel }

// String returns the kind's name in a history file.
func (k Kind) String() string { return kindNames[k] }

// Outcome is what the client learned about an operation.
type Outcome uint8

// Outcomes.
const (
	// NoReply is an operation without a reply. Such a write may be applied at any time after its call.
	NoReply Outcome = iota
	// OK is an acknowledged write, or a get with a result.
	OK
	// Failed is a write that the store reported as not applied, or a get that returned an error.
	Failed
	// Unknown is a write with the reply UNKNOWN. It may be applied at any time after its call, but not after a write
	// of its key that is called after its return.
	Unknown
)

var outcomeNames = []string{"no_reply", "ok", "failed", "unknown"}

// String returns the outcome's name in a history file.
func (o Outcome) String() string { return outcomeNames[o] }

// ValueID identifies the value of one put. The zero ValueID is the absence of a value.
type ValueID struct {
	Writer   uint64
	Sequence uint64
}

// CorruptValue is the result of a get whose bytes fail verification.
var CorruptValue = ValueID{Writer: math.MaxUint64, Sequence: math.MaxUint64}

// String returns the hexadecimal writer and the decimal sequence, or "absent", or "corrupt".
func (v ValueID) String() string {
	switch v {
	case ValueID{}:
		return "absent"
	case CorruptValue:
		return "corrupt"
	}
	return string(v.appendText(nil))
}

func (v ValueID) appendText(text []byte) []byte {
	text = append(strconv.AppendUint(text, v.Writer, 16), '.')
	return strconv.AppendUint(text, v.Sequence, 10)
}

// MarshalText returns WRITER.SEQUENCE.
func (v ValueID) MarshalText() ([]byte, error) { return v.appendText(nil), nil }

// UnmarshalText is the inverse of MarshalText.
func (v *ValueID) UnmarshalText(text []byte) error {
	writerText, sequenceText, _ := strings.Cut(string(text), ".")
	writer, writerErr := strconv.ParseUint(writerText, 16, 64)
	sequence, sequenceErr := strconv.ParseUint(sequenceText, 10, 64)
	if err := cmp.Or(writerErr, sequenceErr); err != nil {
		return fmt.Errorf("value %q is not WRITER.SEQUENCE: %w", text, err)
	}
	*v = ValueID{Writer: writer, Sequence: sequence}
	return nil
}

// Receipt locates an acknowledged write in its partition's log. Decree 0 means that there is no receipt.
type Receipt struct {
	Partition model.PartitionID `json:"partition"`
	Ballot    model.Ballot      `json:"ballot"`
	Decree    model.Decree      `json:"decree"`
}

// NewReceipt returns the receipt with the three numbers of a PUT's reply.
func NewReceipt(partition, ballot, decree uint64) Receipt {
	return Receipt{model.PartitionID(partition), model.Ballot(ballot), model.Decree(decree)}
}

// String returns the receipt as a PUT's reply lists it.
func (r Receipt) String() string { return fmt.Sprintf("[%d %d %d]", r.Partition, r.Ballot, r.Decree) }

// Operation is one client request and its result. Every key is absent before its first operation.
type Operation struct {
	Key     string
	Kind    Kind
	Outcome Outcome
	// Final marks a get that verifies the key after all faults and writes.
	Final bool
	// Value is what a put wrote, which no other put of the key may write, or what a get returned.
	Value ValueID
	// Call and Return are nanoseconds on one clock. Return is ignored with the outcome NoReply.
	Call, Return int64
	// Receipt may also locate an unanswered write that is known to have been applied.
	Receipt Receipt
	// Extension is nil for a plain get, put or delete.
	Extension *Extension
	// Parcel is set for a successful operation whose Kind is a transaction, and for one that has failed with DAMAGED.
	Parcel *ParcelReply
}

// String describes the operation, without its key.
func (o *Operation) String() string {
	text := o.Kind.String()
	if o.Kind == Get || o.Kind == Put || o.Kind == Scan || o.Kind == Increment {
		text += " " + o.Value.String()
	}
	if o.Parcel != nil {
		text += " " + o.Parcel.String()
	}
	if o.Extension != nil {
		text += " " + o.Extension.String()
	}
	text += fmt.Sprintf(" (%s, call %d", o.Outcome, o.Call)
	if o.Outcome != NoReply {
		text += fmt.Sprintf(", return %d", o.Return)
	}
	if o.hasReceipt() {
		text += ", receipt " + o.Receipt.String()
	}
	return text + ")"
}

func (o *Operation) getKeyText() api.Text { return api.Text(o.Key) }

func (o *Operation) hasReceipt() bool { return o.Receipt.Decree != 0 }

func (o *Operation) isAcknowledgedWrite() bool {
	return o.Kind.IsWrite() && o.Outcome == OK && (o.Extension == nil || !o.Extension.Reply.ConditionFailed)
}

func (o *Operation) isAbsentRead() bool { return o.Kind == Get && o.Value == ValueID{} }

func (o *Operation) isUndetermined() bool { return o.Outcome == NoReply || o.Outcome == Unknown }

// getOrderBound returns the time after which every write that is called follows write o, if both are applied.
func (o *Operation) getOrderBound() int64 {
	if o.Outcome == NoReply {
		return math.MaxInt64
	}
	return o.Return
}

// getDeadline returns the latest time at which the operation can take effect.
func (o *Operation) getDeadline() int64 {
	if o.isUndetermined() {
		return math.MaxInt64
	}
	return o.Return
}

// precedes reports whether write o was certainly applied before write other, if both were applied.
func (o *Operation) precedes(other *Operation) bool {
	if o.hasReceipt() && other.hasReceipt() {
		return o.Receipt.Decree < other.Receipt.Decree
	}
	return o.getDeadline() < other.Call
}
